package gateway

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"strings"
	"time"

	"requorum/internal/core/fleet"
)

// helloWait is how long a client of the shared port has to name its cluster.
const helloWait = 5 * time.Second

// serveByName serves a client of the shared port.
func (g *gateway) serveByName(conn net.Conn, arrived func()) {
	// Until it has said whose it is, it counts toward the share of the host that it comes from.
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String()) // it is TCP's
	release, admitted := g.shares.take("from " + host)
	if !admitted {
		return
	}
	name, hello := serverName(conn)
	release()
	g.serve(g.clusterAt(name), client{Conn: conn, read: hello, arrived: arrived})
}

// clusterAt returns the first label of a host's name, unless the second is a Kubernetes namespace that has a cluster of its own by that name.
func (g *gateway) clusterAt(host string) fleet.ClusterName {
	first, rest, _ := strings.Cut(strings.ToLower(host), ".")
	second, _, _ := strings.Cut(rest, ".")
	namespaced, ok := fleet.InNamespace(second, first)
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, known := g.routes[namespaced]; known && ok {
		return namespaced
	}
	return fleet.ClusterName(first)
}

// serverName returns the name in a connection's TLS hello, or none, and all that it has read.
func serverName(conn net.Conn) (name string, _ []byte) {
	read := overhear(conn, nil, func(hello *tls.ClientHelloInfo) { name = hello.ServerName })
	return name, read
}

// overhear gives hear a connection's TLS hello, if it has one. It takes what has been read so far, and returns that with the rest.
func overhear(conn net.Conn, before []byte, hear func(*tls.ClientHelloInfo)) []byte {
	_ = conn.SetReadDeadline(time.Now().Add(helloWait)) // if it is closed, the read fails too
	defer func() { _ = conn.SetReadDeadline(time.Time{}) }()
	var read bytes.Buffer
	_ = tls.Server(overheard{conn, io.MultiReader(bytes.NewReader(before), io.TeeReader(conn, &read))}, &tls.Config{
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			hear(hello)
			return nil, io.EOF
		},
	}).Handshake() // it always fails
	return append(before, read.Bytes()...)
}

// overheard keeps TLS's alert from the client, whose handshake is with a member.
type overheard struct {
	net.Conn
	from io.Reader
}

func (c overheard) Read(p []byte) (int, error) { return c.from.Read(p) }
func (overheard) Write(p []byte) (int, error)  { return len(p), nil }
