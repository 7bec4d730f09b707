package rpc

import (
	"net/http"

	"requorum/internal/wire/pki"
)

// ForViewers admits viewers and admins to a plain HTTP handler. Serve it with Serve, which checks certificates.
func ForViewers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if caller, err := pki.IdentityOf(r.TLS.PeerCertificates[0]); err != nil || !caller.Role.Among(pki.Viewer, pki.Admin) {
			http.Error(w, "this needs a viewer's certificate", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
