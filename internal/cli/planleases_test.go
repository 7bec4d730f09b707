package cli

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
)

func TestAPlanTakesNoUnreadLogForOneWithNoLeases(t *testing.T) {
	o, agents := newOnCall(t), http.NewServeMux() // which serves no log
	api.LookVolume.Handle(agents, func(context.Context, message.VolumeRef) (none message.VolumeState, _ error) { return none, nil })
	api.ReadLeases.Handle(agents, func(context.Context, api.ReadLeasesRequest) (none fleet.TenantLeases, _ error) { return none, nil })
	o.ServeAgents(agents)
	look := admintest.Blocked("shop", fleet.Empty, "z0r0m0", "z1r0m0", "z2r0m0")
	look.Block.Source, look.Block.Backup = "", &fleet.Backup{}
	o.Add(look)
	const none, doubt = "The tenant has no lease", "may have more leases"
	out := o.run(0, "plan", "shop")
	require.Contains(t, out, none)
	require.NotContains(t, out, doubt)

	parts := []fleet.LogPart{{Stretch: fleet.Stretch{Volume: "shop.1", Machine: "z0r0m0", Last: fleet.Position{Index: 9}}}}
	for _, look.Cut = range []fleet.Cut{{Tail: parts}, {Lost: parts}} {
		o.Find(look)
		out = o.run(0, "plan", "shop")
		require.Contains(t, out, doubt)
		require.NotContains(t, out, none)
	}
}
