package ledger

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
)

// roundTrip is the slowest tenth's on a site of starved VMs.
const roundTrip = 14 * time.Millisecond

// newDistantBed puts every replica and holder a roundTrip away. It returns each replica's delay.
func newDistantBed(t *testing.T) (*heldBed, *[3]atomic.Int64) {
	b, delays := newWillsBed(t), new([3]atomic.Int64)
	b.stop(0, 1, 2)
	for i := range delays {
		delays[i].Store(int64(roundTrip / 2))
		b.behind(i, &delays[i])
	}
	b.ready(0, 1, 2)
	b.decide("second")
	for i := range b.holders {
		b.holders[i].takes.Store(int64(roundTrip))
	}
	return b, delays
}

// untilInEffect returns how long a replica's cache takes to show that of a will.
func (b *heldBed) untilInEffect(replica int, name fleet.ClusterName) time.Duration {
	began := time.Now()
	require.Eventually(b.t, func() bool { r, _ := b.stores[replica].Peek(name); return r.Will.Unsettled() }, patience, time.Millisecond)
	return time.Since(began)
}

func TestTheLastPieceOfAZoneDoesNotWaitForEachEarlierOne(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		const pieces = 6
		b, _ := newDistantBed(t)
		for i := range pieces {
			b.putWilled(fmt.Sprint("c", i), fleet.Zone(fmt.Sprint("z", i)))
		}
		var down []string
		var giving sync.WaitGroup
		for i := range pieces {
			time.Sleep(roundTrip / 2)
			down = append(slices.Clip(down), fmt.Sprint("zone/z", i))
			for _, s := range b.stores {
				fallen := down
				giving.Go(func() { _, _ = s.GiveVerdict(t.Context(), fallen) }) // the records show whether it worked
			}
		}
		// A write and a call to the holders may each be under way, and then the piece needs its own.
		require.Less(t, b.untilInEffect(1, fleet.ClusterName(fmt.Sprint("c", pieces-1))), 7*roundTrip)
		giving.Wait()
		for i := range pieces {
			require.Equal(t, fleet.WillInEffect, b.stageOf(fleet.ClusterName(fmt.Sprint("c", i))))
		}
	})
}

func TestTwoReplicasThatCampaignTogetherLoseNoRound(t *testing.T) {
	t.Parallel()
	for _, late := range []int{0, 1} {
		t.Run(fmt.Sprint("survivor ", late, " is late"), bubble.Subtest(func(t *testing.T) {
			b, delays := newDistantBed(t)
			b.putWilled("a", "z0")
			dead := b.leader()
			left := slices.Delete(b.all(), dead, dead+1)
			delays[dead].Store(int64(patience))
			defer delays[dead].Store(0)
			time.Sleep(fleet.DefaultSuspectAfter)
			for _, i := range []int{left[1-late], left[late]} {
				time.Sleep(10 * time.Millisecond) // which makes up for the difference of their ranks
				go b.stores[i].ReplaceLeader(t.Context(), func(id fleet.OperatorID) bool { return id == b.stores[dead].replica.self })
				go b.stores[i].GiveVerdict(t.Context(), []string{"zone/z0"}) //nolint:errcheck // the record shows whether it worked
			}
			require.Less(t, b.untilInEffect(left[0], "a"), 10*roundTrip, "a split vote that is waited out takes 15 in all")
		}))
	}
}

func TestAVerdictKeepsThoseThatTheCacheHasYetToApply(t *testing.T) {
	c, r := newCache(), willed("a", "z0")
	c.records["a"] = &r
	committed := slices.Repeat(placeVerdicts{{Down: []string{"zone/z1"}}}, pruneAt+1)
	for i := range committed {
		committed[i].Number = fleet.VerdictNumber(i + 1)
	}
	c.verdicts = committed[:pruneAt]
	txn, err := c.verdictWrite(committed, fleet.PlaceVerdict{Down: []string{"zone/z0"}})
	require.NoError(t, err)
	written, err := valueOf[placeVerdicts](&mvccpb.KeyValue{Value: txn.Success[0].GetRequestPut().Value})
	require.NoError(t, err)
	require.Equal(t, placeVerdicts{committed[pruneAt], {Down: []string{"zone/z0"}}}, written)

	committed[pruneAt].Down = []string{"zone/z0"}
	txn, err = c.verdictWrite(committed, fleet.PlaceVerdict{Down: []string{"zone/z0"}})
	require.NoError(t, err)
	require.Nil(t, txn, "the one that is on its way does the same")
}
