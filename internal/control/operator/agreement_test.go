package operator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func TestAFollowerComparesTheStoreForALeaderThatIsTooNew(t *testing.T) {
	t.Parallel()
	for _, agrees := range []bool{true, false} {
		o := takeOver(t)
		api.LookMember.Handle(o.mux, func(context.Context, api.LookRequest) (message.MemberState, error) { return takenLeader, nil })
		api.FlushArchive.Handle(o.mux, func(ctx context.Context, id fleet.Identity) (none rpc.None, _ error) {
			if id.Volume == "a.1" {
				return none, fleet.Refuse(fleet.RolledBack, "it is too new to compare")
			} else if agrees && id.Volume == "a.3" {
				return none, o.backups.NoteSameHistory(ctx, takenCluster)
			}
			return none, nil
		})
		require.NoError(t, o.compareOneWithStore(t.Context(), "a"))
		require.Equal(t, !agrees, o.bed.Record("a").BehindStore())
	}
}

func TestABlockEndsOnlyIfASealedLogHasCommittedTheStoresLastEntry(t *testing.T) {
	t.Parallel()
	short := fleet.Position{Term: takenEnd.Term, Index: takenEnd.Index - 1}
	for name, test := range map[string]struct {
		change        func(*fleet.Cluster)
		agrees, freed bool
	}{
		"one has":                   {func(*fleet.Cluster) {}, true, true},
		"none has":                  {func(*fleet.Cluster) {}, false, false},
		"it may not have committed": {func(c *fleet.Cluster) { c.Blocked.Guaranteed = short }, true, false},
		"a person has chosen":       {func(c *fleet.Cluster) { c.Override = new(fleet.Override) }, true, false},
		"it is paused":              {func(c *fleet.Cluster) { c.Pause = &fleet.Pause{Until: time.Now().Add(time.Hour)} }, true, false},
	} {
		o := takeOver(t)
		api.CompareLog.Handle(o.mux, func(_ context.Context, req api.CompareLogRequest) (none rpc.None, _ error) {
			if test.agrees && req.Volume == "a.3" && req.End == takenEnd {
				return none, nil
			}
			return none, fleet.Refuse(fleet.Behind, "its log does not show it")
		})
		require.NoError(t, o.change(t.Context(), func(c *fleet.Cluster) {
			c.BlockBehindStore(takenEnd)
			c.Blocked = &fleet.Block{Source: "a.1", Guaranteed: takenEnd}
			test.change(c)
		}))
		require.NoError(t, o.compareOneWithStore(t.Context(), "a"))
		require.Equal(t, test.freed, !o.bed.Record("a").BehindStore(), name)
	}
}
