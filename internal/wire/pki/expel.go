package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/wire/beat"
)

// expelEvery is how long a connection may outlast its certificate.
const expelEvery = time.Second

// LeaveWithin is the time over which the parts close the connections that an old authority's certificates opened.
// Closed all at once, they would look like the death of every machine.
const LeaveWithin = 10 * time.Second

// Expel closes each open connection whose client's certificate has run out or been revoked, until ctx
// ends. TLS judges a certificate only in the handshake. A holder that has renewed its own dials again.
func (c *Credentials) Expel(ctx context.Context, open connections) {
	c.shutOut.ports.Store(&open, nil)
	defer c.shutOut.ports.Delete(&open)
	var leaving map[net.Conn]bool
	for beat.Next(ctx, expelEvery) {
		leaving = c.Trust().leave(open, leaving)
		_ = c.readRevoked() // while it can't be read, handshakes fail and say why
		c.expel(open)
	}
}

// leave closes each old connection of another part at a moment of its own. It takes and returns those that have been given one.
func (t Trust) leave(open connections, before map[net.Conn]bool) map[net.Conn]bool {
	if t.Stage != Leaving {
		return nil
	}
	leaving := map[net.Conn]bool{}
	for conn, cert := range open {
		if id, _ := IdentityOf(cert); id.Role.Among(Operator, Agent, Member, Platform) && t.IsOld(cert) {
			if leaving[conn] = true; !before[conn] {
				time.AfterFunc(rand.N(LeaveWithin), func() { _ = conn.Close() }) // it may be closed already
			}
		}
	}
	return leaving
}

// connections are a port's, each with its client's certificate.
type connections = iter.Seq2[net.Conn, *x509.Certificate]

func (c *Credentials) expel(open connections) {
	revoked := c.Revoked()
	for conn, cert := range open {
		why := revoked.Check(cert)
		if time.Now().After(cert.NotAfter) {
			why = fmt.Errorf("the certificate that opened it ran out at %s", cert.NotAfter.Format(time.RFC3339))
		}
		if why != nil {
			slog.Warn("cut a client off", "address", conn.RemoteAddr(), "error", why)
			_ = conn.Close() // it may be closed already
		}
	}
}

// Listen serves TLS for net/http on a listener, and expels its clients until ctx ends. The
// configuration is Server's, or stricter.
func (c *Credentials) Listen(ctx context.Context, l net.Listener, config *tls.Config) net.Listener {
	secure := &listener{Listener: l, config: config, of: c}
	go c.Expel(ctx, func(yield func(net.Conn, *x509.Certificate) bool) {
		secure.open.Range(func(conn, cert any) bool { return yield(conn.(net.Conn), cert.(*x509.Certificate)) })
	})
	return secure
}

type listener struct {
	net.Listener
	config *tls.Config
	of     *Credentials
	// open has the certificate of each connection that has shown one.
	open sync.Map
}

func (l *listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn, config := &accepted{Conn: raw, by: l}, l.config.Clone()
	config.NextProtos, config.ClientCAs = []string{"h2", "http/1.1"}, l.of.trusted().callers
	config.VerifyConnection = func(s tls.ConnectionState) error {
		l.open.Store(conn, s.PeerCertificates[0])
		err := l.config.VerifyConnection(s)
		if l.of.Revoked().Check(s.PeerCertificates[0]) != nil {
			l.open.Delete(conn) // it gets nothing but a refusal, and must be able to read that
		}
		return err
	}
	return tls.Server(conn, config), nil
}

// accepted is a connection beneath TLS. A server's limit on a handshake is meant for slow clients, so it starts anew when
// the server turns to the client's hello, and again when it answers. A server that is short of CPU would otherwise do
// the work of each handshake, and then throw it away for being late.
type accepted struct {
	net.Conn
	by *listener
	// allowed is that limit. greeted and answered are set by the first read and the first write.
	allowed           atomic.Int64
	greeted, answered atomic.Bool
}

func (a *accepted) SetWriteDeadline(t time.Time) error {
	if !t.IsZero() && !a.greeted.Load() {
		a.allowed.Store(int64(time.Until(t)))
	}
	return a.Conn.SetWriteDeadline(t)
}

func (a *accepted) Read(p []byte) (int, error) {
	n, err := a.Conn.Read(p)
	a.restartLimit(&a.greeted)
	return n, err
}

func (a *accepted) Write(p []byte) (int, error) {
	a.restartLimit(&a.answered)
	return a.Conn.Write(p)
}

func (a *accepted) restartLimit(done *atomic.Bool) {
	if allowed := time.Duration(a.allowed.Load()); !done.Load() && !done.Swap(true) && allowed > 0 {
		_ = a.SetDeadline(time.Now().Add(allowed)) // it fails only once the connection is closed
	}
}

func (a *accepted) Close() error {
	a.by.open.Delete(a)
	return a.Conn.Close()
}
