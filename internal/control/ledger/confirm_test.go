package ledger

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// machine stands for an agent.
type machine struct {
	away  atomic.Bool
	slow  atomic.Bool
	mu    sync.Mutex
	floor fleet.LedgerFloor
}

func (h *machine) raise(_ context.Context, history fleet.LedgerHistory) (fleet.LedgerFloor, error) {
	if h.away.Load() {
		return fleet.LedgerFloor{}, fleet.Refuse(fleet.Busy, "it is away")
	}
	if h.slow.Load() {
		time.Sleep(100 * time.Millisecond)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.floor = h.floor.Raise(history)
	return h.floor, nil
}

type listed struct {
	noVolumes
	machines []scheduling.Machine
}

func (l listed) Machines(context.Context) ([]scheduling.Machine, error) { return l.machines, nil }

// heldBed is a ledger whose floor three machines hold.
type heldBed struct {
	*bed
	holders [3]machine
}

func newHeldBed(t *testing.T) *heldBed {
	b, scheduler := &heldBed{bed: newBed(t, 3)}, listed{}
	for i := range b.holders {
		name, mux := fmt.Sprint("m", i), http.NewServeMux()
		l, err := net.Listen("tcp", b.host+":0")
		require.NoError(t, err)
		api.RaiseLedgerFloor.Handle(mux, b.holders[i].raise)
		go rpc.Serve(t.Context(), l, b.credentials(pki.Agent, name), mux) //nolint:errcheck // it ends with the test
		scheduler.machines = append(scheduler.machines, scheduling.Machine{ID: fleet.MachineID(name), Zone: fleet.Zone(name), Agent: l.Addr().String(), Ready: true})
	}
	for i := range b.configs {
		b.configs[i].Scheduler, b.configs[i].Lease = scheduler, time.Second
	}
	b.start(0, 1, 2)
	return b
}

// decide writes a record, and waits until every machine has heard of that.
func (b *heldBed) decide(name string) {
	version := b.put(0, name).Version
	for i := range b.holders {
		h := &b.holders[i]
		require.Eventually(b.t, func() bool {
			h.mu.Lock()
			defer h.mu.Unlock()
			return h.floor.Revision >= int64(version)
		}, patience, 10*time.Millisecond)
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
	t.Parallel()
	b := newHeldBed(t)
	b.goBack()
	b.holders[0].away.Store(true)
	b.start(0, 1, 2)
	for i := range b.stores {
		b.says(i, "old copy")
	}
	b.sendAway(false)

	p := b.configs[0].Peers
	remote := Remote{rpc.NewClient(b.credentials(pki.Admin, "ada"), pki.Operator), []string{p["op0"], p["op1"], p["op2"]}}
	_, err := remote.Rebuild(t.Context(), RebuildRequest{Reason: "an old copy"})
	require.NoError(t, err)
	b.whole()
	b.decide("c") // the floors from before are void
}

func TestAnOldCopyThatReachesNoMachineDecidesNothingForGood(t *testing.T) {
	t.Parallel()
	b := newHeldBed(t)
	b.goBack()
	b.sendAway(true)
	b.start(0, 1, 2)
	for i := range 20 { // it passes the revisions that it lost
		b.put(0, fmt.Sprint("new-", i))
	}
	for _, decide := range []func(*Record){
		func(r *Record) { r.Generation++ },
		func(r *Record) { r.Mirrors = []fleet.Mirror{{ID: "m", State: fleet.Released}} },
	} {
		r, err := b.stores[0].Get(t.Context(), "a")
		require.NoError(t, err)
		decide(&r)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err = b.stores[0].Put(ctx, r, nil)
		cancel()
		require.ErrorContains(t, err, "too few machines have answered")
	}
	b.sendAway(false)
	b.says(0, "has written another since")
}

func TestALedgerThatMayBeAnOldCopyHasNoMirrorDeleted(t *testing.T) {
	t.Parallel()
	b := newHeldBed(t)
	b.decide("a")
	b.stop(0, 1, 2)
	b.sendAway(true)
	b.start(0, 1, 2)
	b.ready(0)
	unwanted := func() bool {
		unrecorded := mirror.Ref{ID: "m", Of: fleet.Identity{UID: "uid-a", Volume: "a.1"}}
		return b.stores[0].JudgeMirror(func(fleet.ClusterUID) fleet.Floors { return nil }, "m0", unrecorded).Unwanted
	}
	require.False(t, unwanted())
	b.sendAway(false)
	require.Eventually(t, unwanted, patience, 10*time.Millisecond)
}

func TestRestartsARescueAndOneWrongMachineStopNoLedger(t *testing.T) {
	t.Parallel()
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
