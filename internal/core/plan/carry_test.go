package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

// struck has c.1 and c.2 in a zone that has just died with its disks, and c.2's mirror on m5. c.3 says so.
func struck() *scene {
	s := laidOut(3, 0, 0, 1, 1, 2)
	s.settleMirrors()
	s.loseQuorum()
	for n := 1; n <= 2; n++ {
		s.machine(n, func(m *Machine) { m.Suspect = true })
		s.see(n, func(v *Seen) { v.Agent, v.Member = nil, nil })
	}
	s.see(3, func(v *Seen) { v.Alarm = true })
	return s
}

func (s *scene) step(kind string) Step {
	return s.last.Steps[slices.IndexFunc(s.last.Steps, func(step Step) bool { return step.Kind() == kind })]
}

func (s *scene) freeze(n, last int) {
	s.testify(n, last, 1)
	s.see(n, func(v *Seen) { v.Testimony.Running, v.Agent.Running = true, true })
}

func (s *scene) sealMirror(m fleet.Mirror, log fleet.Log, membership fleet.Membership) {
	if s.Mirrors == nil {
		s.Mirrors = map[fleet.MirrorID]fleet.MirrorTestimony{}
	}
	s.Mirrors[m.ID] = fleet.MirrorTestimony{ID: m.ID, Machine: m.Keeper, Of: m.Of, Sealed: true, Disk: &fleet.Disk{
		Log: log, Written: log.Last, Commit: entry(10), Applied: entry(10), Membership: membership,
	}}
}

func logTo(last int) fleet.Log { return fleet.Log{Runs: []fleet.Position{entry(1)}, Last: entry(last)} }

// decidedHot is struck, once generation 2 has been decided.
func decidedHot() *scene {
	s := struck()
	s.next()
	s.freeze(3, 11)
	s.sealMirror(s.Cluster.Mirrors[0], logTo(14), s.membership())
	s.next()
	s.see(3, func(v *Seen) { v.Testimony, v.Alarm = nil, false })
	return s
}

// carried has the source answer its Carry.
func (s *scene) carried() {
	s.next()
	request := s.step("carry").Carry
	s.see(3, func(v *Seen) {
		v.Agent.Identity, v.Agent.Mirrors = request.To, request.Mirrors
		v.Member = &message.MemberState{
			Booted: true, Proved: true, Leased: true, Leader: request.To.Member, Membership: s.membership(),
		}
		for _, link := range request.Mirrors.Waits {
			v.Member.Mirrors = append(v.Member.Mirrors, message.MirrorStatus{ID: link.ID, Aligned: true})
		}
	})
}

func TestAHotRecoveryTakesThreeWritesAndNoSchedulerCall(t *testing.T) {
	s := struck()
	old, id := s.Cluster.Mirrors[0], s.member(3).ID
	require.ElementsMatch(t, []string{"seal c.3 on m3", "seal mirror " + string(old.ID) + " on m5"}, s.next())
	require.True(t, s.step("seal").Testify.Freeze)
	require.Equal(t, fleet.Closing, s.Cluster.Phase)

	s = decidedHot()
	require.True(t, s.Cluster.Origin.Hot)
	require.Equal(t, fleet.Identity{UID: "uid", Volume: vol(3), Member: id, Carried: 2}, s.Cluster.Identity(*s.member(3)))
	require.EqualValues(t, 1, s.Cluster.Identity(*s.member(1)).Lineage, "a joiner takes the source's etcd cluster")
	require.Equal(t, fleet.Attaching, s.Cluster.Mirrors[1].State, "the decision names the new mirror")
	require.Equal(t, []string{"carry c.3 on m3"}, s.last.stepNames(), "it goes out with the decision")
	require.Equal(t, fleet.Identity{UID: "uid", Volume: vol(3), Member: id}, s.step("carry").Carry.From)

	s.carried()
	require.Equal(t, []string{"renew c.3 on m3"}, s.next())
	require.Equal(t, fleet.Open, s.Cluster.Phase)
	require.Equal(t, []fleet.MirrorState{fleet.InForce, fleet.InForce}, []fleet.MirrorState{s.Cluster.Mirrors[0].State, s.Cluster.Mirrors[1].State})
}

func (d Decision) stepNames() (names []string) {
	for _, step := range d.Steps {
		names = append(names, step.String())
	}
	return names
}

func TestNeitherAnAlarmNorOverdueReportsCloseAClusterAlone(t *testing.T) {
	for name, doubt := range map[string]func(*scene){
		"no alarm":             func(s *scene) { s.see(3, func(v *Seen) { v.Alarm = false }) },
		"a machine is heard":   func(s *scene) { s.machine(1, func(m *Machine) { m.Suspect = false }) },
		"the keeper is silent": func(s *scene) { s.machine(5, func(m *Machine) { m.Silent = true }) },
	} {
		s := struck()
		doubt(s)
		s.next()
		require.Equal(t, fleet.Open, s.Cluster.Phase, name)
	}
}

func TestAGenerationDoesNotOpenOnOneDisk(t *testing.T) {
	s := decidedHot()
	s.carried()
	s.see(3, func(v *Seen) { v.Member.Mirrors[0].Aligned, v.Member.Mirrors[1].Aligned = false, false })
	s.next()
	require.Equal(t, fleet.Opening, s.Cluster.Phase)
	require.Nil(t, s.Cluster.Proposal)
}

func TestAnyTroubleAbandonsAHotGeneration(t *testing.T) {
	for name, trouble := range map[string]func(*scene){
		"the process ends":       func(s *scene) { s.see(3, func(v *Seen) { v.Agent.Running = false }) },
		"its machine dies":       func(s *scene) { s.kill(3) },
		"the carry is refused":   func(s *scene) { s.see(3, func(v *Seen) { v.RewriteFailed = fleet.Refuse(fleet.Mismatch, "") }) },
		"the tail's keeper dies": func(s *scene) { s.machine(5, func(m *Machine) { m.Silent = true }) },
		"it never comes to lead": func(s *scene) { s.after(carryGrace) },
	} {
		s := decidedHot()
		trouble(s)
		s.next()
		require.Equal(t, fleet.Closing, s.Cluster.Phase, name)
		require.False(t, slices.ContainsFunc(s.last.Steps, func(step Step) bool { return step.Testify != nil && step.Testify.Freeze }), name)
	}
}

func TestARunningSurvivorIsWaitedForBriefly(t *testing.T) {
	s := healthy(3)
	s.Cluster.Phase = fleet.Closing
	s.testify(1, 12, 1)
	s.testify(2, 12, 1)
	require.Contains(t, s.next(), "seal c.3 on m3")
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
	s.after(witnessGrace)
	require.Equal(t, vol(1), s.Cluster.Origin.Source)
}

func TestARetiredVolumeRebuildsAClusterWhoseLoneVoterIsLost(t *testing.T) {
	s := decidedHot()
	s.carried()
	s.next()
	s.kill(1, 2)
	s.see(1, func(v *Seen) { v.Where.Status = scheduling.Unreachable })
	s.see(2, func(v *Seen) { v.Where.Status = scheduling.Gone })
	s.after(replaceGrace)
	require.True(t, s.Cluster.HasRetired(vol(1)))

	s.strand(3)
	s.Mirrors = nil
	s.next()
	require.Equal(t, fleet.Open, s.Cluster.Phase, "with no base in reach, the voter may as well come back")

	s.machine(1, func(m *Machine) { m.Silent, m.Suspect = false, false })
	s.see(1, func(v *Seen) {
		v.Where.Status, v.Agent = scheduling.Available, &message.VolumeState{Mounted: true, Identity: fleet.Identity{UID: "uid", Volume: vol(1), Member: fleet.NewMemberID(1, 1)}}
	})
	require.Contains(t, s.after(proofGrace), "seal c.1 on m1")
	s.testify(1, 12, 2)
	for _, m := range s.Cluster.InForce(2) {
		s.sealMirror(m, logTo(14).Append(fleet.Generation(2).FirstTerm()), s.membership())
	}
	s.next()
	require.Equal(t, vol(1), s.Cluster.Origin.Source)
	require.Zero(t, s.Cluster.Origin.MinRevision)
	require.Equal(t, entry(12), s.Cluster.Origin.Tail[0].After)
	require.True(t, s.member(1).Role == fleet.Voter && !s.Cluster.HasRetired(vol(1)) && s.Cluster.Lineage == 0)
}

func TestALoneVoterWhoseMirrorIsAheadIsNoEvidence(t *testing.T) {
	s := laidOut(1, 0, 1, 1)
	s.settleMirrors()
	s.loseQuorum()
	s.see(1, func(v *Seen) { v.Member.Mirrors[0].Ahead = true })
	s.next()
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
	s.testify(1, 11, 1)
	s.after(time.Hour)
	require.EqualValues(t, 1, s.Cluster.Generation)

	s.sealMirror(s.Cluster.Mirrors[0], logTo(14), s.membership())
	s.next()
	require.Equal(t, entry(14), s.Cluster.Origin.Log.Last)
}

func TestALoneVoterThatBrokeAPromiseIsToppedUpFromItsMirror(t *testing.T) {
	s := laidOut(1, 0, 1, 1)
	s.settleMirrors()
	s.see(1, func(v *Seen) {
		v.Member, v.Agent.Running, v.Agent.Fault = nil, false, fleet.Refuse(fleet.RolledBack, "")
	})
	for _, seal := range []fleet.Generation{0, 1} {
		s.next()
		s.testify(1, 11, seal)
		s.Volumes[vol(1)].Testimony.Undone = "it had entry 14"
		s.sealMirror(s.Cluster.Mirrors[0], logTo(14), s.membership())
		s.sealMirror(s.Cluster.Mirrors[1], logTo(14), s.membership())
		s.next()
	}
	require.Equal(t, vol(1), s.Cluster.Origin.Source)
	require.Equal(t, entry(14), s.Cluster.Origin.Log.Last)
}

func TestADonorStaysAsItIsUntilTheSourceHasItsTail(t *testing.T) {
	s := healthy(3)
	s.Cluster.Phase = fleet.Closing
	s.testify(1, 11, 1)
	s.testify(2, 12, 1)
	s.after(witnessGrace)
	s.Cluster.Origin.Source, s.member(1).Role, s.member(2).Role = vol(1), fleet.Voter, fleet.Joining
	s.Cluster.Origin.Tail = []fleet.Stretch{{Volume: vol(2), Machine: "m2", After: entry(11), Last: entry(12)}}
	s.kill(3)
	require.NotContains(t, s.next(), "rewrite c.2 as warm on m2")
	s.see(1, func(v *Seen) { v.Agent.Identity = s.Cluster.Identity(*s.member(1)) })
	require.Contains(t, s.next(), "rewrite c.2 as warm on m2")
}

func TestRule11ASealedMirrorCountsTowardAMajorityAndStopsNobody(t *testing.T) {
	s := struck()
	s.next()
	s.sealMirror(s.Cluster.Mirrors[0], logTo(14), s.membership())
	fenced := func() string {
		p := planner{Observation: s.Observation, next: s.Cluster, out: Decision{Memory: Memory{}}}
		return string(p.fence(false).Kind)
	}
	require.Empty(t, fenced())
	s.freeze(3, 11)
	require.Equal(t, "holds", fenced())
}

// openAlone has c.3 as the only voter of generation 2.
func openAlone() *scene {
	s := decidedHot()
	s.carried()
	s.next()
	s.kill(1, 2)
	return s
}

func TestALoneVotersFirstJoinerGoesBeforeOtherRepairs(t *testing.T) {
	s := openAlone()
	s.after(silentGrace)
	var classes []admission.Class
	for _, step := range s.last.Steps {
		if step.Schedule == scheduling.Detach {
			classes = append(classes, step.Class)
		}
	}
	require.Equal(t, []admission.Class{admission.OneCopy, admission.Fragile}, classes)
}

func TestALearnersWordThatTheLoneVoterIsGoneSparesTheWait(t *testing.T) {
	for quiet, want := range map[time.Duration]fleet.Phase{message.AlarmAfter / 2: fleet.Open, message.AlarmAfter: fleet.Closing} {
		s := openAlone()
		s.member(1).Role = fleet.Learner
		s.machine(1, func(m *Machine) { m.Silent, m.Suspect = false, false })
		s.see(1, func(v *Seen) {
			v.Agent = &message.VolumeState{Mounted: true, Running: true, Identity: s.Cluster.Identity(*s.member(1))}
			v.Member = &message.MemberState{Booted: true, Leader: s.member(3).ID, Quiet: quiet}
		})
		s.kill(3)
		s.next()
		require.Equal(t, want, s.Cluster.Phase, quiet)
	}
}

func TestALoneVoterWithAFullMirrorIsNotSaidToTakeWrites(t *testing.T) {
	s := openAlone()
	s.next()
	require.Contains(t, s.last.Conclusion, "takes writes")
	for _, seen := range s.Volumes {
		if seen.Member != nil && len(seen.Member.Mirrors) > 0 {
			seen.Member.Mirrors[0].Full = true
		}
	}
	s.next()
	require.Contains(t, s.last.Conclusion, "refuses writes until a second voter")
}
