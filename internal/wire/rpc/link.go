package rpc

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"requorum/internal/wire/pki"
)

// A link is a connection that a call takes over, for a stream whose every round trip is on the way to
// a write. HTTP/2 would add two goroutines to each end of each one, and let a busy stream hold up the others.
const linkProtocol = "requorum-link"

// NewLinkClient returns a client for Link, to servers of one role.
func NewLinkClient(creds *pki.Credentials, server pki.Role) *http.Client {
	return &http.Client{Transport: creds.Secure(&http.Transport{
		TLSClientConfig: creds.Client(server), DialContext: dialler(creds, server),
		TLSHandshakeTimeout: LineSilence, IdleConnTimeout: idleTimeout, MaxIdleConnsPerHost: 1,
	})}
}

// Patient returns a copy of a client from NewLinkClient that waits so long for a handshake.
func Patient(links *http.Client, handshake time.Duration) *http.Client {
	return &http.Client{Transport: pki.Patient(links.Transport.(*http.Transport), handshake)}
}

// Link makes the call with a client from NewLinkClient, and returns its connection, for a method served
// by HandleLink. The context bounds only the call: the caller closes the link.
func (m Method[Req, Reply]) Link(ctx context.Context, c *http.Client, addr string, req Req) (io.ReadWriteCloser, error) {
	text, err := json.Marshal(req)
	if err != nil {
		return nil, err
	}
	body, err := m.post(ctx, c, addr, bytes.NewReader(text), http.Header{"Connection": {"Upgrade"}, "Upgrade": {linkProtocol}})
	if err != nil {
		return nil, err
	}
	link, ok := body.(io.ReadWriteCloser)
	if !ok {
		return nil, errors.Join(fmt.Errorf("%s%s is no link", addr, m.Path), body.Close())
	}
	return link, nil
}

// HandleLink serves the method. admit may refuse the call, or else returns what serves the link, which
// is closed when that returns. Nothing else closes it, but admit's context ends with Serve.
func (m Method[Req, Reply]) HandleLink(mux *http.ServeMux, admit func(context.Context, Req) (serve func(io.ReadWriteCloser), _ error)) {
	m.HandleStream(mux, func(ctx context.Context, req Req, w http.ResponseWriter) error {
		serve, err := admit(ctx, req)
		if err != nil {
			return err
		}
		conn, buffered, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return err
		}
		defer conn.Close()
		if _, err := io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+linkProtocol+"\r\n\r\n"); err == nil {
			serve(takenOver{conn, buffered})
		}
		return nil
	})
}

type takenOver struct {
	net.Conn
	buffers *bufio.ReadWriter
}

func (t takenOver) Read(p []byte) (int, error) { return t.buffers.Read(p) }

// unbuffered returns a reader to use from now on. It frees the server's buffers, which are 8 KB for each line.
func (t takenOver) unbuffered() io.Reader {
	if t.buffers.Reader.Buffered() > 0 {
		return t
	}
	*t.buffers.Reader, *t.buffers.Writer = bufio.Reader{}, bufio.Writer{}
	return t.Conn
}
