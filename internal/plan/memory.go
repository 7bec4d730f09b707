package plan

import (
	"time"

	"requorum/internal/fleet"
)

// Memory is when each condition that still holds was first seen. It only ever makes the planner
// wait, so an operator that takes over starts with none and waits again.
type Memory map[Condition]time.Time

// Condition is something that can hold for a while, of a volume or of the cluster.
type Condition struct {
	Name       string
	Volume     fleet.VolumeID
	Generation fleet.Generation
	// Progress restarts the wait whenever it changes.
	Progress [2]uint64
}

// How long each condition must last before the planner acts on it. Safety rests on none of them.
const (
	// silentGrace: the machine of a member that the cluster can do without is silent.
	silentGrace = 3 * time.Second
	// hungGrace: a member's process exists and does not answer, in a cluster that needs it.
	hungGrace = 3 * time.Second
	// restartGrace: the same, in a cluster with a quorum.
	restartGrace = 10 * time.Second
	// electionGrace: enough members have booted, and none knows of a leader; or a new generation's commits nothing.
	electionGrace = 10 * time.Second
	// proofGrace: a member says that it leads, and can't commit a barrier.
	proofGrace = 3 * time.Second
	// absentGrace: a volume is not where the scheduler, whose reads are late, says that it is.
	absentGrace = 4 * time.Second
	// replaceGrace: a volume is out of reach, or can't be read or rewritten.
	replaceGrace = 10 * time.Second
	// stuckGrace: a member that is behind gains neither entries nor bytes.
	stuckGrace = time.Minute
	// hedgeDelay: a cluster waits for volumes. Until then its hedges could take the scheduler's
	// burst from clusters that the same fault took down, and that have yet to ask.
	hedgeDelay = 900 * time.Millisecond
	// oneFault: the clusters that one fault takes down are all noticed within this time.
	oneFault = time.Second
	// SlowMove: a scheduler call has taken so long that its hedge goes before the others.
	SlowMove = 5 * time.Second
	// blockGrace: volumes that can't make a majority are still on their way.
	blockGrace = 20 * time.Second
	// firstRest: a member that kept crashing is the only possible source.
	firstRest = 5 * time.Second
	// Copies that all fail take turns as the source: without pause for briskTurns, then ever more slowly.
	briskTurns, longestTurn = 3 * time.Minute, 15 * time.Minute
	// rereadAfter: testimony of a cluster that waits is taken again.
	rereadAfter = 5 * time.Second
)

// The rates that waits which grow with the data assume.
const (
	// copyBytesPerSecond: an empty member gets its data and indexes it, typically.
	copyBytesPerSecond = 100 << 20
	// indexBytesPerSecond: etcd indexes tiny keys on a busy machine, at worst.
	indexBytesPerSecond = 30 << 20
	// bootPerMiB: etcd boots from a database that it already has, typically.
	bootPerMiB = 2500 * time.Microsecond
)

// timeFor rounds down to seconds, so that a small database adds no wait.
func timeFor(bytes, perSecond int64) time.Duration {
	return time.Duration(bytes/perSecond) * time.Second
}

// since returns when the condition was first seen, and remembers that it holds now.
func (p *planner) since(c Condition) time.Time {
	first, ok := p.before[c]
	if !ok {
		first = p.Now
	}
	p.out.Memory[c] = first
	return first
}

// lasted reports whether a condition of this generation holds, and has for at least the grace.
func (p *planner) lasted(name string, v fleet.VolumeID, holds bool, grace time.Duration) bool {
	return holds && p.outlasts(Condition{Name: name, Volume: v, Generation: p.Cluster.Generation}, grace)
}

// outlasts reports whether a condition that holds has for at least the grace, or else notes when it will have.
func (p *planner) outlasts(c Condition, grace time.Duration) bool {
	ends := p.since(c).Add(grace)
	if ends.After(p.Now) && (p.out.Due.IsZero() || ends.Before(p.out.Due)) {
		p.out.Due = ends
	}
	return !ends.After(p.Now)
}
