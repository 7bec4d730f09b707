package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// aloneAfterARebuild has opened a generation on the second volume and a new mirror, and then lost that volume. The third
// volume ends at entry 10, and the new mirror begins after 12. Only the second voter's old mirror has the entries between.
// It has 15, and its volume had volumeHad. With late, its keeper had not answered when that generation was decided.
func aloneAfterARebuild(t *testing.T, volumeHad int, late bool) (*scene, fleet.MirrorID, fleet.Position) {
	t.Helper()
	s, old := closedAfterARebuild()
	s.testify(2, volumeHad, 1)
	said := func() { s.unconfirmedTestifies(old, 15, func(*fleet.MirrorTestimony) {}) }
	if !late {
		said()
	}
	for i := 0; i < 3 && s.Cluster.Phase == fleet.Closing; i++ {
		s.Now = s.Now.Add(keeperGrace)
		s.next()
	}
	require.Equal(t, vol(2), s.Cluster.Origin.Source)
	require.Equal(t, entry(15), s.Cluster.Origin.Log.Last)
	require.NotNil(t, s.Cluster.Mirror(old), "or its keeper would delete it")
	said()

	g, source := s.Cluster.Generation, *s.member(2)
	s.Cluster.Opened, s.Cluster.Phase = g, fleet.Closing
	own := &s.Cluster.Mirrors[len(s.Cluster.Mirrors)-1]
	require.Equal(t, s.Cluster.Identity(source), own.Of)
	own.State = fleet.InForce
	last := fleet.Position{Term: g.FirstTerm() + 1, Index: 20}
	log := fleet.Log{Runs: []fleet.Position{entry(1), {Term: last.Term, Index: 16}}, Last: last}
	s.Mirrors[own.ID] = fleet.MirrorTestimony{ID: own.ID, Machine: own.Keeper, Of: own.Of, Sealed: true, Disk: &fleet.Disk{
		EtcdCluster: own.Of.EtcdCluster(), Member: source.ID, Log: log.After(12), Written: last, Commit: last, Applied: last,
		Membership: fleet.Membership{{ID: source.ID, URLs: []string{source.Address.PeerURL()}}},
	}}
	s.strand(2)
	s.testify(3, 10, g)
	return s, old, last
}

func TestAMirrorFromBeforeARebuildOfTheLedgerIsPartOfALaterTail(t *testing.T) {
	for name, c := range map[string]struct {
		volumeHad int
		late      bool
	}{"it gave a tail": {14, false}, "it had no more than its volume": {15, false}, "its keeper was late": {15, true}} {
		t.Run(name, func(t *testing.T) {
			s, old, last := aloneAfterARebuild(t, c.volumeHad, c.late)
			closed := s.Cluster.Generation
			s.next()
			require.Greater(t, s.Cluster.Generation, closed, s.last.Conclusion)
			origin := s.Cluster.Origin
			require.Equal(t, vol(3), origin.Source)
			require.Equal(t, last, origin.Log.Last)
			require.Equal(t, old, origin.Tail[0].Mirror)
			require.NotNil(t, s.Cluster.Mirror(old))
		})
	}
}

func TestAMirrorFromBeforeARebuildGivesNoTailUnlessItIsSealedAndTheOneOnRecord(t *testing.T) {
	for name, change := range map[string]func(*fleet.MirrorTestimony){
		"unsealed":  func(t *fleet.MirrorTestimony) { t.Sealed = false },
		"another's": func(t *fleet.MirrorTestimony) { t.Of.UID = "other" },
		"damaged":   func(t *fleet.MirrorTestimony) { t.Fault = fleet.Refuse(fleet.Empty, "none") },
	} {
		s, old, _ := aloneAfterARebuild(t, 15, false)
		closed := s.Cluster.Generation
		s.unconfirmedTestifies(old, 15, change)
		s.after(time.Hour)
		require.Equal(t, closed, s.Cluster.Generation, name)
	}
}

func TestAPlanOffersToWaitForTheKeeperOfAnOldMirror(t *testing.T) {
	s, old, _ := aloneAfterARebuild(t, 15, false)
	for _, n := range []int{1, 2} {
		s.see(n, func(v *Seen) { v.Where.Status = scheduling.Gone })
	}
	said := s.Mirrors[old]
	delete(s.Mirrors, old)
	s.after(time.Hour)
	s.after(time.Hour)
	look := Assess(s.Observation, s.memory)
	require.NotNil(t, look.Block)
	awaited := s.Cluster.CopyOf(*s.Cluster.Mirror(old))
	require.Contains(t, look.Unread, awaited)
	require.Contains(t, look.Conclusion, "on "+string(awaited.Machine))
	s.Mirrors[old] = said
	s.after(time.Hour)
	require.Equal(t, old, s.Cluster.Origin.Tail[0].Mirror, "its return is enough")
}
