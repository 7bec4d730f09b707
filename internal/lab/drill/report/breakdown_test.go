package report

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill/hostmeter"
)

const milli = Seconds(time.Millisecond)

// recovered is a cluster whose verdict came after 150 ms, and whose opening took the given time in the ledger.
func recovered(by fleet.OperatorID, opening Seconds) Cluster {
	c := lost(260*milli + opening)
	c.Recovery = &Recovery{By: by, Path: "hot", Ends: map[fleet.Stage]Seconds{
		fleet.StageVerdict: 150 * milli, fleet.StageStarted: 250 * milli, fleet.StageOpened: 250*milli + opening,
		fleet.StageServing: 300*milli + opening, // the operator heard of it after the client did
	}}
	return c
}

// meter is a host of one core that computes for the given share of the time until 400 ms, and is then idle.
func meter(host string, began time.Time, busy float64) (samples []hostmeter.Sample) {
	for at := -time.Second; at < 5*time.Second; at += hostmeter.Every {
		worked := busy * min(max(at, 0), 400*time.Millisecond).Seconds()
		samples = append(samples, hostmeter.Sample{Host: host, At: began.Add(at), Computing: worked, Idle: 1 + at.Seconds() - worked, Sent: uint64(1000 + at.Milliseconds())})
	}
	return samples
}

func TestTheShardsTogetherSayWhereTheTimeWent(t *testing.T) {
	began := time.Unix(1e9, 0).UTC()
	shards := []*Report{run(0), run(1)}
	for i := range 18 {
		shards[0].Clusters = append(shards[0].Clusters, recovered(fleet.OperatorID(fmt.Sprint("op", i%2)), 40*milli))
	}
	slow, stalled := recovered("op1", 340*milli), recovered("op1", 40*milli)
	stalled.Outages, stalled.Writable = append(stalled.Outages, Span{9 * second, 9*second + 900*milli}), stalled.Writable+900*milli
	shards[1].Clusters = []Cluster{slow, stalled}
	for i, s := range shards {
		s.Started, s.Hardware = began, Hardware{SuspectAfter: 150 * milli, RoundTrip: 2 * milli, Sync: milli}
		s.AddMeter(meter(fmt.Sprint("client", i), began, 0.1))
		s.AddMeter(meter("shared", began, 0.5))
		s.Summarize()
		text, err := json.Marshal(s)
		require.NoError(t, err)
		shards[i] = new(Report)
		require.NoError(t, json.Unmarshal(text, shards[i]))
	}
	r, err := Merge(shards)
	require.NoError(t, err)

	b := r.Summary.OfLost
	require.Equal(t, []Seconds{1200 * milli, 600 * milli, 900 * milli}, []Seconds{b.Writable.Max, b.FirstOutage.Max, b.LaterWaits.Max})
	require.Zero(t, b.LaterWaits.P50)
	require.Equal(t, 157*milli, b.Limit.Least)
	require.Contains(t, b.Phases, Phase{Stage: fleet.StageOpened, Clusters: 20, Half: 290 * milli, Most: 290 * milli, Last: 590 * milli, Typical: 40 * milli, Slowest: 340 * milli})
	require.Len(t, r.Summary.Hosts.Hosts, 3, "two shards on one host count it once")
	require.InDelta(t, 0.5, r.Summary.Hosts.Hosts[0].Computing, 0.01)
	require.InDelta(t, 1000, r.Summary.Hosts.Hosts[0].PacketsPerSecond, 1)
	require.Len(t, r.Meters[0], 2)

	var text strings.Builder
	r.Text(&text)
	for _, line := range []string{
		"157 = a wait of 150 + 3 x 2.0 for round trips + 1 x 1.0 for syncs",
		"HOSTS, until the 90% at 300 ms",
		"The first 90% that lost quorum waited for: the verdict 50%, members and keepers 37%, the ledger 13%.",
		"The last 2 that lost quorum lost their extra time in: later waits 75%, opened 25%.",
		"100% of them were recovered by op1, against 50% of the others.",
	} {
		require.Contains(t, text.String(), line)
	}
}

func TestAClusterThatNeverCameBackHasNoLaterWaitsAndSpoilsNoShare(t *testing.T) {
	r := run(0, lost(Never))
	for range 9 {
		r.Clusters = append(r.Clusters, recovered("op0", 40*milli))
	}
	r.Summarize()
	b := r.Summary.OfLost
	require.Equal(t, []Seconds{Never, Never, 0}, []Seconds{b.Writable.Max, b.FirstOutage.Max, b.LaterWaits.Max})
	require.Equal(t, 1, b.Tail.Never)
	require.Empty(t, b.Tail.Excess)
	require.Zero(t, b.Limit, "the hardware was not measured")
	_, err := json.Marshal(r)
	require.NoError(t, err)
}

func TestWithNoVerdictTheLimitIsEtcdsTimeOut(t *testing.T) {
	c := recovered("op0", 40*milli)
	delete(c.Recovery.Ends, fleet.StageVerdict)
	r := run(0, c)
	r.Hardware = Hardware{SuspectAfter: 150 * milli, RoundTrip: milli, Sync: milli}
	r.Summarize()
	require.Equal(t, 1004*milli, r.Summary.OfLost.Limit.Least)
}

func TestTheWaitsOfAStarvedClientAreShownApartAndStillCount(t *testing.T) {
	stalled := recovered("op0", 40*milli)
	stalled.Outages, stalled.Writable = append(stalled.Outages, Span{9 * second, 9*second + 900*milli}), stalled.Writable+900*milli
	stalled.ClientWaits = 700 * milli
	r := run(0, stalled, recovered("op0", 40*milli))
	r.Summarize()
	var text strings.Builder
	r.Text(&text)
	require.Regexp(t, `of a starved client's host +\S+ +700 `, text.String())
	require.Regexp(t, `in all, without those +300 +500 `, text.String())
	require.Equal(t, 1200*milli, r.Summary.Writable.P99)
}
