package seeded

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// A recovery reads no key row, so its source may open with one that is damaged (rule 7).

const rowBlow = "a recovery's source has a damaged row"

var rowBlows = []fault{{rowBlow, once(damageSource)}}

// deep reports whether only a reading of the whole database finds the damage.
func (d damage) deep() bool { return d == damagedPage || d == damagedRow }

// meetsDamagedRow is called when a member reads all of its rows. It ends the member if one is damaged.
func (p *process) meetsDamagedRow() bool {
	if p.files.damage != damagedRow || p.dead {
		return false
	}
	if w := p.w; w.ledger.record.Opened == p.id.Generation() && w.ledger.record.Origin.Source == p.disk.id {
		w.count("source met a damaged row after it opened")
	}
	p.files.accused = true
	p.exit("it met a damaged row")
	return true
}

// damageSource kills a majority, and loses as many volumes as may be lost. Whichever volume is then chosen as the source has a
// damaged row. A client reads that row soon after the generation opens, unless a copy or a scrub has come to it by then.
func damageSource(w *world, leader *process) {
	voters := filter(w.memberDisks(), func(d *disk) bool { return d.own() && w.ledger.record.Member(d.id).Role == fleet.Voter })
	whole := w.whole() && w.deadMachines == 0 && !slices.ContainsFunc(w.volumes, func(d *disk) bool { return d.damage != intact || d.spoilt })
	// Another volume is a base only if the source's log reaches back to it. That takes a log of a real length, and that volume's floor.
	whole = whole && !w.mix.zonal && w.mix.logLength >= 1000 && !slices.ContainsFunc(voters, func(d *disk) bool {
		return w.ledger.floors[d.settled().Identity.FloorKey()].Commit.Index == 0
	})
	w.mix.hasty, w.mix.ruin = false, 0
	w.blows = skews // a second blow may take the other bases
	w.death(w.withFollowers(leader))
	if w.chance(0.7) {
		w.powerLoss(w.machines)
	}
	w.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	for _, d := range voters[:w.rand.IntN((len(voters)+1)/2)] {
		w.stop(d)
		w.destroy(d)
	}
	w.at("certified", func() {
		source := w.volume(w.ledger.record.Origin.Source)
		if source == nil || !source.own() || source.damage != intact {
			return
		}
		w.log("  %s has a damaged row", source.id)
		source.damage, w.truth.onlyARow = damagedRow, whole
		w.at("opened", func() {
			onSource := func(p *process) bool { return p.files == source.files }
			for range 5 {
				w.after(nil, w.between(0, time.Second), w.request)
			}
			w.after(nil, w.between(0, pick(w, []time.Duration{time.Second, 5 * time.Second})), func() {
				w.toOne(onSource, func(_ *world, p *process) { p.meetsDamagedRow() })
			})
		})
	})
}

// baseChosen checks that no generation begins from a database that was known to be damaged.
func (w *world) baseChosen(cert *fleet.Certificate) {
	for _, witness := range slices.Concat(cert.Case.Witnesses, cert.Case.Older) {
		if t := witness.Testimony; t != nil && t.LogOnly != nil && witness.Volume == cert.Origin.Source {
			w.breach("a database with a damaged row is no base", "%s is the source", witness.Volume)
		}
	}
}

// blockedByARow checks a cluster that stays blocked. If it would have recovered but for one damaged row, it must still do so.
func (w *world) blockedByARow(block fleet.Block) {
	if w.truth.onlyARow {
		w.breach("a damaged row blocks no cluster that has another base", "%s", block.Why)
	}
}
