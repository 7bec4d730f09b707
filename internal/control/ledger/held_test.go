package ledger

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/lab/bubble"
	"requorum/internal/lab/slow"
	"requorum/internal/node/backup"
)

// remembering counts the machines whose floor shows a copy without that version to be old.
func (b *heldBed) remembering(v Version) (n int) {
	for i := range b.holders {
		h := &b.holders[i]
		h.mu.Lock()
		if h.floor.Revision >= int64(v) {
			n++
		}
		h.mu.Unlock()
	}
	return n
}

func TestNobodyLearnsOfADecisionBeforeTwoMachinesDo(t *testing.T) {
	bubble.Parallel(t, testNobodyLearnsOfADecisionBeforeTwoMachinesDo)
}

func testNobodyLearnsOfADecisionBeforeTwoMachinesDo(t *testing.T) {
	b := newHeldBed(t)
	b.decide("a")
	b.stop(0, 1, 2)
	for i := range b.configs {
		b.configs[i].holderTimeout = patience
	}
	b.start(0, 1, 2)
	b.decide("b")
	b.ready(0, 1, 2)
	for i := range b.holders {
		b.holders[i].slow.Store(true)
	}
	for name, decide := range map[string]func(*Record){
		"a generation": func(r *Record) { r.Generation++ },
		"an opening":   func(r *Record) { r.Opened++ },
		"a release":    func(r *Record) { r.Mirrors = []fleet.Mirror{{ID: "m", State: fleet.Released}} },
	} {
		was, err := b.stores[0].Get(t.Context(), "a")
		require.NoError(t, err)
		next := Record{was.Clone(), was.Version}
		decide(&next)
		ways := map[string]func() (Record, error){
			"its writer": func() (Record, error) { return b.stores[0].Put(t.Context(), next, nil) },
			"a reader":   func() (Record, error) { return b.stores[1].Get(t.Context(), "a") },
			"a cache":    func() (Record, error) { r, _ := b.stores[2].Cached("a"); return r, nil },
		}
		early := make(chan error, len(ways))
		for who, learn := range ways {
			go func() {
				r, err := learn()
				for err == nil && r.Version <= was.Version && pause(t.Context(), time.Millisecond) {
					r, err = learn()
				}
				if err == nil && b.remembering(r.Version) < 2 {
					err = errors.New(who + " was first")
				}
				early <- err
			}()
		}
		for range ways {
			require.NoError(t, <-early, name)
		}
	}
}

// markedStore returns a new backup store and its directory.
func markedStore(t *testing.T) (*backup.Store, string) {
	dir := t.TempDir()
	backups, err := backup.Open(t.Context(), dir)
	require.NoError(t, err)
	require.NoError(t, backups.Mark(t.Context()))
	return backups, dir
}

// restartWithStore gives the replicas a backup store, and all the time that they need. It returns the store's directory.
func (b *heldBed) restartWithStore(t *testing.T) string {
	backups, dir := markedStore(t)
	t.Cleanup(func() { b.stop(0, 1, 2) }) // before the directory goes
	b.decide("a")
	b.stop(0, 1, 2)
	for i := range b.configs {
		b.configs[i].Backups, b.configs[i].holderTimeout = backups, patience
	}
	b.start(0, 1, 2)
	b.ready(0, 1, 2)
	b.decide("b")
	b.hasPlaces("zone m0", "zone m1", "zone m2", place.Store)
	return dir
}

// loseWhatTheStoreHeard leaves every replica stopped, on a copy that lacks an opening of "a". Only the store and
// one machine have heard of anything since the copy, and that machine is now the only one away.
func (b *heldBed) loseWhatTheStoreHeard() {
	b.stop(0, 1, 2)
	restores := []func(){b.copyOf(0), b.copyOf(1), b.copyOf(2)}
	b.holders[1].deaf.Store(true)
	b.holders[2].deaf.Store(true)
	b.start(0, 1, 2)
	require.NoError(b.t, b.open(patience))
	b.stop(0, 1, 2)
	for i, restore := range restores {
		restore()
		b.holders[i].deaf.Store(false)
	}
	b.holders[0].away.Store(true)
}

func TestAnOldCopyIsNoticedThoughNoMachineInReachHeardOfWhatItLacks(t *testing.T) {
	slow.Test(t)
	bubble.Parallel(t, testAnOldCopyIsNoticedThoughNoMachineInReachHeardOfWhatItLacks)
}

func testAnOldCopyIsNoticedThoughNoMachineInReachHeardOfWhatItLacks(t *testing.T) {
	b := newHeldBed(t)
	b.restartWithStore(t)
	b.loseWhatTheStoreHeard()
	b.start(0, 1, 2)
	for i := range b.stores {
		b.says(i, "old copy: the backup store says")
	}
	require.NoError(t, b.rebuild(RebuildRequest{Reason: "an old copy"}))
	b.whole()
	b.sendAway(false)
	b.decide("c") // the floors from before are void
}

func TestAStoreThatIsSlowStillStopsAnOldCopy(t *testing.T) {
	slow.Test(t)
	bubble.Parallel(t, testAStoreThatIsSlowStillStopsAnOldCopy)
}

func testAStoreThatIsSlowStillStopsAnOldCopy(t *testing.T) {
	b := newHeldBed(t)
	b.restartWithStore(t)
	b.loseWhatTheStoreHeard()
	for i := range b.configs {
		b.configs[i].storeTimeout = time.Nanosecond
	}
	b.start(0, 1, 2)
	b.says(0, "old copy")
}

// Most zones vouch for the copy, and the two places that know better are away.
func TestAnOldCopyWaitsForAStoreThatIsLate(t *testing.T) {
	slow.Test(t)
	bubble.Parallel(t, testAnOldCopyWaitsForAStoreThatIsLate)
}

func testAnOldCopyWaitsForAStoreThatIsLate(t *testing.T) {
	b := newHeldBed(t)
	dir := b.restartWithStore(t)
	b.loseWhatTheStoreHeard()
	require.NoError(t, os.Rename(dir, dir+".away"))
	b.start(0, 1, 2)
	b.waitsFor(Wait{Places: []place.Name{place.Store, "zone m0"}, Starting: true})
	require.Error(t, b.open(time.Second))
	require.NoError(t, os.Rename(dir+".away", dir))
	b.says(0, "old copy: the backup store says")
}

func TestADecisionThatNeitherMachineNorStoreHearsOfTakesNoEffect(t *testing.T) {
	bubble.Parallel(t, testADecisionThatNeitherMachineNorStoreHearsOfTakesNoEffect)
}

func testADecisionThatNeitherMachineNorStoreHearsOfTakesNoEffect(t *testing.T) {
	b := newHeldBed(t)
	dir := b.restartWithStore(t)
	b.ready(0, 1, 2)
	b.sendAway(true)
	require.NoError(t, os.Rename(dir, dir+".away"))
	// A try may be refused before its write, or wait after it.
	decided := make(chan struct{})
	go func() {
		defer close(decided)
		for b.open(time.Second) != nil && pause(t.Context(), 10*time.Millisecond) { //nolint:revive // the conditions do the work
		}
	}()
	t.Cleanup(func() { <-decided })
	require.Eventually(t, func() bool {
		wait := b.stores[0].Waits()
		return wait != nil && !wait.Starting && slices.Contains(wait.Places, "zone m0")
	}, patience, 10*time.Millisecond)
	opened := func() bool {
		select {
		case <-decided:
			return true
		default:
		}
		return slices.ContainsFunc(b.stores, func(s *Store) bool { r, _ := s.Cached("a"); return r.Opened > 0 })
	}
	require.False(t, opened())

	b.holders[0].away.Store(false)
	require.Never(t, opened, 2*time.Second, 10*time.Millisecond, "one place is too few")
	require.NoError(t, os.Rename(dir+".away", dir))
	require.Eventually(t, opened, patience, 10*time.Millisecond)
}
