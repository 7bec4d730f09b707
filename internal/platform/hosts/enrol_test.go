package hosts_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/platform/hosts"
	"requorum/internal/wire/pki"
)

func TestARevokedGatewaysNameIsNotUsedAgain(t *testing.T) {
	b := newBed(t)
	for _, d := range b.drivers {
		d.Credentials.TurnAway(pki.Revoked{"platform/Clients"})
	}
	site := hosts.Site(t.TempDir())
	join := func(name string) error {
		return site.Join(t.Context(), b.token(time.Hour), hosts.Part{Gateway: &hosts.Gateway{Name: name}}, false)
	}
	require.ErrorContains(t, join("clients"), "another --name")
	require.NoError(t, join("clients2"))
}
