package seeded

import (
	"cmp"
	"reflect"
	"slices"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
)

// The checks of the operator's decisions against the truth.

// recorded checks each change to the ledger.
func (w *world) recorded(before, after fleet.Cluster) {
	t := &w.truth
	if after.Proposal != nil && after.Proposal != before.Proposal {
		t.proposals = append(t.proposals, *after.Proposal)
	}
	if before.Phase == fleet.Closing && after.Generation == before.Generation && after.Phase != fleet.Closing {
		w.breach("a closed generation stays closed", "generation %d is %s again", after.Generation, after.Phase)
	}
	if before.BehindStore() && after.Hold == nil && after.Override != nil {
		w.breach("a person's choice of a history stands", "the hold that it was given for has ended")
	}
	w.willRecorded(before, after)
	w.mirrorsRecorded(before, after)
	for _, m := range after.Mirrors {
		t.discarded[m.ID] = t.discarded[m.ID] || m.State == fleet.Discarded
		t.released[m.ID] = t.released[m.ID] || m.State == fleet.Released
	}
	if len(after.Lapsed) > len(before.Lapsed) && !before.Will.At(fleet.WillInEffect) {
		w.lapsed(after)
	}
	if before.Blocked == nil && after.Blocked != nil {
		w.count("blocked while " + string(after.Phase))
	}
	if before.Phase != after.Phase {
		w.reached(map[fleet.Phase]string{fleet.Closing: "closed", fleet.Opening: "certified", fleet.Open: "opened"}[after.Phase], nil, nil)
	}
	// An old ledger may find again that an heir's generation opened. It records that one as closed, so no gate opens.
	foundAgain := before.Will.At(fleet.WillContested) && slices.ContainsFunc(t.openings, func(o opening) bool { return o.generation == after.Opened })
	if after.Opened != before.Opened && after.Opened != t.opened() && !foundAgain { // an old ledger may open one twice
		w.truth.contested = before.Will.At(fleet.WillContested)
		w.opened(after.Opened)
		w.truth.contested = false
	}
}

// opened checks a generation as its gates open.
func (w *world) opened(g fleet.Generation) {
	t := &w.truth
	old, first := t.tips[t.opened()], t.tips[g]
	switch {
	case g < t.opened():
		w.breach("one generation at a time", "generation %d opens after %d", g, t.opened())
	case len(first.members.Voters()) < 2 && (old == nil || t.override != nil || !t.contested && !w.onStandbys(g, first) && !w.onSecondDisk(g, first)):
		w.breach("shut until two copies", "generation %d opened with %v", g, first.members)
	case old == nil:
	case t.override != nil:
		w.count("recovery by override")
		if t.announced < g && !w.afterForgetting("an untold opening") {
			w.breach("the store has an override's opening first", "it was not told of generation %d", g)
		}
		if t.overrode == t.opened() { // or else the person was told that a later one may have
			w.keptGuarantee(t.override.Block, old, first)
		}
		w.outwaited(t.opened(), *t.override)
	case !first.holds(old):
		w.lost("no acknowledged write is lost", "the new generation lacks it", old.firstMissing(first))
	default:
		w.count("recovery without loss")
	}
	t.openings, t.override = append(t.openings, opening{g, first, t.override != nil, w.now, t.contested}), nil
}

// keptGuarantee checks a generation that an override led to against what the person was told.
func (w *world) keptGuarantee(told fleet.Block, old, first *entry) {
	missing := old.firstMissing(first)
	if missing == nil {
		return
	}
	w.count("override lost entries")
	if missing.Index <= told.Guaranteed.Index {
		w.lost("an override keeps its guarantee", "the guarantee was "+told.Guaranteed.String(), missing)
	}
	for _, e := range old.since(missing.Index - 1) {
		if e.payload != nil && e.payload.write && e.revision <= told.GuaranteedRevision {
			w.lost("an override keeps its guarantee", "its revision was guaranteed", missing)
		}
	}
}

// judged checks a decision that the ledger has taken.
func (w *world) judged(o *operator, p *pass, d plan.Decision) {
	t, was := &w.truth, p.Cluster
	if was.Phase != fleet.Closing && d.Record.Phase == fleet.Closing && !was.Deleting {
		w.count("closed while " + string(was.Phase))
		if was.Phase == fleet.Open && !was.Will.Unsettled() && p.steady != nil && p.steady == w.steadyLeader(o) && w.disturbed < p.began && !p.needsSickPlace() && !o.takesForDead(p.steady) {
			w.breach("a cluster with a quorum is not forced", "%v leads in plain sight", p.steady)
		}
	}
	if d.Record.Opened != was.Opened {
		w.gaveWay(p)
		w.gaveWayInDoubt(p)
	}
	w.doomed(p, *d.Record)
	cert := d.Certificate
	if cert != nil || slices.ContainsFunc(d.Record.Mirrors, func(m fleet.Mirror) bool {
		return m.State == fleet.Released && !slices.Contains(was.Mirrors, m)
	}) {
		w.decidedUnawares(p)
	}
	if cert == nil || was.Opened == 0 && cert.Override == nil || was.Will.At(fleet.WillInEffect) { // an heir's was checked as it was made
		return
	}
	t.progressed = w.now
	w.log("certificate: %s; from %q to %v, with %v", cert.Why, cert.Origin.Source, cert.Origin.Log.Last, cert.Origin.Memberships)
	if was.Phase != fleet.Closing {
		w.breach("close before deciding", "generation %d was %s", was.Generation, was.Phase)
	}
	if cert.Origin.Kind() == fleet.NewHistory {
		w.tenantLeases.awaited = cert.Origin.Revoke.Bound
	}
	if cert.Override != nil {
		if was.Hold == nil && was.Opened == t.opened() {
			w.stillMeant(p)
		}
		w.overridden(was, *d.Record, cert, w.originOf(p, cert.Origin))
		return
	}
	w.heirsAccountedFor(*d.Record, cert)
	w.certified(p, cert)
}

// certified checks a certificate that rests on no override.
func (w *world) certified(p *pass, cert *fleet.Certificate) {
	t, was := &w.truth, p.Cluster
	w.baseChosen(cert)
	verdict, floors := evidence.Judge(cert.Case), p.knownFloors()
	sound := w.mirrorsCounted(p, cert.Case, verdict)
	for _, witness := range cert.Case.Witnesses {
		if slices.Contains(verdict.LogsOnly, witness.Volume) {
			w.count("log counted in spite of a damaged row")
		} else if verdict.Problems[witness.Volume] != nil {
			continue
		}
		held := p.witnessed[witness.Volume]
		if id := held.settled().Identity; held.running || held.manifest.SealedThrough < was.Generation || !held.damage.deep() && held.damage != intact || id.UID != uid || id.Volume != witness.Volume {
			w.breach("only sealed, intact volumes count", "%s does, with %+v", witness.Volume, held.manifest)
		}
		if t.override == nil {
			w.keptPromise(&held.contents, held.noted)
			w.trusted(&held.contents, floors[witness.Member.FloorKey(cert.Case.Opened)])
		}
		sound, t.sealed[witness.Volume] = append(sound, witness.Member), max(was.Generation, t.sealed[witness.Volume])
	}
	if t.forgetful && (t.override != nil || was.Opened != t.opened()) {
		return // it is checked when it opens
	}
	if t.override != nil { // it gave up the floors, and what it chose stands in their place
		if cert.Origin.Backup == nil {
			if !w.originOf(p, cert.Origin).holds(t.chosen) {
				w.breach("an override keeps its guarantee", "the next source lacks %v", t.chosen.Position)
			}
		}
		return
	}
	tip := t.tips[was.Opened]
	last := w.originOf(p, cert.Origin)
	w.sourceChosen(p, cert.Origin, last)
	for id, floor := range floors {
		if id.Generation() == was.Opened && floor.Commit.Index > last.Index {
			w.breach("the source holds every commit reported", "it ends at %v, below a floor", last.Position)
		}
	}
	if !last.holds(tip) {
		w.lost("no acknowledged write is lost", "the source lacks it", tip.firstMissing(last))
	}
	// After an abandoned generation, the first certificate's majority stands.
	if lacking := withoutMajority(last.since(tip.Index-1), sound); lacking != nil && !was.Unopened() {
		w.breach("a majority of every membership testifies", "%v are none of %v", sound, lacking.members)
	}
}

// originOf returns the history that the source would really have, with its tail.
func (w *world) originOf(p *pass, origin fleet.Origin) *entry {
	var last *entry
	switch {
	case origin.FromArchive():
		last = w.archivedBy(origin)
	case origin.Backup != nil:
		return w.backupOf(*origin.Backup)
	default:
		_, last, _ = p.witnessed[origin.Source].usable().span()
	}
	for _, s := range origin.Tail {
		donated := new(p.mirrors[s.Mirror]).holding(s.Last)
		if s.Volume != "" {
			_, donated, _ = p.witnessed[s.Volume].usable().span()
		}
		if last = last.at(s.After.Index); last.Position != s.After || donated == nil || donated.at(s.After.Index).Position != s.After {
			w.breach("a tail is joined at equal entries", "%+v does not follow %v", s, last.Position)
			return last
		}
		last = w.history.graft(last, donated.at(s.Last.Index))
	}
	return last
}

// witnessed is what a volume really held when it testified.
type witnessed struct {
	contents
	// running is set if a process could still vote or acknowledge with it.
	running bool
	// noted is its member's last promise, by the machine that read it.
	noted fleet.Promise
}

func (w *world) witness(d *disk, noted fleet.Promise) *witnessed {
	held := &witnessed{contents: d.contents, noted: noted}
	for _, p := range filter(w.processes, func(p *process) bool { return p.files == d.files }) {
		if held.running = !p.frozen(); p.frozen() {
			held.damage = intact // it testifies from what it has synced, and reads no file
		}
	}
	return held
}

// withoutMajority returns the first entry among whose voters the members are no majority, or nil.
func withoutMajority(entries []*entry, members []fleet.MemberID) *entry {
	for _, e := range entries {
		voters := e.members.Voters()
		if 2*len(filter(voters, func(id fleet.MemberID) bool { return slices.Contains(members, id) })) <= len(voters) {
			return e
		}
	}
	return nil
}

func (w *world) overridden(was, now fleet.Cluster, cert *fleet.Certificate, kept *entry) {
	t, told := &w.truth, cert.Override.Block
	if was.Override == nil || !reflect.DeepEqual(*was.Override, *cert.Override) {
		w.breach("only a recorded override goes on", "%+v is not on record", cert.Override)
	}
	if was.Hold != nil {
		w.count("override of what was unproved")
		earlier, overrode, chosen := t.override, t.overrode, t.chosen
		t.overriddenDoubt = &overriddenDoubt{cert.Origin.MinRevision, was.Hold.Missing, w.ledger.rebuilds, func() {
			t.override, t.overrode, t.chosen = earlier, overrode, chosen
		}}
	}
	if o := cert.Override; o.Restore || o.Keep != "" {
		t.yielding = nil
	} else if !was.Unopened() && was.Hold == nil {
		t.yielding = &was
	}
	t.override, t.overrode = cert.Override, was.Opened
	if cert.Origin.Backup != nil {
		w.count("override from a backup")
	}
	t.chosen = kept
	delete(t.givenUp, cert.Origin.Source) // the cluster goes on from all that it holds
	old := cmp.Or(t.tips[t.opened()], w.history.root)
	lost := 0
	if missing := old.firstMissing(kept); missing != nil {
		lost = int(old.Index - missing.Index + 1)
		for _, m := range was.Members {
			if d := w.volume(m.Volume); d != nil && d.last != nil && d.last.holds(missing) && now.Member(m.Volume) == nil && d.manifest.Identity.Volume == m.Volume {
				t.givenUp[m.Volume] = cmp.Or(t.givenUp[m.Volume], now.Generation)
			}
		}
	}
	if told.Source == cert.Origin.Source && kept.Position == told.Guaranteed && told.LostEntries > uint64(lost) && was.Opened == t.opened() && !w.inWindow("an overstated loss") {
		w.breach("the known loss is a lower bound", "%d entries were said to be lost, and %d are", told.LostEntries, lost)
	}
	if slices.ContainsFunc(w.processes, func(p *process) bool { return p.id.Generation() == was.Opened && p.leader != 0 }) {
		w.count("override with the old generation alive")
	}
}

// steadyLeader returns the leader of a quorum that works, and that the operator can reach, or nil.
func (w *world) steadyLeader(o *operator) *process {
	well := func(p *process) bool {
		return p.node != nil && p.awake() && p.attached() && p.writable() && p.stalled == 0 && p.slowness() == 0 && !p.frozen() && !o.yetToHear(p.machine) &&
			!slices.ContainsFunc(p.links, func(l *link) bool {
				k := l.keeper.keeps(l.ID)
				return k == nil || k.conn != l.conn || !l.keeper.agent.awake() || !w.net.joins(p.host, l.keeper.host) || p.stalledBy(l)
			})
	}
	for _, leader := range w.processes {
		if !well(leader) || !leader.leads() || leader.id.Generation() != w.ledger.record.Generation || !w.net.joins(o.host, leader.host) || w.net.lossy+w.net.chaotic > 0 {
			continue
		}
		if m := w.ledger.record.Member(leader.id.Volume); m != nil && m.Machine != leader.machine.ID && w.listed(m.Volume).Machine != leader.machine.ID {
			continue // nothing that the operator can read says where it is
		}
		following := 0
		for _, p := range w.processes {
			peer, found := leader.state.members.Find(p.id.Member)
			if found && !peer.Learner && well(p) && p.hard.term == leader.hard.term && p.leader == leader.id.Member &&
				p.files.last.Index >= leader.hard.commit && p.files.last.Term == leader.hard.term && w.net.joins(p.host, leader.host) && leader.knows(p) {
				following++
			}
		}
		if following >= fleet.Majority(len(leader.state.members.Voters())) {
			return leader
		}
	}
	return nil
}

// proposed checks a membership change as it enters the leader's log (rules 6 and 9).
func (w *world) proposed(leader *process, proposal fleet.Proposal, commit fleet.Position) {
	w.count("proposed " + string(proposal.Kind))
	w.log("%v proposes %v", leader, proposal.Change)
	if !slices.ContainsFunc(w.truth.proposals, func(other fleet.Proposal) bool { return reflect.DeepEqual(other, proposal) }) {
		w.breach("a membership change is recorded first", "%v is not", proposal.Change)
	}
	if logged := leader.entries[len(leader.entries)-1].members; !logged.Equal(proposal.From) && !w.inWindow("a second change of members") {
		w.breach("one membership change at a time", "%v is for %v, and the log leads to %v", proposal.Change, proposal.From, logged)
	}
	if slices.ContainsFunc(proposal.From, func(peer fleet.Peer) bool {
		return peer.ID.Generation() != leader.id.Generation() && peer.ID != w.truth.carried[leader.id.Generation()]
	}) {
		w.breach("no phantom member", "generation %d has %v", leader.id.Generation(), proposal.From)
	}
	if proposal.Kind != fleet.Promote {
		return
	}
	if !slices.ContainsFunc(w.processes, func(p *process) bool {
		return p.id.Member == proposal.Member && p.files.last.Index >= commit.Index && p.state.Index >= commit.Index
	}) {
		w.breach("only a learner that has caught up is promoted", "%v lacks %v", proposal.Member, commit)
	}
}

// deleting checks the decision to delete a volume (rules 1 and 6).
func (w *world) deleting(c fleet.Cluster, v fleet.VolumeID, seenBlank, seenOwn bool) {
	if d := w.volume(v); d != nil && d.anothers() {
		if !seenOwn {
			w.breach("no order is given to destroy another cluster's data", "%s has some", d.id)
		}
		return // it was swapped after its agent's check, so the order must fail, which deleted checks
	}
	// One that in truth has no data, or only the membership of a source that never ran, may go at any time.
	if d := w.volume(v); c.HasRetired(v) && d != nil && (d.last == nil || d.last.revision == 1 && d.manifest.Starts == 0 || d.last.Index == 0) {
		return
	}
	// So may one whose first rewrite was cut short. It has only what it was given from the store, and no member ran on it.
	if d := w.volume(v); c.HasRetired(v) && d != nil && d.manifest.Identity == (fleet.Identity{}) && d.manifest.Becoming.Volume == v && d.manifest.Starts == 0 {
		return
	}
	// That rewrite may also end between the look and the order.
	if d := w.volume(v); c.HasRetired(v) && d != nil && seenBlank && d.ranOn == nil && d.manifest.Starts == 0 && d.manifest.Identity.Volume == v {
		w.excused("unused source deleted as its rewrite ended", true)
		return
	}
	if d := w.volume(v); d != nil && !c.Deleting && w.unexamined(d) && !w.afterForgetting("an unread deletion") {
		w.breach("no copy is deleted unseen", "%s was never compared", v)
	}
	voters := 0
	for _, m := range c.Members {
		if m.Role == fleet.Voter && slices.Contains(c.Verified, m.ID) {
			voters++
		}
	}
	if !c.HasRetired(v) || !c.Deleting && (c.Phase != fleet.Open || voters < c.Spec.Members) {
		w.breach("no volume is deleted early", "%s is to be deleted from %s", v, describe(c))
	} else if !c.Deleting {
		w.destroyingSpare(c, v)
	}
}

// deleted checks a deletion as it takes effect.
func (w *world) deleted(d *disk) {
	w.count("volume deleted")
	if d.anothers() {
		w.breach("no other cluster's data is destroyed", "%s has some", d.id)
	}
	c := w.ledger.record
	if c.Deleting {
		return
	}
	// A late call of a lost ledger's may delete what the next took for a joiner.
	peer, member := cmp.Or(w.truth.tips[w.truth.opened()], w.history.root).members.Find(d.member)
	if c.Member(d.id) != nil && !w.afterForgetting("a joiner's deletion") || w.truth.givenUp[d.id] != 0 || member && !peer.Learner && d.manifest.Identity.Volume == d.id {
		w.breach("no volume is deleted early", "%s is still needed", d.id)
	}
}

// stillBlocked checks that a cluster which stays blocked, with everything in reach, has to.
func (w *world) stillBlocked(block fleet.Block) {
	c := w.ledger.record
	w.blockedByARow(block)
	if w.truth.override != nil {
		return // the old generation was given up for good
	}
	if c.Hold != nil || c.Opened != w.truth.opened() {
		w.stillUnproved()
		return
	}
	var sound []fleet.MemberID
	tip := w.truth.tips[c.Opened]
	var freshest *entry
	var commit fleet.Index
	for _, d := range w.volumes {
		id := d.settled().Identity
		// A rollback that no floor shows passes rule 7, and so does a bad page that nothing has read. Rule 3
		// then counts both the volume's vote and its memberships.
		unread := d.damage == damagedPage && !c.Unopened()
		shown := (d.undone != nil || unread) && (c.Member(d.id) == nil || slices.Contains(block.Missing, d.id))
		if d.last == nil || d.damage != intact && !unread || shown || d.unmounted > 0 || d.beyondHelp() || id.UID != uid || id.Volume != d.id {
			continue
		}
		if m := c.Member(d.id); m != nil && m.Evict != nil && m.Evict.Unsound && w.mix.diverged {
			continue // the hashes may have gone against it
		} else if m != nil && m.Short && id.Generation() == c.Opened {
			continue // its mirror had more, and nothing can tell a save in flight from a rollback (rule 12)
		} else if m != nil && id.Generation() > c.Opened {
			id.Member = m.Former
		}
		if id.Generation() != c.Opened {
			continue
		}
		sound = append(sound, id.Member)
		_, last, committed := d.span()
		if commit = max(commit, min(committed.Index, tip.Index)); freshest == nil || last.Compare(freshest.Position) > 0 {
			freshest = last
		}
	}
	if mirrored, last := w.soundMirrors(freshest); last != nil && !c.Unopened() {
		sound, freshest = append(sound, mirrored...), last
	}
	if freshest == nil || !freshest.holds(tip) {
		return
	}
	own := filter(freshest.since(max(commit, 1)-1), func(e *entry) bool { return e.Term.Generation() <= c.Opened })
	if withoutMajority(own, sound) == nil {
		w.breach("never blocked with a sound majority", "%s; the sound members are %v", block.Why, sound)
	}
}
