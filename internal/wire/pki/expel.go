package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"sync"
	"time"

	"requorum/internal/wire/beat"
)

// expelEvery is how long a connection may outlast its certificate.
const expelEvery = time.Second

// Expel closes each open connection whose client's certificate has run out or been revoked, until ctx
// ends. TLS judges a certificate only in the handshake. A holder that has renewed its own dials again.
func (c *Credentials) Expel(ctx context.Context, open connections) {
	c.shutOut.ports.Store(&open, nil)
	defer c.shutOut.ports.Delete(&open)
	for beat.Next(ctx, expelEvery) {
		_ = c.readRevoked() // while it can't be read, handshakes fail and say why
		c.expel(open)
	}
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
	secure := &listener{Listener: l, config: config, revoked: c.Revoked}
	go c.Expel(ctx, func(yield func(net.Conn, *x509.Certificate) bool) {
		secure.open.Range(func(conn, cert any) bool { return yield(conn.(net.Conn), cert.(*x509.Certificate)) })
	})
	return secure
}

type listener struct {
	net.Listener
	config  *tls.Config
	revoked func() Revoked
	// open has the certificate of each connection that has shown one.
	open sync.Map
}

func (l *listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn, config := &accepted{raw, l}, l.config.Clone()
	config.NextProtos = []string{"h2", "http/1.1"}
	config.VerifyConnection = func(s tls.ConnectionState) error {
		l.open.Store(conn, s.PeerCertificates[0])
		err := l.config.VerifyConnection(s)
		if l.revoked().Check(s.PeerCertificates[0]) != nil {
			l.open.Delete(conn) // it gets nothing but a refusal, and must be able to read that
		}
		return err
	}
	return tls.Server(conn, config), nil
}

type accepted struct {
	net.Conn
	by *listener
}

func (a *accepted) Close() error {
	a.by.open.Delete(a)
	return a.Conn.Close()
}
