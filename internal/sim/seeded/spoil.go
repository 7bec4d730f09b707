package seeded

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
	d.files = &files{contents: with, past: d.past}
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
