package fleet

import (
	"slices"
	"time"
)

const (
	// leastOutage leaves elections out of the record, which would cost a write for most clusters of a dead zone.
	leastOutage = 5 * time.Second
	// backTogether is how soon after each other the voters of a majority serve again when an outage ends.
	backTogether = 5 * time.Second
	maxOutages   = 16
)

// Span is a time in which a member, or a cluster, served no client. It is only for people. From is
// zero if nobody saw it begin, and To is zero while it lasts.
type Span struct {
	From time.Time `json:"from,omitzero"`
	To   time.Time `json:"to,omitzero"`
	// StartUnknown is set if most of a cluster's voters may have stopped at any time, since nothing was heard of them.
	// From is then only a guess.
	StartUnknown bool `json:"startUnknown,omitzero"`
}

// Began dates an outage that was noticed at some time. The span may show that it began earlier. That time is zero
// if no operator has timed the outage, as for a cluster that is held, and the span then stands alone.
func (s Span) Began(noticed time.Time) time.Time {
	if s.To.IsZero() && !s.From.IsZero() && (noticed.IsZero() || s.From.Before(noticed)) {
		return s.From
	}
	return noticed
}

// Since returns the part of a span from some time on, which is zero if it was over by then.
func (s Span) Since(t time.Time) Span {
	if s.From.IsZero() || !s.To.IsZero() && !s.To.After(t) {
		return Span{}
	}
	if s.From.Before(t) {
		s.From = t
	}
	return s
}

// Outage is a span that is over, and the generation that served after it.
type Outage struct {
	Span
	Generation Generation `json:"generation"`
}

// CommonSpan returns when no voter served, given the latest span of each. It is zero if they show no such time.
// Of other voters it is only known when they were found serving. That ends an outage, but does not show one.
func CommonSpan(voters []Span, found []time.Time) (common Span) {
	if len(found) > 0 {
		common.To = slices.MinFunc(found, time.Time.Compare)
	}
	for _, s := range voters {
		if s.From.After(common.From) {
			common.From = s.From
		}
		if !s.To.IsZero() && (common.To.IsZero() || s.To.Before(common.To)) {
			common.To = s.To
		}
	}
	// A member that is new on its machine has not served "for ever". That one member came back while
	// the others were such newcomers is no outage, so a majority must have come back with it, or been seen to go and come.
	back := 0
	for _, s := range voters {
		if !s.To.IsZero() && (!s.From.IsZero() || s.To.Sub(common.To) <= backTogether) {
			back++
		}
	}
	if common.From.IsZero() || !common.To.IsZero() && (back < Majority(len(voters)+len(found)) || !common.To.After(common.From)) {
		return Span{}
	}
	return common
}

// LacksOutage reports whether a span is over, is long enough, and is not on record yet.
func (c Cluster) LacksOutage(s Span) bool {
	return !s.From.IsZero() && !s.To.IsZero() && s.To.Sub(s.From) >= leastOutage && (len(c.Outages) == 0 || s.From.After(c.Outages[len(c.Outages)-1].To))
}

// NoteOutage puts a span on record, if the record lacks it.
func (c *Cluster) NoteOutage(s Span) {
	if c.LacksOutage(s) {
		c.Outages = append(slices.Clone(c.Outages[max(0, len(c.Outages)-maxOutages+1):]), Outage{s, c.Opened})
	}
}

// EndOutage notes that the open generation is not down. The operators' date stands in for a beginning that no agent saw.
func (c *Cluster) EndOutage(s Span) {
	if s.From.IsZero() {
		s.From, s.StartUnknown = c.DownSince, c.StartUnknown
	}
	c.NoteOutage(s)
	c.DownSince, c.StartUnknown = time.Time{}, false
}
