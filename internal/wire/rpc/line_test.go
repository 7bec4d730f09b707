package rpc_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

var (
	openLine  = rpc.New[rpc.None, rpc.None]("line", pki.Operator)
	repeat    = rpc.New[int, string]("repeat", pki.Operator)
	measure   = rpc.New[rpc.None, int64]("measure", pki.Operator).Short()
	hang      = rpc.New[rpc.None, rpc.None]("hang", pki.Operator)
	breakOff  = rpc.New[rpc.None, rpc.None]("break-off", pki.Operator).Short()
	forAdmins = rpc.New[rpc.None, rpc.None]("for-admins", pki.Admin)
)

// ends are the two clients of one line, whose ends both answer the calls above.
type ends struct {
	clients []*http.Client
	addr    string
	// aside counts the requests that did not go by the line.
	aside       atomic.Int64
	near        *rpc.Lines
	hung, freed chan struct{}
	cut         context.CancelFunc
	other       http.RoundTripper
}

func (e *ends) RoundTrip(r *http.Request) (*http.Response, error) {
	e.aside.Add(1)
	return e.other.RoundTrip(r)
}

func connect(t *testing.T) *ends {
	e, mux, near, far, kept := &ends{hung: make(chan struct{}), freed: make(chan struct{})}, http.NewServeMux(), new(rpc.Lines), new(rpc.Lines), make(chan struct{})
	repeat.Handle(mux, func(_ context.Context, n int) (string, error) { return strings.Repeat("x", n), nil })
	measure.HandleUpload(mux, func(_ context.Context, in io.Reader) (int64, error) { return io.Copy(io.Discard, in) })
	forAdmins.Handle(mux, func(context.Context, rpc.None) (rpc.None, error) { return rpc.None{}, nil })
	hang.Handle(mux, func(ctx context.Context, _ rpc.None) (rpc.None, error) {
		e.hung <- struct{}{}
		<-ctx.Done()
		e.freed <- struct{}{}
		return rpc.None{}, nil
	})
	breakOff.HandleStream(mux, func(_ context.Context, _ rpc.None, w http.ResponseWriter) error {
		_, _ = io.WriteString(w, "half") // the caller checks what comes
		panic(http.ErrAbortHandler)
	})
	far.NameOf = func(string) string { return "near" }
	openLine.HandleLine(mux, func(ctx context.Context, line *rpc.Line) {
		defer far.Keep("near", line)()
		close(kept)
		_ = line.Run(ctx, mux, nil) // it ends with the test
	})
	creds, addr := serve(t, mux)
	line, err := openLine.DialLine(t.Context(), rpc.NewLinkClient(creds, pki.Operator), addr, rpc.None{})
	require.NoError(t, err)
	near.Keep(addr, line)
	ctx, cut := context.WithCancel(t.Context())
	go func() { _ = line.Run(ctx, mux, nil) }() // as above
	<-kept
	e.near, e.addr, e.cut, e.other = near, addr, cut, rpc.NewClient(creds, pki.Operator).Transport
	e.clients = []*http.Client{near.Before(&http.Client{Transport: e}), far.Before(&http.Client{Transport: e})}
	return e
}

func TestALineCarriesShortCallsBothWaysAndLeavesTheRest(t *testing.T) {
	e, ctx := connect(t), t.Context()
	var calls sync.WaitGroup
	for n := range 200 {
		calls.Go(func() {
			got, err := repeat.Call(ctx, e.clients[n%2], e.addr, n*100)
			assert.NoError(t, err)
			assert.Len(t, got, n*100)
		})
	}
	calls.Wait()
	for _, c := range e.clients {
		_, err := forAdmins.Call(ctx, c, e.addr, rpc.None{})
		require.Equal(t, fleet.Denied, fleet.ReasonOf(err))
		_, err = repeat.Version(2).Call(ctx, c, e.addr, 1)
		require.ErrorIs(t, err, rpc.ErrNoSuchCall)
		_, err = breakOff.Open(ctx, c, e.addr, rpc.None{})
		require.ErrorContains(t, err, "broke off")
		size, err := measure.Upload(ctx, c, e.addr, strings.NewReader("small"))
		require.NoError(t, err)
		require.EqualValues(t, len("small"), size)
	}
	require.Zero(t, e.aside.Load())

	const large = 3 << 20
	got, err := repeat.Call(ctx, e.clients[0], e.addr, large)
	require.NoError(t, err)
	require.Len(t, got, large)
	size, err := measure.Upload(ctx, e.clients[0], e.addr, bytes.NewReader(make([]byte, large)))
	require.NoError(t, err)
	require.EqualValues(t, large, size)
	_, err = repeat.Direct().Call(ctx, e.clients[0], e.addr, 1)
	require.NoError(t, err)
	require.EqualValues(t, 3, e.aside.Load())
}

func TestACallOnALineEndsAtBothEndsWithItsCallerOrItsLine(t *testing.T) {
	e := connect(t)
	ctx, giveUp := context.WithCancel(t.Context())
	for _, way := range []struct {
		ctx context.Context
		end func()
	}{{ctx, giveUp}, {t.Context(), e.cut}} {
		go func() { <-e.hung; way.end() }()
		_, err := hang.Call(way.ctx, e.clients[0], e.addr, rpc.None{})
		require.Error(t, err)
		<-e.freed
	}
}

func TestAQuietLineIsLeftOnceItsOtherEndAnswersDirectly(t *testing.T) {
	e := connect(t)
	e.near.StuckAfter = time.Millisecond
	time.Sleep(2 * e.near.StuckAfter)
	for _, method := range []rpc.Method[int, string]{repeat.Direct(), repeat} {
		_, err := method.Call(t.Context(), e.clients[0], e.addr, 1)
		require.NoError(t, err)
	}
	require.EqualValues(t, 2, e.aside.Load())
}
