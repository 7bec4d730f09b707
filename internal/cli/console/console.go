// Package console is the read-only web page of a fleet.
package console

import (
	"context"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
)

//go:embed assets
var assets embed.FS

// Fleet is all that the console can do, which is to read. The page gets each reply as JSON.
type Fleet interface {
	Status(context.Context) (any, error)
	Incidents(context.Context) (any, error)
	Cluster(context.Context, fleet.ClusterName) (any, error)
}

// Handler serves the page to anyone, and the fleet's data to whoever has the token. The token
// travels in a header: a cookie would be sent to every other port of the same host.
func Handler(source Fleet, token string) http.Handler {
	mux := http.NewServeMux()
	page, _ := fs.Sub(assets, "assets") // fails only for a malformed name
	mux.Handle("GET /", http.FileServerFS(page))
	mux.Handle("GET /api/status", guarded(token, func(r *http.Request) (any, error) {
		return source.Status(r.Context())
	}))
	mux.Handle("GET /api/incidents", guarded(token, func(r *http.Request) (any, error) {
		return source.Incidents(r.Context())
	}))
	mux.Handle("GET /api/clusters/{name}", guarded(token, func(r *http.Request) (any, error) {
		return source.Cluster(r.Context(), fleet.ClusterName(r.PathValue("name")))
	}))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}

func guarded(token string, read func(*http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if token == "" || subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+token)) != 1 {
			http.Error(w, "That is not the token that `requorum console` printed.", http.StatusUnauthorized)
			return
		}
		reply, err := read(r)
		switch {
		case fleet.ReasonOf(err) != "":
			http.Error(w, err.Error(), http.StatusNotFound)
		case errors.Is(err, access.ErrNoOperator):
			http.Error(w, "No operator answers.", http.StatusBadGateway)
		case errors.Is(err, access.ErrAllFailed):
			http.Error(w, "The operators that answer can't tell. The ledger may have no quorum.", http.StatusBadGateway)
		case err != nil:
			http.Error(w, err.Error(), http.StatusBadGateway)
		default:
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(reply) // the browser may have gone
		}
	}
}
