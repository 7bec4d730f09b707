package fleet

import "slices"

// Provisional is what it takes to withdraw an override that is decided, and has yet to open (rule 10).
type Provisional struct {
	// Before is the record's state as the override's decision found it.
	Before State `json:"before"`
	// Sources is what each of the override's sources testified before it was rewritten.
	Sources []Testimony `json:"sources,omitempty"`
}

// GivesWay reports whether a majority that returns takes precedence. A person who restores, or chooses
// among copies that differ, wants something other than what a majority has.
func (o Override) GivesWay() bool { return !o.Restore && o.Keep == "" }

// Gaps are several runs of generations.
type Gaps []Gap

// Has reports whether a generation is in any of them.
func (gaps Gaps) Has(g Generation) bool {
	return slices.ContainsFunc(gaps, func(gap Gap) bool { return gap.Has(g) })
}

// Seated is the generation that the members on record, and the origin, belong to. It is the current one, unless that lapsed.
func (s State) Seated() Generation {
	if n := len(s.Lapsed); n > 0 && s.Lapsed[n-1].Has(s.Generation) {
		return s.Lapsed[n-1].After
	}
	return s.Generation
}

// LapsedInDoubt reports whether the current generation is that of a lapsed override, and the record is still unproved.
func (s State) LapsedInDoubt() bool {
	return s.Seated() != s.Generation && s.Lapsed[len(s.Lapsed)-1].Doubted != 0
}

// Unopened reports whether the members on record are those of a generation that no client has seen.
func (s State) Unopened() bool { return s.Seated() != s.Opened }

// AwaitsOverride reports whether an override has been decided, and has yet to open.
func (s State) AwaitsOverride() bool {
	return s.Opened != 0 && s.Unopened() && s.Origin.Kind() == NewHistory
}

// Withdrew reports whether the generations that followed an override's have lapsed. One from before the cluster's
// openings may have been given for a namesake.
func (c Cluster) Withdrew(o Override) bool {
	return o.Cluster == c.Spec.Name && len(c.Openings) > 0 && o.At.After(c.Openings[0].At) &&
		slices.ContainsFunc(c.Lapsed, func(gap Gap) bool { return gap.After <= o.Generation && o.Generation+1 < gap.Before })
}

// GivenUp returns the record whose members an override leaves behind, while they may still be serving.
func (c Cluster) GivenUp() (was Cluster, found bool) {
	if c.Provisional != nil {
		c.State = c.Provisional.Before
	}
	return c, c.Override != nil && !c.Unopened()
}

// withdraw puts back all that the override's decisions replaced. Their members must have been retired.
func (c *Cluster) withdraw() {
	was := Cluster{State: c.Provisional.Before}.Clone()
	// A volume that never held a member is freed as soon as it is retired, and that call can't be withdrawn.
	was.Members = slices.DeleteFunc(was.Members, func(m Member) bool { return m.Fresh })
	for _, r := range c.Retired {
		if m := was.Member(r.Volume); m != nil {
			m.Unwanted = r.Unwanted // a person may have asked since
		} else if !was.HasRetired(r.Volume) {
			was.Retired = append(was.Retired, r)
		}
	}
	for i, m := range c.Mirrors {
		c.Mirrors[i].Keep = was.Mirror(m.ID) != nil && was.Mirror(m.ID).Keep
	}
	c.Lapsed = append(slices.Clip(c.Lapsed), Gap{After: was.Seated(), Before: c.Generation + 1})
	if was.Hold.NeedsSurvey() {
		c.Lapsed[len(c.Lapsed)-1].Doubted = was.NextGeneration() - 1
	}
	if c.Will = was.Will; was.Hold != nil {
		c.Hold, c.Sighted = was.Hold, was.Sighted
	}
	c.Members, c.Retired, c.Origin, c.Losses = was.Members, was.Retired, was.Origin, was.Losses
	c.Proposal, c.Lineage, c.VotersChanged, c.SkipTo = was.Proposal, was.Lineage, was.VotersChanged, was.SkipTo
	c.History, c.LeapPast, c.ClearedBy = was.History, was.LeapPast, was.ClearedBy
	c.Baseless, c.Override, c.Provisional = was.Baseless, nil, nil
}

// OpensOverride reports whether the record opens an override's generation, which the one before it had not. That seals no
// majority, so the backup store must have the record first: nothing else is sure to show it to a rebuilt ledger (rule 16).
func (c Cluster) OpensOverride(was Cluster) bool {
	return was.Opened != 0 && c.Opened != was.Opened && c.Origin.Kind() == NewHistory
}
