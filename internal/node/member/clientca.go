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
	changing  sync.Mutex
	current   atomic.Pointer[clientTrust]
	sightings sightings
}

// clientTrust is one clientCA, ready for handshakes.
type clientTrust struct {
	text        fleet.ClientCA
	authorities pki.ClientAuthorities
	// fleets is the rotation of the fleet's authority as of which the config was made.
	fleets pki.Trust
	config *tls.Config
}

// trustClients admits the clients of some authorities, and cuts off those of any other that it admitted before.
func (m *member) trustClients(text fleet.ClientCA) error {
	authorities, err := pki.ReadClientCA(string(text))
	if err != nil {
		return fleet.Refuse(fleet.Invalid, "clientCA: %v", err)
	}
	m.clientCA.changing.Lock()
	defer m.clientCA.changing.Unlock()
	m.clientCA.current.Store(m.clientTrustOf(text, authorities))
	for conn := range m.certified {
		if c := conn.(*clientConn); m.clientCA.check(c) != nil {
			slog.Warn("cut a client off", "address", c.RemoteAddr(), "error", errAuthorityRemoved)
			_ = c.Close() // it may be closed already
		}
	}
	return nil
}

func (m *member) clientTrustOf(text fleet.ClientCA, authorities pki.ClientAuthorities) *clientTrust {
	trust := m.creds.Trust() // first, so that the config is at least as new
	fleets := m.admit(pki.Tenant)
	m.creds.ShowChain(fleets)
	m.creds.AdmitFormerClients(fleets, m.Identity.Volume.Cluster())
	fleets.NextProtos = []string{"h2", "http/1.1"}
	return &clientTrust{text, authorities, trust, m.creds.WithClientAuthorities(fleets, authorities)}
}

// clientTLS is for one handshake on the client port.
func (m *member) clientTLS() *tls.Config {
	ca := &m.clientCA
	if m.creds.Trust().After(ca.current.Load().fleets) {
		ca.changing.Lock()
		defer ca.changing.Unlock()
		was := ca.current.Load()
		ca.current.Store(m.clientTrustOf(was.text, was.authorities))
	}
	return ca.current.Load().config
}

// check refuses a connection that was opened by an authority which has been removed since.
func (ca *clientCA) check(c *clientConn) error {
	if c.chains != nil && !ca.current.Load().authorities.Issued(c.chains) {
		return errAuthorityRemoved
	}
	return nil
}
