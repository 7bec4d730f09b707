// Package seeded is a deterministic simulation of one cluster's whole life. It runs the production
// decisions (reconcile, detect, plan, evidence, gate and the agent's checks) against etcd's Raft library, with
// modelled disks, networks, agents, ledger and scheduler. One seed is one run.
package seeded

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"requorum/internal/core/fleet"
)

const (
	ms = time.Millisecond
	// calmLimit is how long a cluster may take to become whole once the faults have stopped.
	calmLimit = 6 * time.Minute
	// maxEvents stops a run that spins without time passing.
	maxEvents = 3_000_000
)

// Breach is a broken promise.
type Breach struct {
	// Promise is a short, stable name.
	Promise string
	Detail  string
}

func (b *Breach) Error() string { return b.Promise + ": " + b.Detail }

// Result is the outcome of one run.
type Result struct {
	// Breach is nil if every promise was kept.
	Breach *Breach
	// Counts say what really happened: faults that took effect, recoveries, answers and so on.
	Counts map[string]int
}

// world is all the state of one run.
type world struct {
	seed uint64
	clock
	rand   *rand.Rand
	trace  io.Writer
	result Result
	ended  bool

	mix       mix
	net       network
	history   history
	truth     truth
	ledger    ledger
	machines  []*machine
	volumes   []*disk
	processes []*process
	operators []*operator
	backup    *backup
	// archived is the last entry in the store's archive.
	archived *entry
	// told is the cluster's journal in the store.
	told storedJournal
	// storeDown keeps a rebuild from reading the backup, and an override from opening.
	storeDown    int
	upkeep       upkeep
	person       person
	tenantLeases tenantLeases
	tenants      tenants
	fences

	// storeTakes is how long the store takes over a record, if it is slow.
	storeTakes time.Duration

	// blows are those that episodes draw from.
	blows []fault
	// traps are faults, and ends of pauses, that wait for a step.
	traps []*trap
	// undo ends the faults that are in force.
	undo []func()
	// disturbed is when a fault last began or ended, and calm is when they stopped for good.
	disturbed, calm time.Duration
	// calmHeldUntil is when an aimed blow will have played out.
	calmHeldUntil time.Duration
	serial        uint64
	deadMachines  int
	wills         willSettings
	hearsay       hearsay
	// repeatRewrite, if set, is given what delivers each rewrite again.
	repeatRewrite func(again func())
	// holdDelete, if set, takes the next deletion on its way to the scheduler.
	holdDelete func(d *disk, arrive func())
}

// Run simulates one seed. If trace is not nil, it gets a line for everything that happens.
func Run(seed uint64, trace io.Writer) Result { return play(seed, trace, (*world).direct) }

// play runs a world in which the script decides what goes wrong.
func play(seed uint64, trace io.Writer, script func(*world)) (result Result) {
	w := &world{seed: seed, rand: rand.New(rand.NewPCG(seed, 0x5eed)), trace: trace, blows: blows, result: Result{Counts: map[string]int{}}}
	defer func() {
		if r := recover(); r != nil {
			w.breach("no panic", "%v\n%s", r, debug.Stack())
		}
		w.result.Counts["seconds"] = int(w.now / time.Second)
		result = w.result
	}()
	w.build()
	script(w)
	for events := 0; !w.ended && w.next(); events++ {
		if events == maxEvents {
			w.breach("progress", "time stands still")
		}
	}
	return w.result
}

func (w *world) build() {
	w.mix = w.drawMix()
	w.log("%+v", w.mix)
	w.history.init()
	w.truth = truth{
		tips: map[fleet.Generation]*entry{}, givenUp: map[fleet.VolumeID]fleet.Generation{}, sealed: map[fleet.VolumeID]fleet.Generation{}, lastAsked: map[fleet.Generation]time.Duration{},
		scrubbed: map[scrubbed]bool{},
		released: map[fleet.MirrorID]bool{}, discarded: map[fleet.MirrorID]bool{}, mirrored: map[fleet.MirrorID]mirrored{}, carried: map[fleet.Generation]fleet.MemberID{},
	}
	w.ledger = ledger{record: fleet.NewCluster(uid, fleet.Spec{Name: "c", Members: w.mix.members}), floors: fleet.Floors{}}
	for zone := range zones {
		for rack := range machinesPerZone {
			w.addMachine(zone, rack)
		}
	}
	for range w.mix.operators {
		w.addOperator()
	}
	w.every(nil, clientEvery, w.request)
	w.every(nil, backupEvery, w.takeBackup)
	w.keepArchiving()
}

func (w *world) count(what string) { w.result.Counts[what]++ }

func (w *world) log(format string, args ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%8.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// end stops the run with an outcome that breaks no promise.
func (w *world) end(outcome string) {
	if !w.ended {
		w.ended = true
		w.count("ended " + outcome)
		w.log("ended %s", outcome)
	}
}

func (w *world) breach(promise, format string, args ...any) {
	if !w.ended {
		w.ended, w.result.Breach = true, &Breach{promise, fmt.Sprintf(format, args...)}
		w.log("BREACH %v", w.result.Breach)
	}
}

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

func (w *world) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.rand.Int64N(int64(high-low)))
}

// pick returns one of the items, or the zero value if there is none.
func pick[T any](w *world, items []T) (none T) {
	if len(items) == 0 {
		return none
	}
	return items[w.rand.IntN(len(items))]
}

func filter[T any](items []T, keep func(T) bool) (kept []T) {
	for _, item := range items {
		if keep(item) {
			kept = append(kept, item)
		}
	}
	return kept
}
