package meter

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"requorum/client"
	"requorum/internal/core/activity"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/wire/api"
)

// copies are the fleet's, as they were last asked for.
type copies struct {
	mu  sync.Mutex
	at  time.Time
	all []client.Copy
}

// Copies returns those that are under way, with the longest time left first. Nobody may change them.
// While hot recoveries are under way it asks nobody, and returns none.
func (m *Meter) Copies(ctx context.Context) []client.Copy {
	c := &m.copies
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.at) < fresh {
		return c.all
	}
	c.all = []client.Copy{}
	if m.counts() != nil || m.World.Hurries() {
		return c.all
	}
	for machine, answer := range m.ask(ctx, m.receivers(), api.ActivityRequest{OnlyCopies: true}) {
		for _, copied := range answer.Copies {
			if r, found := m.Store.Peek(copied.Volume.Cluster()); found {
				c.all = append(c.all, m.describe(&r.Cluster, machine, copied))
			}
		}
	}
	slices.SortFunc(c.all, func(a, b client.Copy) int {
		return cmp.Or(cmp.Compare(b.SecondsLeft, a.SecondsLeft), cmp.Compare(a.Volume, b.Volume))
	})
	c.at = time.Now()
	return c.all
}

// receivers are the machines that may be receiving a copy. A healthy fleet has none.
func (m *Meter) receivers() map[fleet.MachineID]plan.Machine {
	all, sight, some := m.World.Machines(), m.World.Sight(time.Now()), map[fleet.MachineID]plan.Machine{}
	for r := range m.Store.Each {
		for _, member := range r.Members {
			seen := sight(member.Machine, member.Volume)
			if seen.Serving && !seen.Lagging && !behind(&r.Cluster, seen.Floor, sight) {
				continue
			}
			if id := m.machineOf(member); !all[id].Suspect {
				some[id] = all[id]
			}
		}
	}
	return some
}

// farBehind is fewer entries than a leader keeps for a follower, which gets a whole copy only if it lacks more.
const farBehind = 1000

// behind reports whether a member has committed far less than another has.
func behind(c *fleet.Cluster, own fleet.Floor, sight detect.Sight) bool {
	return slices.ContainsFunc(c.Members, func(other fleet.Member) bool {
		return sight(other.Machine, other.Volume).Floor.Commit.Index > own.Commit.Index+farBehind
	})
}

func (m *Meter) machineOf(member fleet.Member) fleet.MachineID {
	return cmp.Or(m.World.MachineOf(member.Volume), member.Machine)
}

func (m *Meter) describe(c *fleet.Cluster, machine fleet.MachineID, copied activity.Copy) client.Copy {
	if copied.Total == 0 {
		copied.Total = max(m.World.DatabaseBytes(c), copied.Bytes)
	}
	shown := client.Copy{
		Cluster: string(c.Spec.Name), Volume: string(copied.Volume), Machine: string(machine), Installing: copied.Installing,
		Bytes: copied.Bytes, TotalBytes: copied.Total, BytesPerSecond: copied.Rate, SecondsLeft: int64(activity.TimeFor(copied.Lacks(), copied.Rate) / time.Second),
	}
	if copied.Installing {
		shown.BytesPerSecond = 0
	}
	if copied.From != 0 {
		shown.Source = "member " + copied.From.String() // unless it is still on record
	}
	for _, member := range c.Members {
		if copied.From != 0 && member.ID == copied.From {
			shown.Source, shown.SourceMachine = string(member.Volume), string(m.machineOf(member))
		}
	}
	return shown
}

// Lacks returns how many bytes must still be copied for a cluster to be at full size, given its copies that are under way.
func (m *Meter) Lacks(c *fleet.Cluster, underWay []client.Copy, sight detect.Sight) (bytes int64) {
	size, machines := m.World.DatabaseBytes(c), m.World.Machines()
	var each []int64
	for _, member := range c.Members {
		id := m.machineOf(member)
		if i := slices.IndexFunc(underWay, func(u client.Copy) bool { return u.Volume == string(member.Volume) }); i >= 0 {
			each = append(each, underWay[i].TotalBytes-underWay[i].Bytes)
		} else if held := sight(id, member.Volume); !machines[id].Silent && held.Fault == "" && (held.Serving || held.Bytes > size/2) {
			each = append(each, 0) // databases of one cluster differ in their free space
		}
	}
	slices.Sort(each)
	for i := range c.Spec.Members {
		if i < len(each) {
			bytes += max(each[i], 0)
		} else {
			bytes += size
		}
	}
	return bytes
}
