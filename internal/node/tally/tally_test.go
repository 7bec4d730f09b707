package tally

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/activity"
)

const ms = time.Millisecond

func TestACounterHasNewsOnlyAfterWork(t *testing.T) {
	var c Counter
	idle, seen := c.ReadAfter(0)
	require.Nil(t, idle)
	c.AddCall(Call{Writes: true, Took: 3 * ms, Queued: ms})
	c.AddCall(Call{Writes: true})
	c.AddCall(Call{Failed: true})
	c.AddCall(Call{Took: ms})
	first, seen := c.ReadAfter(seen)
	require.Equal(t, activity.Counts{Reads: 1, Writes: 2, Failed: 1}, first.Counts)
	require.Equal(t, activity.Split{Queue: ms, Peers: 2 * ms}, first.Split())
	idle, seen = c.ReadAfter(seen)
	require.Nil(t, idle)
	c.AddMirrored(ms)
	second, _ := c.ReadAfter(seen)
	require.Equal(t, first.Began, second.Began)
}

func TestAnEntryWaitsForHalfOfTheSaveThatItArrivedIn(t *testing.T) {
	var c Counter
	save := func(from time.Duration, leads bool) {
		began := time.Unix(1, 0).Add(from)
		c.AddSave(Save{Entries: 2, Leads: leads, Began: began, Synced: began.Add(4 * ms), Ended: began.Add(6 * ms)})
	}
	save(0, false)
	save(6*ms, true)
	save(100*ms, false)
	r, _ := c.ReadAfter(0)
	require.Equal(t, activity.Saves{Entries: 2, Disk: 12 * ms, Mirror: 6 * ms}, r.Led)
	require.Equal(t, activity.Saves{Entries: 6, Disk: 28 * ms, Mirror: 14 * ms}, r.Saved)
}

// BenchmarkACall is all that counting adds to a call's path.
func BenchmarkACall(b *testing.B) {
	var c Counter
	for start := time.Now(); b.Loop(); {
		arrived, begun := time.Since(start), time.Since(start)
		c.AddCall(Call{Writes: true, Took: time.Since(start) - arrived, Queued: begun - arrived})
	}
}
