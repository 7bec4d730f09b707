package backup

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
	"requorum/internal/node/walfile"
)

var branched = Cluster{"shop", "u"}

// forked returns a store that has entries up to 10, and was claimed and compared there. The former owner takes nothing back.
func forked(t *testing.T) (claimer, former *Store) {
	dir := t.TempDir()
	original := openAs(t, dir, "fleet", "original")
	require.NoError(t, original.Claim(t.Context(), "it is new", fleet.Version02))
	putAt(t, original, branched, 1, 5, nil)
	putEntries(t, original, at(1, 5), at(1, 10), 6, "both")
	claimer = openAs(t, dir, "fleet", "copy")
	require.NoError(t, claimer.Claim(t.Context(), "the original still runs", fleet.Version02))
	require.NoError(t, claimer.NoteSameHistory(t.Context(), branched, at(1, 10)))
	return claimer, openUnmarked(t, dir)
}

// leaveLate stores a segment and a snapshot on a branch, as an owner does that dies before it hears of a claim.
func leaveLate(t *testing.T, s *Store, on Branch, after, last fleet.Position) {
	var contents Contents
	for i := after.Index + 1; i <= last.Index; i++ {
		contents.Entries = append(contents.Entries, walfile.Entry{Position: at(last.Term, i), Payload: []byte("late")}.Marshal())
	}
	require.NoError(t, s.PutSegmentOn(t.Context(), branched, on, &Segment{After: after, Last: last, At: time.Now()}, contents))
	key := fmt.Sprintf("%s%016x-%016x-%s%s-1.db", branched.prefix(), last.Term, last.Index, time.Now().UTC().Format(keyTime), branchTag(on))
	require.NoError(t, s.write(t.Context(), key, []byte("x")))
	require.NoError(t, s.write(t.Context(), key+recordSuffix, fmt.Appendf(nil, `{"key":%q,"bytes":1,"applied":{"term":%d,"index":%d}}`, key, last.Term, last.Index)))
}

// requireEndsAt checks each way in which a restore, a recovery or a rebuild reads the store.
func requireEndsAt(t *testing.T, s *Store, last fleet.Position) {
	t.Helper()
	end, err := s.End(t.Context(), branched)
	require.NoError(t, err)
	require.Equal(t, last, end)
	ending, err := s.Ending(t.Context(), Account{Cluster: branched})
	require.NoError(t, err)
	require.Equal(t, last, ending.Chain.End())
	require.False(t, ending.FallsShort())
	history, err := s.History(t.Context(), branched)
	require.NoError(t, err)
	for _, chain := range history {
		require.Equal(t, last, chain.End())
		require.NoError(t, s.CheckRivals(t.Context(), branched, chain))
		require.NotEqualValues(t, 1, chain.Base.Bytes, "%s is a late one", chain.Base.Key)
		for _, g := range chain.Segments {
			contents, err := s.ReadSegment(t.Context(), branched, g)
			require.NoError(t, err)
			require.NotContains(t, string(bytes.Join(contents.Entries, nil)), "late")
		}
	}
}

func TestNoReaderIsOfferedWhatAFormerOwnerLeavesPastAFork(t *testing.T) {
	s, former := forked(t)
	leaveLate(t, former, 0, at(1, 10), at(1, 15))
	leaveLate(t, former, 0, at(1, 7), at(2, 40))
	requireEndsAt(t, s, at(1, 10))
	putEntries(t, s, at(1, 10), at(1, 20), 11, "ours")
	putAt(t, s, branched, 1, 18, nil)
	require.Len(t, listed(t, s, branched), 2)
	requireEndsAt(t, s, at(1, 20))
	requireEndsAt(t, openAs(t, s.dir, "another-fleet", "here"), at(1, 20))

	for _, folder := range []string{branched.prefix(), branched.archivePrefix()} {
		notes, _ := filepath.Glob(filepath.Join(s.dir, folder, "fork-*")) // the pattern is valid
		require.Len(t, notes, 1)
		require.NoError(t, os.Remove(notes[0]))
	}
	end, err := s.End(t.Context(), branched)
	require.NoError(t, err)
	require.Equal(t, at(2, 40), end, "only the notes hid it")
}

func TestAnUntimedSegmentOfABranchIsListed(t *testing.T) {
	s, _ := forked(t)
	now := time.Now().UTC().Truncate(time.Microsecond)
	g := Segment{After: at(1, 10), Last: at(1, 11), At: now, Untimed: fleet.Interval{From: now.Add(-time.Second), To: now}}
	require.NoError(t, s.PutSegment(t.Context(), branched, &g, Contents{}))
	requireEndsAt(t, s, at(1, 11))
}

func TestAForkLeavesNothingBehindThatCameBeforeTheClaimEnded(t *testing.T) {
	dir := t.TempDir()
	original, claimer := openAs(t, dir, "fleet", "original"), openAs(t, dir, "fleet", "copy")
	require.NoError(t, original.Claim(t.Context(), "it is new", fleet.Version02))
	putEntries(t, original, fleet.Position{}, at(1, 10), 1, "both")
	putEntries(t, original, at(1, 10), at(1, 12), 11, "acknowledged") // just after the copy has compared its log
	require.NoError(t, claimer.Claim(t.Context(), "the original still runs", fleet.Version02))
	require.ErrorContains(t, claimer.NoteSameHistory(t.Context(), branched, at(1, 10)), "now ends at")
	requireEndsAt(t, claimer, at(1, 12))
}

func TestAFormerOwnerLearnsNoBranchWhileAClaimIsUnderWay(t *testing.T) {
	dir := t.TempDir()
	original, claimer := openAs(t, dir, "fleet", "original"), openAs(t, dir, "fleet", "copy")
	require.NoError(t, original.Claim(t.Context(), "it is new", fleet.Version02))
	require.NoError(t, claimer.putOwner(t.Context(), "the original still runs"))
	require.NoError(t, claimer.noteTakeover(t.Context(), "the original still runs", fleet.Version02))
	_, err := original.ArchiveBranch(t.Context(), branched)
	require.ErrorIs(t, err, ErrNotOwner)
	require.ErrorIs(t, original.NoteSameHistory(t.Context(), branched, fleet.Position{}), ErrNotOwner)
}

func TestAClaimAtVersion01WritesOnlyNamesThatItsProgramsRead(t *testing.T) {
	s, _ := takenOver(t)
	require.NoError(t, s.NoteSameHistory(t.Context(), branched, at(1, 10)))
	putEntries(t, s, at(1, 10), at(1, 20), 11, "ours")
	putAt(t, s, branched, 1, 18, nil)
	keys, err := s.allKeys(t.Context(), branched)
	require.NoError(t, err)
	require.NotRegexp(t, branchInfix+"|"+forkPrefix, fmt.Sprint(keys))
}

func TestRetentionKeepsAForkAndErasureRemovesIt(t *testing.T) {
	s, former := forked(t)
	leaveLate(t, former, 0, at(1, 10), at(1, 15))
	leaveLate(t, former, 0, at(1, 15), at(1, 40))
	putEntries(t, s, at(1, 10), at(1, 20), 11, "ours")
	own := putAt(t, s, branched, 1, 18, nil)
	keys, err := s.allKeys(t.Context(), branched)
	require.NoError(t, err)
	for _, key := range keys {
		old := time.Now().Add(-2 * abandonedAfter)
		require.NoError(t, os.Chtimes(filepath.Join(s.dir, key), old, old))
	}
	require.NoError(t, s.Retain(t.Context(), branched, 1, time.Now()))
	require.Equal(t, []fleet.Backup{own}, listed(t, s, branched))
	requireEndsAt(t, s, at(1, 20))
	_, err = s.Erase(t.Context(), branched)
	require.NoError(t, err)
}

func TestFoldersThatAreMovedToAnotherStoreGoOnInTheirBranch(t *testing.T) {
	old, _ := forked(t)
	s := openAs(t, t.TempDir(), "fleet", "copy")
	require.NoError(t, s.Claim(t.Context(), "it has moved", fleet.Version02))
	for _, folder := range []string{"shop", "~log"} {
		require.NoError(t, os.Rename(filepath.Join(old.dir, folder), filepath.Join(s.dir, folder)))
	}
	putEntries(t, s, at(1, 10), at(1, 20), 11, "ours")
	require.Equal(t, putAt(t, s, branched, 1, 18, nil), listed(t, s, branched)[0])
	requireEndsAt(t, s, at(1, 20))
}

// Three installations claim the store from each other. Their comparisons are cut short, and every former owner goes on uploading.
func TestSeededClaimsLeaveOneHistory(t *testing.T) {
	slow.Test(t)
	for seed := range uint64(8) {
		random, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		sites := []*Store{openAs(t, dir, "fleet", "a"), openAs(t, dir, "fleet", "b"), openAs(t, dir, "fleet", "c")}
		owner, end, dead := 0, at(1, 5), openUnmarked(t, dir)
		require.NoError(t, sites[0].Claim(t.Context(), "it is new", fleet.Version02))
		putAt(t, sites[0], branched, end.Term, end.Index, nil)
		left := map[Branch]fleet.Position{}
		for range 16 {
			s, next := sites[owner], at(1, end.Index+1+fleet.Index(random.IntN(4)))
			switch random.IntN(4) {
			case 0:
				branch, err := s.ArchiveBranch(t.Context(), branched)
				require.NoError(t, err)
				left[branch], owner = end, (owner+1+random.IntN(2))%len(sites)
				require.NoError(t, sites[owner].Claim(t.Context(), "it is wanted", fleet.Version02))
				if random.IntN(2) == 0 { // it dies after the first of the two notes, and another member compares
					require.NoError(t, sites[owner].noteFork(t.Context(), branched, end))
					second, _, err := sites[owner].ownFork(t.Context(), branched.prefix())
					require.NoError(t, err)
					require.NoError(t, dead.remove(t.Context(), second.key(branched.prefix())))
				}
				require.NoError(t, sites[owner].NoteSameHistory(t.Context(), branched, end))
			case 1:
				for branch, after := range left {
					leaveLate(t, dead, branch, after, at(1, after.Index+1+fleet.Index(seed)))
				}
			case 2:
				putAt(t, s, branched, end.Term, end.Index, nil)
				require.NoError(t, s.Retain(t.Context(), branched, 2, time.Now()))
			default:
				putEntries(t, s, end, next, end.Index+1, "kept")
				end = next
			}
			requireEndsAt(t, sites[owner], end)
		}
	}
}
