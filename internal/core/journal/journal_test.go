package journal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func entry(n Number, kind Kind, version int64) Entry {
	c := fleet.RecordCopy{Version: version}
	c.Record.Deleting = kind == Deleting || kind == Deleted
	return Entry{Heading: Heading{Number: n, Version: version, Kind: kind}, Key: fmt.Sprint(n, kind, version), At: time.Unix(version, 0), Copy: &c}
}

func TestADamagedRecordDoesNotLetAnEarlierOnePassForTheLast(t *testing.T) {
	damaged := entry(2, Record, 2)
	damaged.Copy = nil
	a := Replay([]Entry{entry(1, Record, 1), damaged})
	require.Nil(t, a.Decided, "the damaged one may be an override's")
	require.NoError(t, a.Undecided)
}

func TestOnlyAnUnreadEntryThatMattersLeavesARebuildUndecided(t *testing.T) {
	for kind, matters := range map[Kind]bool{Record: true, Spec: true, Deleted: true, Began: false, Deleting: false} {
		unread := entry(2, kind, 2)
		unread.Copy, unread.Unread = nil, errors.New("access denied")
		a := Replay([]Entry{entry(1, Record, 1), unread})
		require.Equal(t, matters, a.Undecided != nil, kind)
		require.Equal(t, kind == Deleting, a.Ordered, kind)
	}
}

func TestALaterRecordThatShowsALapseVoidsTheOverride(t *testing.T) {
	for _, kind := range []Kind{Spec, Deleting} {
		announced, began, lapse := entry(2, Record, 5), entry(1, Began, 5), entry(3, kind, 6)
		announced.Copy.Record.Opened, announced.Copy.Record.Origin = 2, fleet.Origin{Source: "a.1", MinRevision: 1e9}
		began.Copy = announced.Copy
		lapse.Copy.Record.Opened, lapse.Copy.Record.Lapsed = 1, fleet.Gaps{{After: 1, Before: 3}}
		a := Replay([]Entry{announced, began, lapse})
		require.Equal(t, lapse.Copy, a.Decided, kind)
		require.Equal(t, []fleet.RecordCopy{*lapse.Copy}, a.Records, kind)
	}
}

// Writers list the journal, and their uploads arrive late, in any order or never. Others trim it meanwhile.
func TestSeededWritersNeverUndoWhatWasToldAfterThem(t *testing.T) {
	for seed := range uint64(25) {
		random := rand.New(rand.NewPCG(seed, 0))
		stored := []Entry{entry(0, Record, 0)} // as release 0.1 left it
		// A writer's version is the step at which it listed. arrived has the step at which each version's upload ended.
		var sent, all []Entry
		arrived := map[int64]int64{}
		for step := int64(1); step < 200; step++ {
			if len(sent) == 0 || random.IntN(2) == 0 {
				kinds := []Kind{Record, Record, Record, Record, Spec, Spec, Deleting, Deleted, Kept}
				sent = append(sent, entry(Next(stored), kinds[random.IntN(len(kinds))], step))
				continue
			}
			i := random.IntN(len(sent))
			if e := sent[i]; random.IntN(10) != 0 {
				stored, all, arrived[e.Version] = append(stored, e), append(all, e), step
			}
			sent = slices.Delete(sent, i, i+1)
			for _, spent := range Spent(stored) {
				if random.IntN(2) == 0 {
					stored = slices.DeleteFunc(stored, func(e Entry) bool { return e.Key == spent.Key })
				}
			}
			random.Shuffle(len(stored), func(i, j int) { stored[i], stored[j] = stored[j], stored[i] })
			a := Replay(stored)
			require.Equal(t, Replay(append(slices.Clip(all), entry(0, Record, 0))), a, "seed %d: trimming or the order changed it", seed)
			checkAgainst(t, seed, a, all, arrived)
		}
	}
}

// checkAgainst knows only when each entry was begun and when it arrived, and none of their numbers.
func checkAgainst(t *testing.T, seed uint64, a Account, all []Entry, arrived map[int64]int64) {
	begunAfter := func(kind Kind, step int64) bool {
		return slices.ContainsFunc(all, func(e Entry) bool { return e.Kind == kind && e.Version > step })
	}
	if !a.Gone {
		require.False(t, begunAfter(Record, arrived[a.Decided.Version]), "seed %d: an earlier record replaced a later one", seed)
	}
	for kind, shown := range map[Kind]bool{Deleting: a.Ordered, Deleted: a.Gone} {
		unseen, told := false, false
		for _, e := range all {
			if e.Kind != kind {
				continue
			}
			told = told || !begunAfter(Kept, arrived[e.Version])
			unseen = unseen || !slices.ContainsFunc(all, func(k Entry) bool { return k.Kind == Kept && k.Version > e.Version })
		}
		require.False(t, shown && !told, "seed %d: a withdrawn %s stands", seed, kind)
		require.False(t, !shown && unseen, "seed %d: a %s was withdrawn by one who had listed before it was begun", seed, kind)
	}
}
