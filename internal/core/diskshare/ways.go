package diskshare

import "time"

// Some disks have one cap for reads and writes together, and others a cap for each. A machine that sends one copy and receives
// another can then do twice as much. Nobody tells it which kind it has, so it keeps a gauge for each cap, and obeys both.

// Way is the direction of a user's work.
type Way int

const (
	// Writes is also the way of a user that does both, such as a compaction.
	Writes Way = iota
	Reads
	// Ways is their number.
	Ways
)

// A jam is put down to the busier way alone if that has reached nearlyAll of what the disk does in one way.
const nearlyAll = 0.75

// Gauges learn both of a disk's caps. Their zero value knows nothing, and they hold no pointers.
type Gauges struct{ eachWay, together Gauge }

// After returns the gauges at the end of a period. done is what each way did in it, and rates is what each has lately taken.
func (g Gauges) After(now time.Duration, p Period, done [Ways]Cost, rates [Ways]Rate) Gauges {
	busier, other := Writes, Reads
	if rates[Reads] > rates[Writes] {
		busier, other = Reads, Writes
	}
	alone := rates[other] < heavy || float64(rates[busier]) >= nearlyAll*float64(g.eachWay.Disk(now).Capacity)
	one, both := p, p
	one.Done, one.Stalled = done[busier], p.Stalled && alone
	both.Done, both.Stalled, both.together = done[Writes]+done[Reads], p.Stalled && !alone, true
	return Gauges{g.eachWay.After(now, one), g.together.After(now, both)}
}

// Divide returns the shares of each way's users.
func (g Gauges) Divide(now time.Duration, uses []Use) (shares [Ways]Shares) {
	eachWay, together := g.eachWay.Disk(now), g.together.Disk(now)
	if eachWay.Limit == 0 && together.Limit > 0 { // one way must not take all of that when the other ends
		eachWay.Limit = min(together.Limit, Rate(used*float64(eachWay.Capacity)))
	}
	ofBoth := Divide(together, uses)
	for way := range Ways {
		var own []Use
		for _, u := range uses {
			if u.Way == way {
				own = append(own, u)
			}
		}
		for class, share := range Divide(eachWay, own) {
			shares[way][class] = Least(share, ofBoth[class])
		}
	}
	return shares
}
