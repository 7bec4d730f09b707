package admin

import (
	"crypto/x509"
	"net/http"
	"time"

	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

// sighting notes which authority each caller uses during a rotation, before it passes the call on.
func (c *Callers) sighting(own *pki.Credentials, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c.noteUse(r.TLS.PeerCertificates[0], own.Trust) {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}

// noteUse reports whether the caller should connect again, to show whether it has a new certificate by now.
// Machines and operators are asked directly instead.
func (c *Callers) noteUse(cert *x509.Certificate, present func() pki.Trust) (reconnect bool) {
	id, _ := pki.IdentityOf(cert) // a bad one has no role
	if !id.Role.Among(pki.Admin, pki.Viewer, pki.Platform) {
		return false
	}
	trust := present()
	if !trust.UnderWay() {
		return false
	}
	s := api.Sighting{Holder: id, Old: trust.IsOld(cert), At: time.Now()}
	c.used.Store(use{trust.Rotation, id, s.Old}, s)
	return s.Old && trust.Replaces(cert)
}

type use struct {
	rotation int
	holder   pki.Identity
	old      bool
}

// sightings has those who called before the rotation began, too.
func (c *Callers) sightings(trust pki.Trust) (all []api.Sighting) {
	noted := map[pki.Identity]bool{}
	for key, s := range c.used.Range {
		if u := key.(use); u.rotation == trust.Rotation {
			all, noted[u.holder] = append(all, s.(api.Sighting)), true
		}
	}
	for key, last := range c.last.Range {
		if id := key.(pki.Identity); !noted[id] && id.Role != pki.Agent {
			all = append(all, api.Sighting{Holder: id, Old: true, At: last.(shown).at})
		}
	}
	return all
}
