package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/room"
	"requorum/internal/core/scheduling"
)

// crashingSource is generation 2 of a cluster that has lost c.3. Its source is c.1, whose log ends at
// entry 12, and which crashes at each start. c.2 has booted.
func crashingSource(otherLast int) *scene {
	s := healthy(3)
	s.strand(3)
	s.Cluster.Phase = fleet.Closing
	s.testify(1, 12, 1)
	s.testify(2, otherLast, 1)
	s.next()
	for n := 1; n <= 2; n++ {
		s.see(n, func(v *Seen) { v.Agent.Identity, v.Agent.Running = s.Cluster.Identity(*s.member(n)), true })
	}
	s.see(1, func(v *Seen) { v.Agent.Crashes = crashLoop })
	s.see(2, func(v *Seen) { v.Member = &message.MemberState{Booted: true} })
	return s
}

func TestACrashingSourceIsAbandonedAtOnceForACopyThatBoots(t *testing.T) {
	s := crashingSource(12)
	s.next()
	require.Equal(t, fleet.Closing, s.Cluster.Phase)

	s = crashingSource(12)
	s.see(2, func(v *Seen) { v.Member, v.Agent.Crashes = nil, crashLoop-1 })
	s.next()
	require.Equal(t, fleet.Opening, s.Cluster.Phase, "the other is about to fail too")
	s.see(2, func(v *Seen) { v.Agent.Crashes = crashLoop })
	s.after(time.Hour)
	require.Equal(t, fleet.Opening, s.Cluster.Phase)
	require.Equal(t, Blocked, s.last.Verdict)
}

func TestTheOnlyPossibleSourceIsTriedInOneGenerationUntilItRuns(t *testing.T) {
	s := crashingSource(11)
	s.Volumes[vol(1)].Testimony.Disk.Log = logTo(12).After(12) // so that it can't top the other up
	s.next()
	require.Equal(t, Blocked, s.last.Verdict)
	require.Equal(t, vol(2), s.Cluster.Blocked.Source, "an override must not choose it again")
	plan := s.Cluster.Blocked.Plan

	s.after(time.Hour)
	require.Equal(t, fleet.Opening, s.Cluster.Phase)
	require.Equal(t, plan, s.Cluster.Blocked.Plan, "a person has time to read the plan")

	id := s.member(1).ID
	s.see(1, func(v *Seen) {
		v.Member = &message.MemberState{Booted: true, Proved: true, Leader: id, Membership: fleet.Membership{{ID: id, URLs: []string{address(1).PeerURL()}}}}
	})
	s.next()
	require.Contains(t, s.last.Conclusion, "opens once the mirror")
	require.Nil(t, s.Cluster.Blocked)
}

func TestCopiesThatHaveAllFailedTakeEverLongerTurns(t *testing.T) {
	failedBefore := func(tries fleet.Generation) *scene {
		s := crashingSource(12)
		s.Cluster.Generation, s.member(2).Failed = 1+tries, 1
		s.Cluster.Lineage = 2 // so that the members' identities follow the generation
		s.see(1, func(v *Seen) { v.Agent.Identity = s.Cluster.Identity(*s.member(1)) })
		s.see(2, func(v *Seen) {
			v.Member, v.Agent.Running, v.Agent.Crashes, v.Agent.Identity = nil, false, crashLoop, v.Testimony.Identity
			v.RewriteFailed = fleet.Refuse(fleet.Diverged, "it committed in an abandoned generation")
		})
		return s
	}
	s := failedBefore(9)
	s.after(longestTurn - time.Second)
	require.Equal(t, Blocked, s.last.Verdict, "by now a person needs a plan that stays")

	s = failedBefore(1)
	s.after(2 * firstTurn)
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
	for n := 1; n <= 2; n++ {
		s.see(n, func(v *Seen) { v.Testimony.SealedThrough = 2 })
	}
	s.Volumes[vol(1)].Testimony.Disk.Log.Last = entry(13)
	s.next()
	require.Equal(t, vol(2), s.last.Certificate.Origin.Source, "though c.1 is fresher")
}

func TestARefusalIsForgottenOnceAnotherReplicaHasDoneTheRewrite(t *testing.T) {
	s := crashingSource(12)
	s.see(2, func(v *Seen) { v.RewriteFailed = fleet.Refuse(fleet.Busy, "the volume is locked") })
	s.see(1, func(v *Seen) { v.Agent.Crashes, v.Member = 0, &message.MemberState{} })
	s.after(replaceGrace)
	s.see(1, func(v *Seen) { v.Agent.Crashes = crashLoop })
	s.next()
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
}

func TestACrashingSourceThatItsAgentGaveUpOnIsAbandoned(t *testing.T) {
	s := crashingSource(11)
	s.see(1, func(v *Seen) { v.Agent.Running = false })
	s.next()
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
}

func TestANewClustersSourceIsNeverMadeTwice(t *testing.T) {
	s := healthy(1)
	s.Cluster.Opened, s.Cluster.Phase, s.Cluster.Origin.Source = 0, fleet.Opening, vol(1)
	s.member(1).Fresh, s.member(1).Starts = true, 0
	s.see(1, func(v *Seen) { v.Member, v.Agent.Running, v.Agent.Starts = nil, false, 0 })
	require.Contains(t, s.next(), "run c.1 on m1")

	s.see(1, func(v *Seen) { v.Agent.Identity = fleet.Identity{} })
	require.NotContains(t, s.next(), "rewrite c.1 as source on m1")
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
}

func TestARestoreThatFailsCanGoBackToTheVolumesThatItGaveUp(t *testing.T) {
	s := healthy(3)
	s.Cluster.Phase, s.Cluster.Override = fleet.Closing, new(Restore(s.Cluster, nil, fleet.Backup{Key: "seed"}, 0, message.RestoreRequest{}, "dana", s.Now))
	read := func(sealed fleet.Generation) {
		for n := 1; n <= 3; n++ {
			s.testify(n, 12, sealed)
		}
	}
	read(1)
	s.after(2 * lease)
	require.Equal(t, vol(4), s.Cluster.Origin.Source)
	s.arrive(4, 4)
	s.see(4, func(v *Seen) {
		v.Agent, v.RewriteFailed = &message.VolumeState{Mounted: true, Address: address(4)}, fleet.Refuse(fleet.Damaged, "its checksum")
	})
	for n := 1; n <= 3; n++ {
		s.see(n, func(v *Seen) { v.Testimony = nil })
	}
	s.next()
	require.Nil(t, s.Cluster.Blocked, "no plan is made before they are read")
	require.True(t, slices.ContainsFunc(s.last.Steps, func(step Step) bool { return step.Volume == vol(1) && step.Testify != nil }))

	read(1)
	s.next()
	require.Equal(t, vol(1), s.Cluster.Blocked.Source)
	s.Cluster.Phase, s.Cluster.Override = fleet.Closing, &fleet.Override{Block: *s.Cluster.Blocked}
	read(2)
	s.after(2 * lease)
	require.Equal(t, vol(1), s.Cluster.Origin.Source)
	require.Equal(t, entry(12), s.Cluster.Origin.Log.Last)
}

func TestAnOverrideMayUseAMemberThatCanHaveNoMoreTurns(t *testing.T) {
	s := crashingSource(11)
	s.member(2).Failed, s.Cluster.Phase = 2, fleet.Closing
	s.see(1, func(v *Seen) { v.Agent, v.Testimony, v.Where.Status = nil, nil, scheduling.Gone })
	s.see(2, func(v *Seen) { v.Member, v.Agent.Running, v.Testimony.SealedThrough = nil, false, 2 })
	s.next()
	require.Equal(t, vol(2), s.Cluster.Blocked.Source)
	require.NotContains(t, s.Cluster.Blocked.Missing, vol(2))

	s.Cluster.Override = &fleet.Override{Block: *s.Cluster.Blocked, ConfirmedStopped: true}
	s.after(2 * lease)
	require.Equal(t, vol(2), s.Cluster.Origin.Source)
}

func TestASourceWithNoRoomAndTheArchiveTakeTurns(t *testing.T) {
	s := struck()
	s.next()
	s.strand(1, 2)
	s.testify(3, 11, 1)
	s.sealMirror(s.Cluster.Mirrors[0], logTo(14), s.membership())
	s.Archive = &fleet.Archive{Last: entry(8)}
	s.next()
	require.Equal(t, vol(3), s.Cluster.Origin.Source)

	full := fleet.Refuse(fleet.Unchecked, "no space left on device")
	s.see(3, func(v *Seen) { v.RewriteFailed = full })
	s.after(firstTurn)
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
	s.Volumes[vol(3)].Testimony.SealedThrough = 2
	s.next()
	require.True(t, s.Cluster.Origin.FromArchive())
	require.Equal(t, entry(14), s.Cluster.Origin.Log.Last)

	s.arrive(int(s.Cluster.Serial), 4)
	s.see(int(s.Cluster.Serial), func(v *Seen) {
		v.Where.Version, v.Agent, v.RewriteFailed = 1, &message.VolumeState{Mounted: true, Address: address(4)}, fleet.Refuse(fleet.Damaged, "its checksum")
	})
	s.after(longestTurn)
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
	s.Volumes[vol(3)].Testimony.SealedThrough = 3
	s.after(replaceGrace)
	require.Equal(t, vol(3), s.Cluster.Origin.Source, "it may have room by now")
}

func TestAFailureOnAFullDiskIsNotTriedAgain(t *testing.T) {
	s := decidedHot()
	s.see(3, func(v *Seen) { v.RewriteFailed = fleet.Refuse(fleet.Unchecked, "no space left on device") })
	s.next()
	require.Equal(t, fleet.Opening, s.Cluster.Phase)
	s.machine(3, func(m *Machine) { m.Room.Disk = room.Disk{Size: 1 << 30} })
	s.next()
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
}
