package plan

import (
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
)

// Memory is when each condition that still holds was first seen. It only ever makes the planner
// wait, so an operator that takes over starts with none and waits again.
type Memory map[Condition]time.Time

// Condition is something that can hold for a while, of a volume, a mirror or the cluster.
type Condition struct {
	timer      timer
	Volume     fleet.VolumeID
	Mirror     fleet.MirrorID
	Generation fleet.Generation
	// Progress restarts the wait whenever it changes.
	Progress [3]uint64
}

// timer is a kind of wait.
type timer uint8

// Of a member, or its volume.
const (
	silent      timer = iota // nothing is heard of its machine
	unanswered               // its machine is heard, and the member does not answer
	untestified              // it, or a mirror, was asked for testimony and has given none
	stranded                 // it can't be attached to any live machine
	unmounted                // the scheduler's word lags: it is not where that says, or its seat is unknown
	moving                   // a scheduler call is under way
	failing                  // what it is asked to do fails, with no finding about its data
	stalled                  // it has a boot, a top-up or a catch-up to do, and gets no further
	slow                     // it takes far longer than the others over a sync or an entry
	refused                  // a certificate is refused, and nothing shows that it runs
	inLine                   // it is to start on a machine that its tenants fill
	firstInLine              // and no other member is ahead of it
	well                     // none of those
)

// Of the cluster.
const (
	down       timer = iota + well + 1 // it has no quorum, and won't have by itself
	leaderless                         // its voters run, and commit nothing
	unled                              // its learners run, and hear no leader
	unreread                           // a copy that could not be read has yet to be tried again
	awaited                            // a better volume is on its way than those at hand
	unmirrored                         // it waits for a mirror
	fenced                             // the leases of members that were given up are running out
	cramped                            // an override has lacked machines, and is not decided yet; or a new member lacks room
	roomy                              // it has them now
	keeperless                         // a voter that it needs is held back by its mirror
)

// How long each condition must last before the planner acts on it. Safety rests on none of them.
const (
	// silentGrace: the machine of a member that the cluster can do without is silent.
	silentGrace = detect.Grace
	// settleGrace: a machine has come that an override waited for. It may bring the volume that makes the override needless.
	settleGrace = 5 * time.Second
	// hungGrace: a member's process exists and does not answer, in a cluster that needs it.
	hungGrace = detect.Grace
	// restartGrace: the same, in a cluster with a quorum.
	restartGrace = 10 * detect.Timeout
	// electionGrace: enough members have booted, and they commit nothing.
	electionGrace = 10 * detect.Timeout
	// proofGrace: a member says that it leads, and can't commit a barrier.
	proofGrace = detect.Grace
	// absentGrace: a volume is not where the scheduler, whose reads are late, says that it is, or a machine is not in them.
	absentGrace = 4 * time.Second
	// replaceGrace: a volume is out of reach, or can't be read or rewritten.
	replaceGrace = 10 * time.Second
	// stuckGrace: a member that is behind does not close the gap, and receives no copy.
	stuckGrace = time.Minute
	// sickGrace: a member is sick, and the others are not. Its clients have left it, and a full copy is dear.
	sickGrace = time.Minute
	// bootGrace: a member with no data boots.
	bootGrace = 40 * time.Second
	// hedgeDelay: a cluster waits for volumes. Until then its hedges could take the scheduler's
	// burst from clusters that the same fault took down, and that have yet to ask.
	hedgeDelay = 9 * oneFault / 10
	// oneFault: the clusters that one fault takes down are all noticed within this time.
	oneFault = detect.Timeout
	// SlowMove: a scheduler call has taken so long that its hedge goes before the others.
	SlowMove = 5 * time.Second
	// blockGrace: volumes that can't make a majority are still on their way.
	blockGrace = 20 * time.Second
	// A source that fails, and has no better one to give way to, is tried for firstTurn. Each later turn is twice as long.
	firstTurn, longestTurn = 5 * time.Second, 15 * time.Minute
	// rereadAfter: testimony of a cluster that waits is taken again.
	rereadAfter = 5 * time.Second
)

// The rates that waits which grow with the data assume.
const (
	// copyBytesPerSecond: an empty member gets its data and indexes it, typically.
	copyBytesPerSecond = 100 << 20
	// indexBytesPerSecond: etcd indexes tiny keys on a busy machine, at worst.
	indexBytesPerSecond = 30 << 20
	// bootBytesPerSecond: four members boot at once from one slow disk.
	bootBytesPerSecond = 10 << 20
	// fillBytesPerSecond: a keeper takes in and syncs a save, at worst. Its member's link waits as long.
	fillBytesPerSecond = 4 << 20
	// bootPerMiB: etcd boots from a database that it already has, typically.
	bootPerMiB = 2500 * time.Microsecond
)

// timeFor rounds down to seconds, so that a small database adds no wait.
func timeFor(bytes, perSecond int64) time.Duration {
	return time.Duration(bytes/perSecond) * time.Second
}
