package backup

import (
	"bytes"
	"encoding/json"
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

// takenOver returns a store that a fleet at version 0.1 has claimed, with a snapshot at entry 10, and a former owner that takes nothing back.
func takenOver(t *testing.T) (claimer, former *Store) {
	dir := t.TempDir()
	require.NoError(t, openAs(t, dir, "fleet", "original").Claim(t.Context(), "it is new", fleet.Version01))
	claimer, former = openAs(t, dir, "fleet", "copy"), openUnmarked(t, dir)
	putAt(t, former, Cluster{"shop", "u"}, 1, 10, nil)
	require.NoError(t, claimer.Claim(t.Context(), "the original still runs", fleet.Version01))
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

// checkFrom returns what a restore that begins from a snapshot is told.
func checkFrom(t *testing.T, s *Store, base fleet.Backup) error {
	c := Cluster{"shop", "u"}
	chain, err := s.ChainFrom(t.Context(), c, base)
	require.NoError(t, err)
	return s.CheckRivals(t.Context(), c, chain)
}

func TestNoRestoreBeginsFromASnapshotThatAFormerOwnerLeft(t *testing.T) {
	for name, test := range map[string]struct {
		archived, left fleet.Position
		agreed         bool
		writer         string
	}{
		"of another term, with no agreement": {archived: at(2, 20), left: at(1, 15)},
		"of the same term":                   {archived: at(1, 20), left: at(1, 15), agreed: true},
		"past the archive":                   {archived: at(1, 20), left: at(1, 25), agreed: true},
		"with no archive":                    {left: at(1, 15), agreed: true},
		"by one that died":                   {archived: at(1, 20), left: at(1, 15), agreed: true, writer: ownerPrefix + "original"},
	} {
		t.Run(name, func(t *testing.T) {
			s, former := takenOver(t)
			c := Cluster{"shop", "u"}
			compared := listed(t, s, c)[0]
			if test.agreed {
				require.NoError(t, s.NoteSameHistory(t.Context(), c, compared.Applied))
			}
			if test.archived.Index != 0 {
				putEntries(t, s, at(1, 10), test.archived, 11, "ours")
			}
			theirs := putAt(t, former, c, test.left.Term, test.left.Index, nil)
			if test.agreed && test.writer == "" { // it asked whose the store was before its upload
				theirs.At = compared.At
			}
			text, err := json.Marshal(record{Backup: theirs, StoredBy: test.writer})
			require.NoError(t, err)
			require.NoError(t, former.write(t.Context(), theirs.Key+recordSuffix, text))

			err = checkFrom(t, s, theirs)
			require.Equal(t, fleet.Diverged, fleet.ReasonOf(err))
			require.ErrorContains(t, err, theirs.Key)
			require.NoError(t, checkFrom(t, s, compared))
			require.NoError(t, checkFrom(t, s, putAt(t, s, c, max(1, test.archived.Term), 18, nil)), "the claimer's own")
		})
	}
}

// leaveSnapshot stores one of entry 15 that was begun at a time.
func leaveSnapshot(t *testing.T, s *Store, begun time.Time) fleet.Backup {
	b, err := s.put(t.Context(), Cluster{"shop", "u"}, record{Backup: fleet.Backup{Applied: at(1, 15), At: begun.UTC()}}, bytes.NewReader(nil))
	require.NoError(t, err)
	return b
}

func TestAnUnmarkedSnapshotThatAFormerOwnerDatesAfterTheClaimIsRefused(t *testing.T) {
	s, former := takenOver(t)
	require.NoError(t, s.NoteSameHistory(t.Context(), Cluster{"shop", "u"}, at(1, 10)))
	require.Equal(t, fleet.Diverged, fleet.ReasonOf(checkFrom(t, s, leaveSnapshot(t, former, time.Now().Add(time.Hour)))))
}

func TestASnapshotThatWouldBeRefusedIsNotOffered(t *testing.T) {
	s, former := takenOver(t)
	c := Cluster{"shop", "u"}
	require.NoError(t, s.NoteSameHistory(t.Context(), c, at(1, 10)))
	leaveSnapshot(t, former, time.Now().Add(-time.Hour))
	var result error
	if checkFrom(t, s, listed(t, s, c)[0]) != nil {
		result = errors.New("the newest snapshot is one that is refused")
	}
	known.Bug{Name: "a-plan-offers-a-snapshot-that-is-refused", Symptom: "one that is refused"}.Always(t, result)
}

func TestASnapshotThatNoFormerOwnerCanHaveLeftIsRestored(t *testing.T) {
	s, unmarked := takenOver(t)
	c := Cluster{"shop", "u"}
	require.NoError(t, unmarked.write(t.Context(), c.keyWith(agreesInfix+"first-20200101T000000.000000000Z.txt"), []byte("An earlier release wrote a sentence.\n")))
	require.NoError(t, s.NoteSameHistory(t.Context(), c, at(1, 10)))
	require.NoError(t, checkFrom(t, s, putAt(t, unmarked, c, 1, 5, nil)), "it is from before the compared entry")

	// An agreement of release 0.1 does not say that all of the claimer's agents leave a mark.
	notes, err := s.objects(t.Context(), c.keyWith(agreesInfix+"copy-"))
	require.NoError(t, err)
	require.Len(t, notes, 1)
	for key := range notes {
		text, err := s.readAll(t.Context(), key)
		require.NoError(t, err)
		require.NoError(t, s.write(t.Context(), key, bytes.Replace(text, []byte(`,"allMarked":true`), nil, 1)))
	}
	require.NoError(t, checkFrom(t, s, putAt(t, unmarked, c, 1, 12, nil)), "an agent of an earlier release took it for the claimer")

	left := leaveSnapshot(t, unmarked, time.Now().Add(-time.Hour))
	original := openAs(t, s.dir, "fleet", "original")
	require.NoError(t, original.Claim(t.Context(), "the copy is given up", fleet.Version01))
	require.NoError(t, original.NoteSameHistory(t.Context(), c, left.Applied))
	require.NoError(t, checkFrom(t, original, left), "its writer has claimed the store back, and compared it")
	require.NoError(t, checkFrom(t, original, putAt(t, original, c, 1, 20, nil)))
}
