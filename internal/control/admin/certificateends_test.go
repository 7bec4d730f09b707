package admin

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"requorum/internal/wire/pki"
)

func TestAnOldConnectionHidesNoRenewal(t *testing.T) {
	const day = 24 * time.Hour
	for _, role := range []pki.Role{pki.Agent, pki.Platform, pki.Viewer, pki.Provisioner} {
		synctest.Test(t, func(t *testing.T) {
			authority, err := pki.CreateAuthority(t.TempDir())
			require.NoError(t, err)
			key, err := pki.Dir(t.TempDir()).PublicKey()
			require.NoError(t, err)
			held, err := authority.Sign(key, pki.Identity{Role: role, Name: "a"})
			require.NoError(t, err)
			var callers Callers
			var connected *x509.Certificate
			call := func() (left time.Duration) {
				if connected == nil {
					connected, _, err = pki.ReadCertificate(held.Cert)
					require.NoError(t, err)
				}
				reply := httptest.NewRecorder()
				callers.noting(http.NotFoundHandler()).ServeHTTP(reply, &http.Request{TLS: &tls.ConnectionState{PeerCertificates: []*x509.Certificate{connected}}})
				if reply.Header().Get("Connection") == "close" {
					connected = nil
				}
				callers.collect(time.Now(), func(_ *prometheus.Desc, end int, _ ...string) { left = time.Until(time.Unix(int64(end), 0)) })
				return left
			}
			require.Equal(t, 90*day, call())
			first := connected
			require.NotNil(t, first)
			time.Sleep(61 * day)
			require.Equal(t, 29*day, call())
			held, err = authority.Renew(key, first)
			require.NoError(t, err)
			callers.NoteRenewal(held)
			require.Equal(t, 90*day, call(), role)
		})
	}
}
