package plan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

func TestRule16AVolumeThatKnowsMoreThanTheRecordHoldsTheCluster(t *testing.T) {
	for name, mark := range map[string]func(*message.VolumeState){
		"a later member":  func(v *message.VolumeState) { v.Identity.Member = fleet.NewMemberID(2, 4) },
		"a later opening": func(v *message.VolumeState) { v.Opened = 2 },
		"a seal":          func(v *message.VolumeState) { v.SealedThrough = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			s := healthy(3)
			s.see(2, func(v *Seen) { mark(v.Agent) })
			require.Empty(t, s.next())
			require.True(t, s.Cluster.Contradicted())
			require.False(t, s.Cluster.Leases(s.Cluster.Identity(*s.member(1))))
			require.Empty(t, s.after(lease))
			_, err := Accept(&s.Cluster, Assess(s.Observation, nil), message.OverrideRequest{ConfirmedStopped: true}, "dana", s.Now)
			require.Error(t, err)
		})
	}
}

func TestRule16AnUnprovedMajorityIsNoEvidence(t *testing.T) {
	s := healthy(3)
	s.loseQuorum()
	s.Cluster.Phase, s.Cluster.Hold, s.Cluster.SkipTo = fleet.Closing, &fleet.Hold{Plan: "u1", Need: 1}, 1001
	for n := 1; n <= 3; n++ {
		s.testify(n, 12, 1)
	}
	s.after(lease)
	require.Nil(t, s.last.Certificate)

	req := message.OverrideRequest{Plan: s.Cluster.Blocked.Plan}
	_, err := Accept(&s.Cluster, Assess(s.Observation, nil), req, "dana", s.Now)
	require.ErrorContains(t, err, "--confirm-stopped")
	req.ConfirmedStopped = true
	_, err = Accept(&s.Cluster, Assess(s.Observation, nil), req, "dana", s.Now)
	require.NoError(t, err)
	s.next()
	require.NotNil(t, s.last.Certificate.Override)
	require.NotZero(t, s.Cluster.Origin.MinRevision, "a later generation may have used the revisions that follow")
	require.EqualValues(t, 1001, s.Cluster.Generation)
	require.Nil(t, s.Cluster.Hold)
	loss, kept := s.Cluster.Losses.Of(vol(3))
	require.True(t, kept)
	require.Equal(t, entry(12), loss.Kept.Last)
}

func TestRule16AFirstGenerationIsNotBegunAgainUnread(t *testing.T) {
	s := healthy(3)
	s.Cluster.Opened, s.Cluster.Phase = 0, fleet.Closing
	s.strand(1, 2, 3)
	s.after(lease)
	require.Nil(t, s.last.Certificate)
	s.arrive(3, 4)
	s.next()
	require.EqualValues(t, 2, s.Cluster.Generation)
	for _, r := range s.Cluster.Retired {
		require.Equal(t, r.Volume != vol(3), r.Keep, r.Volume)
	}
}

func TestRule16WritesOfAGenerationTakenForUnopenedAreKept(t *testing.T) {
	s := healthy(3)
	s.Cluster.Generation, s.Cluster.Opened, s.Cluster.Origin.After = 3, 3, 1
	m := s.member(3)
	m.Former, m.ID, m.Role = m.ID, fleet.NewMemberID(3, 3), fleet.Joining
	s.see(3, func(v *Seen) { v.Agent.Identity.Member, v.Agent.Opened, v.Member = fleet.NewMemberID(2, 3), 2, nil })
	require.Empty(t, s.next())
	require.True(t, s.Cluster.Retired[0].Keep)
}

func TestADeletedClusterStaysOnRecordUntilItIsFenced(t *testing.T) {
	deleted := func(clocks fleet.Clocks, sealed ...int) *scene {
		s := healthy(3)
		s.Policy.Clocks, s.Cluster.Deleting = clocks, true
		require.Len(t, s.next(), 3)
		require.Len(t, s.Cluster.Members, 3, "they are sealed first")
		s.strand(1, 2, 3)
		for _, n := range sealed {
			s.arrive(n, n)
			s.testify(n, 12, 1)
		}
		s.after(10 * lease)
		require.False(t, s.last.Forget, "a volume is out of reach")
		for n := 1; n <= 3; n++ {
			s.see(n, func(v *Seen) { v.Where.Status, v.Agent = scheduling.Gone, nil })
		}
		s.after(0)
		return s
	}
	require.True(t, deleted(fleet.ClocksMayStop, 1, 2).last.Forget)

	s := deleted(fleet.ClocksRun, 1)
	s.after(lease)
	require.False(t, s.last.Forget)
	s.after(lease)
	require.True(t, s.last.Forget)

	s = deleted(fleet.ClocksMayStop, 1)
	s.after(10 * lease)
	require.Contains(t, s.last.Conclusion, "--confirm-stopped")
	s.Cluster.ConfirmedStopped = true
	s.after(2 * lease)
	require.True(t, s.last.Forget)
}

func TestAVolumeThatIsBeingDetachedStillShowsThatTheRecordIsOld(t *testing.T) {
	s := healthy(3)
	s.see(1, func(v *Seen) {
		v.Moving, v.Agent.Opened = &scheduling.Call{Verb: scheduling.Detach}, s.Cluster.Opened+1
	})
	s.next()
	require.True(t, s.Cluster.Contradicted())
}

func TestASealedMirrorHoldsAnOpenRecordAndIsNotReleased(t *testing.T) {
	s := laidOut(1, 0, 1, 1)
	s.settleMirrors()
	before := slices.Clone(s.Cluster.Mirrors)
	s.see(1, func(v *Seen) {
		mirror := &v.Member.Mirrors[0]
		mirror.Sealed, mirror.Stalls, mirror.Waited = true, true, attachGrace
	})
	s.after(attachGrace)
	require.True(t, s.Cluster.Contradicted())
	require.Equal(t, before, s.Cluster.Mirrors)
}

func TestANamesakesVolumeIsNeverDestroyed(t *testing.T) {
	theirs, untagged := fleet.NewVolumeID("c", 1).Of("later"), fleet.NewVolumeID("c", 2)
	destroys := func(v fleet.VolumeID, change func(*scene)) bool {
		s := healthy(3)
		s.Cluster.Retired = []fleet.Retired{{Volume: v}}
		s.Volumes[v] = Seen{
			Where: scheduling.Volume{ID: v, Status: scheduling.Available, Machine: machineID(4)},
			Agent: &message.VolumeState{Mounted: true, Identity: fleet.Identity{UID: "later", Volume: v}},
		}
		change(s)
		s.next()
		s.after(2 * lease)
		require.Equal(t, s.Cluster.Deleting && s.Cluster.KnowsUID(), s.last.Forget)
		return slices.ContainsFunc(s.last.Steps, func(step Step) bool { return step.Schedule == scheduling.Delete })
	}
	deleted := func(s *scene) {
		s.Cluster.Members, s.Cluster.Hold, s.Cluster.Deleting, s.Cluster.ConfirmedStopped = nil, &fleet.Hold{}, true, true
		s.next()
	}
	require.False(t, destroys(theirs, deleted))
	require.False(t, destroys(untagged, deleted))
	require.False(t, destroys(theirs, func(*scene) {}), "a rebuild took it for a member by its address, and it was replaced")
	require.True(t, destroys(theirs, func(s *scene) {
		s.Cluster.UID = fleet.UnknownUID("c")
		deleted(s)
	}), "the record stands for whichever cluster its volumes hold")
}

func TestVotersThatWereOutrunAreSealedWhileTheRecordIsUnproved(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*scene)
		sealed bool
	}{
		"nothing speaks against them":        {func(*scene) {}, false},
		"they have the commit that was seen": {func(s *scene) { s.Cluster.Sighted.Committed = entry(12) }, false},
		"they lack it":                       {func(s *scene) { s.Cluster.Sighted.Committed = entry(13) }, true},
		"a mirror or the archive is later":   {func(s *scene) { s.Cluster.Sighted.Later = 2 }, true},
		"a backup is later": {func(s *scene) {
			s.Backup = &fleet.Backup{Applied: fleet.Position{Term: fleet.Generation(2).FirstTerm()}}
		}, true},
		"the record is later": {func(s *scene) { s.Cluster.Generation, s.Cluster.Opened = 2, 2 }, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := healthy(3)
			s.Cluster.Phase, s.Cluster.Hold = fleet.Closing, &fleet.Hold{Plan: "u1", Cause: fleet.Empty}
			for n := 1; n <= 3; n++ {
				s.testify(n, 12, 0)
				s.see(n, func(v *Seen) { v.Agent.Running = true })
			}
			test.change(s)
			s.next()
			seals := slices.DeleteFunc(s.last.Steps, func(step Step) bool { return step.Testify == nil || step.Testify.Seal != 1 })
			require.Len(t, seals, map[bool]int{true: 3}[test.sealed])
		})
	}
}

func TestNoOverrideIsGivenUntilTheStoreHasNumberedTheRebuild(t *testing.T) {
	s := healthy(3)
	s.loseQuorum()
	s.Cluster.Phase, s.Cluster.Hold = fleet.Closing, &fleet.Hold{Plan: "u1", Cause: fleet.StoreAway}
	for n := 1; n <= 3; n++ {
		s.testify(n, 12, 1)
	}
	s.after(lease)
	_, err := Accept(&s.Cluster, Assess(s.Observation, nil), message.OverrideRequest{Plan: s.Cluster.Blocked.Plan, ConfirmedStopped: true}, "dana", s.Now)
	require.ErrorContains(t, err, "until the backup store is back")
}
