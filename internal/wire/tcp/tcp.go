// Package tcp passes connections through unchanged.
package tcp

import (
	"context"
	"io"
	"log/slog"
	"net"
	"time"
)

const (
	bufferSize = 16 << 10
	// acceptPause follows a failed accept, which is most likely for want of descriptors.
	acceptPause = 100 * time.Millisecond
)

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
func Join(ctx context.Context, a, b net.Conn) {
	ctx, end := context.WithCancel(ctx)
	pump := func(to io.Writer, from io.Reader) {
		defer end()
		// The wrappers rule out splice, which holds four more descriptors for each idle connection.
		_, _ = io.CopyBuffer(struct{ io.Writer }{to}, struct{ io.Reader }{from}, make([]byte, bufferSize))
	}
	go pump(a, b)
	go pump(b, a)
	<-ctx.Done()
	_, _ = a.Close(), b.Close()
}
