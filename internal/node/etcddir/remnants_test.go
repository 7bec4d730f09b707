package etcddir

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/walfile"
)

// twelve has a log of that many puts, of which its database has applied six.
func twelve(t *testing.T) string {
	dir := synthetic(t, 1, func(w *script) {
		for i := range uint64(12) {
			w.save(1, i, w.entries(1, i+1, 1, 600)...)
		}
	})
	writeDatabase(t, walfile.Locate(dir).DB(), 1, 6)
	return dir
}

// remnantsOf returns what a salvage adds to an override that was built on the directory.
func remnantsOf(t *testing.T, dir string) (writes []string, gap string) {
	disk, err := Read(dir)
	require.Equal(t, fleet.Damaged, fleet.ReasonOf(err))
	var out bytes.Buffer
	require.NoError(t, SalvageRemnants(dir, false, fleet.Loss{Kept: disk.Log}, fleet.Position{}, &out))
	for line := range bytes.Lines(out.Bytes()) {
		var w struct {
			Write
			Gap
		}
		require.NoError(t, json.Unmarshal(line, &w))
		if gap = w.Gap.Gap; gap == "" {
			writes = append(writes, fmt.Sprint(w.Key, " ", w.Committed))
		}
	}
	return writes, gap
}

func TestASalvageGoesPastDamageAndNamesIt(t *testing.T) {
	t.Parallel()
	dir := twelve(t)
	flip(t, dir, "key8.")
	flip(t, dir, "key10.")
	writes, gap := remnantsOf(t, dir)
	require.Equal(t, []string{"key9. true", "key11. true", "key12. false"}, writes)
	require.Contains(t, gap, "entry 8, and entry 10, and whatever followed")

	dir = twelve(t)
	edit(t, segmentPaths(t, dir)[0], func(b []byte) []byte {
		clear(b[occurrences(b, "key8.")[0]:occurrences(b, "key9.")[0]])
		return b
	})
	writes, gap = remnantsOf(t, dir)
	require.Equal(t, []string{"key10. true", "key11. true", "key12. false"}, writes)
	require.Contains(t, gap, "entries 8 to 9")
}

func TestARemnantThatMayHaveBeenOverwrittenIsNotCalledCommitted(t *testing.T) {
	t.Parallel()
	dir := synthetic(t, 1, func(w *script) {
		w.save(1, 1, w.entries(1, 1, 5, 3)...)
		w.save(2, 1, w.entries(2, 3, 1, 40)...)
		w.save(2, 4, w.entries(2, 4, 1, 3)...)
	})
	flip(t, dir, "key2.")
	flip(t, dir, string(bytes.Repeat([]byte("v"), 40)))
	writes, _ := remnantsOf(t, dir)
	require.Equal(t, []string{"key3. false", "key4. true"}, writes)
}

func TestDataThatWasSetAsideStaysWhileItHasRemnants(t *testing.T) {
	t.Parallel()
	for key, stays := range map[string]bool{"key3.": false, "key8.": true} {
		dir := twelve(t)
		flip(t, dir, key)
		aside := filepath.Join(dir, supersededPrefix+"1")
		require.NoError(t, os.Rename(string(walfile.Locate(dir)), aside))
		require.NoError(t, RemoveSuperseded(dir, time.Now().Add(time.Hour)))
		_, err := os.Stat(aside)
		require.Equal(t, stays, err == nil, key)
	}
}

func TestASalvageLeavesOutWhatAnEarlierRecoveryShowedUncommitted(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.stop()
	before := n.read().Log
	carried := n.appendTail(putEntry("carried")).Log
	last := n.appendTail(putEntry("left behind")).Log.Last
	recovery := fleet.Certificate{Case: fleet.Case{Opened: last.Term.Generation()}, Origin: fleet.Origin{Log: carried}}
	salvage := func(kept fleet.Log, c fleet.Certificate) (keys []string) {
		var out bytes.Buffer
		require.NoError(t, Salvage(n.dir, fleet.Loss{Kept: kept}.For(last, []fleet.Certificate{c}), &out))
		for line := range bytes.Lines(out.Bytes()) {
			var w Write
			require.NoError(t, json.Unmarshal(line, &w))
			keys = append(keys, w.Key)
		}
		return keys
	}
	require.Empty(t, salvage(carried, recovery))
	require.Equal(t, []string{"carried"}, salvage(before, recovery))

	override, repeated, later := recovery, recovery, recovery
	override.Override = &fleet.Override{}
	repeated.Origin.MinRevision = 1000 // it goes on from an override that never opened
	later.Case.Opened++
	for _, provesNothing := range []fleet.Certificate{override, repeated, later} {
		require.Equal(t, []string{"left behind"}, salvage(carried, provesNothing))
	}
	require.True(t, fleet.Loss{Kept: carried, Recovered: carried}.Lacks(last, last.Index), "its own log shows it committed")
}

func TestALogShowsItsLastCommitPastDamageAndWithNoDatabase(t *testing.T) {
	t.Parallel()
	dir := twelve(t)
	flip(t, dir, "key8.")
	require.NoError(t, os.Remove(DatabasePath(dir)))
	last, end, err := LastEntries(dir)
	require.NoError(t, err)
	require.Equal(t, fleet.Position{Term: 1, Index: 12}, end)
	require.Equal(t, fleet.Position{Term: 1, Index: 11}, last)

	last, _, err = LastEntries(t.TempDir())
	require.NoError(t, err)
	require.Zero(t, last)
}
