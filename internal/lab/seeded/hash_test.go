package seeded

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

var hashes = flag.Uint64("hashes", 0, "print a hash of this many seeds of each kind")

// hashOf covers a run's steps, conclusions and outcome, and every version of its record as the ledger
// stores it. It does not depend on how Go lays the record out, so a pure refactoring reproduces it.
func hashOf(t *testing.T, blow string, seed uint64) string {
	sum := sha256.New()
	var played *world
	result := play(seed, sum, func(w *world) {
		played = w
		scriptOf(blow)(w)
	})
	text, err := json.Marshal([]any{result, played.ledger.past})
	require.NoError(t, err)
	var unordered any // encoded again, it has its keys sorted
	require.NoError(t, json.Unmarshal(text, &unordered))
	require.NoError(t, json.NewEncoder(sum).Encode(unordered))
	return fmt.Sprintf("%x", sum.Sum(nil)[:8])
}

// TestHashes prints a line for each run if -hashes is set. Sort them, and compare two commits.
func TestHashes(t *testing.T) {
	require.Equal(t, hashOf(t, "", 1), hashOf(t, "", 1))
	require.NotEqual(t, hashOf(t, "", 1), hashOf(t, "", 2))
	was := debug.SetGCPercent(1000)
	t.Cleanup(func() { debug.SetGCPercent(was) })
	runs := map[string]uint64{"": *hashes, anyDisaster: *hashes / 2, anyChronic: *hashes / 10, overrideErased.name: *hashes / 20}
	for _, f := range aimed {
		runs[f.name] = *hashes / 50
	}
	for blow, n := range runs {
		for seed := *first; seed < *first+n; seed++ {
			t.Run(fmt.Sprint(blow, seed), func(t *testing.T) {
				t.Parallel()
				fmt.Printf("hash %q %d %s\n", blow, seed, hashOf(t, blow, seed))
			})
		}
	}
}
