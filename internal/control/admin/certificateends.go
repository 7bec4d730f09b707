package admin

import (
	"crypto/x509"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"requorum/internal/wire/pki"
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

func (c *Callers) collect(now time.Time, gauge func(*prometheus.Desc, int, ...string)) {
	for key, value := range c.last.Range {
		if id, last := key.(pki.Identity), value.(shown); now.Sub(last.at) < inUseFor {
			gauge(endMetric, int(last.ends.Unix()), string(id.Role), id.Name)
		} else {
			c.last.CompareAndDelete(key, value)
		}
	}
}
