package ledger

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
	"requorum/internal/node/backup"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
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
	t.Parallel()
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
	b.decide("b")
	return dir
}

// loseAnOpening leaves every replica stopped, on a copy that lacks an opening of "a".
func (b *heldBed) loseAnOpening(before, after func()) {
	b.stop(0, 1, 2)
	restores := []func(){b.copyOf(0), b.copyOf(1), b.copyOf(2)}
	before()
	b.start(0, 1, 2)
	r, err := b.stores[0].Get(b.t.Context(), "a")
	require.NoError(b.t, err)
	r.Opened++
	_, err = b.stores[0].Put(b.t.Context(), r, nil)
	require.NoError(b.t, err)
	after()
	b.stop(0, 1, 2)
	for _, restore := range restores {
		restore()
	}
}

// passesForCurrent starts the copy while the machines are away, and then brings them back.
func (b *heldBed) passesForCurrent() error {
	b.start(0, 1, 2)
	stopped := b.stores[0].replica.notes.get
	require.Eventually(b.t, func() bool { return b.stores[0].loaded() || stopped().sealed() }, patience, 10*time.Millisecond)
	b.sendAway(false)
	require.Eventually(b.t, func() bool { return b.stores[0].replica.confirmed.Load() || stopped().sealed() }, patience, 10*time.Millisecond)
	if !stopped().sealed() {
		return errors.New("an old copy is confirmed")
	}
	return nil
}

func TestAnOldCopyIsNoticedThoughNoMachineHeardOfWhatItLacks(t *testing.T) {
	t.Parallel()
	b := newHeldBed(t)
	b.restartWithStore(t)
	b.loseAnOpening(func() { b.sendAway(true) }, func() {})
	require.NoError(t, b.passesForCurrent())
	b.says(0, "the backup store says")

	p := b.configs[0].Peers
	b.says(1, "old copy")
	b.says(2, "old copy")
	remote := Remote{rpc.NewClient(b.credentials(pki.Admin, "ada"), pki.Operator), []string{p["op0"], p["op1"], p["op2"]}}
	_, err := remote.Rebuild(t.Context(), RebuildRequest{Reason: "an old copy"})
	require.NoError(t, err)
	b.whole()
	b.decide("c") // the floors from before are void
}

func TestAStoreThatIsSlowStillStopsAnOldCopy(t *testing.T) {
	t.Parallel()
	b := newHeldBed(t)
	b.restartWithStore(t)
	b.loseAnOpening(func() { b.sendAway(true) }, func() {})
	for i := range b.configs {
		b.configs[i].storeTimeout = time.Nanosecond
	}
	b.start(0, 1, 2)
	b.says(0, "old copy")
}

// The machines that heard stay away, and the store comes only once the copy runs.
func TestAStoreThatIsLateStillStopsAnOldCopy(t *testing.T) {
	t.Parallel()
	b := newHeldBed(t)
	dir := b.restartWithStore(t)
	b.loseAnOpening(func() {}, func() {
		opened, err := b.stores[0].Get(t.Context(), "a")
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			var stored storedFloors
			_ = stored.read(t.Context(), b.configs[0].Backups, b.configs[0].Credentials.Fleet)
			return slices.ContainsFunc(stored.floors(), func(f fleet.LedgerFloor) bool { return f.Revision >= int64(opened.Version) })
		}, patience, 10*time.Millisecond)
	})
	b.sendAway(true)
	require.NoError(t, os.Rename(dir, dir+".away"))
	b.start(0, 1, 2)
	for i := range 20 { // it passes the revisions that it lost
		b.put(0, fmt.Sprint("new-", i))
	}
	require.NoError(t, os.Rename(dir+".away", dir))
	b.says(0, "the backup store says that it lost revision")
}

func TestAnOldCopyIsNoticedThoughNeitherMachineNorStoreHeard(t *testing.T) {
	t.Parallel()
	b := newHeldBed(t)
	dir := b.restartWithStore(t)
	b.loseAnOpening(func() {
		b.sendAway(true)
		require.NoError(t, os.Rename(dir, dir+".away"))
	}, func() {})
	require.NoError(t, os.Rename(dir+".away", dir))
	known.Bug{Name: "the ledger's floor, with its holders and the store away", Symptom: "an old copy is confirmed"}.Always(t, b.passesForCurrent())
}
