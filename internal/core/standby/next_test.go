package standby

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestNoCopyIsBothReplacedAndPromoted(t *testing.T) {
	r := Record{Stage: Following, Heard: true, Copy: "old", Made: true, LeaseBound: fleet.LeaseBound{Known: true}}
	promoted := r
	require.Nil(t, promoted.Promote(Promotion{}))
	require.NotNil(t, promoted.Reseed("old", "new", fleet.Spec{}, 0))

	require.Nil(t, r.Reseed("old", "new", fleet.Spec{}, 0))
	require.NotNil(t, r.Reseed("old", "newer", fleet.Spec{}, 0), "another operator's seed came first")
	require.Nil(t, r.Promote(Promotion{}))
	next := func(c fleet.Cluster) Action {
		return Next(r, Facts{Noted: fleet.StandbyPromoted, NotedFor: time.Hour, Cluster: c})
	}
	old := fleet.Cluster{UID: "old", State: fleet.State{Phase: fleet.Open}}
	require.Equal(t, Discard, next(old))
	old.Deleting = true
	require.Equal(t, AwaitCluster, next(old))
	require.Equal(t, Create, next(fleet.Cluster{}), "a promotion needs only the seed, which is in its own store")
}

func TestAnOldRecordNeverDeletesAPromotedCluster(t *testing.T) {
	c := fleet.Cluster{UID: "copy", State: fleet.State{Phase: fleet.Open, History: 1e10}}
	for stage, want := range map[Stage]Action{Following: AwaitOrder, Removed: Rest} {
		require.Equal(t, want, Next(Record{Stage: stage, Copy: "copy", Made: true}, Facts{Noted: fleet.StandbyPromoted, Cluster: c}))
	}
}

func TestOnlyAStoreThatHasMoreBringsANewCopy(t *testing.T) {
	in := func(g fleet.Generation, i fleet.Index, r fleet.Revision) Reach {
		return Reach{fleet.Position{Term: g.FirstTerm(), Index: i}, r}
	}
	has := in(2, 50, 40)
	require.False(t, NeedsSeed(has, in(2, 90, 40), 0, time.Hour), "an idle source's snapshot")
	require.False(t, NeedsSeed(has, in(2, 90, 41), 0, time.Second), "its entries may yet be archived")
	require.True(t, NeedsSeed(has, in(2, 90, 41), 0, gapPatience), "a gap")
	require.True(t, NeedsSeed(has, in(3, 20, 1e9), 1e9, 0), "an override")
	require.True(t, NeedsSeed(in(3, 20, 1e9), in(4, 60, 45), 0, gapPatience), "the override has lapsed")
}
