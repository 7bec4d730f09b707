package review

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// Outage is one time that a cluster served no client, as the tenant would want it told.
type Outage struct {
	Cluster fleet.ClusterName `json:"cluster"`
	// From is the generation that was lost. To is the one decided last, or zero if none has been.
	// They are equal if the cluster came back without a new generation.
	From fleet.Generation `json:"from"`
	To   fleet.Generation `json:"to"`
	// DownAt is when its last member stopped serving, and UpAt is when the gates opened again. Each is
	// zero if the ledger does not have it; Seconds is the time between them if it has both.
	DownAt  time.Time `json:"downAt,omitzero"`
	UpAt    time.Time `json:"upAt,omitzero"`
	Seconds float64   `json:"seconds,omitempty"`
	Ongoing bool      `json:"ongoing"`
	// StartUnknown is set if no operator heard when most of the members stopped. DownAt is then a guess, and Seconds is zero.
	StartUnknown bool `json:"startUnknown,omitempty"`
	// Path is how the last generation came about, and Testified are the logs that it rests on.
	Path      fleet.Path `json:"path,omitempty"`
	Testified []string   `json:"testified,omitempty"`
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
	var afterHeir bool
	for _, c := range h.Certificates {
		if c.Case.Opened == 0 {
			continue
		}
		o := since(c.Case.Opened)
		if o.DownAt.IsZero() { // release 0.1 left the date out after a rebuild of the ledger
			undated := c.DownSince.IsZero() && c.Override != nil && !c.Override.Restore
			o.DownAt, o.StartUnknown = cmp.Or(c.DownSince, c.At), c.StartUnknown || undated
		}
		// After a contest, the next outage has the date of the one that the heir ended. No time counts twice.
		if n := len(outages); n > 1 && o.DownAt.Before(outages[n-2].UpAt) && afterHeir {
			o.DownAt = outages[n-2].UpAt
		}
		afterHeir = c.Case.Base != ""
		if record.Lapsed.Has(c.Generation) {
			continue
		}
		o.To, o.Source, o.Backup = c.Generation, c.Origin.Source, c.Origin.Backup
		if c.Override != nil {
			o.Override = new(*c.Override)
			o.Override.Block = evidence.CarriedOut(c).Block
		}
		o.Path, o.Testified = c.Path(), Testified(c)
		for _, opened := range record.Openings {
			if opened.Generation == c.Generation {
				o.UpAt = opened.At
			}
		}
	}
	if record.Opened != 0 && (record.Phase != fleet.Open || record.Blocked != nil || record.Dispute != "" || !record.DownSince.IsZero()) && (len(outages) == 0 || outages[len(outages)-1].From <= record.Opened) {
		if o := since(record.Opened); o.DownAt.IsZero() {
			o.DownAt, o.StartUnknown = record.DownSince, record.StartUnknown
		}
	}
	for _, timed := range record.Outages {
		outages = merge(outages, record.Spec.Name, timed)
	}
	for i, o := range outages {
		if !o.UpAt.IsZero() && !o.StartUnknown {
			outages[i].Seconds = o.UpAt.Sub(o.DownAt).Seconds()
		}
	}
	return outages
}

// Testified names the volumes and mirrors that were read whole for a certificate.
func Testified(c fleet.Certificate) (names []string) {
	for _, w := range c.Case.Witnesses {
		if w.Testimony != nil && w.Testimony.Fault == nil {
			names = append(names, string(w.Volume))
		}
	}
	for _, m := range c.Case.Mirrors {
		if m.Testimony != nil && m.Testimony.Fault == nil {
			names = append(names, "mirror of "+string(m.Of.Volume))
		}
	}
	return names
}

// merge adds what the agents timed. It widens the outage that it overlaps, since an operator sees
// nothing while it has no ledger.
func merge(outages []Outage, name fleet.ClusterName, timed fleet.Outage) []Outage {
	i := slices.IndexFunc(outages, func(o Outage) bool { return o.Ongoing || !o.UpAt.Before(timed.From) })
	if i < 0 {
		i = len(outages)
	}
	if i == len(outages) || outages[i].Ongoing || outages[i].DownAt.After(timed.To) {
		outages = slices.Insert(outages, i, Outage{Cluster: name, From: timed.Generation, To: timed.Generation, DownAt: timed.From, StartUnknown: timed.StartUnknown})
	}
	o := &outages[i]
	if timed.From.Before(o.DownAt) {
		o.DownAt, o.StartUnknown = timed.From, timed.StartUnknown
	}
	if timed.To.After(o.UpAt) {
		o.UpAt = timed.To
	}
	return outages
}
