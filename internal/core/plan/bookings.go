package plan

import (
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/room"
)

// Bookings are the bytes that each machine is about to gain and lose. A copy may wait minutes for its turn, and its
// machine would look empty to every other cluster meanwhile.
type Bookings map[fleet.MachineID]struct{ coming, going room.Need }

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
	for _, m := range c.Members {
		switch at, held := find(m.Volume); {
		case m.Evict != nil:
			b.add(at, room.Need{}, room.ForMember(held))
		case m.Fresh:
			b.add(at, whole, room.Need{})
		case m.Role != fleet.Voter && m.Former == 0:
			b.add(at, whole.Beyond(room.ForMember(held)), room.Need{})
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

// Add returns a machine's bytes with its bookings.
func (b Bookings) Add(id fleet.MachineID, measured room.Machine) room.Machine {
	measured.Coming, measured.Going = b[id].coming, b[id].going
	return measured
}
