package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// recoveredWithoutAKeeper has begun a generation at entry 10, from the second and third volumes. The keepers of
// the first two voters' mirrors are silent. With ran, the second voter ran until it was frozen.
func recoveredWithoutAKeeper(t *testing.T, ran bool) (s *scene, first, second fleet.MirrorID) {
	s, second = lateKeeper()
	s.strand(1)
	for _, m := range s.Cluster.Mirrors {
		if m.Of.Volume == vol(1) {
			keeper := s.Machines[m.Keeper]
			keeper.Silent = true
			first, s.Machines[m.Keeper] = m.ID, keeper
		}
	}
	s.after(keeperGrace)
	s.sealShort()
	s.Volumes[vol(2)].Testimony.Running, s.Volumes[vol(2)].Agent.Running = ran, ran
	s.next()
	require.EqualValues(t, 2, s.Cluster.Generation, s.last.Conclusion)
	return s, first, second
}

// returns has a voter's keeper come back to a cluster that is whole again, and gives what becomes of its mirror.
func (s *scene) returns(n int, id fleet.MirrorID, last, commit int) fleet.Mirror {
	s.mirrorTestifies(n, last)
	s.Mirrors[id].Disk.Commit = entry(commit)
	s.Cluster.Open(s.Now)
	return s.disposeOf(id, *s.last.Certificate)
}

// disposeOf gives what becomes of a mirror that has been read, with these certificates in the ledger.
func (s *scene) disposeOf(id fleet.MirrorID, certificates ...fleet.Certificate) fleet.Mirror {
	p := planner{Observation: s.Observation, next: s.Cluster.Clone(), out: Decision{Memory: Memory{}}}
	p.disposeOfMirrors()
	for _, step := range p.out.Steps {
		if said := s.Mirrors[id]; step.Mirror() == id && step.EndingOf != 0 && said.Ending == nil {
			said.Ending = new(EndingOf(s.Cluster.UID, step.EndingOf, certificates))
			s.Mirrors[id] = said
			return s.disposeOf(id)
		}
	}
	return *p.next.Mirror(id)
}

// The second voter's volume may have undone the same entries, and its own mirror may never return.
func TestALateMirrorsTailIsKeptIfTheMajorityWasAtRest(t *testing.T) {
	for _, state := range []fleet.MirrorState{fleet.InForce, fleet.Idle} {
		s, first, _ := recoveredWithoutAKeeper(t, false)
		s.mirrorTestifies(1, 15)
		if s.Cluster.Mirror(first).State = state; state == fleet.Idle { // it is found only after another recovery
			s.Cluster.Open(s.Now)
			s.Cluster.Begin()
			s.Cluster.Origin = fleet.Origin{After: 2, Log: fleet.LogAt(fleet.Position{Term: fleet.Generation(2).FirstTerm(), Index: 40})}
		}
		mirror := s.returns(1, first, 15, 10)
		require.True(t, mirror.Keep, state)
		require.Equal(t, []any{fleet.Generation(2), entry(10)}, []any{mirror.Bypassed.By, mirror.Bypassed.Kept.Last}, "a salvage needs them")
		require.False(t, mirror.Unsalvaged(), "no loss is known")
	}
}

func TestAKeeperThatReturnsWithMoreThanTheHistoryRaisesAnIncident(t *testing.T) {
	for name, c := range map[string]struct {
		ran                 bool
		voter, last, commit int
		lost                bool
	}{
		"the volume that counted had undone a write": {voter: 2, last: 11, commit: 10, lost: true},
		"it had undone none":                         {voter: 2, last: 10, commit: 10},
		"it ran, so its save had not ended":          {voter: 2, last: 11, commit: 10, ran: true},
		"the lost voter had a tail":                  {voter: 1, last: 15, commit: 10, ran: true},
		"the lost voter had committed that":          {voter: 1, last: 15, commit: 11, lost: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, first, second := recoveredWithoutAKeeper(t, c.ran)
			mirror := s.returns(c.voter, []fleet.MirrorID{first, second}[c.voter-1], c.last, c.commit)
			require.Equal(t, []bool{c.lost, c.lost, !c.lost}, []bool{mirror.Keep, mirror.Unsalvaged(), mirror.State == fleet.Discarded})
			if c.lost {
				require.Equal(t, []any{fleet.Generation(2), entry(10)}, []any{mirror.Bypassed.By, mirror.Bypassed.Kept.Last})
			}
		})
	}
}

func TestAKeeperThatMissedTwoRecoveriesIsStillHeard(t *testing.T) {
	for commit, lost := range map[int]bool{10: false, 11: true} {
		s, first, _ := recoveredWithoutAKeeper(t, true)
		for range 2 {
			s.Cluster.Open(s.Now)
			p := planner{Observation: s.Observation, next: s.Cluster.Clone(), out: Decision{Memory: Memory{}}}
			p.next.Begin()
			p.next.Origin = fleet.Origin{After: s.Cluster.Opened, Log: fleet.LogAt(fleet.Position{Term: s.Cluster.Opened.FirstTerm(), Index: 40})}
			p.certifyOriginOnRecord()
			s.Cluster = p.next
		}
		mirror := s.returns(1, first, 15, commit)
		require.Equal(t, []bool{lost, lost, !lost}, []bool{mirror.Keep, mirror.Unsalvaged(), mirror.State == fleet.Discarded})
		if lost {
			require.Equal(t, []any{fleet.Generation(2), entry(10)}, []any{mirror.Bypassed.By, mirror.Bypassed.Kept.Last})
		}
	}
}

func TestALateMirrorIsKeptIfARebuildForgotWhatFollowedIt(t *testing.T) {
	for _, rebuilt := range []bool{false, true} {
		s, first, _ := recoveredWithoutAKeeper(t, false)
		s.Cluster.Open(s.Now)
		s.Cluster.Begin()
		s.Cluster.Origin = fleet.Origin{After: 2, Log: fleet.LogAt(fleet.Position{Term: fleet.Generation(2).FirstTerm(), Index: 40})}
		if rebuilt {
			s.Cluster.Skipped = []fleet.Gap{{After: 3, Before: 1003}}
		}
		mirror := s.returns(1, first, 15, 11)
		require.Equal(t, rebuilt, mirror.Keep)
		require.False(t, mirror.Unsalvaged(), "no loss is known")
	}
}

func TestATailIsRuledOutOnlyByAMajorityThatNeverStopped(t *testing.T) {
	s, _, _ := recoveredWithoutAKeeper(t, true)
	certificates := []fleet.Certificate{*s.last.Certificate}
	require.True(t, RulesOutTails(s.Cluster.UID, 1, certificates), "the third voter's mirror bore its volume out")
	certificates[0].Case.Mirrors = nil
	require.False(t, RulesOutTails(s.Cluster.UID, 1, certificates), "the third volume was at rest")
	for _, w := range certificates[0].Case.Witnesses {
		if w.Testimony != nil {
			w.Testimony.Running = true
		}
	}
	require.True(t, RulesOutTails(s.Cluster.UID, 1, certificates))
	require.False(t, RulesOutTails("a namesake", 1, certificates))
}
