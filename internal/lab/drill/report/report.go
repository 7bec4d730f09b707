// Package report is the result of a drill: its figures, and their text, JSON and plot.
package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill/history"
	"requorum/internal/lab/drill/hostmeter"
)

// Version is that of the JSON.
const Version = 1

// Seconds is a time. In JSON it is a number, or null for never.
type Seconds time.Duration

// Never is the time of what did not happen.
const Never = Seconds(history.Never)

// MarshalJSON implements json.Marshaler.
func (s Seconds) MarshalJSON() ([]byte, error) {
	if s == Never {
		return []byte("null"), nil
	}
	return fmt.Appendf(nil, "%.4f", time.Duration(s).Seconds()), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Seconds) UnmarshalJSON(text []byte) error {
	var n *float64
	err := json.Unmarshal(text, &n)
	*s = Never
	if n != nil {
		*s = Seconds(math.Round(*n * float64(time.Second)))
	}
	return err
}

func (s Seconds) String() string {
	if s == Never {
		return "never"
	}
	if s > 0 && s < Seconds(time.Second) {
		return fmt.Sprintf("%.2f s", time.Duration(s).Seconds())
	}
	return fmt.Sprintf("%.1f s", time.Duration(s).Seconds())
}

// Span is a stretch of time since the traffic began.
type Span struct {
	From Seconds `json:"from"`
	To   Seconds `json:"to"`
}

// Cluster is what happened to one cluster.
type Cluster struct {
	Name     fleet.ClusterName `json:"name"`
	Group    string            `json:"group"`
	Expected string            `json:"expected"`
	// Hit and LostQuorum come from what was injected, not from what the operator believed.
	Hit        bool `json:"hit"`
	LostQuorum bool `json:"lostQuorum"`
	// Serves is set if it should have come back, with no override.
	Serves  bool    `json:"serves"`
	FaultAt Seconds `json:"faultAt"`
	Outages []Span  `json:"outages"`
	// These count from its fault. TwoVoters is when a cluster that went on from one member had a second.
	Writable  Seconds `json:"writable"`
	TwoVoters Seconds `json:"twoVoters,omitempty"`
	FullSize  Seconds `json:"fullSize"`
	// ClientWaits is the part of Writable that is later waits which the starved host of its own clients explains.
	ClientWaits Seconds `json:"clientWaits,omitempty"`
	// OnTwoVoters is how long it was open with only two, by the operator's word at each look.
	OnTwoVoters Seconds `json:"onTwoVoters,omitempty"`
	// LongestWait is the longest that its probes went unacknowledged.
	LongestWait Seconds `json:"longestWait"`
	// Generations are those that answered clients.
	Generations []fleet.Generation `json:"generations"`
	// Paths says how each new generation came about, opened or not.
	Paths []fleet.Path `json:"paths,omitempty"`
	// Recovery is nil if it had none, or no timeline was kept.
	Recovery *Recovery `json:"recovery,omitzero"`
	// ScheduledFirst is set if it lost quorum, and the scheduler got a call for it before it was writable.
	ScheduledFirst bool `json:"scheduledFirst,omitempty"`
	// Mirrored is when it was at full size with its mirrors in force again, if it has any.
	Mirrored Seconds `json:"mirrored,omitempty"`
	// Blocked is set if the operator showed it as blocked, and has what was guaranteed then.
	Blocked      *Guarantee `json:"blocked,omitempty"`
	Requests     int        `json:"requests"`
	FailedWrites int        `json:"failedWrites"`
	// Failures counts the requests at the stable address that got no answer, by cause.
	Failures map[string]int `json:"failures,omitempty"`
	Crowd    Crowd          `json:"crowd,omitzero"`
	history.Verdict
}

// Count adds a request to the cluster's totals.
func (c *Cluster) Count(o history.Op) {
	if o.Extra {
		return
	}
	c.Requests++
	if !o.Answered && o.Kind.Writes() {
		c.FailedWrites++
	}
	if !o.Answered && !o.Pinned {
		add(&c.Failures, o.Cause(), 1)
	}
}

func add[K comparable](counts *map[K]int, key K, n int) {
	if *counts == nil {
		*counts = map[K]int{}
	}
	(*counts)[key] += n
}

func (c Cluster) firstOutage() Seconds {
	if len(c.Outages) < 2 {
		return c.Writable
	}
	return c.Outages[0].To - c.Outages[0].From
}

// Guarantee is what the operator promised of a blocked cluster.
type Guarantee struct {
	Index    fleet.Index    `json:"index"`
	Revision fleet.Revision `json:"revision"`
}

// Costs are what the recovery used, from the first fault on.
type Costs struct {
	// BytesCopied went from member to member. BytesMoved are volumes that the simulation carried
	// between hosts, which real storage would not have to.
	BytesMoved      int64 `json:"bytesMoved"`
	BytesCopied     int64 `json:"bytesCopied"`
	BackupBytesRead int64 `json:"backupBytesRead"`
	SchedulerCalls  int64 `json:"schedulerCalls"`
	Refusals        int64 `json:"refusals"`
	// Overrun is how far the scheduler's calls, all together, outlasted their drawn latency. It is the
	// simulation's own cost, and includes MoveDelay, the wait for volumes to be carried between hosts.
	Overrun   Seconds `json:"overrun"`
	MoveDelay Seconds `json:"moveDelay"`
	// OperatorCores and OperatorBytes are the busiest operator's mean CPU and peak resident memory.
	OperatorCores float64 `json:"operatorCores"`
	OperatorBytes int64   `json:"operatorBytes"`
	// Unlimited counts the large volumes that were read faster than the world allows.
	Unlimited int64 `json:"unlimited,omitempty"`
}

// Event is a step of the scenario as it was carried out.
type Event struct {
	At   Seconds `json:"at"`
	What string  `json:"what"`
}

// Report is the result of one run, or of one shard of it.
type Report struct {
	Version   int       `json:"version"`
	Scenario  string    `json:"scenario"`
	Contender string    `json:"contender"`
	Seed      uint64    `json:"seed"`
	Started   time.Time `json:"started"`
	// Shard is this one's number, of Shards.
	Shard  int `json:"shard"`
	Shards int `json:"shards"`
	// Steady is how long probes had to be unbroken, and Length how long the traffic ran.
	Steady Seconds `json:"steady"`
	Length Seconds `json:"length"`
	// Problems are what failed the run, besides the clusters' findings.
	Problems []string  `json:"problems"`
	Summary  Summary   `json:"summary"`
	Costs    *Costs    `json:"costs,omitempty"`
	Events   []Event   `json:"events"`
	Clusters []Cluster `json:"clusters"`
	// Latency is that of the clusters that kept quorum, and LostLatency that of the others.
	Latency     Latency  `json:"latency"`
	LostLatency Latency  `json:"lostLatency,omitzero"`
	Hardware    Hardware `json:"hardware,omitzero"`
	// Meters has each host's samples from around the first fault.
	Meters [][]hostmeter.Sample `json:"meters,omitzero"`
}

// Spread describes a set of times.
type Spread struct {
	Clusters int     `json:"clusters"`
	P50      Seconds `json:"p50"`
	P99      Seconds `json:"p99"`
	Max      Seconds `json:"max"`
}

func spread(clusters []Cluster, of func(Cluster) Seconds) Spread {
	times := make([]time.Duration, len(clusters))
	for i, c := range clusters {
		times[i] = time.Duration(of(c))
	}
	at := func(q float64) Seconds { return Seconds(history.Quantile(times, q)) }
	return Spread{len(times), at(0.5), at(0.99), at(1)}
}

// Summary is derived from the rest of the report.
type Summary struct {
	Passed bool `json:"passed"`
	// Writable is the headline. A run that failed has none.
	Writable  *Spread `json:"writable"`
	TwoVoters Spread  `json:"twoVoters,omitzero"`
	FullSize  Spread  `json:"fullSize"`
	// OnTwoVoters is over the clusters that spent any time so.
	OnTwoVoters Spread `json:"onTwoVoters,omitzero"`
	Mirrored    Spread `json:"mirrored,omitzero"`
	// KeptWritable is the time to writable of the clusters that were hit and kept quorum: a plain election.
	KeptWritable   Spread `json:"keptWritable,omitzero"`
	ScheduledFirst int    `json:"scheduledFirst"`
	// Paths counts the new generations by how they came about.
	Paths map[fleet.Path]int `json:"paths,omitempty"`
	// Unblocked counts from the last step, over the clusters that were blocked and then served.
	Unblocked Spread `json:"unblocked,omitzero"`
	// LostQuorum and KeptQuorum count clusters. The outage and latencies are of those that kept it.
	LostQuorum    int     `json:"lostQuorum"`
	KeptQuorum    int     `json:"keptQuorum"`
	LongestOutage Seconds `json:"longestOutage"`
	WorstP99      Seconds `json:"worstP99"`
	P99Before     Seconds `json:"p99Before"`
	P99InRepair   Seconds `json:"p99InRepair"`
	P99After      Seconds `json:"p99After"`
	Requests      int     `json:"requests"`
	Acknowledged  int     `json:"acknowledged"`
	FailedWrites  int     `json:"failedWrites"`
	Lost          int     `json:"lost"`
	Discarded     int     `json:"discarded"`
	// Failures adds up the clusters'.
	Failures map[string]int `json:"failures,omitempty"`
	Crowd    Crowd          `json:"crowd,omitzero"`
	// FirstOutage is the headline without the later outages, and LaterOutages is those, in any cluster that had some.
	FirstOutage  Spread `json:"firstOutage,omitzero"`
	LaterOutages Spread `json:"laterOutages,omitzero"`
	// OfLost and OfKept say where the time went, for the clusters that lost quorum and for those that were hit and kept it.
	OfLost *Breakdown `json:"ofLost,omitzero"`
	OfKept *Breakdown `json:"ofKept,omitzero"`
	Hosts  HostsUse   `json:"hosts,omitzero"`
}

// Requorum is the contender's name in a run of the product itself.
const Requorum = "requorum"

func (r *Report) where(keep func(Cluster) bool) []Cluster {
	return slices.DeleteFunc(slices.Clone(r.Clusters), func(c Cluster) bool { return !keep(c) })
}

// measured returns the clusters that the headline is about: those that lost quorum and could be
// recovered, or, in a scenario with none, those that a fault touched.
func (r *Report) measured() []Cluster {
	if lost := r.where(func(c Cluster) bool { return c.Serves && c.LostQuorum }); len(lost) > 0 {
		return lost
	}
	return r.where(func(c Cluster) bool { return c.Serves && c.Hit })
}

// Summarize fills in the summary. Another contender's breaches are counted, and don't fail its run.
func (r *Report) Summarize() {
	s := Summary{Passed: len(r.Problems) == 0}
	for _, c := range r.Clusters {
		for _, f := range c.Findings {
			s.Passed = s.Passed && r.Contender != Requorum && f.Breach != history.CheckerTimeout
		}
		if c.LostQuorum {
			s.LostQuorum++
		} else {
			s.KeptQuorum++
			s.LongestOutage = max(s.LongestOutage, c.LongestWait)
		}
		for _, path := range c.Paths {
			add(&s.Paths, path, 1)
		}
		for cause, n := range c.Failures {
			add(&s.Failures, cause, n)
		}
		if c.ScheduledFirst {
			s.ScheduledFirst++
		}
		s.Requests += c.Requests
		s.Acknowledged += c.Acknowledged
		s.FailedWrites += c.FailedWrites
		s.Lost += c.Lost
		s.Discarded += c.Discarded
	}
	if s.Passed {
		s.Writable = new(spread(r.measured(), func(c Cluster) Seconds { return c.Writable }))
	}
	s.FirstOutage = spread(r.measured(), Cluster.firstOutage)
	s.LaterOutages = spread(r.where(func(c Cluster) bool { return len(c.Outages) > 1 && c.Writable != Never }), func(c Cluster) Seconds { return c.Writable - c.firstOutage() })
	s.TwoVoters = spread(r.where(func(c Cluster) bool { return c.TwoVoters != 0 }), func(c Cluster) Seconds { return c.TwoVoters })
	s.OnTwoVoters = spread(r.where(func(c Cluster) bool { return c.OnTwoVoters != 0 }), func(c Cluster) Seconds { return c.OnTwoVoters })
	s.Mirrored = spread(r.where(func(c Cluster) bool { return c.Mirrored != 0 }), func(c Cluster) Seconds { return c.Mirrored })
	s.KeptWritable = spread(r.where(func(c Cluster) bool { return c.Hit && c.Serves && !c.LostQuorum }), func(c Cluster) Seconds { return c.Writable })
	s.FullSize = spread(r.where(func(c Cluster) bool { return c.Hit && c.Serves }), func(c Cluster) Seconds { return c.FullSize })
	s.Unblocked = spread(r.where(func(c Cluster) bool { return c.Blocked != nil && c.Serves && len(r.Events) > 0 }), func(c Cluster) Seconds {
		if len(c.Outages) == 0 || c.Outages[0].To == Never {
			return Never
		}
		return max(c.Outages[0].To-r.Events[len(r.Events)-1].At, 0)
	})
	s.P99Before, s.P99InRepair, s.P99After = r.Latency.Before.p99(), r.Latency.InRepair.p99(), r.Latency.After.p99()
	for _, h := range r.Latency.Windows {
		s.WorstP99 = max(s.WorstP99, h.p99())
	}
	s.Crowd = crowdOf(r.Clusters)
	s.OfLost, s.OfKept, s.Hosts = r.breakDown(true, recoveryLimit), r.breakDown(false, electionLimit), r.hostsUse()
	r.Summary = s
}

// Load reads a report's JSON.
func Load(path string) (*Report, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fleet.Refuse(fleet.Invalid, "%v", err)
	}
	r := new(Report)
	switch err := json.Unmarshal(text, r); {
	case r.Version > Version:
		return nil, fleet.Refuse(fleet.Invalid, "%s has format %d, and this requorum reads format %d", path, r.Version, Version)
	case err != nil:
		return nil, fleet.Refuse(fleet.Invalid, "%s is not a drill's JSON: %v", path, err)
	case r.Version < 1 || r.Shard < 0 || r.Shard >= r.Shards:
		return nil, fleet.Refuse(fleet.Invalid, "%s is not a drill's JSON", path)
	}
	return r, nil
}

// Merge makes one report of all the shards of a run.
func Merge(shards []*Report) (*Report, error) {
	shards = slices.SortedFunc(slices.Values(shards), func(a, b *Report) int { return cmp.Compare(a.Shard, b.Shard) })
	first := shards[0]
	all := *first
	all.Shards, all.Problems, all.Clusters, all.Latency = 1, []string{}, nil, Latency{}
	all.LostLatency, all.Meters = Latency{}, nil
	for i, s := range shards {
		switch {
		case s.Scenario != first.Scenario || s.Seed != first.Seed || s.Shards != first.Shards || !s.Started.Equal(first.Started):
			return nil, fleet.Refuse(fleet.Invalid, "shards %d and %d are of different runs", first.Shard, s.Shard)
		case s.Shard < i:
			return nil, fleet.Refuse(fleet.Invalid, "shard %d is given twice", s.Shard)
		case s.Shard > i:
			return nil, fleet.Refuse(fleet.Invalid, "shard %d of %d is missing", i, s.Shards)
		}
		for _, p := range s.Problems {
			all.Problems = append(all.Problems, fmt.Sprintf("shard %d: %s", i, p))
		}
		all.Clusters, all.Length = append(all.Clusters, s.Clusters...), max(all.Length, s.Length)
		all.Latency.Merge(s.Latency)
		all.LostLatency.Merge(s.LostLatency)
		for _, samples := range s.Meters {
			all.AddMeter(samples)
		}
		// The counters are the whole fleet's, and a shard sees only its own host's operators.
		if c := all.Costs; c != nil && s.Costs != nil {
			all.Costs = &Costs{
				max(c.BytesMoved, s.Costs.BytesMoved), max(c.BytesCopied, s.Costs.BytesCopied), max(c.BackupBytesRead, s.Costs.BackupBytesRead),
				max(c.SchedulerCalls, s.Costs.SchedulerCalls), max(c.Refusals, s.Costs.Refusals),
				max(c.Overrun, s.Costs.Overrun), max(c.MoveDelay, s.Costs.MoveDelay),
				max(c.OperatorCores, s.Costs.OperatorCores), max(c.OperatorBytes, s.Costs.OperatorBytes), max(c.Unlimited, s.Costs.Unlimited),
			}
		}
	}
	if len(shards) < first.Shards {
		return nil, fleet.Refuse(fleet.Invalid, "shard %d of %d is missing", len(shards), first.Shards)
	}
	all.Summarize()
	return &all, nil
}
