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
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/core/detect"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// open begins a link. On it each byte from the operator gets a reply, which says how long the agent kept the one before.
// A reply can't say that of itself, since the agent may be held up just as it sends it.
var open = rpc.New[rpc.None, rpc.None]("agent/echo", pki.Operator)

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
		if err != nil || binary.Write(conn, binary.BigEndian, kept) != nil {
			return
		}
		kept = time.Since(arrived)
	}
}

// Run times echoes from an agent until ctx ends or the connection fails. take gets each, and returns the wait
// before the next. links is from rpc.NewLinkClient.
func Run(ctx context.Context, links *http.Client, agent string, take func(detect.Echo) time.Duration) error {
	dialling, cancel := context.WithTimeout(ctx, rpc.LineSilence)
	defer cancel()
	conn, err := open.DialConn(dialling, links, agent, rpc.None{})
	if err != nil {
		return err
	}
	defer conn.NetConn().Close()
	defer context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })()
	for last := (*detect.Echo)(nil); ; {
		pause := detect.Beat
		this, kept, err := exchange(conn, func() { take(detect.Echo{Lost: true}) })
		if err != nil {
			return err
		}
		if last != nil {
			last.Took = max(0, last.Took-kept)
			pause = take(*last)
		}
		last = this
		if this == nil || this.Took > detect.SweepEvery {
			continue // only the next reply shows whose fault that was
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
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
	err := await(detect.Timeout / 2)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		_, info, failed := lastArrival(conn)
		counted = failed == nil && info.Unacked > 0
		if counted {
			lost()
		}
		err = await(rpc.LineSilence)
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
