package ledger

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger/restate"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestARebuildGivesWayToFresherDisksThatReturnDuringItsWait(t *testing.T) {
	bubble.Parallel(t, testARebuildGivesWayToFresherDisksThatReturnDuringItsWait)
}

func testARebuildGivesWayToFresherDisksThatReturnDuringItsWait(t *testing.T) {
	b, rebuild := rebuildable(t)
	b.stop(0)
	b.put(1, "missed-by-op0")
	b.stop(1, 2)
	surveying := &heldScheduler{asked: make(chan struct{}, 1), released: make(chan struct{})}
	b.configs[0].Scheduler = surveying
	b.start(0)
	req, first := RebuildRequest{Reason: "two disks seem lost", ConfirmedStopped: true}, make(chan error)
	go func() {
		_, err := rebuild(pki.Admin, req)
		first <- err
	}()
	<-surveying.asked
	b.start(1, 2)
	b.says(1, "a rebuild was begun")
	b.says(2, "a rebuild was begun")
	close(surveying.released)
	require.ErrorContains(t, <-first, "has come back with a fresher disk than op0")

	_, err := rebuild(pki.Admin, req)
	require.NoError(t, err)
	b.whole()
	b.holds("missed-by-op0")
}

// Replicas that are sealed never examine their disks, so nothing has marked the damaged one.
func TestARebuildPassesOverADamagedDiskThatWasNeverExamined(t *testing.T) {
	bubble.Parallel(t, testARebuildPassesOverADamagedDiskThatWasNeverExamined)
}

func testARebuildPassesOverADamagedDiskThatWasNeverExamined(t *testing.T) {
	b, rebuild := rebuildable(t)
	b.putMarked()
	b.stop(2, 1, 0)
	for _, path := range b.dirs(0, 1, 2) {
		m, err := directory(path).read()
		require.NoError(t, err)
		m.Seal = seal{1, "the ledger is an old copy"}
		require.NoError(t, directory(path).write(m))
	}
	b.alterRecord(0)
	b.alterRecord(1)
	b.start(0, 1, 2)
	require.Eventually(t, func() bool { return len(b.stores[2].replica.answers.all()) == 2 }, patience, 10*time.Millisecond)
	rebuilt, err := rebuild(pki.Admin, RebuildRequest{Reason: "an old copy", ConfirmedStopped: true})
	require.NoError(t, err)
	require.EqualValues(t, "op2", rebuilt.Operator)
	b.whole()
	b.holdsMarked()
}

// lateScheduler has a deletion on its way until calls are voided.
type lateScheduler struct {
	noVolumes
	voided, listedEarly atomic.Bool
}

func (l *lateScheduler) VoidCalls(context.Context) error {
	l.voided.Store(true)
	return nil
}

func (l *lateScheduler) Volumes(context.Context) ([]scheduling.Volume, error) {
	l.listedEarly.CompareAndSwap(false, !l.voided.Load())
	return nil, nil
}

func TestARebuildVoidsTheOldLedgersCallsBeforeItCountsOnAVolume(t *testing.T) {
	bubble.Parallel(t, testARebuildVoidsTheOldLedgersCallsBeforeItCountsOnAVolume)
}

func testARebuildVoidsTheOldLedgersCallsBeforeItCountsOnAVolume(t *testing.T) {
	b, scheduler := newBed(t, 1), new(lateScheduler)
	b.configs[0].Scheduler, b.configs[0].Lease = scheduler, time.Second
	b.wipe(0)
	b.start(0)
	b.rebuildAlone()
	require.True(t, scheduler.voided.Load())
	require.False(t, scheduler.listedEarly.Load())
}

func (b *bed) rebuildAlone() Rebuilt {
	remote := Remote{rpc.NewClient(b.credentials(pki.Admin, "ada"), pki.Operator), []string{b.configs[0].Peers["op0"]}}
	rebuilt, err := remote.Rebuild(b.t.Context(), RebuildRequest{Reason: "its disk burned"})
	require.NoError(b.t, err)
	require.True(b.t, b.stores[0].loaded(), "the next command would find no ledger")
	return rebuilt
}

// heldScheduler holds up a rebuild's survey until it is released.
type heldScheduler struct {
	noVolumes
	asked, released chan struct{}
}

func (h *heldScheduler) Volumes(ctx context.Context) ([]scheduling.Volume, error) {
	select {
	case h.asked <- struct{}{}:
	default:
	}
	select {
	case <-h.released:
	case <-ctx.Done():
	}
	return nil, ctx.Err()
}

// The floors are of a ledger that was rebuilt in this minute, or by a clock that was ahead.
func TestARebuildWithNoDiskBeginsAboveTheMachinesFloors(t *testing.T) {
	bubble.Parallel(t, testARebuildWithNoDiskBeginsAboveTheMachinesFloors)
}

func testARebuildWithNoDiskBeginsAboveTheMachinesFloors(t *testing.T) {
	b := newHeldBed(t)
	b.decide("a")
	b.stop(0, 1, 2)
	b.wipe(0, 1, 2)
	lost := generationAfter(0, time.Now().Add(time.Hour), 0)
	for i := range b.holders {
		b.holders[i].mu.Lock()
		b.holders[i].floor.Revision = int64(lost)*restate.VersionsPerGeneration + 8
		b.holders[i].mu.Unlock()
	}
	b.start(0, 1, 2)
	remote := Remote{rpc.NewClient(b.credentials(pki.Admin, "ada"), pki.Operator), []string{b.configs[0].Peers["op0"]}}
	rebuilt, err := remote.Rebuild(t.Context(), RebuildRequest{Reason: "lost again", ConfirmedStopped: true})
	require.NoError(t, err)
	require.Greater(t, rebuilt.Generation, lost)
	b.whole()
	b.decide("b")
}
