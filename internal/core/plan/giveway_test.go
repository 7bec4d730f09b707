package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

// decidedOverride has volume 1 rewritten as the source of an override. It returns the record from before the decision too.
func decidedOverride(t *testing.T, change func(*fleet.Override)) (*scene, fleet.Cluster) {
	s := blocked(fleet.ClocksRun)
	require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
	change(s.Cluster.Override)
	s.testify(1, 12, 1)
	before := s.Cluster
	s.next()
	require.NotNil(t, s.last.Certificate.Override)
	s.see(1, func(v *Seen) {
		v.Agent.Aside, v.Agent.Identity, v.Testimony = v.Agent.Identity, s.Cluster.Identity(*s.member(1)), nil
	})
	return s, before
}

// asOf lets the scene's helpers see an earlier record, which names the members that the volumes hold.
func (s *scene) asOf(c fleet.Cluster, do func()) {
	now := s.Cluster
	s.Cluster = c
	do()
	s.Cluster = now
}

// aboutToOpen gives the override's generation its two voters.
func (s *scene) aboutToOpen() {
	s.next()
	source, second := s.member(1), &s.Cluster.Members[1]
	second.Role, second.Fresh, second.Machine, second.Address = fleet.Voter, false, machineID(5), address(5)
	s.Volumes[second.Volume] = Seen{Agent: &message.VolumeState{Mounted: true, Identity: s.Cluster.Identity(*second)}}
	for _, m := range []*fleet.Member{source, second} {
		m.Starts = 1
		seen := s.Volumes[m.Volume]
		seen.Where.Version, seen.Where.Machine, seen.Where.Address = 1, m.Machine, m.Address
		seen.Agent.Running, seen.Agent.Address, seen.Agent.Starts = true, m.Address, 1
		seen.Member = &message.MemberState{Booted: true, Proved: true, Leader: source.ID, Membership: s.membership()}
		s.Volumes[m.Volume] = seen
	}
}

func asGiven(*fleet.Override) {}

func TestAnOverrideThatHasYetToOpenGivesWayToTheMajorityThatReturns(t *testing.T) {
	for name, back := range map[string][]int{"without the survivor": {2, 3}, "with the survivor": {2}} {
		t.Run(name, func(t *testing.T) {
			s, before := decidedOverride(t, asGiven)
			s.aboutToOpen()
			s.asOf(before, func() {
				for _, n := range back {
					s.arrive(n, 4)
				}
			})
			require.Contains(t, s.next(), "seal c.2 on m4")
			require.Equal(t, fleet.Opening, s.Cluster.Phase, "it does not open while they are read")

			testify := func(sealed fleet.Generation) {
				for _, n := range back {
					s.testify(n, 20, sealed)
				}
			}
			s.asOf(before, func() { testify(1) })
			s.next()
			require.Equal(t, before.Members, s.Cluster.Members)
			require.Empty(t, s.Cluster.Losses)
			require.Zero(t, s.Cluster.History)

			testify(2)
			s.next()
			require.Nil(t, s.last.Certificate, "the survivor is put back first")
			require.Equal(t, s.member(1).ID, s.last.Steps[0].Testify.PutBack)
			s.see(1, func(v *Seen) { v.Agent.Identity, v.Agent.Aside = v.Agent.Aside, fleet.Identity{} })
			s.testify(1, 12, 2)
			s.next()
			require.Equal(t, entry(20), s.last.Certificate.Origin.Log.Last)
			require.Equal(t, fleet.SameHistory, s.last.Certificate.Origin.Kind())
			require.Nil(t, s.Cluster.Provisional)
		})
	}
}

func TestAnOverrideOpensWhenNothingReturns(t *testing.T) {
	s, _ := decidedOverride(t, asGiven)
	s.aboutToOpen()
	s.next()
	require.Equal(t, fleet.Open, s.Cluster.Phase, s.last.Conclusion)
	require.Nil(t, s.Cluster.Provisional)
}

func TestAChoiceOfCopyNeverGivesWay(t *testing.T) {
	s, before := decidedOverride(t, func(o *fleet.Override) { o.Keep = vol(1) })
	s.aboutToOpen()
	s.asOf(before, func() {
		s.arrive(2, 4)
		s.testify(2, 20, 1)
	})
	s.next()
	require.Equal(t, fleet.Open, s.Cluster.Phase, s.last.Conclusion)
}

func TestTheLogOfAnOverrideThatLapsedIsNoEvidence(t *testing.T) {
	s, before := decidedOverride(t, asGiven)
	s.Floors[before.Identity(before.Members[1]).FloorKey()] = fleet.Floor{Commit: entry(13)}
	s.next()
	require.Contains(t, s.last.Conclusion, "has committed more")

	s.see(1, func(v *Seen) { v.Agent.Aside = fleet.Identity{} }) // as when an older agent rewrote it
	s.testify(1, 30, 2)
	s.Volumes[vol(1)].Testimony.Disk.EtcdCluster = s.Volumes[vol(1)].Agent.Identity.EtcdCluster()
	s.arrive(2, 4)
	s.testify(2, 20, 2)
	s.after(time.Minute)
	require.Equal(t, Blocked, s.last.Verdict)
	require.Equal(t, vol(2), s.last.Block.Source)
}

func TestNoOverrideGoesOnWhileAMemberThatItGivesUpSaysThatItServes(t *testing.T) {
	s := blocked(fleet.ClocksRun)
	require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
	s.testify(1, 12, 1)
	s.see(2, func(v *Seen) { v.StillServes = true })
	s.after(time.Hour)
	require.Equal(t, fleet.Closing, s.Cluster.Phase)

	s, _ = decidedOverride(t, asGiven)
	s.aboutToOpen()
	s.see(2, func(v *Seen) { v.StillServes = true })
	s.after(time.Hour)
	require.Equal(t, fleet.Opening, s.Cluster.Phase)
	require.Contains(t, s.last.Conclusion, "still serves")
}

// decidedInDoubt is decidedOverride for a record that was rebuilt without volumes 2 and 3.
func decidedInDoubt(t *testing.T) (*scene, fleet.Cluster) {
	s := healthy(3)
	s.strand(2, 3)
	s.Cluster.Phase, s.Cluster.SkipTo = fleet.Closing, 1001
	s.Cluster.Hold = &fleet.Hold{Plan: "u1", Need: 1, Missing: []fleet.VolumeID{vol(2), vol(3)}}
	s.testify(1, 12, 1)
	s.next()
	require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
	before := s.Cluster
	s.next()
	require.NotNil(t, s.last.Certificate.Override)
	return s, before
}

func TestTheOverrideOfARebuiltRecordWaitsForAVolumeThatReturnsAsItIsDetached(t *testing.T) {
	for detaching, phase := range map[bool]fleet.Phase{false: fleet.Open, true: fleet.Opening} {
		s, before := decidedInDoubt(t)
		s.see(1, func(v *Seen) { v.Agent.Identity, v.Testimony = s.Cluster.Identity(*s.member(1)), nil })
		s.aboutToOpen()
		if detaching {
			s.asOf(before, func() { s.arrive(2, 4) })
			s.see(2, func(v *Seen) { v.Moving = &scheduling.Call{Verb: scheduling.Detach} })
		}
		s.next()
		require.Equal(t, phase, s.Cluster.Phase, s.last.Conclusion)
	}
}

func TestTheOverrideOfARebuiltRecordGivesWayToTheVolumesThatReturn(t *testing.T) {
	s, before := decidedInDoubt(t)
	s.asOf(before, func() {
		for n := 2; n <= 3; n++ {
			s.arrive(n, 4)
			s.testify(n, 20, 1)
		}
	})
	s.next()
	require.True(t, s.Cluster.LapsedInDoubt(), s.last.Conclusion)
	require.Equal(t, before.Hold, s.Cluster.Hold, "no majority proves it, so the ledger must read the volumes again")
	require.Equal(t, before.Members, s.Cluster.Members)
	require.True(t, s.Cluster.WasSkipped(1001))
	require.False(t, s.Cluster.WasSkipped(2), "the lost ledger may have opened it")

	s.next()
	require.Error(t, s.give(message.OverrideRequest{ConfirmedStopped: true}), "the doubt is out of date")
}

// overriddenFromABackup has lost its only volume while its keepers are away, and has an override on record.
// The function brings the keepers back.
func overriddenFromABackup(t *testing.T) (_ *scene, keepersReturn func()) {
	s := loneVoter()
	for _, n := range []int{4, 5} {
		s.Machines[machineID(n)] = healthy(3).Machines[machineID(n)]
	}
	s.Backup = &fleet.Backup{Key: "b", Applied: entry(5), Revision: 5}
	s.strand(1)
	mirrors, membership := s.Cluster.InForce(1), s.membership()
	silence := func(silent bool) {
		for _, m := range mirrors {
			keeper := s.Machines[m.Keeper]
			keeper.Silent = silent
			s.Machines[m.Keeper] = keeper
		}
	}
	silence(true)
	s.after(time.Minute)
	require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
	s.Cluster.Override.Block.Reach = entry(14) // the plan knew of every write
	return s, func() {
		silence(false)
		for _, m := range mirrors {
			s.sealMirror(m, logTo(14), membership)
		}
	}
}

func TestAnOverrideGivesWayToMirrorsAndTheArchive(t *testing.T) {
	for name, decided := range map[string]bool{"while it waits": false, "once it is decided": true} {
		t.Run(name, func(t *testing.T) {
			s, keepersReturn := overriddenFromABackup(t)
			if decided {
				s.next()
				require.NotNil(t, s.Cluster.Provisional, s.last.Conclusion)
			}
			keepersReturn()
			s.next()
			if decided {
				require.Nil(t, s.Cluster.Provisional, s.last.Conclusion)
				s.see(2, func(v *Seen) { v.Where = scheduling.Volume{Version: 1, Status: scheduling.Gone} }) // the override's blank volume is freed
				s.next()
			}
			require.NotNil(t, s.last.Certificate, s.last.Conclusion)
			require.Nil(t, s.last.Certificate.Override)
			require.True(t, s.Cluster.Origin.FromArchive())
			require.Equal(t, entry(14), s.Cluster.Origin.Log.Last)
		})
	}
}

func TestAnOverrideStaysShutUntilTheStoreSaysThatItCannotHelpTheMirrors(t *testing.T) {
	s, keepersReturn := overriddenFromABackup(t)
	s.next()
	keepersReturn()
	s.Archive = nil
	for _, listed := range []bool{false, true} {
		s.ArchiveListed = listed
		p := planner{Observation: s.Observation, next: s.Cluster.Clone(), out: Decision{Memory: Memory{}}}
		require.Empty(t, p.judgeAgain())
		require.True(t, p.out.WantsArchive)
		require.Equal(t, !listed, p.returning)
	}
}

// failMirrors has every keeper that has spoken give a fault now.
func (s *scene) failMirrors(why fleet.Reason) {
	s.MirrorsAt = map[fleet.MirrorID]time.Time{}
	for id, said := range s.Mirrors {
		s.Mirrors[id], s.MirrorsAt[id] = fleet.MirrorTestimony{ID: id, Machine: said.Machine, Fault: fleet.Refuse(why, "it can't be read")}, s.Now
	}
}

func TestAnOverrideOpensOnNoOldFailureToReadAMirror(t *testing.T) {
	for _, c := range []struct {
		why          fleet.Reason
		age          time.Duration
		asked, waits bool
	}{
		{fleet.Unchecked, failedReadLasts, false, false},
		{fleet.Unchecked, 2 * failedReadLasts, true, true},
		{fleet.Damaged, rereadAfter, false, false},
		{fleet.Damaged, 2 * rereadAfter, true, false}, // though no volume is in reach
	} {
		s, keepersReturn := overriddenFromABackup(t)
		s.next()
		keepersReturn()
		s.failMirrors(c.why)
		s.Now = s.Now.Add(c.age)
		p := planner{Observation: s.Observation, next: s.Cluster.Clone(), out: Decision{Memory: Memory{}}}
		require.Empty(t, p.judgeAgain())
		require.Equal(t, c.asked, len(p.out.Steps) == len(s.Mirrors), c)
		require.Equal(t, c.waits, p.returning, c)
	}
}
