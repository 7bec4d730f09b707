package control_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/operator"
	"requorum/internal/wire/api"
)

// A meddling changes what the operators say, for as long as a file of its name is in the fleet's directory.
type meddling string

const (
	// cold has each seal kill its member, as happens to one that is slow to freeze. Every source is then rewritten.
	cold meddling = "cold"
	// rivals has each operator tell the others that it can't work, so that each takes every cluster for its own.
	rivals meddling = "rivals"
	// watchingWills has each agent show its steps to the referee.
	watchingWills meddling = "watching-wills"
)

func (s *stage) meddle(m meddling) (stop func()) {
	path := filepath.Join(s.Fleet.Dir, string(m))
	require.NoError(s, os.WriteFile(path, nil, 0o600))
	return func() { require.NoError(s, os.Remove(path)) }
}

func (m meddling) on() bool {
	_, err := os.Stat(string(m))
	return err == nil
}

func allowMeddling(cfg *operator.Config) {
	agents, front := cfg.Agents.Transport, cfg.Front
	cfg.Agents.Transport = transport(func(r *http.Request) (*http.Response, error) {
		if r.URL.Path == api.Testify.Path && cold.on() {
			r = r.Clone(r.Context())
			body := bytes.Replace(peek(r), []byte(`"freeze":true`), []byte(`"freeze":false`), 1)
			r.Body, r.ContentLength, r.GetBody = io.NopCloser(bytes.NewReader(body)), int64(len(body)), nil
		}
		return agents.RoundTrip(r)
	})
	cfg.Front = func(next http.Handler) http.Handler {
		return front(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == api.Heartbeat.Path && rivals.on() {
				_ = json.NewEncoder(w).Encode(api.Pulse{}) // as if it were lost, if it fails
				return
			}
			next.ServeHTTP(w, r)
		}))
	}
}
