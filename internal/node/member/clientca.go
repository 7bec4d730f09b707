package member

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
)

var errAuthorityRemoved = errors.New("the authority of its certificate is no longer in the cluster's clientCA")

// clientCA has the tenant's own authorities. An operator may change them while the member runs.
type clientCA struct {
	changing sync.Mutex
	current  atomic.Pointer[clientTrust]
}

// clientTrust is one clientCA, ready for handshakes.
type clientTrust struct {
	text        fleet.ClientCA
	authorities pki.ClientAuthorities
	config      *tls.Config
}

// trustClients admits the clients of some authorities, and cuts off those of any other that it admitted before.
func (m *member) trustClients(text fleet.ClientCA) error {
	authorities, err := pki.ReadClientCA(string(text))
	if err != nil {
		return fleet.Refuse(fleet.Invalid, "clientCA: %v", err)
	}
	fleets := m.admit(pki.Tenant)
	m.creds.AdmitFormerClients(fleets, m.Identity.Volume.Cluster())
	fleets.NextProtos = []string{"h2", "http/1.1"}

	m.clientCA.changing.Lock()
	defer m.clientCA.changing.Unlock()
	m.clientCA.current.Store(&clientTrust{text, authorities, m.creds.WithClientAuthorities(fleets, authorities)})
	for conn := range m.certified {
		if c := conn.(*clientConn); m.clientCA.check(c) != nil {
			slog.Warn("cut a client off", "address", c.RemoteAddr(), "error", errAuthorityRemoved)
			_ = c.Close() // it may be closed already
		}
	}
	return nil
}

// check refuses a connection that was opened by an authority which has been removed since.
func (ca *clientCA) check(c *clientConn) error {
	if c.chains != nil && !ca.current.Load().authorities.Issued(c.chains) {
		return errAuthorityRemoved
	}
	return nil
}
