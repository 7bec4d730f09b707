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
	require.Contains(t, o.run(exitRefused, "credentials", "Eve", "--role", "admin", "--out", out), "admin/Eve was revoked")
	o.run(0, "credentials", "eve2", "--role", "admin", "--out", out)
}
