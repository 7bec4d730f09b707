package plan

import (
	"cmp"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/room"
)

// Bookings are the bytes that each machine is about to gain and lose. A copy may wait minutes for its turn, and its
// machine would look empty to every other cluster meanwhile. Each operator counts them from all the clusters' records.
type Bookings map[fleet.MachineID]booked

type booked struct {
	// coming is for the members whose volumes are on the machine, and going for those that are being replaced.
	coming, going room.Need
	// seated are the new members for which the machine has been picked. They have no volume yet, so they can still go elsewhere.
	seated []Seated
	// sends is set if it has a voter whose cluster awaits a large copy.
	sends bool
}

// Seated is a new member that has a seat on record, and no volume yet.
type Seated struct {
	Volume fleet.VolumeID
	Need   room.Need
}

// keepsSeatBefore orders the members that have picked one machine. The larger stays, because the smaller is easier to fit elsewhere.
func (s Seated) keepsSeatBefore(other Seated) bool {
	return cmp.Or(cmp.Compare(other.Need.Disk, s.Need.Disk), cmp.Compare(s.Volume, other.Volume)) < 0
}

// Books reports whether a cluster has any.
func Books(c *fleet.Cluster) bool {
	return len(c.Retired) > 0 || slices.ContainsFunc(c.Members, func(m fleet.Member) bool { return m.Role != fleet.Voter || m.Evict != nil })
}

// Count adds a cluster's. find gives a volume's machine, and the size that was last reported of it.
func (b Bookings) Count(c *fleet.Cluster, find func(fleet.VolumeID) (fleet.MachineID, int64)) {
	size := DatabaseBytes(c, func(m fleet.Member) int64 {
		_, held := find(m.Volume)
		return held
	})
	whole := room.ForMember(size)
	awaitsLarge := whole.Large() && slices.ContainsFunc(c.Members, func(m fleet.Member) bool { return m.Role != fleet.Voter && m.Former == 0 })
	for _, m := range c.Members {
		switch at, held := find(m.Volume); {
		case m.Evict != nil:
			b.add(at, room.Need{}, room.ForMember(held))
		case m.Fresh && at == "" && m.Seat != "":
			seat := b[m.Seat]
			seat.seated = append(seat.seated, Seated{m.Volume, whole})
			b[m.Seat] = seat
		case m.Fresh:
			b.add(at, whole, room.Need{})
		case m.Role != fleet.Voter && m.Former == 0:
			b.add(at, whole.Beyond(room.ForMember(held)), room.Need{})
		case m.Role == fleet.Voter && awaitsLarge:
			source := b[at]
			source.sends = true
			b[at] = source
		}
	}
	for _, r := range c.Retired {
		if at, _ := find(r.Volume); !r.Keep && !r.Fresh {
			b.add(at, room.Need{}, room.Need{Disk: whole.Disk})
		}
	}
}

func (b Bookings) add(at fleet.MachineID, coming, going room.Need) {
	sum := b[at]
	sum.coming, sum.going = sum.coming.Plus(1, coming), sum.going.Plus(1, going)
	b[at] = sum
}

// Add returns a machine's bytes with the bookings of the volumes that are on it.
func (b Bookings) Add(id fleet.MachineID, measured room.Machine) room.Machine {
	measured.Coming, measured.Going = b[id].coming, b[id].going
	return measured
}

// seatOf returns a member as it is booked on a machine.
func (b Bookings) seatOf(id fleet.MachineID, v fleet.VolumeID) (_ Seated, found bool) {
	at := slices.IndexFunc(b[id].seated, func(s Seated) bool { return s.Volume == v })
	if at < 0 {
		return Seated{}, false
	}
	return b[id].seated[at], true
}

// before is what a machine is to receive ahead of a member. A newcomer counts all that have picked the machine.
// One that is booked there already counts only those that would keep their seats before it.
func (b Bookings) before(id fleet.MachineID, v fleet.VolumeID) room.Need {
	own, there := b.seatOf(id, v)
	sum := b[id].coming
	for _, other := range b[id].seated {
		if !there || other.keepsSeatBefore(own) {
			sum = sum.Plus(1, other.Need)
		}
	}
	return sum
}

// NewlySeated returns the clusters with a large member whose seat an earlier count lacked. Each waits for that news.
func (b Bookings) NewlySeated(earlier Bookings) (clusters []fleet.ClusterName) {
	for id, machine := range b {
		for _, s := range machine.seated {
			if _, known := earlier.seatOf(id, s.Volume); !known && s.Need.Large() {
				clusters = append(clusters, s.Volume.Cluster())
			}
		}
	}
	return clusters
}
