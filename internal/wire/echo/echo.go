// Package echo times round trips between an operator and an agent, and has both ends of that.
//
// Each end asks its kernel when the other's bytes arrived, and leaves the time since then out. So a process that is
// paused or starved adds nothing, and what is left is the network's.
package echo

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/core/detect"
	"requorum/internal/wire/beat"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// open begins a link. On it each byte from the operator gets a reply, which says how long the agent kept the one before.
// A reply can't say that of itself, since the agent may be held up just as it sends it.
var open = rpc.New[rpc.None, rpc.None]("agent/echo", pki.Operator)

// lostAfter is longer than a kernel delays an acknowledgement.
const lostAfter = detect.Timeout / 2

// Mount answers echoes.
func Mount(mux *http.ServeMux) { open.HandleConn(mux, answer) }

func answer(ctx context.Context, conn *tls.Conn) {
	defer context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })()
	var kept time.Duration
	for call := make([]byte, 1); conn.SetDeadline(time.Now().Add(rpc.LineSilence)) == nil; {
		if _, err := io.ReadFull(conn, call); err != nil {
			return
		}
		arrived, _, err := lastArrival(conn)
		if err != nil { // it can't tell its own delay from the network's, so it takes all the blame
			arrived = time.Now().Add(-rpc.LineSilence)
		}
		if binary.Write(conn, binary.BigEndian, kept) != nil {
			return
		}
		kept = time.Since(arrived)
	}
}

// Run times echoes from an agent until ctx ends or the connection fails. take gets each, and returns the wait
// before the next. links is from rpc.NewLinkClient.
func Run(ctx context.Context, links *http.Client, agent string, take func(detect.Echo) time.Duration) error {
	conn, err := dial(ctx, links, agent, func() { take(detect.Echo{Lost: true}) })
	if err != nil {
		return err
	}
	defer conn.NetConn().Close()
	defer context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })()
	var last *detect.Echo
	for starved := false; ; {
		pause := detect.Beat
		this, kept, err := exchange(conn, func() { take(detect.Echo{Lost: true}) })
		if err != nil {
			return err
		}
		if last != nil {
			last.Took, starved = max(0, last.Took-kept), last.Took > detect.SweepEvery && last.Took-kept <= detect.SweepEvery
			pause = take(*last)
		}
		last = this
		if this == nil || this.Took > detect.SweepEvery && !starved {
			continue // only the next reply shows whose fault that was, but an agent that was at fault just now is not pressed
		}
		if pause >= detect.Beat { // in calm times an operator's echoes share a wake-up
			pause = pause.Truncate(detect.Beat) - detect.Beat + beat.Until(detect.Beat)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// dial calls lost if the agent's kernel does not take the connection in time.
func dial(ctx context.Context, links *http.Client, agent string, lost func()) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, detect.Grace)
	defer cancel()
	unanswered := time.AfterFunc(time.Hour, func() { lost(); cancel() })
	defer unanswered.Stop()
	return open.DialConn(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		ConnectStart: func(_, _ string) { unanswered.Reset(lostAfter) },
		ConnectDone:  func(_, _ string, _ error) { unanswered.Stop() },
	}), links, agent, rpc.None{})
}

// exchange makes one round trip, and also returns how long the agent kept the one before. If the agent's
// kernel does not acknowledge it in time, it calls lost and returns no echo.
func exchange(conn *tls.Conn, lost func()) (_ *detect.Echo, kept time.Duration, _ error) {
	if _, err := conn.Write([]byte{0}); err != nil {
		return nil, 0, err
	}
	sent, counted := time.Now(), false
	await := func(limit time.Duration) error {
		return errors.Join(conn.SetReadDeadline(time.Now().Add(limit)), binary.Read(conn, binary.BigEndian, &kept))
	}
	err := await(lostAfter)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		_, info, failed := lastArrival(conn)
		counted = failed == nil && info.Unacked > 0
		limit := rpc.LineSilence
		if counted {
			lost()
			limit = detect.Timeout // TCP tries ever more seldom, so a new connection says more
		}
		err = await(limit)
	}
	if err != nil || counted {
		return nil, kept, err
	}
	arrived, info, err := lastArrival(conn)
	if err != nil {
		return nil, 0, err
	}
	return &detect.Echo{Took: arrived.Sub(sent), Least: time.Duration(info.Min_rtt) * time.Microsecond}, kept, nil
}

// lastArrival returns when the kernel last got data. A pause of this process can only make that earlier.
func lastArrival(conn *tls.Conn) (at time.Time, info *unix.TCPInfo, err error) {
	direct, ok := conn.NetConn().(syscall.Conn)
	if !ok {
		return at, nil, errors.New("the connection has no socket")
	}
	socket, err := direct.SyscallConn()
	if err != nil {
		return at, nil, err
	}
	now := time.Now()
	failed := socket.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	if failed != nil || err != nil {
		return at, nil, errors.Join(failed, err)
	}
	return now.Add(-time.Duration(info.Last_data_recv) * time.Millisecond), info, nil
}
