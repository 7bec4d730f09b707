package report

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill/hostmeter"
)

// Hardware is what the least possible time is counted from.
type Hardware struct {
	// SuspectAfter is the fleet's wait before a verdict.
	SuspectAfter Seconds `json:"suspectAfter"`
	// RoundTrip is a call to an operator, and Sync a small synced write on the drill's disk. Both are medians from before the fault.
	RoundTrip Seconds `json:"roundTrip"`
	Sync      Seconds `json:"sync"`
}

// Limit is the least time to writable that the hardware allows.
type Limit struct {
	// Notice is the wait before anything may be done. The round trips and the syncs follow it, one after another.
	Notice     Seconds `json:"notice"`
	RoundTrips int     `json:"roundTrips"`
	Syncs      int     `json:"syncs"`
	Least      Seconds `json:"least"`
}

// A recovery needs the word, a round trip that seals a mirror and brings its tail, and one that takes the first write to
// the next mirror while the survivor syncs it. An election needs the word, a pre-vote, a synced vote and a synced write.
var recoveryLimit, electionLimit = Limit{RoundTrips: 3, Syncs: 1}, Limit{RoundTrips: 4, Syncs: 2}

func (l Limit) on(h Hardware, notice Seconds) Limit {
	l.Notice, l.Least = notice, notice+Seconds(l.RoundTrips)*h.RoundTrip+Seconds(l.Syncs)*h.Sync
	return l
}

// Breakdown says where the time of one kind of cluster went.
type Breakdown struct {
	// Writable is the sum of the first outage and the later waits. All three are over every cluster of the kind.
	Writable    Spread `json:"writable"`
	FirstOutage Spread `json:"firstOutage"`
	LaterWaits  Spread `json:"laterWaits"`
	// ClientWaits is the part of the later waits that the clients' own starved host explains. WithoutClient is Writable without it.
	ClientWaits   Spread `json:"clientWaits"`
	WithoutClient Spread `json:"withoutClient"`
	// Limit is zero if the hardware was not measured.
	Limit  Limit   `json:"limit,omitzero"`
	Phases []Phase `json:"phases"`
	// Waits is what the quickest nine in ten waited for. It is empty for clusters that had no recovery.
	Waits []Share `json:"waits,omitzero"`
	Tail  Tail    `json:"tail,omitzero"`
}

func (c Cluster) laterWaits() Seconds {
	if c.Writable == Never && len(c.Outages) > 1 {
		return Never
	}
	return c.Writable - c.firstOutage()
}

func (c Cluster) withoutClient() Seconds {
	if c.Writable == Never {
		return Never
	}
	return c.Writable - c.ClientWaits
}

// breakDown returns nil if there are no such clusters.
func (r *Report) breakDown(lostQuorum bool, limit Limit) *Breakdown {
	clusters := r.where(func(c Cluster) bool { return c.Hit && c.Serves && c.LostQuorum == lostQuorum })
	if len(clusters) == 0 {
		return nil
	}
	b := &Breakdown{
		Writable: spread(clusters, func(c Cluster) Seconds { return c.Writable }), FirstOutage: spread(clusters, Cluster.firstOutage),
		LaterWaits: spread(clusters, Cluster.laterWaits), Phases: PhasesOf(clusters), Waits: waitsOf(clusters),
	}
	b.ClientWaits, b.WithoutClient = spread(clusters, func(c Cluster) Seconds { return c.ClientWaits }), spread(clusters, Cluster.withoutClient)
	b.Tail = tailOf(clusters, b.Phases)
	// Only a recovery's timeline says whether a whole rack or zone was lost. With none, the shorter wait is the safe bound.
	notice, recovered := r.Hardware.SuspectAfter, r.where(func(c Cluster) bool { return c.Recovery != nil })
	if len(recovered) > 0 && !slices.ContainsFunc(recovered, func(c Cluster) bool { _, had := c.end(fleet.StageVerdict); return had }) {
		notice = Seconds(detect.Timeout)
	}
	if r.Hardware != (Hardware{}) {
		b.Limit = limit.on(r.Hardware, notice)
	}
	return b
}

// MeterFor bounds the time after the first fault for which the hosts' samples are kept.
const MeterFor = 30 * time.Second

// FaultTime is when the first fault that hit any cluster began. It is zero if there was none.
func (r *Report) FaultTime() time.Time {
	hit := r.where(func(c Cluster) bool { return c.Hit })
	if len(hit) == 0 {
		return time.Time{}
	}
	return r.Started.Add(time.Duration(slices.MinFunc(hit, func(a, b Cluster) int { return cmp.Compare(a.FaultAt, b.FaultAt) }).FaultAt))
}

// HostsUse is what the hosts did from the fault, For as long as nine in ten of the clusters took to their first writes.
type HostsUse struct {
	For Seconds `json:"for"`
	// Hosts has the busiest first.
	Hosts []hostmeter.Use `json:"hosts"`
}

func (r *Report) hostsUse() (use HostsUse) {
	var outages []time.Duration
	for _, c := range r.measured() {
		outages = append(outages, time.Duration(c.firstOutage()))
	}
	use.For = min(quantile(outages, most), Seconds(MeterFor-time.Second))
	fault := r.FaultTime()
	for i, samples := range r.Meters {
		pair := hostmeter.Around(samples, fault, fault.Add(time.Duration(use.For)))
		if r.Shards <= 1 { // no other shard's clusters can lengthen that time, so the rest would only fill the JSON
			r.Meters[i] = pair
		}
		if pair == nil {
			continue
		}
		if u, moved := hostmeter.Between(pair[0], pair[1]); moved {
			use.Hosts = append(use.Hosts, u)
		}
	}
	if len(use.Hosts) == 0 {
		return HostsUse{}
	}
	slices.SortFunc(use.Hosts, func(a, b hostmeter.Use) int {
		return cmp.Or(cmp.Compare(a.Idle+a.Disk, b.Idle+b.Disk), cmp.Compare(a.Host, b.Host))
	})
	return use
}

// AddMeter takes a host's samples, unless it has that host's already.
func (r *Report) AddMeter(samples []hostmeter.Sample) {
	if len(samples) > 0 && !slices.ContainsFunc(r.Meters, func(have []hostmeter.Sample) bool { return len(have) > 0 && have[0].Host == samples[0].Host }) {
		r.Meters = append(r.Meters, samples)
	}
}
