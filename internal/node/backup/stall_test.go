package backup

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestEveryCallToAStoreThatHangsFails(t *testing.T) {
	f, woken := newFaultyS3(t), make(chan struct{})
	defer close(woken)
	f.set(func(http.ResponseWriter, *http.Request) bool { <-woken; return true })
	s := openUnmarked(t, "s3://bucket"+f.query)
	s.stallLimit = 90 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c, path := Cluster{"a", "u"}, filepath.Join(t.TempDir(), "db")
	second := func(_ any, err error) error { return err }
	for name, err := range map[string]error{
		"list":    second(s.History(ctx, c, nil)),
		"folders": second(s.folders(ctx, archiveTop)),
		"exists":  second(s.StillHas(ctx, c, Chain{Base: fleet.Backup{Key: "k"}})),
		"read":    second(s.readAll(ctx, "k")),
		"fetch":   s.Fetch(ctx, fleet.Backup{Key: "k"}, path),
		"ranges":  s.Fetch(ctx, fleet.Backup{Key: "k", Bytes: rangedBytes}, path),
		"write":   s.write(ctx, "k", []byte("v")),
		"delete":  s.remove(ctx, "k"),
	} {
		require.ErrorContains(t, err, "hangs", name)
	}
}

func TestACallToADirectoryThatHangsFails(t *testing.T) {
	s := openUnmarked(t, t.TempDir())
	s.stallLimit = 90 * time.Millisecond
	fifo := filepath.Join(s.dir, "k")
	require.NoError(t, syscall.Mkfifo(fifo, 0o600))
	_, err := s.readAll(t.Context(), "k")
	require.ErrorContains(t, err, "hangs")
	wake, err := os.OpenFile(fifo, os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, wake.Close())

	givenUp, cancel := context.WithCancel(t.Context())
	cancel()
	require.Error(t, s.writeFile(givenUp, "late", strings.NewReader("v"), replaceFile))
	require.NoFileExists(t, filepath.Join(s.dir, "late"))
}

type clientFunc func(*http.Request) (*http.Response, error)

func (f clientFunc) Do(req *http.Request) (*http.Response, error) { return f(req) }

func TestNoSlowTransferIsEnded(t *testing.T) {
	const size = 100 * slowestSync
	slowly := func(r io.Reader, each time.Duration) error {
		for {
			time.Sleep(each)
			if _, err := r.Read(make([]byte, 1)); err != nil {
				return nil
			}
		}
	}
	for name, call := range map[string]func(context.Context, *progress) error{
		"a slow link": func(ctx context.Context, _ *progress) error {
			req, _ := http.NewRequestWithContext(ctx, http.MethodPut, "", strings.NewReader("a part"))
			reply, _ := showingClient{clientFunc(func(req *http.Request) (*http.Response, error) {
				return &http.Response{Body: io.NopCloser(strings.NewReader("a page"))}, slowly(req.Body, stallLimit*2/3)
			})}.Do(req)
			defer reply.Body.Close()
			return slowly(reply.Body, stallLimit*2/3)
		},
		"a part that waits in buffers": func(ctx context.Context, _ *progress) error {
			req, _ := http.NewRequestWithContext(ctx, http.MethodPut, "", bytes.NewReader(make([]byte, maxBuffered)))
			reply, _ := showingClient{clientFunc(func(req *http.Request) (*http.Response, error) {
				_, err := io.Copy(io.Discard, req.Body)
				time.Sleep(maxBuffered / slowestLink * time.Second)
				return &http.Response{Body: http.NoBody}, err
			})}.Do(req)
			return reply.Body.Close()
		},
		"a throttled upload and its sync": func(_ context.Context, p *progress) error {
			throttled := paced{bytes.NewReader([]byte("v")), func(int) error { time.Sleep(time.Hour); return nil }}
			_, err := io.ReadAll(source{throttled, p, size})
			time.Sleep(size / slowestSync * time.Second)
			return err
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			_, err := watched(t.Context(), &Store{}, func(ctx context.Context, p *progress) (any, error) { return nil, call(ctx, p) })
			require.NoError(t, err, name)
		})
	}
}
