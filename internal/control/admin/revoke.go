package admin

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func (s *Server) revoke(ctx context.Context, id pki.Identity) ([]string, error) {
	const maxNameBytes = 256
	revoked := []string{id.String()}
	switch {
	case id.Name == "" || len(id.Name) > maxNameBytes || strings.Contains(id.Name, "\n") ||
		!id.Role.Among(pki.Admin, pki.Viewer, pki.Platform, pki.Key):
		return nil, fleet.Refuse(fleet.Invalid, "name admin/NAME, provisioner/NAME, viewer/NAME, or platform/NAME for a gateway, or give a client's --certificate. A machine is revoked by `requorum machines remove`")
	case id == rpc.Caller(ctx):
		return nil, fleet.Refuse(fleet.Invalid, "you are %s, and might leave the fleet with no admin: have another revoke you", id)
	case id.Role == pki.Admin:
		revoked = append(revoked, pki.Identity{Role: pki.Joining, Name: id.Name}.String()) // their tokens
	}
	slog.Warn("asked to revoke", "identity", id, "by", rpc.Caller(ctx))
	settings, err := s.updateSettings(doing(ctx, "revoked %s", id), func(s *fleet.Settings) (bool, error) {
		before := len(s.Revoked)
		s.Revoked = slices.Compact(slices.Sorted(slices.Values(append(s.Revoked, revoked...))))
		return len(s.Revoked) > before, nil
	})
	return settings.Revoked, err
}

// checkKey refuses to certify a key that was revoked, so that its holder makes another.
func (s *Server) checkKey(ctx context.Context, publicKey []byte) error {
	if err := s.Store.Sync(ctx); err != nil {
		return err
	}
	if key := pki.KeyOf(publicKey).String(); slices.Contains(s.Store.CachedSettings().Revoked, key) {
		return fleet.Refuse(fleet.Sealed, "%s was revoked", key)
	}
	return nil
}

// Guard turns away the identities that were revoked, so that they can't renew their certificates either.
func (d Deps) Guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refusal := pki.Revoked(d.Store.CachedSettings().Revoked).Check(r.TLS.PeerCertificates[0]); refusal != nil {
			w.WriteHeader(http.StatusConflict)
			_ = json.NewEncoder(w).Encode(refusal) // the caller may have gone
			return
		}
		d.Callers.note(r.TLS.PeerCertificates[0], time.Now())
		next.ServeHTTP(w, r)
	})
}
