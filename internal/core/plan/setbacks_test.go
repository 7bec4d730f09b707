package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

func TestAKeeperThatFailsIsNotTriedNext(t *testing.T) {
	s := laidOut(3, 0, 0, 1, 2, 2)
	s.settleMirrors()
	failed := s.Cluster.Mirrors[0]
	s.Volumes[failed.Of.Volume].Member.Mirrors = []message.MirrorStatus{{ID: failed.ID, Aligned: true, Stalls: true, Waited: stallGrace}}
	s.next()
	require.Equal(t, fleet.Setbacks{{Machine: failed.Keeper, Keeper: true, Until: s.Now.UTC().Add(30 * time.Second)}}, s.Cluster.Setbacks)
	for range 20 {
		s.Cluster.Mirrors = nil
		s.next()
		require.NotEqual(t, failed.Keeper, s.Cluster.Mirrors[0].Keeper)
	}
}

func TestRebalancingLeavesAZoneAloneWhileItsSetbacksHold(t *testing.T) {
	s := laidOut(3, 0, 0, 1, 2, 2)
	move := func() *Relocation { return NewTopology(s.Machines).Relocation(s.Cluster, true, s.Now) }
	s.Cluster.Setbacks = fleet.Setbacks{}.With("m4", true, s.Now).With("m5", true, s.Now)
	require.NotNil(t, move(), "a mirror's failure says little of a member's chances")
	s.Cluster.Setbacks = fleet.Setbacks{}.With("m4", false, s.Now).With("m4", false, s.Now)
	require.Nil(t, move())
	s.Now = s.Now.Add(10 * time.Minute)
	require.NotNil(t, move())
}

func TestALearnerThatKeepsUpAndIsNeverPromotedIsGivenUp(t *testing.T) {
	s := healthy(3)
	s.Cluster.Spec.Members = 5
	s.add(fleet.Learner)
	s.add(fleet.Joining)
	s.next()
	require.Equal(t, fleet.Promote, s.Cluster.Proposal.Kind)
	s.after(stuckGrace + time.Second)
	require.True(t, s.member(4).Evict.Unwell)
	require.Equal(t, machineID(4), s.Cluster.Setbacks[0].Machine)
}

func TestNewMembersThatKeepFailingAreTriedEverMoreSlowly(t *testing.T) {
	for failed, wait := range map[int]time.Duration{freeTries: firstRetry, freeTries + 2: 4 * firstRetry, 40: latestRetry} {
		s := healthy(3)
		s.Cluster.Spec.Members = 5
		for n := range failed {
			s.Cluster.Retired = append(s.Cluster.Retired, fleet.Retired{Volume: vol(10 + n), Unwell: true, Unjoined: true})
		}
		s.after(wait - time.Second)
		require.Len(t, s.Cluster.Members, 3)
		require.Contains(t, s.last.Conclusion, "the next try waits")
		s.after(time.Second)
		require.Len(t, s.Cluster.Members, 5)
	}
}

// failAsLearner has a joiner take the learner's place, and be given up and removed.
func (s *scene) failAsLearner(n int) {
	leader := s.Volumes[vol(1)].Member
	s.member(n).Role = fleet.Learner
	leader.Membership = s.membership()
	s.see(n, func(v *Seen) { v.Member.Applied = 1 })
	s.after(stuckGrace + time.Second)
	leader.Membership = slices.DeleteFunc(s.membership(), func(p fleet.Peer) bool { return p.ID == s.member(n).ID })
	s.next()
}

func TestASlowVolumeCountsAgainstItsMachineOnce(t *testing.T) {
	s := healthy(3)
	s.slow(2*time.Second, 1, 2)
	s.loseQuorum()
	s.after(message.HungAfter)
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
	require.Len(t, s.Cluster.Setbacks, 2)

	rejoined := healthy(3)
	rejoined.Cluster.Setbacks = s.Cluster.Setbacks
	rejoined.slow(2*time.Second, 2)
	rejoined.after(sickGrace)
	require.True(t, rejoined.member(2).Evict.Unwell)
	require.Len(t, rejoined.Cluster.Setbacks, 2)
}

func TestASetbackLastsUntilItsClusterIsWhole(t *testing.T) {
	s := healthy(3)
	s.Cluster.Spec.Members = 5
	s.add(fleet.Joining)
	s.failAsLearner(4)
	require.True(t, s.Cluster.HasRetired(vol(4)))
	setback := s.Cluster.Setbacks[0]
	against := func(after time.Duration) int {
		return setbacksAt(s.Machines["m4"].Site(), &s.Cluster, false, s.Machines, setback.Until.Add(after))
	}
	require.Equal(t, 1, against(time.Minute))
	require.Zero(t, against(2*time.Hour), "a volume that can't be deleted bars no machine for good")
	s.Cluster.Retired = nil
	require.Zero(t, against(time.Minute))
}

func TestAnOldVolumeThatFailsToRejoinDelaysNoNewMember(t *testing.T) {
	for former, failed := range map[fleet.MemberID]int{0: 1, 7: 0} {
		s := healthy(3)
		s.Cluster.Spec.Members = 5
		s.add(fleet.Joining).Former = former
		s.failAsLearner(4)
		require.True(t, s.Cluster.HasRetired(vol(4)))
		require.Equal(t, failed, failedTries(s.Cluster))
	}
}

func TestAJoinerOnAMachineWithASetbackGoesLast(t *testing.T) {
	s := healthy(3)
	s.Cluster.Spec.Members = 5
	s.add(fleet.Joining)
	s.add(fleet.Joining)
	s.Cluster.Setbacks = s.Cluster.Setbacks.With("m4", false, s.Now)
	s.next()
	require.Equal(t, s.member(5).ID, s.Cluster.Proposal.Member)
}

func TestAQuorumThatRestsOnSlowMembersGivesWayToAQuickOne(t *testing.T) {
	crawl := func(s *scene, d time.Duration) {
		for end := s.Now.Add(d); s.Cluster.Phase == fleet.Open && !s.Now.After(end); s.Now = s.Now.Add(time.Second) {
			for n := 1; n <= 3; n++ {
				s.see(n, func(v *Seen) { v.Member.Proved, v.Member.Commit = false, v.Member.Commit+1 })
			}
			s.next()
		}
	}
	for latency, grace := range map[time.Duration]time.Duration{700 * time.Millisecond: sickGrace, 2 * time.Second: message.HungAfter} {
		s := healthy(3)
		s.slow(latency, 1, 2)
		s.Cluster.Setbacks = s.Cluster.Setbacks.With("m2", false, s.Now)
		crawl(s, grace-time.Second)
		require.Equal(t, fleet.Open, s.Cluster.Phase)
		crawl(s, 0)
		require.Equal(t, fleet.Closing, s.Cluster.Phase)
		require.Equal(t, []fleet.Generation{1, 1, 0}, []fleet.Generation{s.member(1).Failed, s.member(2).Failed, s.member(3).Failed})
		require.Nil(t, s.member(1).Evict)
		require.NotNil(t, s.member(2).Evict, "its machine had failed before")
	}

	allSlow, cutOff := healthy(3), healthy(3)
	allSlow.slow(2*time.Second, 1, 2, 3)
	cutOff.slow(2*time.Second, 1, 2)
	cutOff.see(3, func(v *Seen) { v.Alarm = true })
	for _, s := range []*scene{allSlow, cutOff} {
		crawl(s, 2*sickGrace)
		require.Equal(t, fleet.Open, s.Cluster.Phase, "no copy would do better")
		require.Contains(t, s.last.Conclusion, "is slow")
	}
}

func TestVolumesThatNoAgentCanReadAreReplacedOnlyIfMostCanBe(t *testing.T) {
	for unreadable, replaced := range map[int]bool{1: true, 2: false, 3: false} {
		s := healthy(3)
		for n := 1; n <= unreadable; n++ {
			s.see(n, func(v *Seen) { v.Agent.Fault = fleet.Refuse(fleet.Unchecked, "too many open files") })
		}
		s.after(stuckGrace)
		require.Equal(t, replaced, s.member(1).Evict != nil, unreadable)
	}
}

func TestVolumesThatAreTiedToASilentZoneStayThereAndBlockTheirCluster(t *testing.T) {
	s := laidOut(3, 0, 0, 1, 0, 2)
	s.Policy.Mirror = fleet.MirrorNone
	for n := 1; n <= 2; n++ {
		s.see(n, func(v *Seen) { v.Where.Zone = "z0" })
	}
	s.kill(1, 2)
	s.loseQuorum()
	s.machine(4, func(m *Machine) { m.Suspect = true })
	require.Empty(t, s.after(time.Second), "the zone's last machine is falling silent too")
	s.machine(4, func(m *Machine) { m.Silent = true })
	s.testify(3, 12, 0)
	require.Empty(t, s.next())
	require.Equal(t, Blocked, s.last.Verdict)
}

func TestASourceTriesAKeeperInEachZoneWhileNoneAnswers(t *testing.T) {
	s := laidOut(3, 0, 1, 2, 0, 1)
	s.Cluster.Phase, s.Cluster.Origin.Source = fleet.Opening, vol(1)
	s.member(2).Role, s.member(3).Role = fleet.Joining, fleet.Joining
	for n := 1; n <= 3; n++ {
		s.see(n, func(v *Seen) { v.Member.Membership, v.Member.Proved = s.membership(), n == 1 })
	}
	var zones []fleet.Zone
	s.next()
	s.next()
	require.Len(t, s.Cluster.Mirrors, 2, "and no other until those are late")
	for _, mirror := range s.Cluster.Mirrors {
		source := s.Volumes[vol(1)].Member
		source.Mirrors = append(source.Mirrors, message.MirrorStatus{ID: mirror.ID, Waited: lateMirror})
	}
	s.next()
	for _, mirror := range s.Cluster.Mirrors {
		zones = append(zones, s.Machines[mirror.Keeper].Zone)
	}
	require.ElementsMatch(t, []fleet.Zone{"z1", "z2"}, zones[:2])
	require.EqualValues(t, "z0", zones[2], "its own comes last")
}

func TestAVoterWaitsForItsZoneOnlyIfMirrorsCoverItAndTheSpreadWouldSuffer(t *testing.T) {
	for name, c := range map[string]struct {
		zones  []int
		mirror fleet.MirrorPolicy
		bytes  int64
		wait   time.Duration
	}{
		"three zones":           {[]int{0, 1, 2, 0, 1}, fleet.MirrorExposed, 0, zoneGrace},
		"a large database":      {[]int{0, 1, 2, 0, 1}, fleet.MirrorExposed, 20 * copyBytesPerSecond, zoneGrace + 20*time.Second},
		"no mirrors":            {[]int{0, 1, 2, 0, 1}, fleet.MirrorNone, 0, silentGrace},
		"a fourth zone":         {[]int{0, 1, 2, 0, 3}, fleet.MirrorExposed, 0, silentGrace},
		"only its machine died": {[]int{0, 1, 2, 0, 2}, fleet.MirrorExposed, 0, silentGrace},
	} {
		s := laidOut(3, c.zones...)
		s.Policy.Mirror = c.mirror
		s.kill(3)
		for n := 1; n <= 2; n++ {
			s.Volumes[vol(n)].Member.Bytes = c.bytes
		}
		s.settleMirrors()
		detach := Step{Schedule: scheduling.Detach, Volume: vol(3), Machine: machineID(3)}.String()
		require.NotContains(t, s.after(c.wait-time.Second), detach, name)
		require.Contains(t, s.after(time.Second), detach, name)
	}
}

func TestALoneVoterIsFreedFromItsKeeperOnItsAgentsWordAlone(t *testing.T) {
	s := laidOut(3, 0, 1, 2, 0, 1)
	s.member(2).Role, s.member(3).Role = fleet.Joining, fleet.Joining
	for n := 1; n <= 3; n++ {
		s.see(n, func(v *Seen) { v.Member.Membership, v.Member.Proved = s.membership(), false })
	}
	require.Len(t, s.settleMirrors(), 2)
	stalling := s.Cluster.Mirrors[0].ID
	said := &message.MemberState{Booted: true}
	for _, mirror := range s.Cluster.Mirrors {
		said.Mirrors = append(said.Mirrors, message.MirrorStatus{ID: mirror.ID, Aligned: true, Stalls: true, Waited: stallGrace})
	}
	s.see(1, func(v *Seen) { v.Member, v.Relayed, v.Vouched = nil, said, true })
	s.next()
	require.Len(t, s.Cluster.Mirrors, 4)
	require.Equal(t, fleet.InForce, s.Cluster.Mirror(stalling).State, "until another is")
	said.Mirrors = append(said.Mirrors, message.MirrorStatus{ID: s.Cluster.Mirrors[2].ID, Aligned: true})
	s.next()
	require.Equal(t, fleet.Released, s.Cluster.Mirror(stalling).State)
	require.Equal(t, fleet.Open, s.Cluster.Phase)
}

func TestALookWithNoQuorumDoesNotPutOffTheNextTry(t *testing.T) {
	s := healthy(3)
	s.member(3).Evict = &fleet.Eviction{Why: "a person asked"}
	for n := range freeTries {
		s.Cluster.Retired = append(s.Cluster.Retired, fleet.Retired{Volume: vol(10 + n), Unwell: true, Unjoined: true})
	}
	s.after(firstRetry / 2)
	require.Len(t, s.Cluster.Members, 3)
	s.see(1, func(v *Seen) { v.Member.Proved = false })
	s.see(2, func(v *Seen) { v.Member.Proved = false })
	s.see(3, func(v *Seen) { v.Member.Proved = false })
	s.next()
	s.see(1, func(v *Seen) { v.Member.Proved = true })
	s.after(firstRetry / 2)
	require.Len(t, s.Cluster.Members, 4)
}
