package room

import "cmp"

// Demand is some new members of one cluster. Each needs a machine of its own.
type Demand struct {
	Count int
	Each  Need
	// Barred reports whether the machine with that index has one of its members already.
	Barred func(int) bool
}

// Shortage is why some demands can't be met.
type Shortage struct {
	// Demand is the index of one that too few machines could take, or -1 if it is their sum that is too much.
	Demand int
	// Need is then that of one member and Have what the best machine that is too small can spare, or else both are sums.
	Need, Have Need
}

// Lack returns nil if the machines may have the bytes for all the demands. It does not count places.
func Lack(machines []Machine, demands []Demand, p Purpose) *Shortage {
	var need, have, largest Need
	for i, d := range demands {
		if best, short := d.nearestMiss(machines, p); short {
			return &Shortage{i, d.Each, best}
		}
		need, largest = need.Plus(d.Count, d.Each), largest.Plus(1, d.Each.Beyond(largest))
	}
	for _, m := range machines {
		if m.Disk.Size == 0 || m.Memory.Size == 0 {
			return nil
		}
		// Small members can each take a third of what the last one left.
		free, spare := Need{m.filled().Disk.Free, m.filled().Memory.Free}, m.Spare(p)
		have = have.Plus(1, spare).Plus(1, free.Beyond(spare.Plus(2, largest)))
	}
	if lacks := need.Beyond(have); lacks.Disk > 0 || lacks.Memory > 0 && p == Choice {
		return &Shortage{-1, need, have}
	}
	return nil
}

func (d Demand) nearestMiss(machines []Machine, p Purpose) (best Need, short bool) {
	fit, lacks := 0, func(have Need) int64 { return cmp.Or(d.Each.Beyond(have).Disk, d.Each.Beyond(have).Memory) }
	for i := 0; i < len(machines) && fit < d.Count; i++ {
		switch m := machines[i]; {
		case d.Barred != nil && d.Barred(i):
		case m.Fits(d.Each, p):
			fit++
		case !short || lacks(m.Spare(p)) < lacks(best):
			best, short = m.Spare(p), true
		}
	}
	return best, short && fit < d.Count
}
