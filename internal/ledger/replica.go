package ledger

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"requorum/internal/fleet"
	"requorum/internal/pki"
	"requorum/internal/rpc"
)

var errClosed = errors.New("the ledger's replica is closed")

type replica struct {
	dir         string
	self        fleet.OperatorID
	peers       peers
	credentials *pki.Credentials
	server      *etcdserver.EtcdServer
	done        <-chan struct{}
	close       func()
}

func (r *replica) dataDir() string { return filepath.Join(r.dir, "etcd") }

func (r *replica) serving() (*etcdserver.EtcdServer, error) {
	select {
	case <-r.done:
		return nil, errClosed
	default:
		return r.server, nil
	}
}

func startReplica(ctx context.Context, cfg Config, c *cache) (*replica, error) {
	self := fleet.OperatorID(cfg.Credentials.Identity.Name)
	p, err := peersOf(self, cfg.Peers)
	if err != nil {
		return nil, err
	}
	r := &replica{dir: cfg.Dir, self: self, peers: p, credentials: cfg.Credentials}
	l, err := transport.NewTimeoutListener(p[self], "http", nil, 0, rafthttp.DefaultConnWriteTimeout)
	if err != nil {
		return nil, err
	}
	if r.server, err = r.startEtcd(); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	r.done, r.close = ctx.Done(), func() { cancel(); wg.Wait() }
	raft := etcdhttp.NewPeerHandler(r.server.Logger(), r.server)
	wg.Go(func() {
		err := rpc.Serve(ctx, l, r.credentials, http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			if id, err := pki.IdentityOf(req.TLS.PeerCertificates[0]); err != nil || id.Role != pki.Operator {
				http.Error(w, "only operators may use the ledger's port", http.StatusForbidden)
				return
			}
			raft.ServeHTTP(w, req)
		}))
		if err != nil {
			slog.Error("the ledger's port failed", "error", err)
		}
	})
	wg.Go(func() {
		defer r.server.HardStop()
		for ok := true; ok; ok = pause(ctx, retryPause) {
			if err := c.follow(ctx, r.server); errors.Is(err, errUnreadable) {
				slog.Error("the ledger's cache has stopped", "error", err)
				pause(ctx, callTimeout)
			}
		}
	})
	return r, nil
}
