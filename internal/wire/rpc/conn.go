package rpc

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
)

// DialConn returns the connection beneath a link, for a method served by HandleConn. The dialler must speak first.
func (m Method[Req, Reply]) DialConn(ctx context.Context, c *http.Client, addr string, req Req) (*tls.Conn, error) {
	line, err := m.DialLine(ctx, c, addr, req)
	if err != nil {
		return nil, err
	}
	line.end()
	return line.conn, nil
}

// HandleConn serves the method with a function that has the connection until it returns.
func (m Method[Req, Reply]) HandleConn(mux *http.ServeMux, serve func(context.Context, *tls.Conn)) {
	m.HandleLink(mux, func(ctx context.Context, _ Req) (func(io.ReadWriteCloser), error) {
		return func(link io.ReadWriteCloser) { serve(ctx, link.(takenOver).Conn.(*tls.Conn)) }, nil
	})
}
