package plan

import (
	"slices"
	"strings"

	"requorum/internal/core/fleet"
)

// unread lists the copies that may have entries of the cluster's history, and have shown nobody what they hold.
func (p *planner) unread() (copies []fleet.Copy) {
	for _, c := range p.Cluster.Copies() {
		if c.Mirror == "" {
			c.Machine = p.Volumes[c.Volume].Where.Machine
		}
		if c.Joins && p.mayYetBeRead(c) {
			copies = append(copies, c)
		}
	}
	return copies
}

func (p *planner) mayYetBeRead(c fleet.Copy) bool {
	if c.Mirror != "" {
		t := p.mirrorTestimony(*p.Cluster.Mirror(c.Mirror))
		return p.Machines[c.Machine].ID != "" && (t == nil || t.Fault != nil && !definite(t.Fault.Reason))
	}
	s := p.Volumes[c.Volume]
	t := s.testimony()
	return !p.gone(c.Volume) && (t == nil || t.Disk == nil && t.Fault != nil && !definite(t.Fault.Reason))
}

// concludeBlocked says what a blocked cluster waits for.
func (p *planner) concludeBlocked(b fleet.Block) {
	unread := p.unread()
	switch {
	case b.Cause == fleet.NoBase:
		p.conclude("The cluster is blocked: %s. It recovers by itself when one of its volumes, even an old one, is in reach, or the backup store shows an archive that reaches its mirrors.", b.Why)
	case b.Need <= len(b.Missing):
		p.conclude("The cluster is blocked: %s. It recovers by itself when %d of %v can be read.", b.Why, b.Need, b.Missing)
	case slices.ContainsFunc(unread, func(c fleet.Copy) bool { return c.Mirror != "" }):
		p.conclude("The cluster is blocked: %s. Too few of its volumes still exist, so only a mirror can end the wait.", b.Why)
	default:
		p.conclude("The cluster is blocked: %s. Too few of its volumes still exist for waiting to help.", b.Why)
	}
	if len(unread) > 0 {
		p.out.Conclusion += " It has not been able to read " + nameCopies(unread) + "."
	}
}

func nameCopies(copies []fleet.Copy) string {
	names := make([]string, len(copies))
	for i, c := range copies {
		names[i] = c.String()
	}
	return strings.Join(names, ", ")
}
