package keystore

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"requorum/internal/lab/slow"
)

// image is what a power cut would leave.
type image struct {
	db    []byte
	index files
}

// imagesOf makes some changes, and returns the files as they were just before each commit.
func imagesOf(t *testing.T, c caller) (all []image) {
	s := newSide(t, hasty)
	s.onCommit = func() {
		db, err := os.ReadFile(s.path())
		require.NoError(t, err)
		all = append(all, image{db, filesIn(t, s.indexDir())})
	}
	s.start()
	for range 60 {
		c.change(s)(s)
	}
	// One sweep has several steps.
	for range 2 {
		for n := range 400 {
			s.put(fmt.Sprint("far", n%(1+399*min(n%5, 1))), "")
		}
		for n := range 300 {
			s.put(fmt.Sprint("kept", s.Rev(), n), "")
		}
		s.compact(s.Rev())
	}
	s.settle()
	s.stop()
	return all
}

// between returns what an index's directory may hold on its way from one state to the next. New files come first, each
// written under a scratch name, and the old ones then go in any order.
func between(c caller, before, after files) []files {
	if maps.EqualFunc(before, after, slices.Equal) {
		return []files{after}
	}
	torn, both := maps.Clone(before), maps.Clone(before)
	maps.Copy(both, after)
	some := maps.Clone(both)
	for _, name := range slices.Sorted(maps.Keys(both)) {
		if content, kept := after[name]; kept {
			torn["scratch-"+name[:1]] = content[:c.IntN(len(content)+1)]
		} else if c.IntN(2) == 0 {
			delete(some, name)
		}
	}
	return []files{torn, both, some, after}
}

func TestAPowerCutAtAnyWriteLeavesAnIndexThatFits(t *testing.T) {
	slow.Test(t)
	eachSeed(t, 8, func(t *testing.T, c caller) {
		images := imagesOf(t, c)
		reference, restarted, midSweep := newSide(t, Pace{}), newSide(t, hasty), 0
		for i := 1; i < len(images); i++ {
			require.NoError(t, os.WriteFile(reference.path(), images[i].db, 0o600))
			want := everything(reference.start())
			reference.stop()
			for _, index := range between(c, images[i-1].index, images[i].index) {
				require.NoError(t, os.WriteFile(restarted.path(), images[i].db, 0o600))
				index.writeTo(t, restarted.indexDir())
				restarted.start()
				saved := slices.ContainsFunc(slices.Collect(maps.Keys(index)), func(name string) bool { return strings.HasSuffix(name, ".run") })
				require.Equal(t, !saved, restarted.db.Scanned(), "commit %d", i)
				require.Equal(t, want, everything(restarted), "commit %d", i)
				restarted.stop()
				require.False(t, restarted.start().db.Scanned(), "the index no longer fits after commit %d and a sweep", i)
				restarted.stop()
			}
			if isMidSweep(t, reference, images[i].db) {
				midSweep++
			}
		}
		require.Greater(t, midSweep, 4, "too few cuts came in a sweep")
	})
}

func isMidSweep(t *testing.T, scratch *side, db []byte) bool {
	require.NoError(t, os.WriteFile(scratch.path(), db, 0o600))
	opened := scratch.open(nil)
	defer opened.Close()
	return opened.Heading().Swept < opened.Heading().Compacted
}

// everything reads a store that has just started, and then shows that it can go on.
func everything(s *side) []string {
	all := slices.Concat(
		s.read(s, []byte{0}, []byte{}, mvcc.RangeOptions{}), s.read(s, []byte{0}, []byte{}, mvcc.RangeOptions{Rev: s.FirstRev()}), s.contents(),
	)
	s.compact(s.put("k1", "later"))
	return append(all, s.contents()...)
}

func TestAPowerCutJustAfterACheckpointLeavesAnIndexThatFits(t *testing.T) {
	t.Parallel()
	s, restarted := newSide(t, calm).start(), newSide(t, calm)
	revision := s.put("k", "v")
	require.NoError(t, s.store().Checkpoint(t.Context()))
	db, err := os.ReadFile(s.path())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(restarted.path(), db, 0o600))
	filesIn(t, s.indexDir()).writeTo(t, restarted.indexDir())
	require.False(t, restarted.start().db.Scanned())
	require.Equal(t, revision, restarted.Rev())
}
