package operator

import (
	"time"

	"requorum/internal/core/fleet"
)

// outage is the latest time in which no voter served. The agents time it, since the operators may have
// been down too.
func (h *hints) outage(c fleet.Cluster) fleet.Span {
	now, spans := time.Now(), make([]fleet.Span, 0, len(c.Members))
	for _, m := range c.Members {
		if m.Role != fleet.Voter {
			continue
		}
		seen := h.sightingAt(now, m.Machine, m.Volume)
		span := fleet.Span{From: seen.OutFrom.Time(), To: seen.OutTo.Time()}
		if seen.Overdue && seen.Serving {
			span = fleet.Span{From: now.Add(-seen.Age).UTC()}
		}
		spans = append(spans, span)
	}
	return fleet.CommonSpan(spans)
}
