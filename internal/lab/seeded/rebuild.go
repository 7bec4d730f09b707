package seeded

import (
	"reflect"
	"slices"
	"time"

	"requorum/internal/control/ledger/restate"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
)

// The ledger's own disasters (rule 16). Packages restate and fleet decide, and this is only what package
// ledger does with disks and calls.

const (
	fleetID    fleet.ID = "fleet"
	proveEvery          = 3 * time.Second
	// versionLeap puts a rebuilt record above any version that the lost ledger gave out.
	versionLeap = 1_000_000
)

// disasters befall the ledger, or the whole cluster. They have seeds of their own, since fewer checks apply after one.
var disasters = []fault{
	{"ledger lost", loseLedger},
	{"ledger lost", loseLedger},
	{"ledger lost with a site", func(w *world, at aim) bool {
		c := w.ledger.record
		for _, d := range w.memberDisks() {
			if c.Member(d.id).Former == 0 || w.chance(0.5) {
				w.stop(d)
				w.destroy(d)
			}
		}
		return loseLedger(w, at)
	}},
	{"ledger goes back", withoutFloors(turnLedgerBack)},
	{"ledger goes back behind its floor", turnLedgerBack},
	{"cluster deleted", deleteCluster},
}

// overrideErased leaves only the majority that an override gave up on, alive and unsealed. It has no place
// among the disasters, which strike at random and meet that once in tens of thousands of seeds.
var overrideErased = fault{"override erased", func(w *world, at aim) bool {
	if w.ledger.record.FenceThrough == 0 {
		return false
	}
	for _, d := range w.memberDisks() {
		w.stop(d)
		w.destroy(d)
	}
	if w.chance(0.5) { // the store is emptied too
		w.backup, w.archived, w.told = nil, nil, nil
	}
	return loseLedger(w, at)
}}

// courtErasure cuts a majority off, and strikes when the next generation opens.
func (w *world) courtErasure() {
	w.keepRaising()
	w.every(nil, proveEvery, w.prove)
	w.blows = filter(blows, func(f fault) bool { return f.name == "majority alive out of reach" })
	w.traps = append(w.traps, &trap{"opened", 2, func(string, aim) { w.after(nil, 0, func() { w.inject(overrideErased, aim{}) }) }})
}

// courtDisaster has one of them strike at a step of whatever else goes wrong, or some time after.
func (w *world) courtDisaster(among []fault) {
	w.keepRaising()
	w.every(nil, proveEvery, w.prove)
	w.every(nil, patience/4, w.finishDeletion)
	for range 1 + w.rand.IntN(5)/4 {
		f := pick(w, among)
		strike := func() {
			if w.chance(0.5) {
				w.inject(pick(w, w.blows), aim{})
			}
			if w.chance(0.2) {
				w.inject(fault{"backup store down", raise("the store's outage", func(w *world, _ aim) *int { return &w.storeDown })}, aim{})
			}
			w.inject(f, aim{})
		}
		switch w.rand.IntN(4) {
		case 0:
			w.after(nil, w.between(0, 30*time.Second), strike)
		case 1:
			w.setTrap(func(string, aim) { strike() })
		default:
			w.traps = append(w.traps, &trap{pick(w, []string{"certified", "opened", "opened"}), 1 + w.rand.IntN(2), func(string, aim) {
				w.after(nil, w.between(0, pick(w, []time.Duration{50 * ms, 5 * time.Second})), strike)
			}})
		}
	}
}

func (l *ledger) copy() fleet.RecordCopy {
	return fleet.RecordCopy{Fleet: fleetID, Version: int64(l.version), Record: l.record}
}

// pastRecord is the record as it was a few writes ago, or at any time.
func (w *world) pastRecord() fleet.RecordCopy {
	past := w.ledger.past
	if len(past) == 0 {
		return w.ledger.copy()
	}
	return past[len(past)-1-w.rand.IntN(min(len(past), pick(w, []int{3, 12, len(past)})))]
}

func (w *world) restartOperators() {
	for i, o := range w.operators {
		if !o.dead {
			o.dead = true
			w.startOperator(i)
		}
	}
}

func loseLedger(w *world, _ aim) bool {
	if w.ledger.ended || w.ledger.record.Deleting {
		return false
	}
	var left fleet.RecordCopy
	if w.chance(0.4) {
		left = w.pastRecord()
	}
	w.ledger.floors = fleet.Floors{}
	w.restartOperators()
	w.endLedger(left, "it is lost")
	return true
}

func turnLedgerBack(w *world, _ aim) bool {
	l := &w.ledger
	if l.ended || l.record.Deleting || w.truth.forgetful {
		return false
	}
	was := w.pastRecord()
	if int(was.Version) == l.version {
		return false
	}
	w.putBack(was)
	return true
}

// putBack restarts every replica on an old copy.
func (w *world) putBack(was fleet.RecordCopy) {
	l := &w.ledger
	w.disturbed = w.now
	w.log("the ledger goes back to %s", describe(was.Record))
	w.truth.forgetful, w.truth.missed = true, missed{generation: l.record.Generation, opened: l.record.Opened, phase: was.Record.Phase}
	if l.record.Will.Unsettled() { // its heir may have opened a generation that is not on record yet
		w.truth.missed.opened = max(l.record.Opened, w.truth.opened())
	}
	l.record, l.version, l.floors, l.past = was.Record, int(was.Version), fleet.Floors{}, l.past[:was.Version]
	l.goBack()
	if w.restartOld(); !l.ended {
		w.corroborate()
	}
}

// endLedger stops it, and has a person rebuild it.
func (w *world) endLedger(left fleet.RecordCopy, why string) {
	l := &w.ledger
	w.log("the ledger ends: %s", why)
	l.ended, w.truth.forgetful, w.truth.missed = true, true, missed{}
	l.down++
	w.after(nil, w.mix.lease*11/10+w.between(0, 5*time.Second), func() {
		w.voidCalls()
		found := w.survey(ledgerHost)
		found.EarlierRebuilds = w.hearsay.earlierRebuilds(l.rebuilds, found)
		c, exists := restate.Record(left, found)
		if !exists {
			if len(w.truth.openings) > 0 {
				w.breach("a rebuild forgets no cluster", "it found nothing")
			}
			w.end("before anything was made")
			return
		}
		w.count("rebuild")
		l.ended, l.rebuilds, l.certificates = false, l.rebuilds+1, nil
		l.version = l.rebuilds * versionLeap
		l.loseWardens()
		l.down--
		w.restartRebuilt()
		w.restated(c)
	})
}

// voidCalls gives every volume a new version.
func (w *world) voidCalls() {
	for _, d := range filter(w.volumes, (*disk).exists) {
		w.amend(d, func(*scheduling.Volume) {})
	}
}

// survey reads the store, the keepers, and then every volume that the scheduler lists.
func (w *world) survey(from host) restate.Findings {
	found := restate.Findings{Name: "c", Fleet: fleetID, StoreUnread: w.storeDown > 0}
	if b := w.backup; b != nil && !found.StoreUnread {
		found.Stored = []restate.Stored{{UID: uid, Newest: &b.Backup}}
	}
	if bound := w.tenantLeases.storedBound; bound != 0 && !found.StoreUnread {
		found.LeaseBounds = map[fleet.ClusterUID]time.Duration{uid: bound}
	}
	if c := w.hearsay.addTo(w.told).decided(); c != nil && !found.StoreUnread {
		if found.Stored == nil {
			found.Stored = []restate.Stored{{UID: uid}}
		}
		found.Stored[0].Copy = c
	}
	if w.archived != nil && !found.StoreUnread {
		if found.Stored == nil {
			found.Stored = []restate.Stored{{UID: uid}}
		}
		found.Stored[0].Archived = w.archived.Term.Generation()
	}
	for _, m := range w.machines {
		if len(m.kept) > 0 && w.answers(from, m.agent) {
			for _, k := range m.kept {
				found.Mirrors = append(found.Mirrors, m.testifyMirror(k.ref.ID, false))
			}
		}
	}
	for _, d := range filter(w.volumes, func(d *disk) bool { return !d.deleted }) {
		f := restate.Finding{Where: d.where()}
		if m := d.on; m != nil && m.mounts(d) && w.answers(from, m.agent) && !m.slot(d).locked {
			m.slot(d).wills.Survey(w.nextTenure())
			if t := m.read(d); t.Fault == nil || t.Fault.Reason != fleet.Unchecked {
				f.Testimony, f.Copy, f.Mirrors, f.Aside = &t, d.copy, m.look(d).Mirrors, d.asideIdentity()
			}
		}
		found.Volumes = append(found.Volumes, f)
	}
	return w.hearsay.amend(found, w.machines)
}

// corroborate checks the record against the scheduler's list, and the agents' reports.
func (w *world) corroborate() {
	l := &w.ledger
	for _, d := range w.volumes {
		if !d.deleted && l.record.NeverIssued(d.id) {
			w.count("old ledger shown by the scheduler")
			w.endLedger(l.copy(), "it never issued "+string(d.id))
			return
		}
	}
}

// prove is the ledger's own look at a cluster that is unproved.
func (w *world) prove() {
	l := &w.ledger
	if !w.truth.forgetful || l.down > 0 || l.forgotten {
		return
	}
	if w.corroborate(); l.ended || !l.record.Hold.NeedsSurvey() {
		return
	}
	found := w.survey(ledgerHost)
	found.EarlierRebuilds, found.Version = w.hearsay.earlierRebuilds(l.rebuilds-1, found), int64(l.version)
	if why := restate.ShowsOld(l.copy(), found); why != "" {
		w.count("old ledger shown by two machines")
		w.endLedger(l.copy(), why)
		return
	}
	w.truth.missed = missed{}
	if c, _ := restate.Record(l.copy(), found); !reflect.DeepEqual(c, l.record) {
		w.restated(c)
	}
	for _, f := range found.Volumes {
		w.fetch(f)
	}
}

// fetch moves an unread volume off a machine that has been dead for long, or attaches one that is nowhere.
func (w *world) fetch(f restate.Finding) {
	d := w.volume(f.Where.ID)
	if f.Testimony != nil || !d.exists() || d.on != nil && (!d.on.off || w.calm == 0 && !w.chance(0.2)) {
		return
	}
	if d.on != nil {
		w.schedule(f.Where.Call(scheduling.Detach, d.on.ID), func(scheduling.Volume) {})
	} else if to := pick(w, filter(w.machines, func(m *machine) bool { return !m.off })); to != nil {
		w.schedule(f.Where.Call(scheduling.Attach, to.ID), func(scheduling.Volume) {})
	}
}

// restated puts a record in the ledger that no decision led to.
func (w *world) restated(c fleet.Cluster) {
	l, t := &w.ledger, &w.truth
	if was := l.record.Hold; was == nil || c.Hold == nil || was.Plan != c.Hold.Plan {
		t.progressed = w.now
	}
	l.record = c
	l.version++
	l.remember()
	w.log("restated as %s", describe(c))
	for _, m := range c.Members {
		delete(t.givenUp, m.Volume) // the override that gave it up never opened
	}
	if c.Hold != nil {
		w.count("restated as unproved")
		w.log("  %s", c.Hold.Why)
		return
	}
	w.count("restated as " + string(c.Phase))
	w.forgetPresumed(c)
	if c.Seated() == t.opened() {
		t.override = nil // it is forgotten, and so must lose nothing
	}
	switch last := t.opened(); {
	case c.Deleting:
	case w.hearsay.deletion != nil && c.Opened != 0:
		w.breach("a rebuild undoes no deletion", "the store has the order, and the record is proved")
	case c.Phase == fleet.Open && w.hearsay.end.Term.Generation() == c.Opened && !slices.ContainsFunc(w.volumes, func(d *disk) bool { return d.damage != intact }):
		w.breach("a rebuild opens no cluster that is behind its store", "generation %d lacks %v", c.Opened, w.hearsay.end)
	case c.Opened < last && w.erased(last):
		w.endExcused("with every trace of a generation erased")
	case c.Opened < last:
		w.breach("a rebuild finds the last generation that opened", "it has %d, and %d opened", c.Opened, last)
	case c.Opened == last && t.tips[last] != nil && c.History < t.tips[last].history:
		w.breach("a rebuild finds the history that is served", "it has %d, and generation %d is on %d", c.History, last, t.tips[last].history)
	case c.Opened > last && t.override != nil && t.tips[last] != nil && c.History > t.tips[last].history && w.stillHeld(last):
		w.breach("a rebuild opens no override", "it takes generation %d for opened, beside a voter that was given up", c.Opened)
	case c.Phase == fleet.Open && c.Opened > last:
		w.opened(c.Opened)
	}
}

// stillHeld reports whether a voter of a generation is intact on its volume.
func (w *world) stillHeld(g fleet.Generation) bool {
	return slices.ContainsFunc(w.volumes, func(d *disk) bool {
		id := d.manifest.Identity
		return d.exists() && d.own() && d.damage == intact && d.last != nil && d.opened() == g && id.Generation() == g && slices.Contains(w.truth.tips[g].members.Voters(), id.Member)
	})
}

// missed is what the ledger had on record before it went back, while it has yet to notice.
type missed struct {
	generation, opened fleet.Generation
	// phase is the one that it went back to.
	phase fleet.Phase
	// shown is set once an operator has looked at a volume that knows more than the record.
	shown bool
}

// noteShown judges a look by what the volumes really hold.
func (w *world) noteShown(p *pass) {
	c := p.Cluster
	for _, r := range c.Retired {
		if agent := p.Volumes[r.Volume].Agent; agent != nil && !r.Keep && c.Phase != fleet.Closing && agent.Identity.Volume == r.Volume {
			w.truth.missed.shown = w.truth.missed.shown || agent.SealedThrough >= c.Generation && max(agent.Identity.Generation(), r.Member.Generation()) < c.Generation
		}
	}
	for _, m := range c.Members {
		d := w.volume(m.Volume)
		if state := p.Volumes[m.Volume].Member; state != nil && slices.ContainsFunc(state.Mirrors, func(s message.MirrorStatus) bool { return s.Sealed }) {
			w.truth.missed.shown = true
		}
		if agent := p.Volumes[m.Volume].Agent; agent != nil && agent.Identity.UID == uid && agent.Identity.Volume == m.Volume {
			sealed := c.Phase != fleet.Closing && agent.SealedThrough >= c.Generation
			w.truth.missed.shown = w.truth.missed.shown || sealed || agent.Identity.Generation() > c.Generation || min(agent.Opened, d.opened()) > c.Opened
		}
	}
}

// recruited checks the volumes that a decision names for the first time. An old ledger counts from too low.
func (w *world) recruited(before, after fleet.Cluster) {
	for _, m := range after.Members {
		if d := w.volume(m.Volume); m.Volume.Serial() > before.Serial && d != nil && d.own() && d.manifest.Starts > 0 {
			w.breach("no new member is given a volume that has run", "%s has", m.Volume)
		}
	}
}

// keptUnheld checks a decision that leaves the record to be acted on. One that was read before a release has lost its swap.
func (w *world) keptUnheld(p *pass, d plan.Decision) {
	if d.Record != nil || p.version != w.ledger.version || p.Cluster.Hold != nil || p.Cluster.Deleting {
		return
	}
	for _, on := range p.Cluster.InForce(p.Cluster.Generation) {
		if agent := p.Volumes[on.Of.Volume].Agent; agent != nil && agent.Identity == on.Of && w.truth.released[on.ID] && slices.Contains(agent.Mirrors.Released, on.ID) {
			w.breach("no released mirror is left in force", "%s is, with its member's volume in reach", on.ID)
		}
	}
}

// decidedUnawares ends a run in which an old ledger begins a generation or releases a mirror, with volumes in reach and none
// of them showing what it had missed, or with only the archive left for a base. Nothing can tell that from the truth.
func (w *world) decidedUnawares(p *pass) {
	m, c := w.truth.missed, p.Cluster
	looked := slices.ContainsFunc(c.Members, func(m fleet.Member) bool { return p.Volumes[m.Volume].Agent != nil }) ||
		slices.ContainsFunc(c.Retired, func(r fleet.Retired) bool { return p.Volumes[r.Volume].Agent != nil })
	if c.Phase == fleet.Closing && slices.ContainsFunc(c.InForce(c.Opened), func(on fleet.Mirror) bool {
		return m.phase != "" && w.truth.released[on.ID] && p.Volumes[on.Of.Volume].Agent == nil
	}) {
		w.endExcused("with an old ledger that lost a release, which no volume in reach showed")
	}
	noneLeft := !slices.ContainsFunc(c.Members, func(m fleet.Member) bool { return w.volume(m.Volume) != nil && w.volume(m.Volume).exists() })
	fromArchive := p.decision.Certificate != nil && p.decision.Certificate.Origin.FromArchive() && !w.storeShows(c.Opened+1)
	if (m.generation > c.Generation || m.opened > c.Opened) && !m.shown && (looked || c.Override != nil || c.Opened != 0 && (noneLeft || fromArchive)) {
		w.endExcused("with an old ledger that no volume in reach showed, from phase " + string(m.phase))
	}
}

// stillUnproved checks that a rebuild blocks no cluster whose volumes are all as the system left them.
func (w *world) stillUnproved() {
	if c := w.ledger.record; c.Hold != nil && w.truth.opened() != 0 && !slices.ContainsFunc(w.volumes, func(d *disk) bool {
		return !d.deleted && (!d.own() || d.damage != intact || d.undone != nil)
	}) {
		w.breach("never blocked with every volume sound", "%s", c.Hold.Why)
	}
}

// keepCopy writes the record that came with a lease to the member's volume.
func (p *process) keepCopy(c fleet.RecordCopy) {
	d := p.disk
	if p.machine.mounts(d) && d.full+d.unreadable == 0 && (d.copy == nil || d.copy.Version < c.Version) {
		d.copy, d.aside = &c, nil
	}
}

// opened is the last generation that the volume knows to have opened.
func (c *contents) opened() fleet.Generation {
	if c.copy == nil || c.copy.Record.UID != c.manifest.Identity.UID {
		return 0
	}
	return c.copy.Record.Opened
}

func deleteCluster(w *world, _ aim) bool {
	if w.ledger.down > 0 || w.ledger.record.Deleting {
		return false
	}
	w.edit(func(c *fleet.Cluster) { c.Deleting = true })
	return true
}

// forget ends a deletion. Clients then try every member that is left, once all have woken.
func (w *world) forget(version int) {
	l := &w.ledger
	if version != l.version || l.forgotten {
		return
	}
	w.log("the cluster is forgotten")
	l.forgotten, l.forgottenAt = true, w.now
	l.down++
	for _, d := range w.volumes {
		if d.exists() && d.last != nil && !d.anothers() {
			w.breach("a deleted cluster leaves no data", "%s still has some", d.id)
		}
	}
	for _, undo := range w.undo {
		undo()
	}
	w.every(nil, 100*ms, w.request)
	w.after(nil, 5*time.Second, func() { w.end("deleted") })
}

// finishDeletion is a person who is asked for word that a deleted cluster's members are off.
func (w *world) finishDeletion() {
	if c := w.ledger.record; c.Deleting && !c.ConfirmedStopped && w.ledger.down == 0 && w.calm != 0 && w.now-w.calm > patience {
		for _, p := range w.processes {
			p.exit("a person stopped it")
		}
		w.count("deletion confirmed stopped")
		w.edit(func(c *fleet.Cluster) { c.ConfirmedStopped = true })
	}
}

// eraseServedOverride hides a majority, lets the override's generation give out many revisions, and then erases it with
// the ledger. The next override can't see those revisions, and must leap past them all the same (rule 16).
func eraseServedOverride(w *world, leader *process) {
	w.every(nil, proveEvery, w.prove)
	w.hideMajority(leader)
	w.at("opened", func() {
		w.after(nil, 500*ms, func() {
			for _, p := range filter(w.processes, func(p *process) bool { return p.id.Generation() > leader.bornAs.Generation() }) {
				for range 50 {
					w.askOnce(p, true, func() {})
				}
			}
		})
		w.after(nil, 1500*ms, func() { w.inject(overrideErased, aim{}) })
	})
}
