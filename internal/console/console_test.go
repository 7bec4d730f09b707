package console_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/access"
	"requorum/internal/admin/admintest"
	"requorum/internal/console"
)

const token = "SESAME"

func handlerFor(t *testing.T, bed *admintest.Bed) http.Handler {
	client, err := access.OpenViewer(bed.Dir)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return console.Handler(client, token)
}

func TestDataNeedsTheTokenAndNothingCanBeWritten(t *testing.T) {
	bed := admintest.Start(t)
	bed.Add(admintest.Healthy("billing"))
	handler := handlerFor(t, bed)
	for _, c := range []struct {
		method, path, token string
		code                int
	}{
		{"GET", "/", "", http.StatusOK},
		{"GET", "/api/status", "", http.StatusUnauthorized},
		{"GET", "/api/status", "SESAM", http.StatusUnauthorized},
		{"GET", "/api/clusters/billing", "", http.StatusUnauthorized},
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
