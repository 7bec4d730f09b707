package cli

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func TestAStartAfterTheCutoverSaysThatItCopiedNothing(t *testing.T) {
	bubble.Parallel(t, testAStartAfterTheCutoverSaysThatItCopiedNothing)
}

func testAStartAfterTheCutoverSaysThatItCopiedNothing(t *testing.T) {
	const from = "http://192.0.2.1:2379"
	at := func(uid fleet.ClusterUID, stage adoption.Stage) *api.Adoption {
		return &api.Adoption{Name: "shop", UID: uid, From: []string{from}, Stage: stage, Revision: 7}
	}
	o := onCall{admintest.Start(t), t}
	var kept, next atomic.Pointer[api.Adoption]
	api.StartAdoption.Handle(o.Mux, func(context.Context, api.AdoptRequest) (none rpc.None, _ error) {
		kept.Store(next.Load())
		return none, nil
	})
	api.ListAdoptions.Handle(o.Mux, func(context.Context, []fleet.ClusterName) ([]api.Adoption, error) {
		if a := kept.Load(); a != nil {
			return []api.Adoption{*a}, nil
		}
		return nil, fleet.Refuse(fleet.NotFound, "none")
	})
	for name, c := range map[string]struct {
		before, after *api.Adoption
		code          int
		says          string
	}{
		"the first":            {nil, at("a", adoption.Following), 0, "follows"},
		"a repeat":             {at("a", adoption.Following), at("a", adoption.Following), 0, "follows"},
		"cut over meanwhile":   {at("a", adoption.Following), at("a", adoption.Adopted), 0, "cut over already"},
		"its cluster has gone": {at("a", adoption.Adopted), at("b", adoption.Following), 0, "follows"},
		"while it opens":       {at("a", adoption.Opening), at("a", adoption.Adopted), exitRefused, "copied nothing"},
		"after the cutover":    {at("a", adoption.Adopted), at("a", adoption.Adopted), exitRefused, "cut over at revision 7, so this has copied nothing"},
	} {
		kept.Store(c.before)
		next.Store(c.after)
		require.Contains(t, o.run(c.code, "adopt", "start", "shop", "--from", from), c.says, name)
	}
}

func TestACutoverNamesTheOldMemberThatItWaitsForAndTakesAPersonsWord(t *testing.T) {
	t.Parallel()
	const peer = "http://192.0.2.1:2380"
	o := onCall{admintest.Start(t), t}
	var confirmed atomic.Bool
	api.CutOver.Handle(o.Mux, func(context.Context, fleet.ClusterName) (none rpc.None, _ error) { return none, nil })
	api.ConfirmOldStopped.Handle(o.Mux, func(context.Context, fleet.ClusterName) (none rpc.None, _ error) {
		confirmed.Store(true)
		return none, nil
	})
	api.ListAdoptions.Handle(o.Mux, func(context.Context, []fleet.ClusterName) ([]api.Adoption, error) {
		if confirmed.Load() {
			return []api.Adoption{{Name: "shop", Stage: adoption.Adopted, Revision: 7, Stranded: true}}, nil
		}
		return []api.Adoption{{Name: "shop", Stage: adoption.Opening, Adopting: api.Adopting{Unstopped: []string{peer}}}}, nil
	})
	out := o.run(exitRefused, "adopt", "cutover", "shop")
	require.Contains(t, out, peer)
	require.Contains(t, out, "--confirm-stopped")
	require.Contains(t, o.run(0, "adopt", "cutover", "shop", "--confirm-stopped"), "takes writes")
}
