package plan

import (
	"requorum/internal/core/fleet"
	"requorum/internal/core/room"
)

// After a zone's loss, hundreds of clusters pick machines within a second or two, and none of them can see the others' choices yet.
// A machine receives about one large copy at a time, so the one that most have picked would decide when the repair ends.
// A large member's seat is therefore put on record first, and its volume is made only once the bookings include that seat.
// The ledger orders all records, so those bookings include every earlier seat too. A member that finds too much ahead of it
// picks again, which costs one write of its record and no call to the scheduler (journal/decisions/placing-by-bytes.md).

// worthMoving is the part of its own copy's time that a member must gain by another seat.
const worthMoving = 4

// settlesSeat reports whether a new member waits to see its seat booked. The first members of a cluster were seated
// together, and a cluster that is down does not wait.
func (p *planner) settlesSeat(m fleet.Member) bool {
	return p.Booked != nil && p.next.Phase == fleet.Open && p.demandOf(m).Large()
}

// settledSeat returns the machine on which to make a new member's volume, or "" if that must wait.
func (p *planner) settledSeat(m fleet.Member) fleet.MachineID {
	p.bindSeats()
	to := p.destination(m)
	_, booked := p.Booked.seatOf(m.Seat, m.Volume)
	if to == m.Seat && booked {
		to = p.quickerSeat(m)
	}
	if _, picked := p.bound[m.Volume]; picked && to != m.Seat {
		p.next.Member(m.Volume).Seat = to // if no machine has room, it gives up the room that it had booked
		return ""
	}
	if !booked {
		return ""
	}
	return to
}

// bindSeats has a member that picks again keep apart from the seats of its cluster's other new members.
func (p *planner) bindSeats() {
	for _, m := range p.members(p.uncreated) {
		if _, picked := p.bound[m.Volume]; !picked && p.Machines[m.Seat].wellWithRoom() {
			p.bound[m.Volume] = m.Seat
		}
	}
}

// quickerSeat returns a machine that is as well spread as the seat, if the copy would end much sooner there. Otherwise it returns the seat.
func (p *planner) quickerSeat(m fleet.Member) fleet.MachineID {
	best := p.choose(m)
	seat, other := p.machineFor(m, m.Seat), p.machineFor(m, best)
	taken, asks, due := p.neighbours(m), p.demandOf(m), p.deadlineFor(m)
	gain := due.lateness(seat, asks) - due.lateness(other, asks)
	asSpread := taken.cost(other.Site(), 0).compare(taken.cost(seat.Site(), 0)) <= 0
	if !asSpread || !other.wellWithRoom() || other.Failing || gain < asks.Disk/worthMoving {
		best = m.Seat
	}
	p.bound[m.Volume] = best
	return best
}

// deadline is how many bytes a machine may receive, and still end about when the others do. Any machine that keeps to it is
// good enough. If each member looked for the very best, all that pick together would pick the same, and would have to pick again.
type deadline int64

// slackPart is how far the deadline lies beyond the mean.
const slackPart = 8

// deadlineFor goes by a sample of the machines that the member may go to. It is zero for a cluster's second database, which takes the quickest.
func (p *planner) deadlineFor(m fleet.Member) deadline {
	if asks := p.demandOf(m); !asks.Large() || asks.Purpose == room.Recovery {
		return 0
	}
	var sum, machines int64
	for _, zone := range p.bestZones(m) {
		sampled := int64(0)
		for id := range zone.walk(m.Volume, false) {
			if machine := p.machineFor(fleet.Member{}, id); machine.hasRoom() {
				sum, sampled = sum+machine.Room.Coming.Disk, sampled+1
			}
			if sampled == candidates {
				break
			}
		}
		machines += sampled
	}
	mean := sum / max(machines, 1)
	return deadline(mean + mean/slackPart)
}

// bestZones are those with room that a member would be put in first: where it is wanted, and then where its cluster has the fewest.
func (p *planner) bestZones(m fleet.Member) (best []*zone) {
	taken := p.neighbours(m)
	var least cost
	for name, z := range p.zones() {
		c := cost{inZone: taken.in(name.Place())}
		if m.Want != "" && !name.Place().Is(m.Want) {
			c.against++
		}
		switch order := c.compare(least); {
		case !z.room:
		case best == nil || order < 0:
			best, least = []*zone{z}, c
		case order == 0:
			best = append(best, z)
		}
	}
	return best
}

// lateness is by how many bytes a machine would miss it with one more copy. A small copy waits for no large one, and is never late.
func (d deadline) lateness(on Machine, asks demand) int64 {
	if !asks.Large() {
		return 0
	}
	return max(on.Room.Coming.Disk+asks.Disk-int64(d), 0)
}

// machineFor is a machine as one member must count it: with all that it is to receive before that member's copy.
func (p *planner) machineFor(m fleet.Member, id fleet.MachineID) Machine {
	machine := p.Machines[id]
	if p.Booked != nil {
		machine.Room.Coming = p.Booked.before(id, m.Volume)
	}
	return machine
}
