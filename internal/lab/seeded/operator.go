package seeded

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/reconcile"
	"requorum/internal/core/scheduling"
	"requorum/internal/core/warden"
)

// An operator's decisions are the product's own, in packages reconcile and detect. This file has what they read,
// detector.go feeds the one, and worker.go performs the effects of the other.

const (
	// The scheduler's changes come in batches, and the cluster is offered chores now and then.
	listEvery, choresEvery = 200 * ms, 2500 * ms
	// compareRest follows a comparison of the copies.
	compareRest = time.Second
	// stormSize is how many other clusters are down in a storm.
	stormSize = 1000
)

// operator is one life of a replica, and the reconcile.View of its workers. A crash loses all of it.
type operator struct {
	*actor
	w  *world
	id fleet.OperatorID
	// An idle one never starts a worker.
	idle bool

	detector
	floors fleet.Floors
	// cached is the last record that it had from the ledger, and where is the scheduler's last word on each volume.
	cached    *reconcile.Record
	where     map[fleet.VolumeID]scheduling.Volume
	chores    plan.Chores
	compared  time.Duration
	lastHurry time.Time
	handover  warden.Handover
	// owned is whether the cluster was its own when it last checked.
	owned bool
	// worker is nil while the cluster seems to need none. What one has learned goes with it.
	worker *worker
}

func (w *world) addOperator() {
	w.operators = append(w.operators, nil)
	w.startOperator(len(w.operators) - 1)
}

func (w *world) startOperator(i int) {
	o := &operator{
		actor: &actor{host: firstOperator + host(i)}, w: w, id: fleet.OperatorID(fmt.Sprint("op", i)),
		floors: fleet.Floors{}, where: map[fleet.VolumeID]scheduling.Volume{},
	}
	w.operators[i] = o
	w.noteStart()
	o.startDetector()
	w.every(o.actor, reconcile.CheckpointEvery, func() {
		if o.hasLedger() {
			w.ledger.floors.Merge(o.floors)
		}
	})
	w.every(o.actor, handEvery, o.tendWardens)
	w.every(o.actor, listEvery, o.refresh)
	w.every(o.actor, choresEvery, o.offerChores)
}

func (o *operator) hasLedger() bool { return o.w.ledger.down == 0 && o.w.net.joins(o.host, ledgerHost) }

// owns reports whether the operator believes that the cluster is its to reconcile.
func (o *operator) owns() bool {
	first := slices.IndexFunc(o.w.operators, func(other *operator) bool { return other.awake() && other.hasLedger() })
	return o.hasLedger() && (o.w.mix.racing || o.w.operators[first] == o)
}

func (o *operator) time() time.Time { return time.Unix(1e9, 0).Add(o.w.now) }

// tell gives the worker an event, or starts one if the cluster needs it.
func (o *operator) tell(event reconcile.Event) {
	switch {
	case o.worker != nil:
		o.worker.step(event)
	case !o.idle && o.owned && o.owns() && reconcile.NeedsLook(o, o.time(), &o.Cached().Cluster):
		o.startWorker()
	}
}

// refresh takes in the scheduler's list, and any change of the cluster's owner.
func (o *operator) refresh() {
	news, owned := false, o.owned
	list := func(v fleet.VolumeID, mayLack bool) {
		news = o.learn(o.w.listed(v)) || news
		if o.where[v].Version == 0 && !mayLack {
			news = o.learn(o.w.lookUp(v)) || news
		}
	}
	if c := o.Cached(); c != nil {
		for _, m := range c.Members {
			list(m.Volume, m.Fresh)
		}
		for _, r := range c.Retired {
			list(r.Volume, false)
		}
	}
	o.owned = o.owns()
	if news {
		o.tell(reconcile.News{})
	} else if o.owned != owned {
		o.tell(reconcile.Nudge{})
	}
}

func (o *operator) learn(v scheduling.Volume) (news bool) {
	news = v.Version > o.where[v.ID].Version
	if news {
		o.where[v.ID] = v
	}
	return news
}

// offerChores gives the cluster a turn at all its optional work, whatever else is going on.
func (o *operator) offerChores() {
	if !o.owns() {
		return
	}
	c := o.Cached().Cluster
	o.chores = plan.Chores{Compare: o.w.chance(0.1), Retune: detect.SurveyOf(c, o.Sighting).Mistuned, Relocate: o.relocation(c)}
	if o.chores != (plan.Chores{}) {
		o.tell(reconcile.News{})
	} else {
		o.tell(reconcile.Nudge{})
	}
}

func (o *operator) Cached() *reconcile.Record {
	l := &o.w.ledger
	if o.hasLedger() && (o.cached == nil || int(o.cached.Version) != l.version) {
		o.cached = &reconcile.Record{Cluster: l.record, Version: reconcile.Version(l.version)}
	}
	return o.cached
}

func (o *operator) Chores(c *fleet.Cluster) plan.Chores {
	todo := o.chores
	todo.Compare = todo.Compare || c.AwaitsComparison() && o.w.now-o.compared >= o.w.pace(compareRest)
	if todo.Relocate != nil {
		todo.Relocate = o.relocation(*c)
	}
	return todo
}

func (o *operator) relocation(c fleet.Cluster) *plan.Relocation {
	return plan.NewTopology(o.machines).Relocation(c, o.w.upkeep.rebalance, o.time())
}

func (o *operator) Load() reconcile.Load {
	down := map[bool]int64{true: stormSize}[o.w.mix.stormy]
	return reconcile.Load{Down: down, Shut: min(down, 1), LastHurry: o.lastHurry}
}

func (o *operator) Surround(seen *plan.Observation) {
	mix := &o.w.mix
	seen.Operator, seen.Machines, seen.Wardens = o.id, o.machines, o.wardens()
	seen.Policy = plan.Policy{Lease: mix.lease, Clocks: mix.clocks, Cold: mix.cold, Mirror: mix.mirror, Rebalance: o.w.upkeep.rebalance}
	seen.Policy.Version = fleet.NewestVersion
	seen.Policy.Wills = o.w.wills.made
	seen.Remainder, seen.Line = plan.RemainderOf(o.machines), o.line(&seen.Cluster)
	seen.Nonce = strconv.FormatUint(o.w.rand.Uint64(), 36)
}

func (o *operator) MirrorsDue(c *fleet.Cluster) bool {
	seen := plan.Observation{Cluster: *c}
	o.Surround(&seen)
	return plan.MirrorsDue(seen) || plan.WillDue(seen)
}

func (o *operator) Owns(*fleet.Cluster) bool                  { return o.owns() }
func (o *operator) Lives(fleet.ClusterUID) bool               { return true }
func (o *operator) AwaitsBase(c *fleet.Cluster) bool          { return o.w.mix.backups && c.WantsSnapshot() }
func (o *operator) Floors(fleet.ClusterUID) fleet.Floors      { return maps.Clone(o.floors) }
func (o *operator) Volume(v fleet.VolumeID) scheduling.Volume { return o.where[v] }
func (o *operator) Listed() (age time.Duration, doubted bool) { return 0, false }
