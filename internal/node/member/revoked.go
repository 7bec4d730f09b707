package member

import "log/slog"

// cutRevoked closes the connections of clients that were revoked after their handshake. The agent has
// noted those before it hands on a lease.
func (m *member) cutRevoked() {
	s := m.clients.Load()
	revoked, _ := m.creds.Dir.Revoked() // while it can't be read, handshakes fail and say why
	if s == nil || len(revoked) == 0 {
		return
	}
	for _, conn := range s.listener.conns.Range {
		c := conn.(*clientConn)
		if cert := c.certificate.Load(); cert != nil {
			if why := revoked.Check(cert); why != nil {
				slog.Warn("cut a client off", "address", c.RemoteAddr(), "error", why)
				_ = c.Close()
			}
		}
	}
}
