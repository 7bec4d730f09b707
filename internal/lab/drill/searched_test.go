package drill

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/drill/history"
)

// writableAfter judges a sharded run in which only the probe at 1.5 s is slow. The fault is at zero.
func writableAfter(wait time.Duration, lostQuorum bool) time.Duration {
	d := &Drill{options: Options{Shards: 2}, scenario: Scenario{Steady: DefaultSteady}}
	c := &cluster{hit: true, lostQuorum: lostQuorum, fault: history.Window{To: outsideMargin}}
	for start := time.Duration(0); start < 2*DefaultSteady; start += 100 * time.Millisecond {
		probe := history.Op{Kind: history.Probe, Answered: true, Start: start, End: start + time.Millisecond}
		if start == 1500*time.Millisecond {
			probe.End = start + wait
		}
		c.probes = append(c.probes, probe)
	}
	return time.Duration(d.result(c, &history.History{}).Writable)
}

func TestAClusterWithNoOutageIsNotChargedForItsSlowestProbe(t *testing.T) {
	require.LessOrEqual(t, writableAfter(20*time.Millisecond, false), outsideSkew+time.Millisecond)
	require.GreaterOrEqual(t, writableAfter(700*time.Millisecond, false), 700*time.Millisecond)
	require.Equal(t, 1520*time.Millisecond, writableAfter(20*time.Millisecond, true))
}
