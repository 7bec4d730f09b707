package seeded

import (
	"fmt"
	"strings"

	"requorum/internal/fleet"
)

// ledger is the operators' store: linearizable, or not there at all.
type ledger struct {
	record  fleet.Cluster
	version int
	floors  fleet.Floors
	down    int
}

// covers reports whether a lease may name the member.
func (l *ledger) covers(id fleet.Identity) bool {
	m := l.record.Member(id.Volume)
	return l.record.Phase == fleet.Open && m != nil && m.ID == id.Member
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
	if w.trace != nil {
		w.log("%s records %s", by, describe(next))
	}
	w.recorded(before, next)
	return true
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
	if c.Proposal != nil {
		parts = append(parts, fmt.Sprintf("proposal %v", c.Proposal.Change))
	}
	if c.Blocked != nil {
		parts = append(parts, "blocked")
	}
	if c.Override != nil {
		parts = append(parts, fmt.Sprintf("override from %q, or else a backup, to %v", c.Override.Block.Source, c.Override.Block.Guaranteed))
	}
	return strings.Join(parts, ", ")
}
