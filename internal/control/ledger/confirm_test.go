package ledger

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/bubble"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// machine stands for an agent.
type machine struct {
	// takes is how long each call does.
	takes atomic.Int64
	away  atomic.Bool
	slow  atomic.Bool
	// A deaf machine shows its floor, and takes no other, as when its disk is full.
	deaf  atomic.Bool
	mu    sync.Mutex
	floor fleet.LedgerFloor
}

func (h *machine) raise(_ context.Context, history fleet.LedgerHistory) (fleet.LedgerFloor, error) {
	if h.away.Load() {
		return fleet.LedgerFloor{}, fleet.Refuse(fleet.Busy, "it is away")
	}
	time.Sleep(time.Duration(h.takes.Load()))
	if h.slow.Load() {
		time.Sleep(100 * time.Millisecond)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.deaf.Load() {
		h.floor = h.floor.Raise(history)
	}
	return h.floor, nil
}

// held takes the lock even when every replica has stopped, since a call that one gave up may still arrive.
func (h *machine) held() fleet.LedgerFloor {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.floor
}

// listed is a scheduler with machines, which a test may change.
type listed struct {
	noVolumes
	mu       sync.Mutex
	machines []scheduling.Machine
}

func (l *listed) Machines(context.Context) ([]scheduling.Machine, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.machines), nil
}

func (l *listed) change(change func([]scheduling.Machine) []scheduling.Machine) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.machines = change(l.machines)
}

// heldBed is a ledger whose floor three machines hold, each in a zone of its own name.
type heldBed struct {
	*bed
	holders   [3]machine
	scheduler listed
}

func newHeldBed(t *testing.T) *heldBed {
	b := &heldBed{bed: newBed(t, 3)}
	for i := range b.holders {
		name := fmt.Sprint("m", i)
		b.scheduler.machines = append(b.scheduler.machines, scheduling.Machine{ID: fleet.MachineID(name), Zone: fleet.Zone(name), Agent: b.serve(name, &b.holders[i]), Ready: true})
	}
	for i := range b.configs {
		b.configs[i].Scheduler, b.configs[i].Lease = &b.scheduler, time.Second
	}
	b.start(0, 1, 2)
	b.hasPlaces("zone m0", "zone m1", "zone m2")
	return b
}

// serve returns a new address at which the machine answers.
func (b *heldBed) serve(name string, m *machine) string {
	mux := http.NewServeMux()
	l, err := kernel.Listen(b.host + ":0")
	require.NoError(b.t, err)
	api.RaiseLedgerFloor.Handle(mux, m.raise)
	api.HoldLedger.Handle(mux, func(ctx context.Context, req api.HoldRequest) (held api.Holding, err error) { // it keeps only the floor
		held.Floor, err = m.raise(ctx, req.History)
		return held, err
	})
	go rpc.Serve(b.t.Context(), l, b.credentials(pki.Agent, name), mux) //nolint:errcheck // it ends with the test
	return l.Addr().String()
}

// hasPlaces waits until the ledger has these, and no change is under way.
func (b *heldBed) hasPlaces(names ...place.Name) {
	b.t.Helper()
	require.EventuallyWithT(b.t, func(t *assert.CollectT) {
		p, _, err := get[places](b.t.Context(), b.stores[0], placesKey)
		require.NoError(t, err)
		require.ElementsMatch(t, names, slices.Collect(maps.Keys(p.Now)))
		require.Nil(t, p.Was)
	}, patience, 10*time.Millisecond)
}

// waitsFor waits until the first replica's status names these places.
func (b *heldBed) waitsFor(want Wait) {
	b.t.Helper()
	require.EventuallyWithT(b.t, func(t *assert.CollectT) {
		s, _ := b.stores[0].replica.status(b.t.Context(), rpc.None{})
		require.Equal(t, &want, s.Waits)
		require.Equal(t, want.String(), s.Why)
	}, patience, 10*time.Millisecond)
}

// open records an opening of "a", and gives up after the time.
func (b *heldBed) open(within time.Duration) error {
	ctx, cancel := context.WithTimeout(b.t.Context(), within)
	defer cancel()
	r, err := b.stores[0].Get(ctx, "a")
	if err == nil {
		r.Opened++
		_, err = b.stores[0].Put(ctx, r, nil)
	}
	return err
}

func (b *heldBed) rebuild(req RebuildRequest) error {
	p := b.configs[0].Peers
	remote := Remote{rpc.NewClient(b.credentials(pki.Admin, "ada"), pki.Operator), []string{p["op0"], p["op1"], p["op2"]}}
	_, err := remote.Rebuild(b.t.Context(), req)
	return err
}

// decide writes a record, and waits until every machine has heard of that.
func (b *heldBed) decide(name string) {
	version := b.put(0, name).Version
	for i := range b.holders {
		require.Eventually(b.t, func() bool { return b.holders[i].held().Revision >= int64(version) }, patience, 10*time.Millisecond)
	}
}

// goBack leaves every replica stopped, on a copy that has "a" and lacks "b".
func (b *heldBed) goBack() {
	b.decide("a")
	b.stop(0, 1, 2)
	restores := []func(){b.copyOf(0), b.copyOf(1), b.copyOf(2)}
	b.start(0, 1, 2)
	b.decide("b")
	b.stop(0, 1, 2)
	for _, restore := range restores {
		restore()
	}
}

func (b *heldBed) sendAway(away bool) {
	for i := range b.holders {
		b.holders[i].away.Store(away)
	}
}

func TestAnOldCopyStopsWithNoVolumeToShowIt(t *testing.T) {
	bubble.Parallel(t, testAnOldCopyStopsWithNoVolumeToShowIt)
}

func testAnOldCopyStopsWithNoVolumeToShowIt(t *testing.T) {
	b := newHeldBed(t)
	b.goBack()
	b.holders[0].away.Store(true)
	b.start(0, 1, 2)
	for i := range b.stores {
		b.says(i, "old copy")
	}
	b.sendAway(false)

	require.NoError(t, b.rebuild(RebuildRequest{Reason: "an old copy"}))
	b.whole()
	b.decide("c") // the floors from before are void
}

func TestAnOldCopyThatReachesNoMachineAnswersNothing(t *testing.T) {
	bubble.Parallel(t, testAnOldCopyThatReachesNoMachineAnswersNothing)
}

func testAnOldCopyThatReachesNoMachineAnswersNothing(t *testing.T) {
	b := newHeldBed(t)
	b.goBack()
	b.sendAway(true)
	b.start(0, 1, 2)
	b.waitsFor(Wait{Places: []place.Name{"zone m0", "zone m1", "zone m2"}, Starting: true})
	for i := range 20 { // it passes the revisions that it lost
		_, err := b.stores[0].PutRow(t.Context(), orchestrator.Row{Key: fmt.Sprint(i), Value: []byte("1")})
		require.NoError(t, err)
	}
	for what, call := range map[string]func(context.Context) error{
		"the read before a lease, a permit or a word to a keeper": b.stores[0].Sync,
		"a record's read":  func(ctx context.Context) error { _, err := b.stores[0].Get(ctx, "a"); return err },
		"a record's write": func(ctx context.Context) error { _, err := b.stores[0].Put(ctx, newRecord("c"), nil); return err },
	} {
		// Every try must fail. One that ends before its own commit can't say what it would have waited for.
		for wait := 300 * time.Millisecond; ; wait *= 2 {
			ctx, cancel := context.WithTimeout(t.Context(), wait)
			err := call(ctx)
			cancel()
			require.Error(t, err, what)
			if strings.Contains(err.Error(), "zone m0, zone m1, zone m2") {
				break
			}
			require.Less(t, wait, 4*time.Second, "%s: %v", what, err)
		}
	}
	require.Empty(t, b.stores[0].All())
	b.sendAway(false)
	b.says(0, "has written another since")
}

func TestRestartsARescueAndOneWrongMachineStopNoLedger(t *testing.T) {
	bubble.Parallel(t, testRestartsARescueAndOneWrongMachineStopNoLedger)
}

func testRestartsARescueAndOneWrongMachineStopNoLedger(t *testing.T) {
	b := newHeldBed(t)
	b.decide("a")
	b.holders[0].mu.Lock()
	b.holders[0].floor.Revision = 1 << 62
	b.holders[0].mu.Unlock()
	recovers := func() {
		r, err := b.stores[0].Get(t.Context(), "a")
		require.NoError(t, err)
		r.Generation++
		_, err = b.stores[0].Put(t.Context(), r, nil)
		require.NoError(t, err)
	}
	b.stop(0, 1, 2)
	b.start(0, 1, 2)
	recovers()
	b.decide("b")
	b.stop(0, 1, 2)
	_, err := Rescue(b.dirs(0, 1, 2), "")
	require.NoError(t, err)
	b.start(0, 1, 2)
	b.whole()
	recovers()
}
