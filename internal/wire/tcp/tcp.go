// Package tcp passes connections through unchanged.
package tcp

import (
	"context"
	"log/slog"
	"net"
	"time"
)

// acceptPause follows a failed accept, which is most likely for want of descriptors.
const acceptPause = 100 * time.Millisecond

// Serve handles each connection in a goroutine of its own, until ctx ends.
func Serve(ctx context.Context, l net.Listener, handle func(net.Conn)) {
	context.AfterFunc(ctx, func() { _ = l.Close() })
	for {
		switch conn, err := l.Accept(); {
		case err == nil:
			go handle(conn)
		case ctx.Err() != nil:
			return
		default:
			slog.Warn("a connection was not accepted", "error", err)
			time.Sleep(acceptPause)
		}
	}
}

// Join copies both ways until either connection or ctx ends, and then closes both.
func Join(ctx context.Context, a, b net.Conn) { JoinHearing(ctx, a, b, func() {}) }

// JoinHearing is Join, and calls heard whenever b has sent something.
func JoinHearing(ctx context.Context, a, b net.Conn, heard func()) {
	ctx, end := context.WithCancel(ctx)
	copyAll := func(to, from net.Conn, passing func()) {
		defer end()
		pump(to, from, passing)
	}
	go copyAll(a, b, heard)
	go copyAll(b, a, func() {})
	<-ctx.Done()
	_, _ = a.Close(), b.Close()
}
