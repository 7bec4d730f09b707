package intake

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// bulkLoad has puts of 1 MB, and an archive that takes up to eight of them at a time.
type bulkLoad struct {
	Lead
	now, stepEnds            time.Duration
	last, archiving, reached fleet.Index
}

// run offers a put every so often, while each step of the archive takes that long. It returns the puts a second, the
// longest backlog in puts, and the longest time for which no put passed.
func (b *bulkLoad) run(length, every, step time.Duration) (rate float64, backlog int, stall time.Duration) {
	first, passed := b.last, b.now
	for end := b.now + length; b.now < end; b.now += ms {
		if b.now-passed >= every && b.Pass(1e6, b.now) == 0 {
			b.Saved(1e6)
			if b.last++; b.last%4 == 0 {
				b.Mark(b.last)
			}
			passed = b.now
		}
		if b.now >= b.stepEnds {
			b.reached = b.archiving
			b.Archived(b.reached, b.now)
			if b.archiving = min(b.last/4*4, b.reached+8); b.archiving > b.reached {
				b.stepEnds = b.now + step
			}
		}
		backlog, stall = max(backlog, int(b.last-b.reached)), max(stall, b.now-passed)
	}
	return float64(b.last-first) / length.Seconds(), backlog, stall
}

func TestALogStaysCloseToItsArchiveHoweverFastItIsWritten(t *testing.T) {
	for _, every := range []time.Duration{ms, 5 * ms, 20 * ms} {
		var b bulkLoad
		b.run(5*time.Second, every, 100*ms)
		rate, backlog, _ := b.run(10*time.Second, every, 100*ms)
		require.LessOrEqual(t, backlog, MostLead/1_000_000+1, every)
		require.GreaterOrEqual(t, rate, min(60, 0.99/every.Seconds()), "three quarters of the archive's pace, or nearly all that is offered")
	}
}

func TestAWriterThatTheArchiveKeepsUpWithIsNeverHeld(t *testing.T) {
	_, _, stall := new(bulkLoad).run(10*time.Second, 20*ms, 40*ms)
	require.LessOrEqual(t, stall, 20*ms)
}

func TestAStoreThatIsAwayHoldsAWriterOnlyBriefly(t *testing.T) {
	var b bulkLoad
	b.run(2*time.Second, 10*ms, 50*ms)
	rate, _, stall := b.run(20*time.Second, 10*ms, 20*time.Second)
	require.Greater(t, rate, 95.0)
	require.LessOrEqual(t, stall, LeadPatience)

	rate, _, stall = b.run(10*time.Second, 10*ms, 50*ms)
	require.Greater(t, rate, 70.0, "it goes on while the archive catches up")
	require.LessOrEqual(t, stall, 100*ms)
	b.run(30*time.Second, 10*ms, 50*ms)
	_, backlog, _ := b.run(time.Second, 10*ms, 50*ms)
	require.LessOrEqual(t, backlog, MostLead/1_000_000+1)
}

func TestALogThatNobodyArchivesIsNeverHeldAndTakesBoundedMemory(t *testing.T) {
	var l Lead
	for index := range fleet.Index(3 * mostMarks) {
		require.Zero(t, l.Pass(4<<20, time.Duration(index)))
		l.Saved(4 << 20)
		l.Mark(index)
	}
	require.Len(t, l.marks, mostMarks)
}

func TestWritesThatWereLostOnTheirWayAreForgotten(t *testing.T) {
	var b bulkLoad
	b.run(time.Second, 20*ms, 40*ms)
	for range 100 {
		b.Pass(1e6, b.now)
	}
	b.run(2*time.Second, 20*ms, 40*ms)
	_, _, stall := b.run(time.Second, 20*ms, 40*ms)
	require.LessOrEqual(t, stall, 20*ms)
}
