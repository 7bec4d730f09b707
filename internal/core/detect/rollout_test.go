package detect

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// upgrade is five clusters of three, whose first members run an earlier program.
type upgrade struct {
	Rollout
	now      time.Time
	clusters []*fleet.Cluster
	seen     map[fleet.VolumeID]Sighting
}

var (
	servingAnew = Sighting{Known: true, VolumeHint: message.VolumeHint{Running: true, Serving: true}}
	bootingAnew = Sighting{Known: true, VolumeHint: message.VolumeHint{Running: true}}
)

func newUpgrade() *upgrade {
	u, old := &upgrade{now: time.Unix(1, 0), seen: map[fleet.VolumeID]Sighting{}}, servingAnew
	old.Tuning.Outdated = true
	for _, name := range []fleet.ClusterName{"a", "b", "c", "d", "e"} {
		c := fleet.NewCluster(fleet.ClusterUID(name), fleet.Spec{Name: name, Members: 3})
		for i, seen := range []Sighting{old, servingAnew, servingAnew} {
			volume := fleet.VolumeID(fmt.Sprint(name, ".", i+1))
			c.Members, u.seen[volume] = append(c.Members, fleet.Member{Volume: volume, Role: fleet.Voter}), seen
		}
		u.clusters = append(u.clusters, &c)
	}
	return u
}

func (u *upgrade) allowsAfter(d time.Duration) int {
	u.now = u.now.Add(d)
	u.Rollout = u.Review(u.now, u.clusters, func(_ fleet.MachineID, v fleet.VolumeID) Sighting { return u.seen[v] })
	return u.Allows()
}

func TestARolloutWidensOnlyAsMembersComeBack(t *testing.T) {
	u := newUpgrade()
	require.Equal(t, 1, u.allowsAfter(0))
	u.seen["a.1"] = bootingAnew
	require.Zero(t, u.allowsAfter(time.Second))
	u.seen["a.1"] = servingAnew
	require.Equal(t, 2, u.allowsAfter(time.Second))
	u.seen["b.1"], u.seen["c.1"] = servingAnew, bootingAnew
	require.Equal(t, 2, u.allowsAfter(time.Second))
	require.Zero(t, u.allowsAfter(failedAfter))
	require.Equal(t, []fleet.ClusterName{"c"}, u.Failed())
	u.seen["c.1"] = servingAnew
	require.Equal(t, 4, u.allowsAfter(time.Second))
}

func TestARolloutStaysStoppedAfterTheMemberThatFailedIsReplaced(t *testing.T) {
	u := newUpgrade()
	u.allowsAfter(0)
	u.seen["a.1"], u.seen["b.1"] = Sighting{Known: true}, servingAnew
	require.Equal(t, 1, u.allowsAfter(time.Second))
	u.clusters[0].Members[0].Evict = &fleet.Eviction{Why: "its member crashed"}
	require.Zero(t, u.allowsAfter(time.Second))
	u.clusters[0].Members[0] = fleet.Member{Volume: "a.4", Role: fleet.Joining}
	require.Zero(t, u.allowsAfter(time.Hour))
	u.clusters[0].Members[0].Role, u.seen["a.4"] = fleet.Voter, servingAnew
	require.Zero(t, u.allowsAfter(retryAfter/2))
	require.Equal(t, 2, u.allowsAfter(retryAfter/2))
}

func TestARolloutWaitsForALongBootUntilThatIsGivenUp(t *testing.T) {
	scanning := bootingAnew
	scanning.LongBoot = true
	for name, then := range map[string]func(*upgrade){
		"it boots and never serves": func(u *upgrade) { u.seen["a.1"] = bootingAnew },
		"it makes no progress":      func(u *upgrade) { u.clusters[0].Members[0].Evict = &fleet.Eviction{Why: "its boot does not end"} },
	} {
		u := newUpgrade()
		u.allowsAfter(0)
		u.seen["a.1"] = scanning
		for range 20 {
			require.Zero(t, u.allowsAfter(time.Minute), "it still takes the one turn")
			require.Empty(t, u.Failed())
		}
		then(u)
		u.allowsAfter(failedAfter)
		require.Equal(t, []fleet.ClusterName{"a"}, u.Failed(), name)
	}
}

func TestAMachineThatDiesStopsNoRollout(t *testing.T) {
	u := newUpgrade()
	u.allowsAfter(0)
	u.seen["a.1"] = Sighting{Standing: Standing{State: Silent}}
	u.allowsAfter(time.Second)
	require.Equal(t, 1, u.allowsAfter(time.Hour))
}

func TestARolloutStopsAtAMemberThatKeepsCrashingAfterItHasServed(t *testing.T) {
	u, seen := newUpgrade(), servingAnew
	u.allowsAfter(0)
	for _, allowed := range []int{2, 2, 0, 0} {
		seen.Floor.Starts++
		u.seen["a.1"] = seen
		require.Equal(t, allowed, u.allowsAfter(time.Minute), "at start %d", seen.Floor.Starts)
	}
	require.Equal(t, []fleet.ClusterName{"a"}, u.Failed())
	require.Zero(t, u.allowsAfter(retryAfter/2))
	require.Equal(t, 2, u.allowsAfter(retryAfter/2))
}
