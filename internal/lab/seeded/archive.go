package seeded

import (
	"slices"
	"strconv"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
)

const archiveEvery = 3 * time.Second

// keepArchiving has each member that leads and serves store what it has applied.
func (w *world) keepArchiving() {
	w.after(nil, archiveEvery, w.keepArchiving)
	for _, p := range w.processes {
		serves := p.node != nil && p.awake() && p.attached() && p.leads() && p.gateOpen() && p.id.UID == uid
		if w.mix.backups && w.storeDown == 0 && serves && (w.archived == nil || p.state.Compare(w.archived.Position) > 0) {
			w.archived = p.state
		}
	}
}

// furthest is what a listing of the store gives. The archive goes on from the backup unless the database
// was changed outside the log since.
func (w *world) furthest() *fleet.Archive {
	var found fleet.Archive
	end := w.history.root
	if w.backup != nil {
		found.Base, end = w.backup.Backup, w.backupOf(w.backup.Backup)
	}
	if e := w.archived; e != nil && e.holds(end) && !slices.ContainsFunc(e.since(end.Index), func(e *entry) bool { return e.raw == nil }) {
		end = e
	}
	if found.Last, found.Base.SHA256 = end.Position, strconv.FormatUint(end.number, 10); end.Index == 0 || w.storeDown > 0 {
		return nil
	}
	return &found
}

// archivedBy returns the history that the store has for an origin. furthest has noted it in place of a checksum.
func (w *world) archivedBy(origin fleet.Origin) *entry {
	number, _ := strconv.Atoi(origin.Backup.SHA256)
	return w.history.entries[number]
}

// Archiving is what the leaders' agents have reported.
func (o *operator) Archiving(c *fleet.Cluster) plan.Archiving {
	a := plan.Archiving{On: o.w.mix.backups, Late: o.w.storeDown > 0}
	if e := o.w.archived; e != nil && e.Term.Generation() > c.FenceThrough {
		a.Through = e.Index
	}
	return a
}

// lastUnarchived returns the entry that the archive needs next, if only a retired volume's log has it. Members here hold no
// log back, so it looks only at an archive that has yet to reach a member's promotion.
func (w *world) lastUnarchived(c fleet.Copy, record fleet.Cluster) *entry {
	tip, end := w.truth.tips[w.truth.opened()], w.archived
	if c.Mirror != "" || end == nil || tip == nil || tip == end || !tip.holds(end) || len(record.Skipped) > 0 {
		return nil
	}
	next := tip.at(end.Index + 1)
	logs := filter(w.volumes, func(d *disk) bool {
		return d.exists() && d.damage == intact && d.own() && d.last != nil && d.base.Index < next.Index && d.last.holds(next)
	})
	promoted := slices.ContainsFunc(record.Members, func(m fleet.Member) bool {
		return m.Role == fleet.Voter && !slices.Contains(end.members.Voters(), m.ID)
	})
	if promoted && len(logs) == 1 && logs[0].id == c.Volume {
		return next
	}
	return nil
}

// short is set for the half of the keepers that have too little room to wait for the archive.
func (m *machine) short() bool { return m.host%2 == 1 }

// loseEveryVolume destroys all of the cluster's databases at once, and no keeper's disk.
func loseEveryVolume(w *world, _ aim) bool {
	if len(w.ledger.record.InForce(w.ledger.record.Generation)) == 0 || w.archived == nil {
		w.mix.backups, w.mix.mirror = true, fleet.MirrorAll // for the next time
		return false
	}
	for _, d := range filter(w.volumes, (*disk).exists) {
		w.stop(d)
		w.destroy(d)
	}
	return true
}

// burnLoneVoter has the cluster rebuilt from the archive. As soon as that opens, its one volume is destroyed, and then
// all that one of its keepers has.
func burnLoneVoter(w *world, at aim) bool {
	if !loseEveryVolume(w, at) {
		return false
	}
	w.at("opened", func() {
		c := w.ledger.record
		source, mirrors := w.volume(c.Origin.Source), c.InForce(c.Generation)
		if source == nil || !source.exists() || len(mirrors) < 2 {
			return
		}
		w.count("lone voter burnt with a keeper")
		w.stop(source)
		w.destroy(source)
		keeper := w.machine(pick(w, mirrors).Keeper)
		w.death([]*machine{keeper})
		keeper.kept = nil
	})
	return true
}
