package kubernetes

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestTheControllerAsksForTheChartsVersionUntilItIsRaised(t *testing.T) {
	bubble.Run(t, testTheControllerAsksForTheChartsVersionUntilItIsRaised)
}

func testTheControllerAsksForTheChartsVersionUntilItIsRaised(t *testing.T) {
	authority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	keys, dir := pki.Dir(t.TempDir()), t.TempDir()
	require.NoError(t, authority.Issue(keys, pki.Identity{Role: pki.Operator, Name: "op0"}, "127.0.0.1"))
	creds, err := pki.Load(keys)
	require.NoError(t, err)
	operator, asked := http.NewServeMux(), make(chan api.FinishRequest, 10)
	api.Ping.Handle(operator, func(context.Context, rpc.None) (pki.Trust, error) { return pki.Trust{}, nil })
	api.DrawTicket.Handle(operator, func(context.Context, rpc.None) (fleet.Ticket, error) { return 1, nil })
	api.FinishUpgrade.Handle(operator, func(_ context.Context, req api.FinishRequest) (none api.Upgrade, _ error) {
		if asked <- req; len(asked) < 3 {
			return none, fleet.Refuse(fleet.Mismatch, "a machine runs an older release")
		}
		return none, nil
	})
	l, err := kernel.Listen("127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = rpc.Serve(t.Context(), l, creds, operator) }() // a failure fails every call
	require.NoError(t, access.Write(dir, []string{l.Addr().String()}, authority, person))
	var c Controller
	c.fleet, err = access.Open(dir)
	require.NoError(t, err)
	defer c.fleet.Close()

	require.NoError(t, c.raiseVersion(t.Context()))
	require.Empty(t, asked, "the values name no version")

	c.FleetVersion = fleet.Version02
	require.NoError(t, c.raiseVersion(t.Context()))
	require.Len(t, asked, 3)
	require.Equal(t, api.FinishRequest{To: fleet.Version02}, <-asked, "only a person may say that a silent part is off")
}
