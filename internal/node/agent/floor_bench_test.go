package agent_test

import (
	"slices"
	"testing"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// BenchmarkFloorAge measures rule 7's window at 7.5 writes a second: the time from a write's
// acknowledgement until an operator, and another agent, holds a floor that covers it.
func BenchmarkFloorAge(b *testing.B) {
	const period, window = time.Second * 2 / 15, 20 * time.Second
	w := newSerialWorld(b)
	first, second := w.newMachine(), w.newMachine()
	w.eachOperator(func(o *operator) { o.sharers["uid-shop"] = []string{first.Listen} })
	c, fellow := first.create("shop"), second.attachAs(identity("shop", 2, 1))
	fellow.resume(fellow.firstRewrite())
	holders := map[string]func() fleet.Revision{
		"operator": func() fleet.Revision { return w.operators[0].hint(c.id.Volume).Floor.Revision },
		"agent": func() fleet.Revision {
			return must(second, api.LookVolume, c.ref()).Floors[fleet.FloorKey(c.id.Member)].Revision
		},
	}
	w.eventually("the floors are shared", func() bool { return holders["agent"]() > 0 })
	client, base := c.client(), fleet.Revision(len(c.written)+1)
	defer client.Close()
	var acked []time.Time
	ages := map[string][]time.Duration{}
	for b.Loop() {
		for began := time.Now(); time.Since(began) < window; time.Sleep(poll) {
			if (len(acked) == 0 || time.Since(acked[len(acked)-1]) > period-poll) && c.put(client) {
				acked = append(acked, time.Now())
			}
			for holder, floor := range holders {
				for covered := min(int(floor()-base), len(acked)); len(ages[holder]) < covered; {
					ages[holder] = append(ages[holder], time.Since(acked[len(ages[holder])]))
				}
			}
		}
	}
	for holder, all := range ages {
		slices.Sort(all)
		b.ReportMetric(all[len(all)/2].Seconds(), holder+"-p50-s")
		b.ReportMetric(all[len(all)-1].Seconds(), holder+"-max-s")
	}
}
