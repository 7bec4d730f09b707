package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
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

func TestAnOldCopyIsNoticedThoughNoMachineHeardOfWhatItLacks(t *testing.T) {
	t.Parallel()
	b := newHeldBed(t)
	b.decide("a")
	b.stop(0, 1, 2)
	restores := []func(){b.copyOf(0), b.copyOf(1), b.copyOf(2)}
	b.sendAway(true)
	b.start(0, 1, 2)
	r, err := b.stores[0].Get(t.Context(), "a")
	require.NoError(t, err)
	r.Opened++
	_, err = b.stores[0].Put(t.Context(), r, nil)
	require.NoError(t, err)
	b.stop(0, 1, 2)
	for _, restore := range restores {
		restore()
	}
	b.start(0, 1, 2)
	b.ready(0, 1, 2)
	b.sendAway(false)

	old := b.stores[0]
	require.Eventually(t, func() bool { return old.replica.confirmed.Load() || old.replica.notes.get().sealed() }, patience, 10*time.Millisecond)
	var result error
	if !old.replica.notes.get().sealed() {
		now, err := old.Get(t.Context(), "a")
		require.NoError(t, err)
		if now.Opened != r.Opened {
			result = errors.New("an old copy is confirmed, and lacks an opening")
		}
	}
	known.Bug{Name: "the ledger's floor, with its holders away", Symptom: "an old copy is confirmed"}.Always(t, result)
}
