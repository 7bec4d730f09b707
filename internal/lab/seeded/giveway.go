package seeded

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/journal"
	"requorum/internal/core/message"
	"requorum/internal/core/reconcile"
	"requorum/internal/node/agent"
)

// An override gives way until it opens (rule 10): the agent's part, the checks, and the blows.

// asideIdentity is the member that an override has set aside, or zero.
func (c *contents) asideIdentity() (none fleet.Identity) {
	if c.aside == nil {
		return none
	}
	return c.aside.manifest.Identity
}

// setAside is the part of a rewrite that keeps the old member.
func (c *contents) setAside(req message.RewriteRequest) {
	if agent.SetsAside(c.asideIdentity(), req) {
		c.aside = &contents{manifest: c.manifest.Settle(0), data: c.data, damage: c.damage}
	}
}

// putBack is the part of a seal that brings it back.
func (m *machine) putBack(d *disk, req message.TestifyRequest) {
	if was := d.aside; agent.MayPutBack(d.manifest.Identity, d.asideIdentity(), d.opened(), req) {
		d.manifest.Becoming, d.manifest.Starts = was.manifest.Identity, was.manifest.Starts
		d.data, d.damage, d.aside = was.data, was.damage, nil
		d.manifest, m.slot(d).fault, m.slot(d).crashes = d.settled(), nil, 0
		m.w.count("survivor put back")
	}
}

// audibleTo returns the floors of the members that an override leaves behind, and that would answer an operator now.
func (w *world) audibleTo(o *operator) fleet.Floors {
	was, _ := w.ledger.record.GivenUp()
	if was.Override == nil || was.Unopened() || w.net.chaotic > 0 {
		return nil
	}
	audible := fleet.Floors{}
	for _, m := range was.Members {
		id := was.Identity(m)
		member := w.listening(cmp.Or(o.where[m.Volume].Address, m.Address), id)
		if member == nil || m.Role == fleet.Joining || !w.answers(o.host, member.actor) {
			continue
		}
		if floor := member.look().Floor; floor.Commit.Term.Generation() == id.Generation() {
			audible[id.FloorKey()] = floor
		}
	}
	return audible
}

// tellStore is the operator's word to the store before it writes a record.
func (w *world) tellStore(tell reconcile.TellStore) error {
	if !tell.Override {
		return nil
	} else if w.storeDown > 0 {
		return errNoStore
	}
	w.told = w.told.with(journal.Record, fleet.RecordCopy{Fleet: fleetID, Version: int64(tell.Next.Version), Record: tell.Next.Cluster})
	w.truth.announced = max(w.truth.announced, tell.Next.Opened)
	if strike := w.hearsay.onceTold; strike != nil {
		w.hearsay.onceTold = nil
		w.after(nil, 0, strike)
	}
	return nil
}

// lapsed checks a record whose override was withdrawn. From then on nothing may be lost.
func (w *world) lapsed(after fleet.Cluster) {
	t := &w.truth
	w.count("override lapsed after its decision")
	if o := t.override; o != nil && (o.Restore || o.Keep != "") && !w.afterForgetting("a lapsed choice") {
		w.breach("a person's choice never gives way", "%s did", o.Plan)
	}
	doubt := t.overriddenDoubt
	t.override, t.yielding, t.overriddenDoubt = nil, nil, nil
	if doubt != nil && after.LapsedInDoubt() {
		doubt.undo()
	}
	maps.DeleteFunc(t.givenUp, func(_ fleet.VolumeID, by fleet.Generation) bool { return after.Lapsed.Has(by) })
}

// gaveWay checks the pass that opens an override's generation against the volumes that it had in reach.
func (w *world) gaveWay(p *pass) {
	t := &w.truth
	was := t.yielding
	if t.yielding = nil; was == nil || t.tips[was.Opened] == nil {
		return
	}
	excused := func() bool {
		const what = "an override that stood"
		return w.afterForgetting(what) || w.excused(what+" through a disturbed look", w.net.lossy+w.net.chaotic > 0 || w.disturbed >= p.began)
	}
	if p.heldUp > time.Second {
		w.breach("an override gives way until it opens", "nothing was looked at in the %v before it opened", p.heldUp)
	}
	var sound []fleet.MemberID
	var freshest *entry
	for _, m := range was.Members {
		d := w.volume(m.Volume)
		if d == nil || p.Volumes[m.Volume].Agent == nil || m.Findings != (fleet.Findings{}) || d.undone != nil || d.spoilt || d.unreadable+d.unmounted+d.full > 0 || d.hangs() {
			continue
		}
		if s := p.Volumes[m.Volume]; s.Testimony != nil && s.Testimony.Fault != nil && p.Now.Sub(s.TestifiedAt) <= time.Second {
			continue // it could not be read a moment ago
		}
		held := &d.contents
		if d.aside != nil {
			held = d.aside
		}
		if held.manifest.Identity == was.Identity(m) && held.damage == intact && held.last != nil {
			_, last, _ := held.span()
			if sound = append(sound, m.ID); freshest == nil || last.Compare(freshest.Position) > 0 {
				freshest = last
			}
		}
	}
	tip := t.tips[was.Opened]
	if freshest != nil && freshest.holds(tip) && was.Proposal == nil && withoutMajority(freshest.since(tip.Index-1), sound) == nil && !excused() {
		w.breach("an override gives way until it opens", "%v are sound and in reach", sound)
	}
	if whole := w.mirroredWhole(p, *was); len(whole) > 0 && was.Proposal == nil && withoutMajority(tip.since(tip.Index-1), whole) == nil && !excused() {
		w.breach("an override gives way until it opens", "the archive and the mirrors of %v have every write", whole)
	}
}

// mirroredWhole returns the members whose mirrors the pass has read or could have, and that lead from the archive's end to the last commit.
// It returns none if the override followed a recovery that failed.
func (w *world) mirroredWhole(p *pass, was fleet.Cluster) (members []fleet.MemberID) {
	archive, tip := w.furthest(), w.truth.tips[was.Opened]
	if archive == nil || tip == nil || was.Unopened() {
		return nil
	}
	for _, m := range was.InForce(was.Opened) {
		t, k := p.Mirrors[m.ID], w.machine(m.Keeper).keeps(m.ID)
		readable := t.Fault != nil && k != nil && k.readableAt != 0 && p.began-k.readableAt > 2*time.Second
		read := (t.Sealed && t.Fault == nil || readable) && !p.Machines[m.Keeper].Silent
		if read && k != nil && !k.damaged && k.undone == nil && k.state.Log.Has(archive.Last) && k.state.Log.Has(tip.Position) {
			members = append(members, m.Of.Member)
		}
	}
	return members
}

// returnMirrorsLate destroys every volume while the keepers are hidden, and brings those back once an override has been decided.
func returnMirrorsLate(w *world, at aim) bool {
	mirrors := w.ledger.record.InForce(w.ledger.record.Generation)
	if w.calmHeldUntil != 0 || w.backup == nil && w.mix.backups || !loseEveryVolume(w, at) {
		return false
	}
	w.calmHeldUntil, w.mix.hasty = w.now+3*w.mix.lease+20*time.Second, true
	keepers := filter(w.machines, func(m *machine) bool {
		return slices.ContainsFunc(mirrors, func(mirror fleet.Mirror) bool { return mirror.Keeper == m.ID })
	})
	w.at(pick(w, []string{"closed", "certified", "booted"}), w.lasting("the partition", w.sever(keepers, nil)))
	return true
}

// returnLate brings back all or part of a hidden majority once an override has been decided.
func returnLate(w *world, leader *process) {
	machines := w.withFollowers(leader)
	w.mix.hasty = true
	var mends []func()
	for _, m := range machines {
		mends = append(mends, w.lasting("the partition", w.sever([]*machine{m}, w.disksOn([]*machine{m}))))
	}
	w.at(pick(w, []string{"certified", "swapped", "booted", "changed"}), func() {
		all(mends[:1+w.rand.IntN(len(mends))]...)()
	})
}

// returnDuringStall makes the store slow for good. A hidden majority may return while an override waits for it.
func returnDuringStall(w *world, leader *process) {
	machines := w.withFollowers(leader)
	w.courtOverride()
	w.storeTakes = w.between(2*time.Second, 15*time.Second)
	if mend := w.lasting("the partition", w.sever(machines, w.disksOn(machines))); w.chance(0.7) {
		w.at("held up", mend)
	}
}

// readMirrorsLate destroys every volume while no mirror can be read, which lasts until an override has been decided.
func readMirrorsLate(w *world, at aim) bool {
	if w.calmHeldUntil != 0 || w.backup == nil && w.mix.backups || !loseEveryVolume(w, at) {
		return false
	}
	w.calmHeldUntil, w.mix.hasty = w.now+3*w.mix.lease+20*time.Second, true
	for _, m := range w.machines {
		for _, k := range m.kept {
			k.readableAt = math.MaxInt64
			w.at("certified", w.lasting("the mirror's fault", func() { k.readableAt = w.now }))
		}
	}
	return true
}

// wakeUnderHungAgents brings a hidden majority back while an override waits for its leases. Only its members answer.
func wakeUnderHungAgents(w *world, leader *process) {
	machines := w.withFollowers(leader)
	disks := slices.Clone(w.disksOn(machines))
	mend := w.hideMajority(leader)
	w.at("closed", func() {
		w.after(nil, w.between(0, 2*time.Second), func() {
			for _, m := range machines {
				m.agent.dead = true
				w.lasting("the agent's crash", m.startAgent)
			}
			for _, d := range disks {
				w.lasting("the volume's absence", w.strand(d))
			}
			mend()
		})
	})
}

// overrideTwice hides an override's source before it opens, and brings back one that it gave up, for a second
// override. Once that is decided, another returns.
func overrideTwice(w *world, leader *process) {
	hide := func(machines ...*machine) func() {
		return w.lasting("the partition", w.sever(machines, w.disksOn(machines)))
	}
	w.courtOverride()
	var mends []func()
	for _, m := range w.withFollowers(leader) {
		mends = append(mends, hide(m))
	}
	mendOne := func() {
		i := w.rand.IntN(len(mends))
		mends[i]()
		mends = slices.Delete(mends, i, i+1)
	}
	afterDecision := func(do func()) {
		w.at("certified", func() { w.at(pick(w, []string{"rewrite", "swapped", "booted", "changed"}), do) })
	}
	afterDecision(func() {
		source := w.volume(w.ledger.record.Origin.Source)
		if source == nil || w.ledger.record.Provisional == nil {
			return
		}
		mendOne()
		mends = append(mends, hide(w.machinesOf([]*disk{source})...))
		afterDecision(mendOne)
	})
}
