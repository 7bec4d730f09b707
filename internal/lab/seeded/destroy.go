package seeded

import (
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/mirror"
	"requorum/internal/core/plan"
	"requorum/internal/node/agent"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
)

// The destruction of copies (rule 18): the agent's and the operator's part, and the checks against the truth.

// clearForDeletion is the agent's check of an order.
func (m *machine) clearForDeletion(ref message.VolumeRef) *fleet.Refusal {
	d := m.w.volume(ref.Volume)
	manifest, fault := m.glance(d)
	switch {
	case !m.mounts(d):
		return fleet.Refuse(fleet.OutOfReach, "no agent has it")
	case m.slot(d).process != nil:
		return fleet.Refuse(fleet.Busy, "a member has it")
	case fault != nil && fault.Reason == fleet.Unchecked:
		return fault
	}
	return d.mayDestroy(manifest, ref.UID)
}

func (d *disk) mayDestroy(manifest volume.Manifest, owner fleet.ClusterUID) *fleet.Refusal {
	return agent.MayDestroy(manifest, walfile.IDs{Cluster: d.cluster, Member: d.member}, message.VolumeRef{UID: owner, Volume: d.id})
}

// listFound puts a mirror that a keeper asked about on record, if it is not.
func (w *world) listFound(m *machine, ref mirror.Ref) {
	if w.ledger.record.Mirror(ref.ID) != nil {
		return
	}
	if listed := w.decideOn(plan.UnlistedMirror(m.testifyMirror(ref.ID, false))); listed {
		w.count("mirror found")
	}
}

// anothers reports whether the volume has been given another tenant's data.
func (d *disk) anothers() bool {
	return d.manifest.Identity.UID != "" && d.manifest.Identity.UID != uid
}

// doomed checks the copies whose destruction a decision orders.
func (w *world) doomed(p *pass, next fleet.Cluster) {
	if next.Deleting {
		return
	}
	before := p.Cluster.Copies()
	for _, c := range next.Copies() {
		if c.Use != fleet.Doomed || slices.Contains(before, c) {
			continue
		}
		// A fault since the look may have taken the other copies of what the cluster has.
		e := w.onlyIn(c, next)
		if tip := w.truth.tips[w.truth.opened()]; e != nil && (!tip.holds(e) || w.disturbed < p.began) {
			w.breach("no copy that alone holds an acknowledged write is destroyed", "%v alone has %v", c, e.Position)
		}
		if e := w.lastUnarchived(c, next); e != nil && p.Archiving.On && w.disturbed < p.began {
			w.breach("the last log with an entry stays until the store has it", "%v alone has %v", c, e.Position)
		}
	}
}

// onlyIn returns an acknowledged write that can be read from one copy and will be left in no other, or nil.
func (w *world) onlyIn(c fleet.Copy, record fleet.Cluster) *entry {
	has := func(e *entry) bool {
		d := w.volume(c.Volume)
		return d != nil && d.damage == intact && d.own() && d.holds(e)
	}
	if c.Mirror != "" {
		has = w.machine(c.Machine).keeps(c.Mirror).holds
	}
	for _, e := range slices.Backward(w.truth.acknowledged) {
		if has(e) && !w.outlives(e, record) {
			return e
		}
	}
	return nil
}

// outlives reports whether an entry is in the store, or in some copy that is not to be destroyed.
func (w *world) outlives(e *entry, record fleet.Cluster) bool {
	doomed := func(v fleet.VolumeID, id fleet.MirrorID) bool {
		return slices.ContainsFunc(record.Copies(), func(c fleet.Copy) bool { return c.Use == fleet.Doomed && c.Mirror == id && (id != "" || c.Volume == v) })
	}
	return slices.ContainsFunc(w.volumes, func(d *disk) bool { return d.holds(e) && !doomed(d.id, "") }) ||
		slices.ContainsFunc(w.processes, func(p *process) bool { return p.files.holds(e) }) ||
		slices.ContainsFunc(w.machines, func(m *machine) bool {
			return slices.ContainsFunc(m.kept, func(k *kept) bool { return k.holds(e) && !doomed("", k.ref.ID) })
		}) ||
		w.archived != nil && w.archived.holds(e) || w.backup != nil && w.backupOf(w.backup.Backup).holds(e)
}

func (d data) holds(e *entry) bool { return d.last != nil && (d.last.holds(e) || d.db.holds(e)) }

func (k *kept) holds(e *entry) bool {
	return k != nil && k.last != nil && !k.damaged && e.Index > k.state.Log.Base.Index && k.last.holds(e)
}

// mirrorDestroyed checks a keeper's deletion.
func (w *world) mirrorDestroyed(k *kept) {
	if k.last != nil && !w.truth.discarded[k.ref.ID] {
		w.breach("no mirror is destroyed without an order", "that of %s is", k.ref.Of.Volume)
	}
}
