package meter

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"requorum/client"
	"requorum/internal/core/activity"
	"requorum/internal/core/fleet"
	"requorum/internal/core/usage"
	"requorum/internal/wire/api"
)

// topWindow is the least time that rates are taken over, once the operator has run that long.
const topWindow = 5 * time.Second

// calls turns the agents' readings into totals and rates.
type calls struct {
	// gathering is held while the agents are asked, and mu only for a moment.
	gathering, mu sync.Mutex
	at            time.Time
	machines      map[fleet.MachineID]*machineCalls
	// clusters and all have what this operator has seen done since it started.
	clusters map[fleet.ClusterUID]*clusterCalls
	all      activity.Tally
	// recent are the last rounds, and as few as cover topWindow.
	recent []round
}

type machineCalls struct {
	// runs are those of its last answer, which came at heard, and those that have lately gone from its answers.
	runs  map[activity.Run]run
	heard time.Time
	total activity.Tally
}

// keepGone is how long a run's last reading waits to be entered in the accounts, once its agent no longer has it.
const keepGone = 3 * usage.BookEvery

// run has a reading that nobody changes. It was last in an answer at seen, and had last grown at grew.
type run struct {
	*activity.Reading
	seen, grew time.Time
}

type clusterCalls struct {
	activity.Tally
	// parts is the sum of its writes' times.
	parts activity.Split
}

// round is the work that was done between two askings of the agents. It has only those that did any.
type round struct {
	from     time.Time
	clusters map[fleet.ClusterUID]*activity.Tally
	machines map[fleet.MachineID]*activity.Tally
}

func newRound(from time.Time) round {
	return round{from, map[fleet.ClusterUID]*activity.Tally{}, map[fleet.MachineID]*activity.Tally{}}
}

func entry[K comparable, V any](in map[K]*V, key K) *V {
	if in[key] == nil {
		in[key] = new(V)
	}
	return in[key]
}

// gather asks every agent for its readings, unless that has just been done.
func (m *Meter) gather(ctx context.Context) {
	c := &m.calls
	c.gathering.Lock()
	defer c.gathering.Unlock()
	if time.Since(c.at) < fresh {
		return
	}
	machines, now := m.World.Machines(), time.Now()
	answers := m.ask(ctx, machines, api.ActivityRequest{})
	names := m.names()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.take(now, answers)
	maps.DeleteFunc(c.machines, func(id fleet.MachineID, _ *machineCalls) bool { _, listed := machines[id]; return !listed })
	maps.DeleteFunc(c.clusters, func(uid fleet.ClusterUID, _ *clusterCalls) bool { return names[uid] == "" })
}

func (m *Meter) names() map[fleet.ClusterUID]fleet.ClusterName {
	names := map[fleet.ClusterUID]fleet.ClusterName{}
	for r := range m.Store.Each {
		names[r.UID] = r.Spec.Name
	}
	return names
}

// take adds the answers that were asked for at one time. A machine's first only shows where its runs stand.
func (c *calls) take(now time.Time, answers map[fleet.MachineID]api.Activity) {
	if c.at.IsZero() {
		c.machines, c.clusters = map[fleet.MachineID]*machineCalls{}, map[fleet.ClusterUID]*clusterCalls{}
	}
	// A machine that missed a round tells of a longer time, which counts toward the totals but is no part of a rate.
	inTime, late := newRound(c.at), newRound(c.at)
	for id, answer := range answers {
		machine, in := entry(c.machines, id), inTime
		if machine.runs == nil {
			machine.runs = map[activity.Run]run{}
		}
		if !machine.heard.Equal(c.at) {
			in = late
		}
		for i := range answer.Readings {
			r := &answer.Readings[i]
			before, known := machine.runs[r.Run]
			done, grew := r.Tally, now
			if known {
				done = r.Since(&before.Tally)
			}
			if done == (activity.Tally{}) {
				grew = before.grew
			} else if !machine.heard.IsZero() {
				entry(in.clusters, r.UID).Add(&done)
				entry(in.machines, id).Add(&done)
			}
			machine.runs[r.Run] = run{r, now, grew}
		}
		maps.DeleteFunc(machine.runs, func(_ activity.Run, r run) bool { return now.Sub(r.seen) > keepGone })
		machine.heard = now
	}
	c.addToTotals(inTime)
	c.addToTotals(late)
	if !c.at.IsZero() {
		c.recent = append(c.recent, inTime)
	}
	for len(c.recent) > 1 && now.Sub(c.recent[1].from) >= topWindow {
		c.recent = slices.Delete(c.recent, 0, 1)
	}
	c.at = now
}

func (c *calls) addToTotals(r round) {
	for id, done := range r.machines {
		c.machines[id].total.Add(done)
		c.all.Add(done)
	}
	for uid, done := range r.clusters {
		total, each, writes := entry(c.clusters, uid), done.Split(), done.WriteTimes.Count()
		total.Add(done)
		total.parts.Queue += time.Duration(writes) * each.Queue
		total.parts.Disk += time.Duration(writes) * each.Disk
		total.parts.Peers += time.Duration(writes) * each.Peers
		total.parts.Mirror += time.Duration(writes) * each.Mirror
	}
}

// lately adds up the recent rounds. It needs mu.
func (c *calls) lately() round {
	if len(c.recent) == 1 {
		return c.recent[0]
	}
	sum := newRound(c.at)
	for _, r := range slices.Backward(c.recent) {
		sum.from = r.from
		for uid, done := range r.clusters {
			entry(sum.clusters, uid).Add(done)
		}
		for id, done := range r.machines {
			entry(sum.machines, id).Add(done)
		}
	}
	return sum
}

// heard reports whether a machine answered the last time that it was asked. It needs mu.
func (c *calls) heard(id fleet.MachineID) bool {
	return c.machines[id] != nil && c.machines[id].heard.Equal(c.at)
}

// Top returns the work of the last few seconds. While hot recoveries are under way, it returns what it had before.
func (m *Meter) Top(ctx context.Context) (client.Top, error) {
	if err := m.counts(); err != nil {
		return client.Top{}, err
	}
	for {
		if !m.World.Hurries() {
			m.gather(ctx)
		}
		if top := m.top(); top.Seconds > 0 {
			return top, nil
		}
		select { // the operator has only just started, and a rate takes two readings
		case <-time.After(fresh):
		case <-ctx.Done():
			return client.Top{}, ctx.Err()
		}
	}
}

func (m *Meter) top() client.Top {
	c, names, machines := &m.calls, m.names(), m.World.Machines()
	c.mu.Lock()
	defer c.mu.Unlock()
	lately := c.lately()
	top := client.Top{At: c.at.UTC(), Seconds: c.at.Sub(lately.from).Seconds(), Clusters: []client.ClusterLoad{}, Machines: []client.MachineLoad{}, Unheard: []string{}}
	for uid, done := range lately.clusters {
		if load, parts := loadOf(done, top.Seconds), done.Split(); names[uid] != "" && load.Calls() > 0 {
			top.Clusters = append(top.Clusters, client.ClusterLoad{
				Name: string(names[uid]), Load: load,
				QueueSeconds: parts.Queue.Seconds(), DiskSeconds: parts.Disk.Seconds(), PeersSeconds: parts.Peers.Seconds(), MirrorSeconds: parts.Mirror.Seconds(),
			})
		}
	}
	for id, machine := range machines {
		if !c.heard(id) {
			top.Unheard = append(top.Unheard, string(id))
		} else if done := lately.machines[id]; done != nil {
			strain := m.World.Strain(id)
			top.Machines = append(top.Machines, client.MachineLoad{
				Name: string(id), Zone: string(machine.Zone), Load: loadOf(done, top.Seconds),
				EntriesPerSecond: float64(done.Saved.Entries) / top.Seconds, DiskSeconds: done.Saved.MeanDisk().Seconds(), MirrorSeconds: done.MirrorTimes.Mean().Seconds(),
				CPUBusy: float64(strain.CPU) / 100, DiskBusy: float64(strain.Disk) / 100,
			})
		}
	}
	slices.SortFunc(top.Clusters, func(a, b client.ClusterLoad) int {
		return cmp.Or(cmp.Compare(b.Calls(), a.Calls()), cmp.Compare(a.Name, b.Name))
	})
	slices.SortFunc(top.Machines, func(a, b client.MachineLoad) int {
		return cmp.Or(cmp.Compare(b.Calls()+b.EntriesPerSecond, a.Calls()+a.EntriesPerSecond), cmp.Compare(a.Name, b.Name))
	})
	slices.Sort(top.Unheard)
	return top
}

func loadOf(t *activity.Tally, seconds float64) client.Load {
	return client.Load{
		ReadsPerSecond: float64(t.Reads) / seconds, WritesPerSecond: float64(t.Writes) / seconds, FailedPerSecond: float64(t.Failed) / seconds,
		ReadP99Seconds: t.ReadTimes.Quantile(0.99).Seconds(), WriteP99Seconds: t.WriteTimes.Quantile(0.99).Seconds(), WriteMeanSeconds: t.WriteTimes.Mean().Seconds(),
	}
}

// Work returns all that this operator has seen each cluster do, up to now. It is for a rollout, and so does not wait for
// the fleet's version. Members of release 0.1 add nothing to it.
func (m *Meter) Work(ctx context.Context) map[fleet.ClusterUID]activity.Tally {
	m.gather(ctx)
	m.calls.mu.Lock()
	defer m.calls.mu.Unlock()
	work := make(map[fleet.ClusterUID]activity.Tally, len(m.calls.clusters))
	for uid, done := range m.calls.clusters {
		work[uid] = done.Tally
	}
	return work
}
