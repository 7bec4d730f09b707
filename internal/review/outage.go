package review

import (
	"cmp"
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
)

// Outage is one loss of quorum that closed a generation, as the tenant would want it told.
type Outage struct {
	Cluster fleet.ClusterName `json:"cluster"`
	// From is the generation that was lost. To is the one decided last, or zero if none has been.
	From fleet.Generation `json:"from"`
	To   fleet.Generation `json:"to"`
	// DownAt is when the operator saw no quorum, and UpAt is when the gates opened again. Each is
	// zero if the ledger does not have it; Seconds is the time between them if it has both.
	DownAt  time.Time `json:"downAt,omitzero"`
	UpAt    time.Time `json:"upAt,omitzero"`
	Seconds float64   `json:"seconds,omitempty"`
	Ongoing bool      `json:"ongoing"`
	// Source or Backup is what it was rebuilt from.
	Source fleet.VolumeID `json:"source,omitempty"`
	Backup *fleet.Backup  `json:"backup,omitempty"`
	// Override is nil if no acknowledged write was lost. It has the loss, and who approved it.
	Override *fleet.Override `json:"override,omitempty"`
}

// Outages lists a cluster's outages from the oldest. Generations that never opened belong to the
// outage that they tried to end.
func Outages(h api.History) []Outage {
	var outages []Outage
	record := h.Record
	since := func(opened fleet.Generation) *Outage {
		if len(outages) == 0 || outages[len(outages)-1].From != opened {
			ongoing := opened >= record.Opened
			outages = append(outages, Outage{Cluster: record.Spec.Name, From: opened, Ongoing: ongoing})
		}
		return &outages[len(outages)-1]
	}
	for _, c := range h.Certificates {
		if c.Case.Opened == 0 {
			continue
		}
		o := since(c.Case.Opened)
		o.DownAt = cmp.Or(o.DownAt, c.DownSince, c.At)
		o.To, o.Source, o.Backup, o.Override = c.Generation, c.Origin.Source, c.Origin.Backup, cmp.Or(c.Override, o.Override)
		for _, opened := range record.Openings {
			if opened.Generation == c.Generation {
				o.UpAt, o.Seconds = opened.At, opened.At.Sub(o.DownAt).Seconds()
			}
		}
	}
	if record.Opened != 0 && (record.Phase != fleet.Open || record.Blocked != nil) && (len(outages) == 0 || outages[len(outages)-1].From <= record.Opened) {
		since(record.Opened)
	}
	return outages
}
