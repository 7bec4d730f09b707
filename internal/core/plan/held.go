package plan

import (
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// heldByCopies says how far the cluster's copies reach. An unproved record can't tell which of them are of its history.
func (p *planner) heldByCopies() (h message.Held) {
	for _, c := range p.Cluster.Copies() {
		if !c.Joins && (p.Cluster.Hold == nil || c.Use == fleet.Doomed) {
			continue
		}
		if c.Mirror == "" {
			c.Machine = p.Volumes[c.Volume].Where.Machine
		}
		// A rebuilt ledger knows no machine that has not called in, so one that it lacks may not have been removed.
		forgotten := c.Mirror != "" && p.Cluster.Hold != nil && p.Machines[c.Machine].ID == ""
		switch disk, fault := p.shownBy(c); {
		case p.mayYetBeRead(c), forgotten, disk == nil && fault != nil && fault.Reason != fleet.Empty:
			h.Unknown = append(h.Unknown, c)
		case disk != nil && disk.Log.Last.Compare(h.Last) > 0:
			h.Last = disk.Log.Last
		}
	}
	return h
}

func (p *planner) shownBy(c fleet.Copy) (*fleet.Disk, *fleet.Refusal) {
	if c.Mirror != "" {
		if t := p.mirrorTestimony(*p.Cluster.Mirror(c.Mirror)); t != nil {
			return t.Disk, t.Fault
		}
	} else if t := p.Volumes[c.Volume].testimony(); t != nil {
		return t.Disk, t.Fault
	}
	return nil, nil
}

// LimitDeletion returns the limits under which a blocked cluster may be deleted although some copies could not be read.
// It is nil if all were read, or if the person has not confirmed that the silent members are off.
//
// No command can read a mirror once its cluster's record is gone, so that word is not enough for a silent mirror.
// The exception is a rebuilt record, which can list mirrors that went long ago, and can lack copies that exist.
func LimitDeletion(look message.Assessment) *fleet.PartialDeletion {
	c, unread := look.Record, look.Held.Unknown
	silentMirror := slices.ContainsFunc(unread, func(silent fleet.Copy) bool { return silent.Mirror != "" })
	mayLackCopies := c.Hold.Kind() == fleet.HeldUnread
	if !c.ConfirmedStopped || silentMirror && c.Hold == nil || len(unread) == 0 && !mayLackCopies {
		return nil
	}
	return c.Sparing(unread)
}
