package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
	"requorum/internal/node/walfile"
)

// putEntries stores a segment whose entries have one payload from an index on, and none before.
func putEntries(t *testing.T, s *Store, after, last fleet.Position, from fleet.Index, payload string) {
	var contents Contents
	for i := after.Index + 1; i <= last.Index; i++ {
		e := walfile.Entry{Position: at(after.Term, i)}
		if i >= from {
			e = walfile.Entry{Position: at(last.Term, i), Payload: []byte(payload)}
		}
		contents.Entries = append(contents.Entries, e.Marshal())
	}
	g := Segment{After: after, Last: last, Revision: fleet.Revision(last.Index), At: time.Now()}
	require.NoError(t, s.PutSegment(t.Context(), Cluster{"shop", "u"}, &g, contents))
}

// takenOver returns a claimed store with a snapshot at entry 10, and a former owner that takes nothing back.
func takenOver(t *testing.T) (claimer, former *Store) {
	dir := t.TempDir()
	require.NoError(t, openAs(t, dir, "fleet", "original").Claim(t.Context(), "it is new"))
	claimer, former = openAs(t, dir, "fleet", "copy"), openUnmarked(t, dir)
	putAt(t, former, Cluster{"shop", "u"}, 1, 10, nil)
	require.NoError(t, claimer.Claim(t.Context(), "the original still runs"))
	return claimer, former
}

func TestAChainIsRefusedIfAFormerOwnerLeftOtherEntries(t *testing.T) {
	for name, test := range map[string]struct {
		after, last fleet.Position
		payload     string
		refused     bool
	}{
		"shorter, of an earlier term": {at(1, 10), at(1, 18), "theirs", true},
		"longer, of the same term":    {at(1, 10), at(2, 30), "theirs", true},
		"from further back":           {at(1, 4), at(2, 17), "theirs", true},
		"a repetition":                {at(1, 4), at(2, 17), "ours", false},
		"from before they parted":     {at(1, 10), at(1, 14), "theirs", false},
	} {
		t.Run(name, func(t *testing.T) {
			s, former := takenOver(t)
			putEntries(t, s, at(1, 10), at(1, 12), 15, "ours")
			putEntries(t, s, at(1, 12), at(2, 20), 15, "ours")
			putEntries(t, former, test.after, test.last, 15, test.payload)
			c := Cluster{"shop", "u"}
			chain, err := s.ChainFrom(t.Context(), c, fleet.Backup{Applied: at(1, 10)})
			require.NoError(t, err)
			if err = s.CheckRivals(t.Context(), c, chain); test.refused {
				require.Equal(t, fleet.Diverged, fleet.ReasonOf(err))
				require.ErrorContains(t, err, `installation "copy" stored`)
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestNoRestoreBeginsFromASnapshotThatAFormerOwnerLeft(t *testing.T) {
	s, former := takenOver(t)
	c := Cluster{"shop", "u"}
	putEntries(t, s, at(1, 10), at(2, 20), 11, "ours")
	theirs := putAt(t, former, c, 1, 15, nil)
	history, err := s.History(t.Context(), c)
	require.NoError(t, err)
	var result error
	for _, chain := range history {
		if chain.Base.Key == theirs.Key && s.CheckRivals(t.Context(), c, chain) == nil {
			result = errors.New("the former owner's snapshot is offered")
		}
	}
	known.Bug{Name: "a-former-owner-leaves-a-snapshot", Symptom: "snapshot is offered"}.Always(t, result)
}
