package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/wire/api"
)

// revoke leaves the fleet no machines, so that none has to save the revocation.
func (o onCall) revoke(who string) {
	o.See(func(view *api.Overview) { view.Machines = nil })
	o.run(0, "revoke", who)
	require.NoError(o.t, o.Store.Sync(o.t.Context()))
}

func TestARevokedPersonGetsNoCredentials(t *testing.T) {
	o, out := newOnCall(t), t.TempDir()
	o.revoke("admin/eve")
	require.Contains(t, o.run(exitRefused, "credentials", "Eve", "--role", "admin", "--authority", o.AuthorityDir, "--out", out), "admin/Eve was revoked")
	o.run(0, "credentials", "eve2", "--role", "admin", "--authority", o.AuthorityDir, "--out", out)
}

func TestCredentialsSayWhetherTheyEndInAYear(t *testing.T) {
	o := newOnCall(t)
	said := func(role string) string {
		return o.run(0, "credentials", "sam", "--role", role, "--authority", o.AuthorityDir, "--out", t.TempDir())
	}
	require.Contains(t, said("admin"), "end in a year")
	require.Contains(t, said("provisioner"), "end in a year")
	require.NotContains(t, said("viewer"), "a year")
}
