package admin

import (
	"cmp"
	"context"
	"crypto/x509"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

var endMetric = describe("certificate_end_timestamp_seconds", "When the authority's certificate ends, and the one that each caller of the last day last showed.", "role", "name")

// inUseFor is how long after its holder's last call a certificate is still watched.
const inUseFor = 25 * time.Hour

// Callers remembers the certificate that each caller of an operator last showed.
type Callers struct{ last sync.Map }

type shown struct{ at, ends time.Time }

func (c *Callers) note(cert *x509.Certificate, now time.Time) {
	if id, err := pki.IdentityOf(cert); err == nil && id.Role.Among(pki.Admin, pki.Viewer, pki.Platform, pki.Agent) {
		c.last.Store(id, shown{now, cert.NotAfter})
	}
}

func (c *Callers) list(context.Context, rpc.None) (all []pki.Identity, _ error) {
	for id := range c.last.Range {
		all = append(all, id.(pki.Identity))
	}
	return all, nil
}

func (c *Callers) collect(now time.Time, gauge func(*prometheus.Desc, int, ...string)) {
	for key, value := range c.last.Range {
		if id, last := key.(pki.Identity), value.(shown); now.Sub(last.at) < inUseFor {
			gauge(endMetric, int(last.ends.Unix()), string(id.Role), id.Name)
		} else {
			c.last.CompareAndDelete(key, value)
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
