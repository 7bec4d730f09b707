package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"requorum/internal/lab/bubble"
)

func TestReadersShareRoundsAndEachSeesWhatWasWrittenBeforeItAsked(t *testing.T) {
	bubble.Parallel(t, testReadersShareRoundsAndEachSeesWhatWasWrittenBeforeItAsked)
}

func testReadersShareRoundsAndEachSeesWhatWasWrittenBeforeItAsked(t *testing.T) {
	const readers, rounds = 50, 10
	b := running(t, 3)
	var group errgroup.Group
	for c := range readers {
		group.Go(func() (err error) {
			r := newRecord(fmt.Sprint("c", c))
			for range rounds {
				if r, err = b.stores[c%2].Put(t.Context(), r, nil); err != nil {
					return err
				}
				if err := b.stores[2].Sync(t.Context()); err != nil {
					return err
				}
				if seen := b.stores[2].CachedVersion(r.Spec.Name); seen != r.Version {
					return fmt.Errorf("version %d was written, and then %d was read", r.Version, seen)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	all := &b.stores[2].cache.syncs
	all.mu.Lock()
	defer all.mu.Unlock()
	require.Less(t, all.begun, uint64(readers*rounds))
}
