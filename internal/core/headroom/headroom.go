// Package headroom keeps a repair from taking the capacity that a machine's clients need.
//
// A new voter costs its machine a boot and a copy, and from then on a share of every write. So after a zone's death at peak
// traffic, regrowing all clusters at once can do more harm than the fault. Members say how their clients fare (level.go). On a
// machine that its tenants fill, new members then start one at a time, and only while those clients keep their latency.
// A cluster's second voter never waits, and neither does any member on a machine that has room.
package headroom

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/strain"
)

const (
	// A machine is pressed once its cores or its disk are this Full, or its syncs take slowSync, as they do under a disk's cap.
	Full     strain.Percent = 80
	slowSync                = 20 * time.Millisecond

	// rest lets the last new member's cost show in the reports before the next one starts.
	rest = 2 * time.Second
	// While calls are late it waits for up to lateRest. A fleet that still answers them all has the capacity, and its repair must end.
	lateRest = 5 * time.Second
	// It waits for up to patience more for each cluster whose calls fail. One such cluster may only be flooding itself, and
	// several mean that the machines are full. The wait ends even then, because a cluster that is short of voters is at risk.
	patience, mostPatience = 10 * time.Second, time.Minute
	// LongestInLine ends the wait behind a member that never finishes.
	LongestInLine = 15 * time.Minute
)

// Pressed reports whether a machine is short of CPU or disk, whoever uses them.
func Pressed(r strain.Reading) bool {
	return r.CPU+r.Withheld >= Full || r.Disk >= Full || r.Sync >= slowSync
}

// Line says whose turn it is on each machine that is pressed and has busy clients. It has no other machine.
// Every operator works it out from the same records and reports, so they agree on it without talking.
type Line map[fleet.MachineID]Place

// Place is one machine's part of the line.
type Place struct {
	// Worst is the worst level of its members, and Failing are the clusters that have that one.
	Worst   Level
	Failing []fleet.ClusterName
	// Turn is the new member that may start, or has. It is empty if there is none.
	Turn fleet.VolumeID
}

// Note adds one of a pressed machine's members.
func (l Line) Note(at fleet.MachineID, cluster fleet.ClusterName, level Level) {
	if level == Easy {
		return
	}
	place := l[at]
	place.Worst = max(place.Worst, level)
	if level == Failing {
		place.Failing = append(place.Failing, cluster)
	}
	l[at] = place
}

// Newcomer is a member that is on its way to vote.
type Newcomer struct {
	Volume fleet.VolumeID
	// Machines are its own and its cluster's voters', which send it a copy and then every write.
	Machines []fleet.MachineID
	// Begun is set if it runs already, or waits for no turn.
	Begun bool
	// Voters is how many its cluster has running, and Priority is the tenant's.
	Voters, Priority int
}

// Admit gives out the turns, and returns how many newcomers are left waiting. The clusters with the fewest voters go first.
func (l Line) Admit(all []Newcomer) (waiting int) {
	slices.SortFunc(all, func(a, b Newcomer) int {
		return cmp.Or(cmp.Compare(a.rank(), b.rank()), cmp.Compare(b.Priority, a.Priority), cmp.Compare(a.Volume, b.Volume))
	})
	for _, n := range all {
		if n.Begun || !slices.ContainsFunc(n.Machines, func(at fleet.MachineID) bool { return l[at].Turn != "" }) {
			l.give(n)
		}
		if turn := l.TurnOf(n.Volume, n.Machines); !n.Begun && turn.Paced && (!turn.Come || turn.Worst >= Late) {
			waiting++
		}
	}
	return waiting
}

func (n Newcomer) rank() int {
	if n.Begun {
		return -1
	}
	return n.Voters
}

func (l Line) give(n Newcomer) {
	for _, at := range n.Machines {
		if place, busy := l[at]; busy {
			place.Turn = n.Volume
			l[at] = place
		}
	}
}

// Turn is where one new member stands. The zero value is that of a member whose machines all have room.
type Turn struct {
	// Paced is set if any of its machines is in the line, and Come if it is first on all of those.
	Paced, Come bool
	// Worst is the worst level on them, and Failing counts the clusters whose calls fail there.
	Worst   Level
	Failing int
}

// TurnOf returns where a member stands. One that the line does not know yet is behind all that it does.
func (l Line) TurnOf(v fleet.VolumeID, machines []fleet.MachineID) (t Turn) {
	var failing []fleet.ClusterName
	behind := false
	for _, at := range machines {
		if place, busy := l[at]; busy {
			t.Paced, t.Worst = true, max(t.Worst, place.Worst)
			behind, failing = behind || place.Turn != v, append(failing, place.Failing...)
		}
	}
	slices.Sort(failing)
	t.Come, t.Failing = t.Paced && !behind, len(slices.Compact(failing))
	return t
}

// Wait is for how long a member's turn must have come before it starts.
func (t Turn) Wait() time.Duration {
	if t.Worst < Late {
		return rest
	}
	return min(lateRest+time.Duration(t.Failing)*patience, mostPatience)
}
