// Package store is the simulated backup store: a directory behind the world's limits, which every
// host can reach as a gocloud.dev/blob bucket.
package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"gocloud.dev/blob"
	"gocloud.dev/blob/driver"
	"gocloud.dev/blob/fileblob"
	"gocloud.dev/gcerrors"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/lab/sim/wire"
	"requorum/internal/lab/world"
	"requorum/internal/node/backup"
	"requorum/internal/node/leasing"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	// writePath takes an object as a request's body, which an rpc.Method can't stream.
	writePath = "/v1/store/write"
	// With onceParameter, a write fails if the object exists.
	onceParameter = "once"
	// With foundsParameter, it makes the store's directory if that is missing.
	foundsParameter = "founds"
	maxPage         = 1000
	bufferBytes     = 256 << 10
)

var (
	users = []pki.Role{pki.Operator, pki.Agent, pki.Platform}

	stat   = rpc.New[string, driver.ReaderAttributes]("store/stat", users...)
	read   = rpc.New[span, rpc.None]("store/read", users...)
	list   = rpc.New[listRequest, listReply]("store/list", users...)
	remove = rpc.New[string, rpc.None]("store/delete", users...)
	// BytesRead counts what has been read from the store since it started.
	BytesRead = rpc.New[rpc.None, int64]("store/count", pki.Platform)
)

type span struct {
	Key            string
	Offset, Length int64
}

type listRequest struct {
	Prefix, Delimiter string
	Size              int
	Token             []byte
}

type listReply struct {
	Objects []object
	Token   []byte
}

type object struct {
	Key string
	driver.ReaderAttributes
	IsDir bool
}

type server struct {
	dir       string
	bucket    *blob.Bucket
	permits   *permits
	limits    func(context.Context) world.Limits
	total     *world.Link
	bytesRead atomic.Int64
	// names is held to rename or remove a file. The bucket's listing fails if one vanishes under it.
	names sync.RWMutex
}

// Run serves the site's backup store until ctx ends.
func Run(ctx context.Context, site layout.Site) error {
	creds, err := site.Dir.Platform()
	if err != nil {
		return err
	}
	var enforced atomic.Bool
	client := rpc.NewClient(creds, pki.Platform)
	operators := leasing.NewOperators("", rpc.NewClient(creds, pki.Operator), site.OperatorAddrs())
	allowed := &permits{operators: operators.CheckStoreUse, volumes: orchestrator.Dial(creds, site.Scheduler.Addr()).Volumes}
	// The bucket lists nothing at the top of a directory that is a link.
	handler, err := newHandler(string(layout.Resolve(site.Dir.Path("backups"))), allowed, func(ctx context.Context) world.Limits {
		if !enforced.Load() {
			// If the scheduler can't say, the limits hold for this stream.
			state, err := wire.Count.Call(ctx, client, site.Scheduler.Addr(), rpc.None{})
			if enforced.Store(state.Enforced); err == nil && !state.Enforced {
				return world.Limits{}
			}
		}
		return world.Of(site.File.World)
	})
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", site.Store.Addr())
	if err != nil {
		return err
	}
	return rpc.Serve(ctx, listener, creds, handler)
}

// Handler serves a directory with no limits, to anyone but an agent.
func Handler(dir string) (http.Handler, error) {
	return newHandler(dir, &permits{
		operators: func(context.Context, api.StoreUse) error { return errors.ErrUnsupported },
		volumes:   func(context.Context) ([]scheduling.Volume, error) { return nil, nil },
	}, func(context.Context) world.Limits { return world.Limits{} })
}

func newHandler(dir string, allowed *permits, limits func(context.Context) world.Limits) (http.Handler, error) {
	bucket, err := fileblob.OpenBucket(dir, &fileblob.Options{CreateDir: true, DirFileMode: 0o700, NoTempDir: true, Metadata: fileblob.MetadataDontWrite})
	if err != nil {
		return nil, err
	}
	s, mux := &server{dir: dir, bucket: bucket, permits: allowed, limits: limits, total: world.NewLink()}, http.NewServeMux()
	stat.Handle(mux, s.stat)
	list.Handle(mux, s.list)
	read.HandleStream(mux, s.read)
	mux.HandleFunc("PUT "+writePath, s.write)
	remove.Handle(mux, s.remove)
	BytesRead.Handle(mux, func(context.Context, rpc.None) (int64, error) { return s.bytesRead.Load(), nil })
	return mux, nil
}

// refusal lets "not found" cross the wire.
func refusal(err error) error {
	if gcerrors.Code(err) == gcerrors.NotFound {
		return fleet.Refuse(fleet.NotFound, "%v", err)
	}
	return err
}

func (s *server) throttle(ctx context.Context, r io.Reader) io.Reader {
	limits := s.limits(ctx)
	return s.total.At(limits.StoreRate).Reader(ctx, world.NewLink().At(limits.StoreStreamRate).Reader(ctx, r))
}

func (s *server) stat(ctx context.Context, key string) (driver.ReaderAttributes, error) {
	a, err := s.bucket.Attributes(ctx, key)
	if err != nil {
		return driver.ReaderAttributes{}, refusal(err)
	}
	return driver.ReaderAttributes{ContentType: a.ContentType, ModTime: a.ModTime, Size: a.Size}, nil
}

func (s *server) remove(ctx context.Context, key string) (rpc.None, error) {
	if err := s.permits.check(ctx, rpc.Caller(ctx), key); err != nil {
		return rpc.None{}, err
	}
	s.names.Lock()
	defer s.names.Unlock()
	return rpc.None{}, refusal(s.bucket.Delete(ctx, key))
}

func (s *server) list(ctx context.Context, req listRequest) (reply listReply, err error) {
	if req.Size <= 0 || req.Size > maxPage {
		req.Size = maxPage
	}
	if len(req.Token) == 0 {
		req.Token = blob.FirstPageToken
	}
	s.names.RLock()
	defer s.names.RUnlock()
	var found []*blob.ListObject
	found, reply.Token, err = s.bucket.ListPage(ctx, req.Token, req.Size, &blob.ListOptions{Prefix: req.Prefix, Delimiter: req.Delimiter})
	for _, o := range found {
		reply.Objects = append(reply.Objects, object{o.Key, driver.ReaderAttributes{ModTime: o.ModTime, Size: o.Size}, o.IsDir})
	}
	return reply, err
}

func (s *server) read(ctx context.Context, req span, w http.ResponseWriter) error {
	if err := s.permits.check(ctx, rpc.Caller(ctx), req.Key); err != nil {
		return err
	}
	r, err := s.bucket.NewRangeReader(ctx, req.Key, req.Offset, req.Length, nil)
	if err != nil {
		return refusal(err)
	}
	defer r.Close()
	n, err := io.CopyBuffer(w, s.throttle(ctx, r), make([]byte, bufferBytes))
	if s.bytesRead.Add(n); err != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

func (s *server) write(w http.ResponseWriter, r *http.Request) {
	key := r.URL.Query().Get("key")
	if caller, _ := pki.IdentityOf(r.TLS.PeerCertificates[0]); !slices.Contains(users, caller.Role) || s.permits.check(r.Context(), caller, key) != nil {
		http.Error(w, "the certificate of "+caller.String()+" may not write that backup", http.StatusForbidden)
		return
	}
	query := r.URL.Query()
	if err := s.writeFile(r.Context(), key, r.Body, query.Has(onceParameter), query.Has(foundsParameter)); errors.Is(err, os.ErrExist) {
		w.WriteHeader(http.StatusPreconditionFailed)
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

// writeFile does without the bucket's driver, which would make the directory again if that has been moved.
func (s *server) writeFile(ctx context.Context, key string, content io.Reader, once, founds bool) error {
	path, err := backup.MakeFolders(s.dir, key, founds)
	if err != nil {
		return err
	}
	f, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.tmp")
	if err != nil {
		return err
	}
	_, err = io.Copy(f, s.throttle(ctx, content))
	s.names.Lock()
	defer s.names.Unlock()
	defer os.Remove(f.Name())
	switch err = cmp.Or(err, f.Close(), ctx.Err()); {
	case err != nil:
		return err
	case once:
		return os.Link(f.Name(), path)
	}
	return os.Rename(f.Name(), path)
}
