package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"

	"gocloud.dev/blob"
	"gocloud.dev/blob/driver"
	"gocloud.dev/gcerrors"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	scheme        = "simstore"
	maxErrorBytes = 1 << 10
)

func init() { blob.DefaultURLMux().RegisterBucket(scheme, opener{}) }

// URL returns the blob URL of the store at host:port, for the holder of some credentials.
func URL(addr string, credentials pki.Dir) string {
	return (&url.URL{Scheme: scheme, Host: addr, RawQuery: url.Values{"credentials": {string(credentials)}}.Encode()}).String()
}

type opener struct{}

func (opener) OpenBucketURL(_ context.Context, u *url.URL) (*blob.Bucket, error) {
	creds, err := pki.Load(pki.Dir(u.Query().Get("credentials")))
	if err != nil {
		return nil, err
	}
	return blob.NewBucket(bucket{rpc.NewClient(creds, pki.Platform), u.Host}), nil
}

// bucket is the store's client, as a blob driver.
type bucket struct {
	client *http.Client
	addr   string
}

func (bucket) ErrorCode(err error) gcerrors.ErrorCode {
	switch {
	case fleet.ReasonOf(err) == fleet.NotFound:
		return gcerrors.NotFound
	case errors.Is(err, fs.ErrExist):
		return gcerrors.FailedPrecondition
	case errors.Is(err, errors.ErrUnsupported):
		return gcerrors.Unimplemented
	}
	return gcerrors.Unknown
}

func (bucket) As(any) bool             { return false }
func (bucket) ErrorAs(error, any) bool { return false }

func (bucket) Copy(context.Context, string, string, *driver.CopyOptions) error {
	return errors.ErrUnsupported
}

func (bucket) SignedURL(context.Context, string, *driver.SignedURLOptions) (string, error) {
	return "", errors.ErrUnsupported
}

func (b bucket) Close() error {
	b.client.CloseIdleConnections()
	return nil
}

func (b bucket) Attributes(ctx context.Context, key string) (*driver.Attributes, error) {
	a, err := stat.Call(ctx, b.client, b.addr, key)
	return &driver.Attributes{ContentType: a.ContentType, ModTime: a.ModTime, Size: a.Size}, err
}

func (b bucket) Delete(ctx context.Context, key string, _ *driver.DeleteOptions) error {
	_, err := remove.Call(ctx, b.client, b.addr, key)
	return err
}

func (b bucket) ListPaged(ctx context.Context, o *driver.ListOptions) (*driver.ListPage, error) {
	var after backup.StartAfter
	if o.BeforeList != nil {
		if err := o.BeforeList(func(target any) bool {
			p, is := target.(**backup.StartAfter)
			if is {
				*p = &after
			}
			return is
		}); err != nil {
			return nil, err
		}
	}
	// The server's token is the last key of the page before.
	token := cmp.Or(string(o.PageToken), string(after))
	reply, err := list.Call(ctx, b.client, b.addr, listRequest{o.Prefix, o.Delimiter, o.PageSize, []byte(token)})
	page := &driver.ListPage{NextPageToken: reply.Token}
	for _, found := range reply.Objects {
		page.Objects = append(page.Objects, &driver.ListObject{Key: found.Key, ModTime: found.ModTime, Size: found.Size, IsDir: found.IsDir})
	}
	return page, err
}

type reader struct {
	io.ReadCloser
	attributes driver.ReaderAttributes
}

func (r *reader) Attributes() *driver.ReaderAttributes { return &r.attributes }
func (*reader) As(any) bool                            { return false }

func (b bucket) NewRangeReader(ctx context.Context, key string, offset, length int64, _ *driver.ReaderOptions) (driver.Reader, error) {
	attributes, err := stat.Call(ctx, b.client, b.addr, key)
	if err != nil {
		return nil, err
	}
	body, err := read.Open(ctx, b.client, b.addr, span{key, offset, length})
	return &reader{body, attributes}, err
}

type writer struct {
	*io.PipeWriter
	ctx    context.Context
	stored chan error
}

// Close ends the object, unless the writer's context has ended: that is how a writer gives up.
func (w writer) Close() error {
	w.CloseWithError(w.ctx.Err())
	return <-w.stored
}

func (b bucket) NewTypedWriter(ctx context.Context, key, _ string, o *driver.WriterOptions) (driver.Writer, error) {
	query := url.Values{"key": {key}}
	if o.IfNotExist {
		query.Set(onceParameter, "")
	}
	if backup.Founds(ctx) {
		query.Set(foundsParameter, "")
	}
	body, pipe := io.Pipe()
	w := writer{pipe, ctx, make(chan error, 1)}
	go func() {
		// The HTTP client would close the pipe before it has the reply, and a write would then fail without the cause.
		err := b.put(ctx, query, io.NopCloser(body))
		body.CloseWithError(err)
		w.stored <- err
	}()
	return w, nil
}

func (b bucket) put(ctx context.Context, query url.Values, body io.Reader) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "https://"+b.addr+writePath+"?"+query.Encode(), body)
	if err != nil {
		return err
	}
	response, err := b.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusPreconditionFailed {
		return fs.ErrExist
	} else if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
		return fmt.Errorf("write %s: %s", query.Get("key"), text)
	}
	return nil
}
