package admin

import (
	"net/http"
	"net/http/pprof"

	"requorum/internal/wire/pki"
)

// profiles serves Go's profiles of the operator. Taking one costs CPU, so viewers may not.
func profiles(w http.ResponseWriter, r *http.Request) {
	if caller, _ := pki.IdentityOf(r.TLS.PeerCertificates[0]); caller.Role != pki.Admin {
		http.Error(w, "this needs an admin's certificate", http.StatusForbidden)
	} else if r.URL.Path == "/debug/pprof/profile" {
		pprof.Profile(w, r)
	} else {
		pprof.Index(w, r)
	}
}
