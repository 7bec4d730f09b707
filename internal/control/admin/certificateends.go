package admin

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

var endMetric = describe("certificate_end_timestamp_seconds", "When the authority's certificate ends, and the one that each caller of the last day last showed.", "role", "name")

// inUseFor is how long after its holder's last call a certificate is still watched.
const inUseFor = 25 * time.Hour

// Callers remembers the certificate that each caller of an operator last showed.
type Callers struct {
	last sync.Map
	// renewed has the end of the certificate that this operator last gave each.
	renewed sync.Map
	// used has each caller's last api.Sighting of either authority during a rotation.
	used sync.Map
}

// reconnectEvery bounds the handshakes of a machine or gateway that can't renew.
const reconnectEvery = time.Hour

// shown has when a machine or gateway was last asked to connect again, too.
type shown struct{ at, ends, asked time.Time }

// NoteRenewal takes a certificate that a caller has been given. Its open connections go on showing the old one.
func (c *Callers) NoteRenewal(signed pki.Signed) {
	if cert, id, err := pki.ReadCertificate(signed.Cert); err == nil {
		c.renewed.Store(id, cert.NotAfter)
		c.noteUse(cert, func() pki.Trust { return signed.Trust })
	}
}

// noting notes each call before it passes it on.
func (c *Callers) noting(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c.note(r.TLS.PeerCertificates[0], time.Now()) {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}

// note reports whether the caller should connect again. Only a new connection shows whether a person's program
// has a copy that is never renewed, or another operator has renewed a machine or gateway.
func (c *Callers) note(cert *x509.Certificate, now time.Time) (reconnect bool) {
	id, err := pki.IdentityOf(cert)
	if err != nil || !id.Role.Among(pki.Admin, pki.Viewer, pki.Platform, pki.Agent) {
		return false
	}
	last, _ := c.last.Load(id)
	was, _ := last.(shown)
	reconnect = now.After(pki.RenewalOf(cert)) && (!isPart(id) || now.Before(cert.NotAfter) && now.Sub(was.asked) >= reconnectEvery)
	if reconnect {
		was.asked = now
	}
	c.last.Store(id, shown{now, cert.NotAfter, was.asked})
	return reconnect
}

func isPart(id pki.Identity) bool { return id.Role.Among(pki.Platform, pki.Agent) }

func (c *Callers) list(context.Context, rpc.None) (all []pki.Identity, _ error) {
	for id := range c.last.Range {
		all = append(all, id.(pki.Identity))
	}
	return all, nil
}

func (c *Callers) collect(now time.Time, gauge func(*prometheus.Desc, int, ...string)) {
	for key, value := range c.last.Range {
		if id, last := key.(pki.Identity), value.(shown); now.Sub(last.at) < inUseFor {
			if end, ok := c.renewed.Load(id); ok && isPart(id) && end.(time.Time).After(last.ends) {
				last.ends = end.(time.Time)
			}
			gauge(endMetric, int(last.ends.Unix()), string(id.Role), id.Name)
		} else {
			c.last.CompareAndDelete(key, value)
			c.renewed.Delete(key)
		}
	}
}

// noteCertificateEnds fills in the rows of the clusters with a client whose certificate ends soon, and returns their names.
func (d Deps) noteCertificateEnds(rows []message.Summary) (names []fleet.ClusterName) {
	if d.Sight == nil {
		return nil
	}
	sight := d.Sight(time.Now())
	for i := range rows {
		r, _ := d.Store.Peek(rows[i].Name)
		var first message.Stamp
		for _, m := range r.Members {
			if ends := sight(m.Machine, m.Volume).CertificateEnds; ends != 0 {
				first = min(ends, cmp.Or(first, ends))
			}
		}
		if first != 0 {
			rows[i].CertificateEnds, names = first.Time(), append(names, rows[i].Name)
		}
	}
	slices.Sort(names)
	return names
}

// withExpired says which machines are silent for want of a certificate, even if the ledger waits for them and there is no view.
func (d Deps) withExpired(view api.Overview, err error) (api.Overview, error) {
	const advice = "run `requorum join` there again, which keeps the volumes"
	if d.Expired == nil {
		return view, err
	}
	expired := d.Expired()
	if err != nil && len(expired) > 0 {
		return view, fmt.Errorf("the last known certificate has run out on %d of the machines, such as %s: %s. Meanwhile %w", len(expired), expired[0], advice, err)
	}
	for i, m := range view.Machines {
		if _, found := slices.BinarySearch(expired, m.ID); found && m.Silent {
			view.Machines[i].Why = "its last known certificate has run out: " + advice
		}
	}
	return view, err
}
