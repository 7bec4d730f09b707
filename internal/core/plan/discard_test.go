package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/core/recovery"
)

func (s *scene) keeperSays(t fleet.MirrorTestimony) {
	if s.Mirrors == nil {
		s.Mirrors = map[fleet.MirrorID]fleet.MirrorTestimony{}
	}
	s.Mirrors[t.ID] = t
}

// withFoundMirror is a whole cluster in its second generation, whose record lacked a mirror of the first until a keeper showed it.
func withFoundMirror(t *testing.T) (*scene, fleet.MirrorTestimony) {
	s := healthy(3)
	s.Cluster.Generation, s.Cluster.Opened, s.Cluster.Lineage = 2, 2, 1
	for n := 1; n <= 3; n++ {
		s.see(n, func(v *Seen) { v.Agent.Identity = s.Cluster.Identity(*s.member(n)) })
	}
	found := fleet.MirrorTestimony{
		ID: "old", Machine: "m5", Of: fleet.Identity{UID: s.Cluster.UID, Volume: vol(9), Member: fleet.NewMemberID(1, 9)},
		Sealed: true, Disk: &fleet.Disk{Log: logTo(15), Commit: entry(15)},
	}
	require.Zero(t, s.standing(found), "absence from the record is no order")
	require.True(t, s.Cluster.ListFound(found))
	return s, found
}

func (s *scene) standing(t fleet.MirrorTestimony) mirror.Standing {
	return mirror.Judge(s.Cluster, s.Floors, t.Machine, mirror.Ref{ID: t.ID, Of: t.Of})
}

func TestAnOldMirrorIsDestroyedOnlyOnceItHasBeenRead(t *testing.T) {
	s, found := withFoundMirror(t)
	s.machine(5, func(m *Machine) { m.Silent = true })
	require.Empty(t, s.after(time.Hour))
	require.NotNil(t, s.Cluster.Mirror(found.ID), "it stays on record while its keeper is away")

	s.machine(5, func(m *Machine) { m.Silent = false })
	require.Equal(t, []string{"seal mirror old on m5"}, s.next())
	s.keeperSays(fleet.MirrorTestimony{ID: found.ID, Fault: fleet.Refuse(fleet.Unchecked, "its disk fails")})
	require.Equal(t, []string{"seal mirror old on m5"}, s.after(time.Hour))
	require.Zero(t, s.standing(found))

	s.keeperSays(found)
	require.Equal(t, []string{"seal mirror old on m5"}, s.next())
	require.EqualValues(t, 1, s.last.Steps[0].EndingOf, "the record does not say what followed it")

	found.Ending = &fleet.Ending{By: 2, Kept: logTo(15)}
	s.keeperSays(found)
	require.Equal(t, []string{"delete mirror old on m5"}, s.obey())
	require.True(t, s.standing(found).Unwanted)
	require.Empty(t, s.next())
	require.Empty(t, s.Cluster.Mirrors)
}

func TestAFoundMirrorIsKeptIfAnOverrideGaveUpItsWrites(t *testing.T) {
	for keptTo, want := range map[int]fleet.Use{10: fleet.Kept, 15: fleet.Doomed} {
		s, found := withFoundMirror(t)
		s.Cluster.Losses = fleet.Losses{{Opened: 1, Override: 2, Kept: logTo(keptTo)}}
		found.Ending = &fleet.Ending{}
		s.keeperSays(found)
		s.next()
		require.Equal(t, want, s.Cluster.CopyOf(*s.Cluster.Mirror(found.ID)).Use)
	}
}

func TestACopyThatWasComparedOnlyInPartStaysForTheRetentionPeriod(t *testing.T) {
	for name, ends := range map[string]func(*scene){
		"that is over":           func(s *scene) { s.Now = s.Now.Add(time.Hour) },
		"its machine fills up":   func(s *scene) { s.machine(4, func(m *Machine) { m.Volumes = m.Capacity - 1 }) },
		"its machine is drained": func(s *scene) { s.machine(4, func(m *Machine) { m.Drained = true }) },
	} {
		s := healthy(3)
		s.Policy.Retention = 24 * time.Hour
		s.retired(9, &Likeness{Partial: true})
		require.Empty(t, s.next(), name)
		require.Empty(t, s.after(23*time.Hour), name)
		ends(s)
		require.Contains(t, s.next(), "delete c.9 on m4", name)
	}
}

func TestAFoundMirrorIsKeptIfAnOverridePassedOverItsGeneration(t *testing.T) {
	s, found := withFoundMirror(t)
	s.Cluster.Losses = fleet.Losses{{Opened: 0, Override: 2}}
	s.keeperSays(found)
	s.next()
	require.True(t, s.Cluster.Mirror(found.ID).Keep)
}

func TestARetiredVolumeOfAGenerationThatTheLedgerLostIsKept(t *testing.T) {
	s := healthy(3)
	s.Cluster.Skipped = []fleet.Gap{{After: 1, Before: 1001}}
	s.retired(9, nil)
	s.see(9, func(v *Seen) { v.Agent.Identity.Member, v.Agent.SealedThrough = fleet.NewMemberID(2, 9), 2 })
	require.Empty(t, s.next())
	require.True(t, s.Cluster.Retired[0].Keep)
}

// The source has the archive and the mirrors' tail, and is out of reach before it has run.
func TestAnOverrideKeepsTheSourceOfAnAbandonedRebuildFromTheArchive(t *testing.T) {
	s := healthy(3)
	s.Cluster.Generation, s.Cluster.Phase = 2, fleet.Closing
	s.Cluster.Origin = fleet.Origin{After: 1, Source: vol(1), Backup: &fleet.Backup{}, Archived: entry(20), Log: fleet.LogAt(entry(30))}
	s.member(1).Fresh = true
	s.strand(1, 2, 3)
	s.Cluster.Override = &fleet.Override{Block: fleet.Block{Backup: &fleet.Backup{Key: "older"}}, ConfirmedStopped: true, RevokeLeases: time.Second}
	for i := 0; i < 5 && s.Cluster.Generation == 2; i++ {
		s.after(time.Hour)
	}
	require.Equal(t, vol(1), s.Cluster.Retired[0].Volume, s.last.Conclusion)
	require.True(t, s.Cluster.Retired[0].Keep)
}

// Every volume is lost before the generation opens, so its mirror has the last copy of the log that it began with.
func TestAnOverrideKeepsTheMirrorOfAnAbandonedRecovery(t *testing.T) {
	s := healthy(3)
	s.Cluster.Generation, s.Cluster.Phase = 2, fleet.Closing
	s.Cluster.Origin = fleet.Origin{After: 1, Source: vol(1), Log: logTo(30)}
	s.Cluster.Mirrors = []fleet.Mirror{{ID: "last", Of: fleet.Identity{UID: s.Cluster.UID, Volume: vol(1), Member: fleet.NewMemberID(2, 4)}, Keeper: "m5", State: fleet.InForce}}
	s.strand(1, 2, 3)
	s.Cluster.Override = &fleet.Override{Block: fleet.Block{Backup: &fleet.Backup{Key: "older"}}, ConfirmedStopped: true, RevokeLeases: time.Second}
	for i := 0; i < 5 && s.Cluster.Generation == 2; i++ {
		s.after(time.Hour)
	}
	require.EqualValues(t, 3, s.Cluster.Generation, s.last.Conclusion)
	require.True(t, s.Cluster.Mirror("last").Keep)
}

// A ledger that has gone back takes a generation that served for one that never opened.
func TestAnAbandonedGenerationsMirrorGoesOnlyIfItShowsNoClientsWrite(t *testing.T) {
	for _, served := range []bool{false, true} {
		s := healthy(3)
		of := fleet.Identity{UID: s.Cluster.UID, Volume: vol(1), Member: fleet.NewMemberID(2, 4)}
		s.Cluster.Generation, s.Cluster.Origin = 2, fleet.Origin{After: 1, Log: logTo(10)}
		s.Cluster.Mirrors = []fleet.Mirror{{ID: "lone", Of: of, Keeper: "m5", State: fleet.Attaching}}
		decide := func() *planner {
			p := &planner{Observation: s.Observation, next: s.Cluster.Clone(), out: Decision{Memory: Memory{}}}
			p.next.Begin()
			p.certifyOriginOnRecord()
			p.readAbandoned()
			return p
		}
		s.Cluster = decide().next
		require.Equal(t, fleet.Attaching, s.Cluster.Mirror("lone").State, "it is unread")
		require.EqualValues(t, "lone", decide().out.Steps[0].Mirror())

		last := fleet.Position{Term: fleet.Generation(2).FirstTerm(), Index: 20}
		s.keeperSays(fleet.MirrorTestimony{ID: "lone", Of: of, Sealed: true, Served: served, Disk: &fleet.Disk{Log: fleet.LogAt(last), Commit: last}})
		require.Equal(t, served, decide().next.Mirror("lone").State != fleet.Discarded, "by the next try")

		s.Cluster.Open(s.Now)
		mirror := s.disposeOf("lone", fleet.Certificate{Generation: 3, Case: fleet.Case{UID: of.UID, Opened: 1}, Origin: s.Cluster.Origin})
		require.Equal(t, []bool{served, served, !served}, []bool{mirror.Keep, mirror.Unsalvaged(), mirror.State == fleet.Discarded})
	}
}

// certifyOriginOnRecord ends a decision that a test has begun by hand.
func (p *planner) certifyOriginOnRecord() {
	origin := p.next.Origin
	origin.Source = p.next.Members[0].Volume
	p.facts(false).Certify(&p.next, recovery.Decision{Choice: recovery.Choice{Origin: origin}})
}
