package review

import (
	"cmp"
	"slices"
	"time"
)

// IncidentGap is how long no cluster must be down for the next outage to begin another incident.
const IncidentGap = 5 * time.Minute

// Incident is outages that came close together.
type Incident struct {
	From time.Time `json:"from"`
	// To is zero while a cluster is still down.
	To time.Time `json:"to,omitzero"`
	// Peak is the most clusters that were down at once.
	Peak int `json:"peak"`
	// Outages are in order of length, from the longest.
	Outages []Outage `json:"outages"`
}

// Incidents groups the outages whose times are on record, from the latest.
func Incidents(outages []Outage, now time.Time) (incidents []Incident) {
	outages = slices.DeleteFunc(slices.Clone(outages), func(o Outage) bool { return o.DownAt.IsZero() || o.UpAt.IsZero() && !o.Ongoing })
	slices.SortFunc(outages, func(a, b Outage) int { return cmp.Or(a.DownAt.Compare(b.DownAt), cmp.Compare(a.Cluster, b.Cluster)) })
	end := func(o Outage) time.Time { return cmp.Or(o.UpAt, now) }
	var down []Outage
	for _, o := range outages {
		if len(incidents) == 0 || o.DownAt.Sub(incidents[len(incidents)-1].To) > IncidentGap {
			incidents = append(incidents, Incident{From: o.DownAt})
		}
		down = append(slices.DeleteFunc(down, func(earlier Outage) bool { return !end(earlier).After(o.DownAt) }), o)
		i := &incidents[len(incidents)-1]
		i.Outages, i.Peak = append(i.Outages, o), max(i.Peak, len(down))
		if end(o).After(i.To) {
			i.To = end(o)
		}
	}
	for n, i := range incidents {
		slices.SortStableFunc(i.Outages, func(a, b Outage) int { return cmp.Compare(end(b).Sub(b.DownAt), end(a).Sub(a.DownAt)) })
		if slices.ContainsFunc(i.Outages, func(o Outage) bool { return o.Ongoing }) {
			incidents[n].To = time.Time{}
		}
	}
	slices.Reverse(incidents)
	return incidents
}
