package cli

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/lab/bubble"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// revoke leaves the fleet no machines, so that none has to save the revocation.
func (o onCall) revoke(who string) {
	o.See(func(view *api.Overview) { view.Machines = nil })
	o.run(0, "revoke", who)
	require.NoError(o.t, o.Store.Sync(o.t.Context()))
}

func TestARevokedPersonGetsNoCredentials(t *testing.T) {
	bubble.Run(t, testARevokedPersonGetsNoCredentials)
}

func testARevokedPersonGetsNoCredentials(t *testing.T) {
	o, out := newOnCall(t), t.TempDir()
	o.revoke("admin/eve")
	require.Contains(t, o.run(exitRefused, "credentials", "Eve", "--role", "admin", "--authority", o.AuthorityDir, "--out", out), "admin/Eve was revoked")
	o.run(0, "credentials", "eve2", "--role", "admin", "--authority", o.AuthorityDir, "--out", out)
}

func TestCredentialsSayWhetherTheyEndInAYear(t *testing.T) {
	bubble.Run(t, testCredentialsSayWhetherTheyEndInAYear)
}

func testCredentialsSayWhetherTheyEndInAYear(t *testing.T) {
	o := newOnCall(t)
	said := func(role string) string {
		return o.run(0, "credentials", "sam", "--role", role, "--authority", o.AuthorityDir, "--out", t.TempDir())
	}
	require.Contains(t, said("admin"), "end in a year")
	require.Contains(t, said("provisioner"), "end in a year")
	require.NotContains(t, said("viewer"), "a year")
}

func TestARevokedPersonIsNotToldThatTheLedgerIsDown(t *testing.T) {
	bubble.Run(t, testARevokedPersonIsNotToldThatTheLedgerIsDown)
}

func testARevokedPersonIsNotToldThatTheLedgerIsDown(t *testing.T) {
	o, dir := newOnCall(t), t.TempDir()
	l, err := kernel.Listen("127.0.0.1:0")
	require.NoError(t, err)
	replica := o.Credentials(pki.Operator, "op1")
	replica.TurnAway(pki.Revoked{"admin/eve"})
	go func() { _ = rpc.Serve(t.Context(), l, replica, http.NewServeMux()) }()
	// The operator's own port, which is the one below its ledger's, is led to a host of this process's own.
	operator := fmt.Sprint("127.0.0.1:", l.Addr().(*net.TCPAddr).Port-1)
	require.NoError(t, access.WriteRoles(dir, []string{operator}, o.Authority, "eve", pki.Admin))
	moves := rpc.Moves{operator: {Host: net.IPv4(127, 92, byte(os.Getpid()>>8), byte(os.Getpid())).String(), At: 1}}
	require.NoError(t, moves.Teach(pki.Dir(filepath.Join(dir, "access", "admin"))))
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		var said strings.Builder
		require.Equal(c, exitRefused, execute(t.Context(), []string{"ledger", "status", "--dir", dir}, io.Discard, &said))
		require.Contains(c, said.String(), "admin/eve was revoked")
	}, time.Minute, 50*time.Millisecond)
}
