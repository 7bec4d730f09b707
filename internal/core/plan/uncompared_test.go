package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
)

// lateKeeper has the second of three mirrored voters start while its keeper is silent. Each mirror has a machine to itself.
func lateKeeper() (*scene, fleet.MirrorID) {
	s, id := outrun()
	for i := range s.Cluster.Mirrors {
		m := &s.Cluster.Mirrors[i]
		keeper := s.Machines[m.Keeper]
		keeper.ID, keeper.Silent = fleet.MachineID("keeper-"+m.ID), m.ID == id
		s.Machines[keeper.ID], m.Keeper = keeper, keeper.ID
	}
	s.Volumes[vol(2)].Member.Mirrors[0].Ahead = false
	return s, id
}

// mirrorTestifies has the keeper of a member's mirror answer with a sealed log.
func (s *scene) mirrorTestifies(n, last int) {
	for _, m := range s.Cluster.Mirrors {
		if m.Of.Volume != vol(n) || m.State != fleet.InForce {
			continue
		}
		keeper := s.Machines[m.Keeper]
		keeper.Silent = false
		if s.Machines[keeper.ID] = keeper; s.Mirrors == nil {
			s.Mirrors = map[fleet.MirrorID]fleet.MirrorTestimony{}
		}
		s.Mirrors[m.ID] = fleet.MirrorTestimony{ID: m.ID, Machine: m.Keeper, Of: m.Of, Sealed: true, Disk: &fleet.Disk{
			EtcdCluster: m.Of.EtcdCluster(), Member: m.Of.Member, Log: fleet.Log{Runs: []fleet.Position{entry(1)}, Last: entry(last)},
			Written: entry(last), Commit: entry(10), Applied: entry(10), Membership: s.membership(),
		}}
	}
}

// sealShort has the second and third voters testify to entry 10, and the third one's mirror too.
func (s *scene) sealShort() {
	s.testify(2, 10, 1)
	s.testify(3, 10, 1)
	s.mirrorTestifies(3, 10)
}

func TestAVoterThatAMajorityNeedsWaitsForItsKeeper(t *testing.T) {
	s, id := lateKeeper()
	started := s.Volumes[vol(2)].Member
	s.see(2, func(v *Seen) { v.Member, v.Agent.Running = nil, false })
	s.strand(1)
	require.Contains(t, s.next(), "run c.2 on m2")
	s.see(2, func(v *Seen) { v.Member, v.Agent.Running = started, true })
	s.after(keeperGrace - time.Second)
	require.Equal(t, fleet.InForce, s.Cluster.Mirror(id).State)
	require.Equal(t, fleet.Open, s.Cluster.Phase)
	require.Contains(t, s.last.Conclusion, "waits for its mirror")
}

func TestNoKeeperIsAwaitedIfTheOthersHaveAQuorumOrItHasLostTheMirror(t *testing.T) {
	s, id := lateKeeper()
	s.next()
	require.Equal(t, fleet.Released, s.Cluster.Mirror(id).State)

	s, id = lateKeeper()
	s.strand(1)
	s.Volumes[vol(2)].Member.Mirrors[0].Lost = true
	s.next()
	require.Equal(t, fleet.Released, s.Cluster.Mirror(id).State)
}

func TestTheWaitForAKeeperBeginsOnlyWithAMajority(t *testing.T) {
	s, id := lateKeeper()
	third := s.Volumes[vol(3)]
	for _, m := range s.Cluster.Mirrors {
		delete(s.Machines, m.Keeper)
	}
	s.strand(1, 3)
	s.see(2, func(v *Seen) { v.Bytes = 1 })
	s.after(time.Hour)
	s.Volumes[vol(3)] = third
	s.machine(3, func(m *Machine) { m.Silent = false })
	s.loseQuorum()
	s.after(keeperGrace - time.Second)
	require.Equal(t, fleet.InForce, s.Cluster.Mirror(id).State)
	require.Equal(t, fleet.Open, s.Cluster.Phase)
}

func TestWithItsKeeperGoneAVoterIsRecoveredFromEveryLogInReach(t *testing.T) {
	s, _ := lateKeeper()
	s.strand(1)
	s.after(keeperGrace)
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
	s.next()
	s.sealShort()
	s.next()
	require.Equal(t, fleet.Closing, s.Cluster.Phase, "the first voter's keeper has yet to answer")
	s.mirrorTestifies(1, 15)
	s.next()
	require.Equal(t, entry(15), s.Cluster.Origin.Log.Last)
}

func TestARecoveryThatNeedsAVolumeAtRestWaitsForItsKeeper(t *testing.T) {
	s, _ := lateKeeper()
	s.strand(1)
	s.loseKeeperOf(3)
	s.loseKeeperOf(1)
	s.Cluster.Phase = fleet.Closing
	s.testify(2, 10, 1)
	s.testify(3, 10, 1)
	s.Volumes[vol(3)].Testimony.Running, s.Volumes[vol(3)].Agent.Running = true, true
	s.after(keeperGrace - time.Second)
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
	s.mirrorTestifies(2, 15)
	s.next()
	require.Equal(t, entry(15), s.Cluster.Origin.Log.Last, "the third voter ran until it was frozen, and needs no mirror")
}

func (s *scene) loseKeeperOf(n int) {
	for _, m := range s.Cluster.Mirrors {
		if m.Of.Volume == vol(n) {
			delete(s.Machines, m.Keeper)
		}
	}
}

func TestARecoveryThatCanDoWithoutAVolumeAwaitsNoKeeper(t *testing.T) {
	s, _ := lateKeeper()
	s.strand(1)
	s.Cluster.Phase = fleet.Closing
	s.sealShort()
	s.mirrorTestifies(1, 15)
	s.next()
	require.Equal(t, entry(15), s.Cluster.Origin.Log.Last)
}

func TestADisputeReleasesNoMirrorThatMayHaveMore(t *testing.T) {
	for _, ahead := range []bool{true, false} {
		s, id := lateKeeper()
		s.Cluster.Dispute = "its copies differ"
		if ahead {
			s.mirrorTestifies(2, 15)
			s.Volumes[vol(2)].Member.Mirrors[0].Ahead = true
		}
		s.strand(1)
		s.after(keeperGrace - time.Second)
		require.Equal(t, fleet.InForce, s.Cluster.Mirror(id).State)
		require.Equal(t, fleet.Open, s.Cluster.Phase)
		s.after(time.Second)
		require.Equal(t, fleet.Closing, s.Cluster.Phase)
		require.Equal(t, ahead, s.member(2).Short)
		s.sealShort()
		s.mirrorTestifies(1, 15)
		s.next()
		require.Equal(t, entry(15), s.Cluster.Origin.Log.Last)
		require.NotEmpty(t, s.Cluster.Dispute)
		require.Empty(t, s.Cluster.Retired, "every copy stays")
	}
}

func TestADisputedVoterWhoseLogHasTheAlarmStartsAtOnce(t *testing.T) {
	for clearedBy, want := range map[fleet.Index]fleet.MirrorState{0: fleet.Released, 12: fleet.InForce} {
		s, id := outrun()
		s.Cluster.Dispute, s.Cluster.ClearedBy, s.Volumes[vol(2)].Member.ShutBy = "its copies differ", clearedBy, 10
		s.strand(1)
		s.next()
		require.Equal(t, want, s.Cluster.Mirror(id).State)
	}
}

func TestTheLastCopyOfADisputeRunsThoughItsKeeperIsGone(t *testing.T) {
	s, id := lateKeeper()
	s.Cluster.Dispute = "its copies differ"
	s.strand(1, 3)
	s.loseKeeperOf(1)
	s.loseKeeperOf(3)
	s.after(releaseGrace)
	require.Equal(t, fleet.Released, s.Cluster.Mirror(id).State)
}

// A release would have the mirror deleted unread, and let the voter elect a leader that lacks its writes.
func TestAKeeperIsAwaitedForAsLongAsNoRecoveryCanBegin(t *testing.T) {
	s, id := lateKeeper()
	s.strand(1)
	s.loseKeeperOf(1)
	s.loseKeeperOf(3)
	s.loseQuorum()
	s.see(3, func(v *Seen) { v.Agent = nil })
	s.after(releaseGrace)
	s.after(releaseGrace)
	require.Equal(t, []any{fleet.Open, fleet.InForce}, []any{s.Cluster.Phase, s.Cluster.Mirror(id).State}, s.last.Conclusion)
}

// rebuilt is the record after a rebuild of the ledger, which can't know which mirrors were in force.
func (s *scene) rebuilt() {
	s.Cluster.SkipTo = 1000
	for i := range s.Cluster.Mirrors {
		s.Cluster.Mirrors[i].State = fleet.Attaching
	}
}

func TestAMirrorThatIsAheadAfterARebuildStandsInForItsVolume(t *testing.T) {
	s, id := outrun()
	s.rebuilt()
	s.strand(1)
	s.after(proofGrace)
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
	require.Equal(t, fleet.InForce, s.Cluster.Mirror(id).State)
	require.True(t, s.member(2).Short)
}

func TestAStartAfterARebuildWaitsForItsKeeper(t *testing.T) {
	s, id := lateKeeper()
	s.rebuilt()
	s.strand(1)
	s.after(keeperGrace - time.Second)
	require.Equal(t, fleet.Attaching, s.Cluster.Mirror(id).State)
	s.after(time.Second)
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
}

// The other two may be cut off from each other, or still booting. A release would let the one that lacks a write elect.
func TestTheWaitForAKeeperEndsInARecoveryThoughTheOthersRun(t *testing.T) {
	for _, booted := range []bool{true, false} {
		s, id := lateKeeper()
		s.loseQuorum()
		s.Volumes[vol(1)].Member.Booted = booted
		s.after(keeperGrace - time.Second)
		require.Equal(t, fleet.Open, s.Cluster.Phase)
		s.after(time.Second)
		require.Equal(t, fleet.Closing, s.Cluster.Phase)
		require.Equal(t, fleet.InForce, s.Cluster.Mirror(id).State)
	}
}

func TestVotersThatServeOutOfSightAreNotRecoveredForALateKeeper(t *testing.T) {
	s, _ := lateKeeper()
	for _, n := range []int{1, 3} {
		s.see(n, func(v *Seen) { v.Member, v.Vouched = nil, true })
	}
	s.after(releaseGrace)
	require.Equal(t, fleet.Open, s.Cluster.Phase)
}

func TestInAPauseAStartIsReleasedOnlyByAProvedQuorum(t *testing.T) {
	for _, begin := range []func() (*scene, fleet.MirrorID){lateKeeper, outrun} {
		s, id := begin()
		after := stalledInPause(s).Record
		require.NotNil(t, after)
		require.Equal(t, fleet.Released, after.Mirror(id).State)

		s.Cluster = *after
		require.Nil(t, stalledInPause(s).Record, "no mirror is made")

		s, _ = begin()
		s.loseQuorum()
		require.Nil(t, stalledInPause(s).Record)
	}
}

func stalledInPause(s *scene) Decision {
	o := s.Observation
	o.Paused, o.Reports = true, detect.Survey{Voters: 3, Serving: 2, Stalled: true}
	return Next(o, nil)
}
