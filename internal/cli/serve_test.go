package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/pki"
)

func TestAnOperatorThatHasMovedGetsACertificateForItsAddress(t *testing.T) {
	site := hosts.Site(t.TempDir())
	authority, err := pki.CreateAuthority(site.Authority())
	require.NoError(t, err)
	require.NoError(t, authority.Issue(site.Credentials(), pki.Identity{Role: pki.Operator, Name: "op1"}, "127.0.0.2"))
	for _, host := range []string{"127.0.0.2", "127.0.0.3"} {
		_, err := certify(site, hosts.Part{Operator: &hosts.Operator{Peers: map[fleet.OperatorID]string{"op0": "127.0.0.1:7300", "op1": host + ":7300"}}})
		require.NoError(t, err)
		creds, err := pki.Load(site.Credentials())
		require.NoError(t, err)
		require.Equal(t, []string{host}, creds.Hosts)
	}
}
