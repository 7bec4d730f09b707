package plan

import (
	"fmt"

	"requorum/internal/core/fleet"
	"requorum/internal/core/room"
)

// A copy goes only where its bytes fit, and is given up if they no longer do.

// DatabaseBytes is the size that a new member of the cluster will have. reported is zero for a member that has said nothing.
func DatabaseBytes(c *fleet.Cluster, reported func(fleet.Member) int64) (bytes int64) {
	for _, m := range c.Members {
		if m.Role == fleet.Voter {
			bytes = max(bytes, reported(m))
		}
	}
	switch {
	case bytes > 0:
		return bytes
	case c.Origin.Backup != nil:
		return max(c.Origin.Bytes, c.Origin.Backup.Bytes)
	case c.Opened == 0 && c.Spec.Seed != nil:
		return c.Spec.Seed.Bytes
	}
	return c.Origin.Bytes
}

func (p *planner) databaseBytes() int64 { return DatabaseBytes(&p.Cluster, p.heldBytes) }

func (p *planner) heldBytes(m fleet.Member) int64 {
	s := p.Volumes[m.Volume]
	if s.booted() {
		return s.Member.Bytes
	}
	return s.Bytes
}

// demand is what a member asks of its next machine.
type demand struct {
	room.Need
	room.Purpose
}

func (p *planner) demandOf(m fleet.Member) demand {
	d := demand{room.ForMember(p.databaseBytes()), p.purposeOfCopy()}
	if !m.Fresh {
		d.Disk = 0 // a volume that can move brings its own
	} else if p.Cluster.Opened == 0 || len(p.members(p.serving)) >= p.Cluster.Spec.Members {
		d.Purpose = room.Choice
	}
	return d
}

// purposeOfCopy gives a disk's reserve only to a cluster that is down, or runs on one database. A machine that is into
// its reserve refuses puts to the tenants that have grown on it, and a further voter is not worth that.
func (p *planner) purposeOfCopy() room.Purpose {
	if p.next.Phase != fleet.Open || p.onOneDatabase() {
		return room.Recovery
	}
	return room.Regrowth
}

// takes reports whether the machine has both a place and the bytes for a member.
func (m Machine) takes(d demand) bool { return m.hasRoom() && m.Room.Fits(d.Need, d.Purpose) }

// welcomes is takes for a member that could stay where it is.
func (m Machine) welcomes(databaseBytes int64) bool {
	return m.takes(demand{room.ForMember(databaseBytes), room.Choice})
}

// leaveUnfitMachines gives up on new members that have no data yet, and can't get it where they are.
func (p *planner) leaveUnfitMachines() {
	if p.next.Phase == fleet.Closing {
		return
	}
	for _, m := range p.members(func(m fleet.Member) bool { return m.Role != fleet.Voter && m.Former == 0 && m.Evict == nil }) {
		why := p.unfit(m)
		over := p.wait(p.watchOf(cramped, m.Volume, why != "", absentGrace))
		if over {
			p.giveUpOn(m, why)
		}
	}
}

// unfit asks for less than choose does, so that no member goes back and forth.
func (p *planner) unfit(m fleet.Member) string {
	s := p.Volumes[m.Volume]
	at, purpose := p.Machines[s.Where.Machine], p.purposeOfCopy()
	switch left := p.databaseBytes() - p.heldBytes(m); {
	case !s.atHand() || s.booted() && s.Member.Applied > 0:
	case at.Failing && !s.placed():
		return "the scheduler can't start it on its machine"
	case !at.Room.Disk.Takes(left, purpose):
		return fmt.Sprintf("its copy needs %d MB more, and its machine has %d MB to spare", left/1e6, at.Room.Disk.Spare(purpose)/1e6)
	}
	return ""
}

// outgrown returns a machine on whose disk the cluster may grow no more, or "".
func (p *planner) outgrown() fleet.MachineID {
	for _, m := range p.voters() {
		if s := p.Volumes[m.Volume]; s.booted() && s.Member.OutOfDisk {
			return s.Where.Machine
		}
	}
	return ""
}
