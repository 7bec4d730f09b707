package fleet

import (
	"slices"
	"time"
)

// VerdictNumber is a verdict's place in the fleet's one sequence of them.
type VerdictNumber uint64

// PlaceVerdict is one write of the ledger that lists every place which is down now. It puts each will that covers
// that loss into effect, with no write of any cluster's record (rule 24).
type PlaceVerdict struct {
	Number VerdictNumber `json:"number"`
	At     time.Time     `json:"at"`
	// Down has the paths of the zones, racks and machines.
	Down []string `json:"down"`
}

// Takes reports whether a site is in any place that is down.
func (v PlaceVerdict) Takes(s Site) bool {
	places := s.Places()
	return slices.ContainsFunc(places[:], func(p Place) bool { return slices.Contains(v.Down, p.Path()) })
}

// After returns a stored record with the verdicts applied that it does not include yet, which must be in order. Nobody may
// read a record in any other way, and a swap must fail if a verdict has come since its read.
func (c Cluster) After(verdicts ...PlaceVerdict) Cluster {
	for _, v := range verdicts {
		if !c.Will.At(WillDrafted, WillMade) || v.Number <= c.Will.Heard {
			continue
		}
		c.Will = new(*c.Will)
		c.Will.Heard = v.Number
		if c.Will.At(WillMade) && c.WillStands() && !c.Pause.Active(v.At) && c.Will.Covers(v.Takes) {
			c.Will.Stage = WillInEffect
		}
	}
	return c
}
