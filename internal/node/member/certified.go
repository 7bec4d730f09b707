package member

import (
	"crypto/x509"
	"net"
)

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
