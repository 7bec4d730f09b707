package seeded

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/reconcile"
)

// ledger is the operators' store: linearizable, or not there at all.
type ledger struct {
	record  fleet.Cluster
	version int
	floors  fleet.Floors
	down    int
	listing
	certificates []fleet.Certificate
	// past has every version of the record so far.
	past []fleet.RecordCopy
	// It is ended from when it is lost or found to be old, until it is rebuilt.
	ended    bool
	rebuilds int
	placing
	// forgotten is set once a deletion has removed the record.
	forgotten   bool
	forgottenAt time.Duration
}

// swap replaces the record, if it is still the version that was read.
func (w *world) swap(version int, next fleet.Cluster, by string) bool {
	l := &w.ledger
	if version != l.version {
		w.count("swap lost")
		return false
	}
	before := l.record
	l.record, l.version = next, l.version+1
	l.remember()
	if w.trace != nil {
		w.log("%s records %s", by, describe(next))
	}
	w.recorded(before, next)
	w.readmitted(before, next)
	w.recruited(before, next)
	for _, o := range w.operators {
		w.after(o.actor, w.latency(), func() { o.tell(reconcile.Nudge{}) })
	}
	return true
}

// certify stores a certificate, in place of any that the ledger has forgotten by going back.
func (l *ledger) certify(c fleet.Certificate) {
	l.certificates = append(filter(l.certificates, func(old fleet.Certificate) bool { return old.Generation < c.Generation }), c)
}

// certifyLate stores a certificate that may be older than others, unless the ledger has it.
func (l *ledger) certifyLate(c fleet.Certificate) {
	at, has := slices.BinarySearchFunc(l.certificates, c.Generation, func(old fleet.Certificate, g fleet.Generation) int { return cmp.Compare(old.Generation, g) })
	if !has {
		l.certificates = slices.Insert(slices.Clone(l.certificates), at, c)
	}
}

// edit changes the record as it is now, as a person's command does.
func (w *world) edit(change func(*fleet.Cluster)) {
	next := w.ledger.record.Clone()
	change(&next)
	w.swap(w.ledger.version, next, "a person")
}

func describe(c fleet.Cluster) string {
	parts := []string{fmt.Sprintf("generation %d %s size %d", c.Generation, c.Phase, c.Spec.Members)}
	for _, m := range c.Members {
		part := fmt.Sprintf("%s/%v %s", m.Volume, m.ID, m.Role)
		if m.Evict != nil {
			part += " (evicted: " + m.Evict.Why + ")"
		}
		parts = append(parts, part)
	}
	for _, r := range c.Retired {
		parts = append(parts, fmt.Sprintf("%s retired", r.Volume))
	}
	for _, m := range c.Mirrors {
		parts = append(parts, fmt.Sprintf("mirror %s of %s in %d on %s %s", m.ID, m.Of.Volume, m.Of.Generation(), m.Keeper, m.State))
	}
	if c.Proposal != nil {
		parts = append(parts, fmt.Sprintf("proposal %v", c.Proposal.Change))
	}
	if c.Hold != nil {
		parts = append(parts, "unproved")
	}
	if w := c.Will; w != nil {
		parts = append(parts, fmt.Sprintf("will %s for %s %s, with %v", w.ID, w.Heir.Volume, w.Stage, w.Standbys))
	}
	if c.Blocked != nil {
		parts = append(parts, "blocked")
	}
	if c.Override != nil {
		parts = append(parts, fmt.Sprintf("override from %q, or else a backup, to %v", c.Override.Block.Source, c.Override.Block.Guaranteed))
	}
	return strings.Join(parts, ", ")
}
