package console_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/cli/console"
	"requorum/internal/core/fleet"
)

const token = "SESAME"

type oneCluster struct{}

func (oneCluster) Status(context.Context) (any, error) { return []string{"billing"}, nil }

func (oneCluster) Incidents(context.Context) (any, error) { return []string{}, nil }

func (oneCluster) Cluster(_ context.Context, name fleet.ClusterName) (any, error) {
	if name != "billing" {
		return nil, fleet.Refuse(fleet.NotFound, "there is no such cluster")
	}
	return name, nil
}

func TestDataNeedsTheTokenAndNothingCanBeWritten(t *testing.T) {
	handler := console.Handler(oneCluster{}, token)
	for _, c := range []struct {
		method, path, token string
		code                int
	}{
		{"GET", "/", "", http.StatusOK},
		{"GET", "/api/status", "", http.StatusUnauthorized},
		{"GET", "/api/status", "SESAM", http.StatusUnauthorized},
		{"GET", "/api/clusters/billing", "", http.StatusUnauthorized},
		{"GET", "/api/incidents", "", http.StatusUnauthorized},
		{"GET", "/api/status", token, http.StatusOK},
		{"GET", "/api/clusters/billing", token, http.StatusOK},
		{"GET", "/api/clusters/other", token, http.StatusNotFound},
		{"POST", "/api/clusters/billing", token, http.StatusMethodNotAllowed},
	} {
		request, response := httptest.NewRequest(c.method, c.path, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+c.token)
		handler.ServeHTTP(response, request)
		require.Equal(t, c.code, response.Code, c)
		if c.token != token {
			require.NotContains(t, response.Body.String(), "billing")
		}
	}
}
