package operator

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func TestAFollowerComparesTheStoreForALeaderThatIsTooNew(t *testing.T) {
	bubble.Parallel(t, testAFollowerComparesTheStoreForALeaderThatIsTooNew)
}

func testAFollowerComparesTheStoreForALeaderThatIsTooNew(t *testing.T) {
	for _, agrees := range []bool{true, false} {
		o := takeOver(t)
		api.LookMember.Handle(o.mux, func(context.Context, api.LookRequest) (message.MemberState, error) { return takenLeader, nil })
		api.FlushArchive.Handle(o.mux, func(ctx context.Context, id fleet.Identity) (none rpc.None, _ error) {
			if id.Volume == "a.1" {
				return none, fleet.Refuse(fleet.RolledBack, "it is too new to compare")
			} else if agrees && id.Volume == "a.3" {
				return none, o.backups.NoteSameHistory(ctx, takenCluster, takenEnd)
			}
			return none, nil
		})
		require.NoError(t, o.compareOneWithStore(t.Context(), "a"))
		require.Equal(t, !agrees, o.bed.Record("a").BehindStore())
	}
}

func TestABlockEndsOnlyIfARecoveryWillKeepTheStoresLastEntry(t *testing.T) {
	bubble.Parallel(t, testABlockEndsOnlyIfARecoveryWillKeepTheStoresLastEntry)
}

func testABlockEndsOnlyIfARecoveryWillKeepTheStoresLastEntry(t *testing.T) {
	uncommitted := func(c *fleet.Cluster) { c.Blocked.Guaranteed.Index-- }
	one, all := []fleet.VolumeID{"a.3"}, []fleet.VolumeID{"a.1", "a.2", "a.3"}
	for name, test := range map[string]struct {
		change func(*fleet.Cluster)
		agree  []fleet.VolumeID
		freed  bool
	}{
		"one log has it committed": {func(*fleet.Cluster) {}, one, true},
		"none has it":              {func(*fleet.Cluster) {}, nil, false},
		"all have it uncommitted":  {uncommitted, all, true},
		"most have it uncommitted": {uncommitted, all[1:], false},
		"a person has chosen":      {func(c *fleet.Cluster) { c.Override = new(fleet.Override) }, all, false},
		"it is paused":             {func(c *fleet.Cluster) { c.Pause = &fleet.Pause{Until: time.Now().Add(time.Hour)} }, all, false},
	} {
		o := takeOver(t)
		api.CompareLog.Handle(o.mux, func(_ context.Context, req api.CompareLogRequest) (none rpc.None, _ error) {
			if slices.Contains(test.agree, req.Volume) && req.End == takenEnd {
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
		require.Equal(t, test.freed, o.backups.NeverDoubted(t.Context(), takenCluster), name)
	}
}
