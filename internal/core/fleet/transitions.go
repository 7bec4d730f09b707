package fleet

import (
	"slices"
	"time"
)

// This file has every change of a cluster's phase:
//
//	Closing --Begin--> Opening --Open--> Open
//	   ^                  |               |
//	   +------Close-------+-----Close-----+
//
// An override, its lapse or a deletion closes the generation too. A rebuild of the ledger restates the phase from the volumes.

// Phase is where a generation is in its life.
type Phase string

// A cluster begins in generation 0, Closing: its first generation is a recovery from nothing.
const (
	Opening Phase = "Opening" // decided, with its gates shut
	Open    Phase = "Open"
	Closing Phase = "Closing" // gets no permit or membership change
)

// NewCluster returns the record of a cluster that has yet to be created.
func NewCluster(uid ClusterUID, spec Spec) Cluster {
	return Cluster{UID: uid, Spec: spec, State: State{Phase: Closing}}
}

// Close ends the generation (rule 2), and any that a will in effect has reserved.
func (c *Cluster) Close() {
	c.Phase = Closing
	c.endWill()
}

// CloseForOverride ends the generation, and records the override that the next one is to carry out.
func (c *Cluster) CloseForOverride(o Override) {
	c.Close()
	c.NoteOverride(o)
}

// NoteOverride records an override, and leaves it to the planner to close the generation.
func (c *Cluster) NoteOverride(o Override) {
	c.Override = &o
	if o.RevokeLeases > OrdinaryLease { // so that another override, before this wait has ended, waits as long
		c.LeaseBound = c.LeaseBound.Covering(o.RevokeLeases)
	}
}

// CloseForDeletion ends the last generation. No override is carried out after it.
func (c *Cluster) CloseForDeletion() {
	c.Close()
	c.Override, c.Provisional = nil, nil
}

// Begin moves to the next generation, with its gates shut (rule 5). It ends all that was pending in the closed one.
func (c *Cluster) Begin() {
	c.Generation, c.Phase = c.NextGeneration(), Opening
	c.Proposal, c.Override, c.Hold = nil, nil, nil
	c.Sighted, c.Will = Sighted{}, nil
	c.SkipTo, c.Lineage, c.VotersChanged = 0, 0, 0
}

// Lapse withdraws an override that has yet to open. The generation that it gave up is the closed one again.
func (c *Cluster) Lapse() {
	c.Close()
	c.withdraw()
}

// Open lets clients into the generation, and ends the recovery that led to it.
func (c *Cluster) Open(now time.Time) {
	c.Phase, c.Opened = Open, c.Generation
	c.NoteOpening(now)
	c.Recovery, c.DownSince, c.StartUnknown = Recovery{}, time.Time{}, false
	for i := range c.Members {
		c.Members[i].Findings = Findings{}
	}
	for i := range c.Retired {
		c.Retired[i].Failed = 0
	}
}

// Restate sets the phase of a record that a rebuild made from volumes (rule 16). The generation is open
// only if they show that it can go on with no recovery.
func (c *Cluster) Restate(runsOn bool) {
	c.Phase, c.Provisional = Closing, nil // an override may have opened since
	if runsOn {
		c.Phase = Open
	}
}

// RestateLapse makes a lapsed override's generation the closed one again, in a record that was restated from before it.
// Once that is proved, the generations in between are void too.
func (c *Cluster) RestateLapse(lapsed Generation) {
	c.Lapsed = slices.Clone(c.Lapsed)
	for i, gap := range c.Lapsed {
		if gap.Doubted >= c.Generation {
			c.Lapsed[i].After = c.Generation
		}
	}
	c.Generation, c.Phase = lapsed, Closing
	if c.Hold == nil {
		c.Lapsed[len(c.Lapsed)-1].Doubted, c.FenceThrough = 0, lapsed
	}
}
