package traffic

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/drill/history"
)

func TestRatesAddUpWithTheProbesAndKeepToTheCap(t *testing.T) {
	for clusters, total := range map[int]float64{1: 200, 120: 900, 4000: 30000} {
		probes, sum := 1/ProbeEvery(clusters).Seconds(), 0.0
		for _, rate := range Rates(total, clusters, 7) {
			require.LessOrEqual(t, rate+probes, maxClusterWrites)
			sum += rate + probes
		}
		require.InDelta(t, total, sum, 0.001)
	}
	rates := Rates(900, 120, 7)
	require.Equal(t, rates, Rates(900, 120, 7))
	require.NotEqual(t, rates, Rates(900, 120, 8))
	slices.Sort(rates)
	require.InDelta(t, 120, rates[119]/rates[0], 0.001)
}

func TestKeysAndSizesHaveTheirShares(t *testing.T) {
	const draws = 200_000
	r, keys, sizes := Random(1, "test"), map[int]float64{}, map[int]float64{}
	for range draws {
		keys[pickKey(r)]++
		sizes[pickSize(r)] += 1.0 / draws
	}
	require.InDelta(t, 1.99, keys[0]/keys[1], 0.1)
	require.InDeltaMapValues(t, map[int]float64{512: 0.6, 4096: 0.35, 32768: 0.05}, sizes, 0.01)
}

func TestAnyChangeToAValueShows(t *testing.T) {
	value := []byte(encode(42, smallValue))
	require.Len(t, value, smallValue)
	require.EqualValues(t, 42, decode(value))
	for i := range value {
		changed := slices.Clone(value)
		changed[i] ^= 1
		require.Equal(t, history.Garbled, decode(changed), i)
		require.Equal(t, history.Garbled, decode(value[:i]), i)
	}
}
