package detect

import (
	"cmp"
	"time"

	"requorum/internal/core/fleet"
)

// Outage is the latest time in which no voter served. The agents time it, since the operators may have
// been down too. It has only an end if the record has the cluster down, and every agent that is heard has started since.
func Outage(c fleet.Cluster, now time.Time, sight Sight) fleet.Span {
	spans := make([]fleet.Span, 0, len(c.Members))
	var found []time.Time
	unheard := 0
	heard, sawBeginning, firstServed := false, false, now.UTC()
	for _, m := range c.Members {
		if m.Role != fleet.Voter {
			continue
		}
		seen := sight(m.Machine, m.Volume)
		if !seen.Serving && seen.OutFrom == 0 && seen.OutTo == 0 {
			unheard++
		}
		span := fleet.Span{From: seen.OutFrom.Time(), To: seen.OutTo.Time()}
		if seen.State >= Suspect && seen.Serving {
			span = fleet.Span{From: now.Add(seen.Outlived - seen.Age).UTC()}
		} else if seen.Known && seen.State < Suspect {
			heard, sawBeginning = true, sawBeginning || !span.From.IsZero()
			if !span.To.IsZero() && span.To.Before(firstServed) {
				firstServed = span.To
			}
		}
		if seen.Found && !span.To.IsZero() {
			found = append(found, span.To)
		} else {
			spans = append(spans, span)
		}
	}
	common := fleet.CommonSpan(spans, found)
	if n := len(c.Openings); n > 0 { // the cluster had other voters before, which may have served
		common = common.Since(c.Openings[n-1].At)
	}
	if common.To.IsZero() && !c.DownSince.IsZero() && heard && !sawBeginning {
		return fleet.Span{To: firstServed}
	}
	// Voters of which nothing is known could have served without the others, if they are a majority.
	common.StartUnknown = common.To.IsZero() && c.Opened != 0 && unheard >= fleet.Majority(len(spans)+len(found))
	return common
}

// BeganByVerdict dates an outage that a verdict has only just shown. The reports may still have every voter serving then,
// so it goes by when the voters that are down were last heard, unless the reports show an earlier start.
func BeganByVerdict(c fleet.Cluster, now time.Time, sight Sight, down func(fleet.MachineID) bool) time.Time {
	var fell time.Time
	for _, m := range c.Members {
		if m.Role != fleet.Voter || !down(m.Machine) {
			continue
		}
		seen := sight(m.Machine, m.Volume)
		if heard := now.Add(seen.Outlived - seen.Age); heard.After(fell) {
			fell = heard
		}
	}
	return Outage(c, now, sight).Began(cmp.Or(fell, now))
}
