package seeded

import "requorum/internal/core/fleet"

// spoilers change what a volume holds, behind everybody's back.
var spoilers = []fault{
	{"volume lost", loseVolume},
	{"volume emptied", spoil(func(_ *world, d *disk) bool {
		d.files = &files{} // its process, if any, goes on with the deleted files
		return true
	})},
	{"volume rolled back", spoil(rollBack)},
	{"volume rolled back", spoil(rollBack)},
	{"log cut short", spoil(cutLog)},
	{"volume overwritten by a copy", spoil(func(w *world, d *disk) bool {
		other := pick(w, filter(w.memberDisks(), func(other *disk) bool { return other != d && other.own() }))
		return other != nil && w.replace(d, other.contents)
	})},
	{"volumes swapped", spoil(func(w *world, d *disk) bool {
		other := pick(w, filter(w.memberDisks(), func(other *disk) bool { return other != d && other.own() }))
		if other == nil {
			return false
		}
		mine := d.contents
		return w.replace(d, other.contents) && w.replace(other, mine)
	})},
	{"volume swapped with another tenant's", spoil(func(w *world, d *disk) bool {
		own, foreign := d.contents, d.contents
		foreign.manifest = d.settled()
		foreign.manifest.Identity.UID, foreign.cluster = "other", 1
		foreign.base, foreign.last, foreign.db, foreign.commit = w.history.root, w.history.root, w.history.root, 0
		w.replace(d, foreign)
		if lent := d.files; w.chance(0.5) {
			w.until("the swap", func() {
				if d.files == lent {
					w.replace(d, own)
				}
			})
		}
		return true
	})},
	{"database diverges", spoil(func(w *world, d *disk) bool {
		d.diverged, w.mix.diverged = true, true
		return true
	})},
	{"volume damaged", spoil(func(w *world, d *disk) bool {
		d.damage = pick(w, []damage{damagedLog, damagedLog, damagedDatabase, damagedManifest, damagedPage, damagedPage})
		if w.chance(0.5) {
			w.stop(d)
		}
		return true
	})},
}

// keeperFaults strike the machine of one of the cluster's mirrors.
var keeperFaults = []fault{
	{"keeper loses power", onKeeper(func(w *world, m *machine, _ *kept) bool { return w.powerLoss([]*machine{m}) })},
	{"keeper dies", onKeeper(func(w *world, m *machine, _ *kept) bool { return w.death([]*machine{m}) })},
	{"keeper paused", onKeeper(func(w *world, m *machine, _ *kept) bool { return w.pauseMachines([]*machine{m}) })},
	{"keeper cut off from its member", onKeeper(func(w *world, m *machine, k *kept) bool {
		if k.conn != nil {
			keeper, member := []host{m.host}, []host{k.conn.p.host}
			w.until("the keeper's partition", all(w.net.cut(keeper, member), w.net.cut(member, keeper)))
		}
		return k.conn != nil
	})},
	{"machine's own disk emptied", spoilMirror(func(_ *world, m *machine, _ *kept) bool {
		m.kept, m.notes = nil, map[fleet.Identity]fleet.MirrorNotes{}
		clear(m.promises)
		return true
	})},
	{"mirror damaged", spoilMirror(func(_ *world, _ *machine, k *kept) bool {
		k.damaged = true
		return true
	})},
	{"mirror rolled back", spoilMirror(func(w *world, _ *machine, k *kept) bool {
		now, earlier := k.asVolume(), k.past[len(k.past)-1-w.rand.IntN(min(len(k.past), pick(w, []int{1, 4, 30, len(k.past)})))]
		k.mirrorFiles = earlier // and so without its seal
		k.undone = &undone{from: now, to: k.asVolume(), earlier: now.undone}
		return true
	})},
}

func onKeeper(do func(*world, *machine, *kept) bool) func(*world, aim) bool {
	return func(w *world, _ aim) bool {
		on := pick(w, w.ledger.record.Mirrors)
		m := w.machine(on.Keeper)
		if m == nil || m.keeps(on.ID) == nil {
			return false
		}
		w.log("  at mirror %s on %s", on.ID, m.ID)
		return do(w, m, m.keeps(on.ID))
	}
}

// spoilMirror changes a keeper's disk while its agent is down.
func spoilMirror(do func(*world, *machine, *kept) bool) func(*world, aim) bool {
	return onKeeper(func(w *world, m *machine, k *kept) bool {
		if w.mix.ruin == 0 || k.last == nil || !do(w, m, k) {
			return false
		}
		w.mix.ruin--
		m.agent.dead = true
		m.startAgent()
		return true
	})
}

func loseVolume(w *world, at aim) bool {
	return spoil(func(w *world, d *disk) bool {
		w.destroy(d)
		return true
	})(w, at)
}

// spoil spends one of the seed's allowance of ruined volumes.
func spoil(do func(*world, *disk) bool) func(*world, aim) bool {
	return func(w *world, at aim) bool {
		if w.mix.ruin == 0 || !at.disk.own() || !do(w, at.disk) {
			return false
		}
		w.mix.ruin--
		return true
	}
}

// own reports whether the volume holds data of its own.
func (d *disk) own() bool {
	return d.last != nil && d.settled().Identity.UID == uid && d.settled().Identity.Volume == d.id
}

func (w *world) stop(d *disk) {
	for _, p := range filter(w.processes, func(p *process) bool { return p.files == d.files }) {
		p.exit("its volume was tampered with")
	}
}

func (w *world) replace(d *disk, with contents) bool {
	w.stop(d)
	w.log("  %s now holds %+v, to %v", d.id, with.manifest, with.last)
	d.files, d.spoilt = &files{contents: with, past: d.past}, true
	return true
}

func (w *world) undoTo(d *disk, earlier contents) bool {
	w.stop(d)
	now := d.contents
	earlier.undone = &undone{from: now, to: earlier, earlier: now.undone}
	return w.replace(d, earlier)
}

// rollBack takes a volume back by a few writes, or to any time at all.
func rollBack(w *world, d *disk) bool {
	reach := min(len(d.past)-1, pick(w, []int{4, 30, len(d.past)}))
	if reach <= 0 {
		return false
	}
	earlier := d.past[len(d.past)-2-w.rand.IntN(reach)]
	return earlier.member != 0 && w.undoTo(d, earlier)
}

// cutLog drops the log's last records, and leaves the database and the manifest as they are.
func cutLog(w *world, d *disk) bool {
	earlier := pick(w, filter(d.past[max(0, len(d.past)-pick(w, []int{6, 60})):], func(c contents) bool {
		return c.member == d.member && c.last != d.last && c.last.holds(d.base) && c.commit >= d.base.Index
	}))
	cut := d.contents
	cut.last, cut.hardState = earlier.last, earlier.hardState
	return earlier.last != nil && w.undoTo(d, cut)
}
