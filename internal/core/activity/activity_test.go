package activity

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAQuantileIsWithinOneBucketOfTheTruth(t *testing.T) {
	var h Histogram
	require.Zero(t, h.Quantile(0.99))
	for i := range 1000 {
		h.Add(time.Duration(i+1) * 100 * time.Microsecond)
	}
	require.InEpsilon(t, 50*time.Millisecond, h.Quantile(0.5), 0.05)
	require.InEpsilon(t, 99*time.Millisecond, h.Quantile(0.99), 0.42)
	require.Equal(t, 50050*time.Microsecond, h.Mean())
	h.Add(time.Hour)
	require.Equal(t, Bounds[len(Bounds)-1], h.Quantile(1))
}

func TestAReadingSurvivesTheWire(t *testing.T) {
	sent := Reading{Run: Run{UID: "u", Began: 7}, Cluster: "shop", Tally: Tally{Counts: Counts{Writes: 2}}}
	sent.WriteTimes.Add(time.Hour)
	sent.WriteTimes.Add(time.Millisecond)
	text, err := json.Marshal(sent)
	require.NoError(t, err)
	var got Reading
	require.NoError(t, json.Unmarshal(text, &got))
	require.Equal(t, sent, got)
	require.Error(t, new(Histogram).UnmarshalText([]byte("gA")))
}

func TestTheSplitAddsUpToTheMean(t *testing.T) {
	const ms = time.Millisecond
	var tally Tally
	tally.WriteTimes.Add(8 * ms)
	tally.WriteTimes.Add(12 * ms)
	tally.Queued, tally.Led = 2*ms, Saves{Entries: 4, Disk: 12 * ms, Mirror: 8 * ms}
	require.Equal(t, Split{Queue: ms, Disk: 3 * ms, Mirror: 2 * ms, Peers: 4 * ms}, tally.Split())
	tally.Led.Disk = time.Second // entries that were no tenant's writes
	require.Equal(t, Split{Queue: ms, Disk: 9 * ms}, tally.Split())
}

func TestAPaceFollowsTheLastSeconds(t *testing.T) {
	var p Pace
	at := func(second int) time.Time { return time.Unix(int64(1000+second), 0) }
	require.Zero(t, p.See(0, at(0)))
	for second := 1; second <= 20; second++ {
		require.EqualValues(t, 100, p.See(int64(100*second), at(second)))
	}
	for second := 21; second < 30; second++ {
		p.See(2000, at(second))
	}
	require.Zero(t, p.See(2000, at(30)), "it has stalled")
	require.Zero(t, p.See(10, at(31)), "it has begun again")
	require.EqualValues(t, 50, p.See(60, at(32)))
}
