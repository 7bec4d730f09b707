package fleet

import (
	"slices"
	"time"
)

// VerdictNumber is the ledger's revision at which a verdict was written. The versions of records are revisions too, so a
// record includes exactly the verdicts whose numbers are not above its version.
type VerdictNumber int64

// PlaceVerdict is one write of the ledger that lists every place which is down now. It puts each will that covers
// that loss into effect, with no write of any cluster's record (rule 24).
type PlaceVerdict struct {
	Number VerdictNumber `json:"number,omitzero"`
	At     time.Time     `json:"at"`
	// Down has the paths of the zones, racks and machines.
	Down []string `json:"down"`
}

// Takes reports whether a site is in any place that is down.
func (v PlaceVerdict) Takes(s Site) bool {
	for _, place := range s.Places() {
		if slices.Contains(v.Down, place.Path()) {
			return true
		}
	}
	return false
}

// Invokes reports whether the verdict would put a record's will in effect.
func (v PlaceVerdict) Invokes(c *Cluster) bool {
	return c.Will.At(WillMade) && c.Will.Covers(v.Takes) && c.WillStands() && !c.Pause.Active(v.At)
}

// After applies the verdicts, which must be in order, to a record that was stored at a version. Nobody may read a record in
// any other way. A verdict that changes the record becomes its version, so that a swap from an earlier read fails.
func (c Cluster) After(version VerdictNumber, verdicts ...PlaceVerdict) (Cluster, VerdictNumber) {
	for _, v := range verdicts {
		if v.Number > version && v.Invokes(&c) {
			c.StageWill(WillInEffect)
			version = v.Number
		}
	}
	return c, version
}
