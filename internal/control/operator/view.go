package operator

import (
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/reconcile"
	"requorum/internal/core/scheduling"
)

// view is the reconcile.View of one cluster.
type view struct {
	o    *Operator
	name fleet.ClusterName
}

func (v view) Cached() *reconcile.Record {
	r, exists := v.o.store.Peek(v.name)
	if !exists {
		return nil
	}
	return fromLedger(r)
}

func (v view) Surround(seen *plan.Observation)            { v.o.surroundings(seen) }
func (v view) Owns(c *fleet.Cluster) bool                 { return v.o.peers.owner(c.Spec.Name) == v.o.id }
func (v view) Paused(c *fleet.Cluster) bool               { return v.o.pauseOf(*c) != nil }
func (v view) Lives(uid fleet.ClusterUID) bool            { return v.o.lives(uid) }
func (v view) MirrorsDue(c *fleet.Cluster) bool           { return v.o.mirrorsDue(*c) }
func (v view) AwaitsBase(c *fleet.Cluster) bool           { return v.o.backupTurns.awaitsBase(*c) }
func (v view) Chores(c *fleet.Cluster) plan.Chores        { return v.o.crew.choresOf(*c) }
func (v view) Floors(uid fleet.ClusterUID) fleet.Floors   { return v.o.hints.floorsOf(uid) }
func (v view) Volume(id fleet.VolumeID) scheduling.Volume { return v.o.inventory.volume(id) }
func (v view) Listed() (time.Duration, bool)              { return v.o.inventory.age() }
func (v view) Machine(id fleet.MachineID) plan.Machine    { return v.o.hints.machine(id) }
func (v view) Patience() time.Duration                    { return v.o.hints.timing().Patience() }

func (v view) Archiving(c *fleet.Cluster) plan.Archiving { return v.o.archiving(c) }

func (v view) Sighting(on fleet.MachineID, id fleet.VolumeID) detect.Sighting {
	return v.o.hints.sighting(on, id)
}

func (v view) TimeFor(id fleet.MachineID) (limit, forAgent time.Duration) {
	return v.o.hints.timeFor(id)
}

// Load counts no gate of this cluster's own.
func (v view) Load() reconcile.Load {
	load := v.o.crew.turns.load()
	if load.Shut == 0 {
		return load
	}
	if w := v.o.crew.worker(v.name); w != nil && w.gateShut.Load() {
		load.Shut--
	}
	return load
}
