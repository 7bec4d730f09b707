package member

import (
	"crypto/tls"
	"crypto/x509"
	"net"

	"requorum/internal/wire/pki"
)

// certify notes the certificate that has opened a connection.
func (c *clientConn) certify(s tls.ConnectionState) {
	if pki.IsTenantsOwn(s.PeerCertificates[0]) {
		c.chains = s.VerifiedChains
	}
	c.certificate.Store(s.PeerCertificates[0])
}

// certified lists the tenant's open connections, each with the certificate that opened it.
func (m *member) certified(yield func(net.Conn, *x509.Certificate) bool) {
	s := m.clients.Load()
	if s == nil {
		return
	}
	for _, conn := range s.listener.conns.Range {
		c := conn.(*clientConn)
		if cert := c.certificate.Load(); cert != nil && !yield(c, cert) {
			return
		}
	}
}
