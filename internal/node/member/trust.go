package member

import (
	"context"
	"crypto/x509"
	"maps"
	"sync"
	"time"

	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

// maxSightings bounds the clients that a member remembers during a rotation. Those that are connected are always reported.
const maxSightings = 4096

// sightings has the last handshake of each client's key under either authority, so that a client which connects only now
// and then is not taken to have moved.
type sightings struct {
	mu       sync.Mutex
	rotation int
	last     map[api.Sighting]time.Time
}

// sightingOf has no time. It is false for a certificate of a tenant's own or of a lost fleet, which no rotation touches.
func sightingOf(cert *x509.Certificate, trust pki.Trust) (api.Sighting, bool) {
	id, err := pki.IdentityOf(cert)
	return api.Sighting{Holder: id, Key: pki.KeyOf(cert.RawSubjectPublicKeyInfo).Name, Old: trust.IsOld(cert)}, err == nil && trust.Concerns(cert)
}

func (s *sightings) note(cert *x509.Certificate, trust pki.Trust) {
	if !trust.UnderWay() {
		return
	}
	seen, ours := sightingOf(cert, trust)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rotation != trust.Rotation {
		s.rotation, s.last = trust.Rotation, map[api.Sighting]time.Time{}
	}
	if len(s.last) >= maxSightings {
		clear(s.last)
	}
	if ours {
		s.last[seen] = time.Now()
	}
}

func (s *sightings) of(trust pki.Trust) map[api.Sighting]time.Time {
	all := map[api.Sighting]time.Time{}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rotation == trust.Rotation {
		maps.Copy(all, s.last)
	}
	return all
}

// hearTrust saves the news itself, since its agent may have died, and reports which certificates its clients use.
func (m *member) hearTrust(_ context.Context, news api.TrustNews) (report api.TrustReport, _ error) {
	if err := m.Credentials.Learn(news.Trust); err != nil {
		report.Behind = []string{"member/" + string(m.Identity.Volume)}
	}
	all := m.clientCA.sightings.of(news.Trust)
	for conn, cert := range m.certified {
		seen, ours := sightingOf(cert, news.Trust)
		if seen.Open = true; !ours {
			continue
		}
		all[seen] = conn.(*clientConn).accepted
		if seen.Old {
			all[seen] = time.Now()
		}
		if seen.Old && news.Redial {
			m.clientCA.sightings.note(cert, news.Trust) // it counts until it has come back with a new one
			go conn.(*clientConn).askToRedial()         // a client that does not read must not hold up the rest
		}
	}
	for seen, at := range all {
		seen.At = at
		report.Sightings = append(report.Sightings, seen)
	}
	return report, nil
}
