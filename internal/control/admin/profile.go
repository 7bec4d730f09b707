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
		return
	}
	switch r.URL.Path {
	case "/debug/pprof/profile":
		pprof.Profile(w, r)
	case "/debug/pprof/trace":
		pprof.Trace(w, r)
	default:
		pprof.Index(w, r)
	}
}
