package plan

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

func (s *scene) slow(latency time.Duration, numbers ...int) {
	for _, n := range numbers {
		s.see(n, func(v *Seen) { v.Member.Latency = latency })
	}
}

func TestASickFollowerIsReplacedUnlessTheOthersAreToo(t *testing.T) {
	s := healthy(3)
	s.slow(2*time.Second, 3)
	s.after(sickGrace - time.Second)
	require.Nil(t, s.member(3).Evict)
	require.Equal(t, fleet.Slow, Assess(s.Observation, s.memory).Volumes[2].Problem.Reason)
	s.after(time.Second)
	require.True(t, s.member(3).Evict.Unwell)

	for _, sick := range [][]int{{2, 3}, {1, 2, 3}} {
		s = healthy(3)
		s.slow(2*time.Second, sick...)
		s.after(time.Hour)
		require.True(t, s.Cluster.Settled(), sick)
	}
}

func TestAMemberThatAppliesAndFallsFurtherBehindIsReplaced(t *testing.T) {
	for gain, replaced := range map[fleet.Index]bool{400: true, 2000: false} {
		s := healthy(3)
		s.see(1, func(v *Seen) { v.Member.Commit, v.Member.Applied = 50_000, 50_000 })
		s.see(2, func(v *Seen) { v.Member.Commit, v.Member.Applied = 50_000, 50_000 })
		for range 8 {
			s.after(stuckGrace / 6)
			s.see(1, func(v *Seen) { v.Member.Commit, v.Member.Applied = v.Member.Commit+500, v.Member.Applied+500 })
			s.see(3, func(v *Seen) { v.Member.Applied, v.Member.Bytes = v.Member.Applied+gain, v.Member.Bytes+1 })
		}
		require.Equal(t, replaced, s.member(3).Evict != nil, "it applies %d for each 500", gain)
	}
}

func TestAGoodVoterStaysUntilItsSuccessorVotesIfAnotherIsSlow(t *testing.T) {
	for latency, first := range map[time.Duration]fleet.ChangeKind{0: fleet.Remove, 500 * time.Millisecond: fleet.Promote} {
		s := healthy(3)
		s.slow(latency, 3)
		s.member(2).Evict = &fleet.Eviction{Why: "its machine is drained"}
		s.add(fleet.Learner)
		s.next()
		require.Equal(t, first, s.Cluster.Proposal.Kind)
	}

	s := healthy(3)
	s.member(2).Evict = &fleet.Eviction{Why: "its machine is drained"}
	s.add(fleet.Learner)
	s.slow(time.Second, 3, 4)
	s.next()
	require.Nil(t, s.Cluster.Proposal, "either change would rest the quorum on a slow member")
}

func TestAFourthVoterWaitsForTheFifth(t *testing.T) {
	s := laidOut(3, 0, 1, 2, 0, 1)
	s.Cluster.Spec.Members, s.Cluster.Spec.Mirror = 5, fleet.MirrorNone
	s.machine(5, func(m *Machine) { m.Drained = true })
	s.add(fleet.Learner)
	s.after(time.Hour)
	require.Nil(t, s.Cluster.Proposal)
	require.Nil(t, s.member(4).Evict)
	require.Contains(t, s.last.Conclusion, "would not survive a zone")

	s.Cluster.Members, s.Cluster.Serial = s.Cluster.Members[:4], 4
	s.add(fleet.Joining)
	s.next()
	require.Equal(t, fleet.Promote, s.Cluster.Proposal.Kind)
}

func TestABootHasAnEndThatGrowsWithTheData(t *testing.T) {
	s := healthy(3)
	s.see(1, func(v *Seen) { v.Member.Bytes = 8 << 30 })
	s.see(3, func(v *Seen) { v.Member = &message.MemberState{} })
	s.after(5 * time.Minute)
	require.Nil(t, s.member(3).Evict)
	s.after(10 * time.Minute)
	require.Contains(t, s.member(3).Evict.Why, "boot does not end")
}

func TestABootIsWaitedForWhileItMakesProgress(t *testing.T) {
	const size = 2 << 30
	for name, c := range map[string]struct {
		eachMinute int64
		givenUp    bool
	}{
		"seventeen share a disk that reads a page at a time": {40 << 20, false},
		"it only answers looks":                              {100 << 10, true},
		"it reads its database without end":                  {size, true},
	} {
		s := healthy(3)
		s.see(1, func(v *Seen) { v.Member.Bytes = size })
		for minute := int64(0); minute < 120 && s.member(3).Evict == nil; minute++ {
			s.see(3, func(v *Seen) { v.Member = &message.MemberState{BootWork: minute * c.eachMinute} })
			s.after(time.Minute)
		}
		require.Equal(t, c.givenUp, s.member(3).Evict != nil, name)
	}
}

func TestVotersThatNameALeaderAndCommitNothingAreRecovered(t *testing.T) {
	for commits, want := range map[fleet.Index]fleet.Phase{0: fleet.Closing, 1: fleet.Open} {
		s := healthy(3)
		for range 5 {
			for n := 1; n <= 3; n++ {
				s.see(n, func(v *Seen) { v.Member.Proved, v.Member.Commit = false, v.Member.Commit+commits })
			}
			s.after(electionGrace / 2)
		}
		require.Equal(t, want, s.Cluster.Phase)
	}
}

func TestAZoneInWhichTwoMembersAiledIsAvoided(t *testing.T) {
	s := laidOut(3, 0, 1, 2, 2, 0)
	s.Cluster.Members = s.Cluster.Members[:2]
	for n := 8; n <= 9; n++ {
		s.Cluster.Setbacks = s.Cluster.Setbacks.With("m3", false, s.Now)
		p := planner{Observation: s.Observation, next: s.Cluster, bound: map[fleet.VolumeID]fleet.MachineID{}}
		require.Equal(t, machineID(n-4), p.choose(fleet.Member{Volume: vol(7), Fresh: true}))
	}
}

// restoring is a new cluster whose backup can't be restored, with its volumes attached.
func restoring(reason fleet.Reason) *scene {
	s := healthy(3)
	s.Cluster.Opened, s.Cluster.Phase = 0, fleet.Opening
	s.Cluster.Spec.Seed = &fleet.Backup{Key: "seed.db"}
	s.Cluster.Origin = fleet.Origin{Source: vol(1), Backup: s.Cluster.Spec.Seed}
	for n := 1; n <= 3; n++ {
		if s.member(n).Fresh, s.member(n).Starts = true, 0; n > 1 {
			s.member(n).Role = fleet.Joining
		}
		s.see(n, func(v *Seen) { v.Member, v.Agent = nil, &message.VolumeState{Mounted: true, Address: address(n)} })
	}
	s.see(1, func(v *Seen) { v.RewriteFailed = fleet.Refuse(reason, "no such object") })
	return s
}

func TestARestoreThatFailsSaysWhyBacksOffAndFreesItsVolumes(t *testing.T) {
	for _, reason := range []fleet.Reason{fleet.Damaged, fleet.NotFound, fleet.Unchecked} {
		s := restoring(reason)
		require.Equal(t, []string{"rewrite c.1 as source on m1"}, s.next(), "the joiners stay blank")
		s.after(firstTurn)
		for n := 1; n <= 3; n++ {
			s.see(n, func(v *Seen) { v.Testimony = &fleet.Testimony{Machine: v.Where.Machine} })
		}
		s.next()
		require.Contains(t, s.Cluster.Blocked.Why, "seed.db can't be restored: no such object", reason)
		require.EqualValues(t, 1, s.Cluster.Generation)

		s.after(2 * firstTurn)
		s.next()
		require.EqualValues(t, 2, s.Cluster.Generation)
		require.Subset(t, s.next(), []string{"delete c.1 on m1", "delete c.2 on m2", "delete c.3 on m3"})
	}
}

func TestAnotherBackupCanBeChosenWhenARestoreFails(t *testing.T) {
	s := restoring(fleet.Damaged)
	s.Cluster.Generation, s.Cluster.Opened, s.Cluster.Origin.MinRevision = 2, 1, 1e9
	s.Backup = &fleet.Backup{Key: "older.db"}
	s.next()
	require.Equal(t, s.Backup, s.Cluster.Blocked.Backup)

	s.Cluster.Phase, s.Cluster.Override = fleet.Closing, &fleet.Override{Block: *s.Cluster.Blocked}
	s.after(replaceGrace)
	require.Equal(t, s.Backup, s.Cluster.Origin.Backup)
}

func TestADeletionThatWaitsForVolumesSaysHowToEndIt(t *testing.T) {
	s := healthy(3)
	s.strand(1, 2, 3)
	s.Cluster.Deleting = true
	s.next()
	s.after(replaceGrace)
	require.Equal(t, Blocked, s.last.Verdict)
	require.Contains(t, s.last.Conclusion, "delete c --destroy-data --confirm-stopped")

	s.Cluster.ConfirmedStopped = true
	s.next()
	require.False(t, s.last.Forget, "a lease may still run")
	s.after(2 * lease)
	require.True(t, s.last.Forget)
}

func TestALoneVoterGetsOneNewMemberAtOnce(t *testing.T) {
	s := decidedHot()
	s.carried()
	s.next()
	s.kill(1, 2)
	for n := 1; n <= 2; n++ {
		s.see(n, func(v *Seen) { v.Where.Status = scheduling.Unreachable })
	}
	s.after(oneFault)
	s.after(oneFault)
	require.True(t, s.Cluster.HasRetired(vol(1)))
	require.Nil(t, s.member(2).Evict, "its zone may yet come back")
}

func TestASourceThatItsMachineCannotStartGivesWay(t *testing.T) {
	s := crashingSource(11)
	s.see(1, func(v *Seen) {
		v.Agent.Running, v.Agent.Crashes, v.StartFailed = false, 0, fleet.Refuse(fleet.Unchecked, "read-only file system")
	})
	require.Contains(t, s.next(), "run c.1 on m1")
	s.after(firstTurn)
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
	require.Contains(t, s.last.Conclusion, "read-only file system")
}

func TestATailThatCannotBeHadLeadsToNewTestimony(t *testing.T) {
	s := struck()
	s.next()
	s.testify(3, 11, 1)
	s.sealMirror(s.Cluster.Mirrors[0], logTo(14), s.membership())
	s.next()
	s.see(3, func(v *Seen) { v.RewriteFailed = fleet.Refuse(fleet.Unchecked, "the tail could not be relayed") })
	s.after(firstTurn)
	require.Equal(t, fleet.Opening, s.Cluster.Phase)
	s.after(2 * firstTurn)
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
}

func TestAGenerationClosesOnceTheMirrorThatHadItsTailHasGoneBack(t *testing.T) {
	s := struck()
	s.next()
	s.testify(3, 11, 1)
	s.sealMirror(s.Cluster.Mirrors[0], logTo(14), s.membership())
	s.next()
	s.next()
	require.Equal(t, fleet.Opening, s.Cluster.Phase)
	s.sealMirror(s.Cluster.Mirrors[0], logTo(12), s.membership())
	s.next()
	require.Equal(t, fleet.Closing, s.Cluster.Phase)
}

func TestAGenerationOpensThoughItsSourceHasBeenReplaced(t *testing.T) {
	s := healthy(2)
	s.Cluster.Phase, s.Cluster.Origin.Source = fleet.Opening, vol(9)
	s.next()
	require.Equal(t, fleet.Open, s.Cluster.Phase)
}

func TestAVolumeWhoseDeletionWasAskedForIsNoBase(t *testing.T) {
	s := healthy(4)
	s.Cluster.Spec.Members, s.Cluster.Members, s.Cluster.Retired = 3, s.Cluster.Members[:3], []fleet.Retired{{Volume: vol(4)}}
	for n := 1; n <= 3; n++ {
		s.see(n, func(v *Seen) { v.Member.Membership = s.membership() })
	}
	s.retired(4, &Likeness{})
	older := func() []fleet.Member { return (&planner{Observation: s.Observation}).olderVolumes() }
	require.Len(t, older(), 1)
	require.Contains(t, s.next(), "delete c.4 on m4")
	require.Empty(t, older(), "another operator's call may still be on its way")
}

func TestALookThatCannotJudgeASickMemberDoesNotRestartItsWait(t *testing.T) {
	for name, c := range map[string]struct {
		once     func(s *scene, sick int)
		replaced bool
	}{
		"it does not answer":  {func(s *scene, sick int) { s.see(sick, func(v *Seen) { v.Member = nil }) }, true},
		"the others hiccup":   {func(s *scene, sick int) { s.slow(SlowLeader, 2, sick-1) }, true},
		"no quorum is shown":  {func(s *scene, _ int) { s.loseQuorum() }, true},
		"it is quick":         {func(s *scene, sick int) { s.slow(0, sick) }, false},
		"the others are sick": {func(s *scene, sick int) { s.slow(2*time.Second, 2, sick-1) }, false},
	} {
		for sick, role := range map[int]fleet.Role{3: fleet.Voter, 4: fleet.Learner} {
			s := healthy(3)
			if role == fleet.Learner {
				s.member(3).Evict = &fleet.Eviction{Why: "a person asked"}
				s.add(role)
			}
			for range 3 {
				s.slow(0, 2, 3)
				s.slow(2*time.Second, sick)
				s.after(sickGrace / 2)
				usual := maps.Clone(s.Volumes)
				for v, seen := range usual {
					seen.Member = new(*seen.Member)
					usual[v] = seen
				}
				c.once(s, sick)
				s.next()
				s.Volumes = usual
			}
			assert.Equal(t, c.replaced, s.member(sick).Evict != nil, "a %s: %s", role, name)
		}
	}
}

func TestASlowBootCountsTowardASickMembersWait(t *testing.T) {
	for name, c := range map[string]struct {
		boot     time.Duration
		applied  fleet.Index
		replaced bool
	}{
		"its boot was slow":       {bootGrace - time.Second, 0, true},
		"its boot was quick":      {time.Second, 0, false},
		"it has since been quick": {bootGrace - time.Second, 10, false},
	} {
		s := healthy(3)
		s.member(3).Evict = &fleet.Eviction{Why: "a person asked"}
		s.add(fleet.Learner)
		booted := *s.Volumes[vol(4)].Member
		s.see(4, func(v *Seen) { v.Member = &message.MemberState{} })
		for range 4 {
			s.after(c.boot / 4)
		}
		booted.Applied = c.applied
		s.see(4, func(v *Seen) { v.Member = &booted })
		s.next()
		s.see(4, func(v *Seen) { v.Member.Applied, v.Member.Latency = 10, 2*time.Second })
		s.after(sickGrace * 2 / 3)
		assert.Equal(t, c.replaced, s.member(4).Evict != nil, name)
	}
}

func TestOneVoterIsRestartedWhenAllCommitAndNoneApplies(t *testing.T) {
	s := healthy(3)
	s.loseQuorum()
	standStill := func(d time.Duration, numbers ...int) []string {
		s.slow(d, numbers...)
		for n := 1; n <= 3; n++ {
			s.see(n, func(v *Seen) { v.Member.Commit++ })
		}
		return s.after(time.Second)
	}
	require.Empty(t, standStill(stuckGrace-time.Second, 1, 2, 3))
	require.Equal(t, []string{"restart c.1 on m1"}, standStill(stuckGrace, 1, 2, 3))
	require.Empty(t, standStill(stuckGrace/2, 1), "its new process gets as long, and the others go on")
}

func TestAMemberThatStandsStillIsRestartedOnceAnotherIsPastIt(t *testing.T) {
	s := healthy(3)
	s.slow(stuckGrace, 3)
	require.NotContains(t, s.next(), "restart c.3 on m3", "it is only slow")
	s.see(3, func(v *Seen) { v.Member.Applied-- })
	require.NotContains(t, s.after(stuckGrace), "restart c.3 on m3", "it may be about to finish a long entry")
	require.Contains(t, s.after(time.Second), "restart c.3 on m3")
}

func TestVotersAreLeftToFinishAnEntryThatTheRestartedOneIsNoQuickerAt(t *testing.T) {
	for name, c := range map[string]struct {
		restarted func(*message.MemberState)
		waits     bool
	}{
		"it boots into the entry":     {func(m *message.MemberState) { *m = message.MemberState{} }, true},
		"it has booted, and is at it": {func(m *message.MemberState) { m.Latency = 0 }, true},
		"it is past it":               {func(m *message.MemberState) { m.Latency, m.Applied, m.Toiling = 0, m.Commit, false }, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := healthy(3)
			s.loseQuorum()
			// undisturbed reports whether c.2 and c.3 are left alone between those times at the entry.
			undisturbed := func(from, to time.Duration, toiling bool) bool {
				for at := from; at < to; at += 5 * time.Second {
					for n := 1; n <= 3; n++ {
						s.see(n, func(v *Seen) { v.Member.Commit, v.Member.Latency, v.Member.Toiling = v.Member.Commit+1, at, toiling })
					}
					s.see(1, func(v *Seen) { c.restarted(v.Member) })
					steps := s.after(5 * time.Second)
					if s.Cluster.Phase != fleet.Open || slices.Contains(steps, "restart c.2 on m2") || slices.Contains(steps, "restart c.3 on m3") {
						return false
					}
				}
				return true
			}
			require.Equal(t, c.waits, undisturbed(stuckGrace, time.Hour, true))
			require.False(t, undisturbed(time.Hour, time.Hour+2*bootGrace, false), "the wait ends with their work")
		})
	}
}
