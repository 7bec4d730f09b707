package admin

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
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

func TestStatusNamesCertificatesThatHaveRunOut(t *testing.T) {
	d := Deps{Expired: func() []fleet.MachineID { return []fleet.MachineID{"m1"} }}
	_, err := d.withExpired(api.Overview{}, errors.New("the ledger waits"))
	require.Regexp(t, "run out.*m1.*requorum join.*the ledger waits", err)
	view, err := d.withExpired(api.Overview{Machines: []api.MachineView{{ID: "m1", Silent: true}, {ID: "m2", Silent: true}}}, nil)
	require.NoError(t, err)
	require.Contains(t, view.Machines[0].Why, "run out")
	require.Empty(t, view.Machines[1].Why)
}

func TestAnOperatorThatDidNotSignARenewalReportsItsEnd(t *testing.T) {
	const day = 24 * time.Hour
	synctest.Test(t, func(t *testing.T) {
		authority, err := pki.CreateAuthority(t.TempDir())
		require.NoError(t, err)
		key, err := pki.Dir(t.TempDir()).PublicKey()
		require.NoError(t, err)
		held, err := authority.Sign(key, pki.Identity{Role: pki.Agent, Name: "a"})
		require.NoError(t, err)
		connected, _, err := pki.ReadCertificate(held.Cert)
		require.NoError(t, err)
		time.Sleep(61 * day)
		held, err = authority.Renew(key, connected)
		require.NoError(t, err)
		renewed, _, err := pki.ReadCertificate(held.Cert)
		require.NoError(t, err)
		time.Sleep(16 * day)
		reportsTheNewEnd := func(callers *Callers) (err error) {
			if callers.note(connected, time.Now()) {
				callers.note(renewed, time.Now())
			}
			callers.collect(time.Now(), func(_ *prometheus.Desc, end int, _ ...string) {
				if int64(end) != renewed.NotAfter.Unix() {
					err = fmt.Errorf("it reports an end in %v", time.Until(time.Unix(int64(end), 0)))
				}
			})
			return err
		}
		var signer, other Callers
		signer.NoteRenewal(held)
		require.NoError(t, reportsTheNewEnd(&signer))
		require.NoError(t, reportsTheNewEnd(&other))

		require.False(t, other.note(connected, time.Now()), "one that can't renew is asked only now and then")
		require.False(t, other.note(connected, connected.NotAfter), "it could not connect again")
	})
}
