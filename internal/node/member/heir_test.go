package member

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAMemberTellsTheGatewaysWhileItIsTheHeir(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	gateway, p := rpc.NewClient(c.issue(pki.Platform, "gateway"), pki.Member), members[0]
	saysSoAfter := func(heir fleet.Identity) (says bool) {
		_, err := api.NameHeir.Call(t.Context(), c.operator, p.Address.Control, heir)
		require.NoError(t, err)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		err = api.FollowNews(ctx, gateway, p.Address.Control, api.ReadyRequest{Cluster: "shop"}, func(n api.News) { says = n.Heir; stop() })
		require.ErrorIs(t, err, context.Canceled)
		return says
	}
	next := func(id fleet.Identity) fleet.Identity { return id.In(id.Generation()+1, id.LineageOf()) }
	require.True(t, saysSoAfter(next(p.Identity)))
	require.False(t, saysSoAfter(next(members[1].Identity)))
	require.False(t, saysSoAfter(p.Identity), "that will was for the generation that it is in")
}
