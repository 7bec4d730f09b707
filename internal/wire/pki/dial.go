package pki

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"
)

// Secure has a transport make each handshake with the certificate and the anchors of that moment. net/http would keep the
// anchors that it began with. The transport's own dialler, time limit and other TLS settings still count, even if they are
// set later. A clone of the transport goes on using the settings of the original.
func (c *Credentials) Secure(t *http.Transport) *http.Transport {
	t.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		raw, err := t.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		config := t.TLSClientConfig.Clone()
		config.RootCAs = c.trusted().servers
		config.ServerName, _, _ = net.SplitHostPort(address) // it has just been dialled
		limited, cancel := ctx, context.CancelFunc(func() {})
		if patience, _ := ctx.Value(patienceKey{}).(time.Duration); cmp.Or(patience, t.TLSHandshakeTimeout) > 0 {
			limited, cancel = context.WithTimeout(ctx, cmp.Or(patience, t.TLSHandshakeTimeout))
		}
		defer cancel()
		conn := tls.Client(raw, config)
		if err := conn.HandshakeContext(limited); err != nil {
			_ = raw.Close() // it may be closed already
			if limited.Err() != nil && ctx.Err() == nil {
				return nil, slowHandshake{}
			}
			return nil, c.explain(err)
		}
		return conn, nil
	}
	return t
}

type patienceKey struct{}

// Patient returns a clone of a secured transport that waits so long for a handshake.
func Patient(secured *http.Transport, handshake time.Duration) *http.Transport {
	clone := secured.Clone()
	clone.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		return secured.DialTLSContext(context.WithValue(ctx, patienceKey{}, handshake), network, address)
	}
	return clone
}

// SecurePeers is Secure for a transport of etcd's, which checks its peers' names itself.
func (c *Credentials) SecurePeers(t *http.Transport) {
	config := c.Client(c.Identity.Role)
	config.VerifyPeerCertificate = t.TLSClientConfig.VerifyPeerCertificate
	t.TLSClientConfig = config
	c.Secure(t)
}

// slowHandshake is a net.Error, as is net/http's own.
type slowHandshake struct{}

func (slowHandshake) Error() string   { return "TLS handshake timeout" }
func (slowHandshake) Timeout() bool   { return true }
func (slowHandshake) Temporary() bool { return true }

// explain adds advice if the two are of one fleet, and don't share an authority. The one with the older certificate has
// then missed a rotation. The server has proved nothing, so this is no refusal.
func (c *Credentials) explain(failure error) error {
	refused, ok := errors.AsType[*tls.CertificateVerificationError](failure)
	if _, unknown := errors.AsType[x509.UnknownAuthorityError](failure); !ok || !unknown {
		return failure
	}
	server := refused.UnverifiedCertificates[0]
	behind, err := IdentityOf(server)
	own, unread := c.pair()
	if err != nil || unread != nil || fleetOf(server) != c.Fleet {
		return failure
	} else if own.Leaf.NotBefore.Before(server.NotBefore) {
		behind = c.Identity
	}
	return fmt.Errorf("%w. It seems that %s", failure, retired(behind))
}
