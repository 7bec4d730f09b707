package plan

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/heir"
	"requorum/internal/core/message"
	"requorum/internal/core/recovery"
)

// Once a will is in effect, the heir's generation may be open though the record does not say so (rule 6). The planner then
// does nothing else until it knows. It records the heir's recovery, or drops a will that the heir has declined. Failing both,
// it contests the will: it closes both generations, seals the heir and the standbys, and reads what they show.

// heirGrace is how long an heir has to open, to decline, or to say that it is still at work.
const heirGrace = heir.Patience + time.Second

// invokeWill puts the will in effect in place of a close, if its heir could act on it. A verdict on a place does that for
// a whole fleet at once, and this is for machines that die with none.
func (p *planner) invokeWill() (invoked bool) {
	w := p.next.Will
	lost := func(s fleet.Site) bool { return p.Machines[s.Machine].Silent || p.Machines[s.Machine].Suspect }
	if !w.At(fleet.WillMade) || p.willIsUnfit() || p.tenureHasEnded() || !p.Volumes[w.Heir.Volume].Alarm || !w.Covers(lost) {
		return false
	}
	p.next.StageWill(fleet.WillInEffect)
	p.out.Steps = nil
	p.sendWord()
	return true
}

// settleWill reports whether the will is all that this pass may see to.
func (p *planner) settleWill(heard map[fleet.VolumeID]Seen) (only bool) {
	c := &p.Cluster
	switch {
	case !c.Will.At(fleet.WillInEffect, fleet.WillContested, fleet.WillVoid):
		return false
	case c.Hold != nil && (c.Hold.Kind() != fleet.HeldForHeir || c.Deleting), c.Hold == nil && p.contradiction(heard) != "":
		return false
	case c.Will.At(fleet.WillInEffect):
		p.noteDown()
		p.awaitHeir()
		return true
	case c.Will.At(fleet.WillContested):
		p.noteDown()
		return p.probate()
	}
	// An heir that has entered its generation had sealed a majority. Its log then counts like that of any abandoned source.
	if e := p.estate(); !c.Deleting && e.ShowsHeir() && e.Heir.Identity == c.Will.Heir {
		p.next.SeatHeir()
		p.conclude("Generation %d began, and never opened.", e.Will.Heir.Generation())
		return true
	}
	return false
}

// WordOf returns the word of a record's will, and whether its heir may be told to act on it. That depends on the record
// alone: a verdict on the majority's place says nothing of whether the will still stands (rule 24).
func WordOf(c *fleet.Cluster, floors fleet.Floors, machines map[fleet.MachineID]Machine) (word message.Word, inEffect bool) {
	if c.Will == nil {
		return word, false
	}
	word = message.Word{Record: *c, Floors: floors, Agents: map[fleet.MachineID]string{}}
	for _, id := range c.Will.Machines() {
		word.Agents[id] = machines[id].Agent
	}
	return word, c.Will.At(fleet.WillInEffect)
}

func (p *planner) sendWord() {
	w := p.next.Will
	word, _ := WordOf(new(p.next.Clone()), p.Floors, p.Machines)
	word.DownSince = cmp.Or(p.Cluster.DownSince, p.Outage.Began(p.began(Condition{timer: down})))
	p.do(w.Heir.Volume, admission.Down, Step{Machine: w.HeirsMachine(), Word: &word})
	p.conclude("The cluster's will is in effect, and %s may recover it.", w.Heir.Volume)
}

// awaitHeir goes by the heir's latest reply.
func (p *planner) awaitHeir() {
	w := p.Cluster.Will
	var reply message.HeirReply
	if said := p.Volumes[w.Heir.Volume].Heir; said != nil && said.Will == w.ID {
		reply = *said
	}
	grace := heirGrace
	if reply.Stage == message.HeirActing { // it stops by itself if it gets no further
		grace += heir.Longest
	}
	overdue := p.wait(watch{Condition{timer: awaited, Mirror: fleet.MirrorID(w.ID)}, yes, grace})
	switch {
	case reply.Stage == message.HeirOpened:
		p.recordHeir(reply)
	case reply.Stage == message.HeirDeclined:
		p.next.Will = nil
		p.conclude("%s has declined the will, since it hears a majority.", w.Heir.Volume)
	case reply.Stage == message.HeirFailed:
		p.contest("The heir has stopped (" + reply.Why + ")")
	case overdue, p.Machines[w.HeirsMachine()].Silent:
		p.contest("The heir does not answer")
	default:
		p.sendWord()
	}
}

// recordHeir judges the heir's certificate again, and puts its generation on record as open.
func (p *planner) recordHeir(reply message.HeirReply) {
	w := p.Cluster.Will
	if reply.Certificate == nil || !recovery.HeirMayOpen(w, reply.Member) {
		p.contest("The heir does not show that it could open")
		return
	}
	next, refusal := recovery.Inherit(p.Cluster, *reply.Certificate)
	if refusal != nil {
		p.contest("The heir's certificate is refused (" + refusal.Detail + ")")
		return
	}
	for _, s := range reply.Member.Mirrors {
		if standby := next.Mirror(s.ID); standby != nil && standby.Of == w.Heir {
			standby.State, standby.From = fleet.InForce, s.Base
		}
	}
	// The rest is what any hot opening does, so it is planned from the record as the heir had it.
	opening := &planner{Observation: p.Observation, before: p.before, next: next.Clone(), out: p.out}
	opening.Cluster = next
	opening.next.Open(openedAt(reply, p.Now))
	opening.do(w.Heir.Volume, admission.Down, Step{Renew: true}) // it gives the heir's volume its copy of the record
	opening.rejoinFrozen(*reply.Member)
	p.next, p.out = opening.next, opening.out
	p.out.Certificate = reply.Certificate
	p.conclude("Generation %d has opened under the will, from %s: %s.", next.Generation, w.Heir.Volume, reply.Certificate.Why)
}

// openedAt is when the heir began to serve, which may be long before any operator is there to record it. That is by the
// heir's clock, so a time from before the outage, or from the future, is not believed.
func openedAt(reply message.HeirReply, now time.Time) time.Time {
	serving, timed := reply.Ends[fleet.StageServing]
	at := reply.Certificate.At.Add(serving - reply.Ends[fleet.StageSealed])
	if !timed || at.Before(reply.Certificate.DownSince) || at.After(now) {
		return now
	}
	return at
}

// contest closes both generations. The seals follow in the next pass, since a keeper that restarted
// between a seal and the close would read a will in effect, and let the heir open after all.
func (p *planner) contest(why string) {
	if p.Paused {
		p.conclude("%s, and the will is contested once the pause ends.", why)
		return
	}
	p.next.Close()
	p.conclude("%s, so generations %d and %d close.", why, p.Cluster.Generation, p.next.Generation)
}

func (p *planner) estate() evidence.Estate {
	w := p.Cluster.Will
	e := evidence.Estate{Will: *w, Heir: p.Volumes[w.Heir.Volume].testimony(), Floors: p.Floors, Standbys: map[fleet.MirrorID]*fleet.MirrorTestimony{}}
	for _, standby := range w.StandbyMirrors() {
		e.Standbys[standby.ID] = p.mirrorTestimony(standby)
	}
	return e
}

// probate finds out whether a contested will's generation opened. If nothing in reach shows that, the cluster is held,
// and it reports that the pass goes on as under any other hold.
func (p *planner) probate() (only bool) {
	c, w := &p.Cluster, p.Cluster.Will
	reserved := w.Heir.Generation()
	heard := p.takeTestimony(c.Generation)
	for _, standby := range w.StandbyMirrors() {
		answered := p.hearMirror(standby, true)
		heard = heard && answered
	}
	e := p.estate()
	found := evidence.Probate(e)
	waited := p.wait(watch{p.keeperWait(), answerOf(found == evidence.NeverOpensUnlessUndone), keeperGrace})
	coming := p.movable(w.Heir.Volume)
	lost := p.wait(p.watchOf(awaited, w.Heir.Volume, heard && coming, blockGrace))
	switch {
	case found == evidence.MayHaveOpened:
		p.next.HeirMayHaveOpened(p.Now)
		p.conclude("Generation %d may have opened under the will, so the cluster goes on from it.", reserved)
		return true
	case heard && (found == evidence.NeverOpens || waited): // a standby that has yet to answer may show that another has gone back
		p.next.HeirNeverOpens()
		p.conclude("Generation %d never opened, so the cluster goes on from generation %d.", reserved, c.Opened)
		return true
	case coming && c.Override == nil:
		p.bring(*c.Member(w.Heir.Volume), admission.Down)
	}
	switch {
	case c.Hold != nil:
		return false
	case heard && found == evidence.Unsettled && (!coming || lost):
		p.next.Hold = holdForHeir(e)
		p.blockOn(p.next.Hold.Block())
	default:
		p.conclude("Generation %d is closed, and its heir and standbys are being sealed and read.", reserved)
	}
	return true
}

// claimCertificate takes a contested generation that began off the list, if a log that was read has its heir's certificate.
// Whatever goes on from the generation has read one of its logs, and each had the certificate no later than its first entry.
func (p *planner) claimCertificate() *fleet.Certificate {
	if len(p.next.Contested) == 0 {
		return nil
	}
	var found []*fleet.Certificate
	for _, s := range p.Volumes {
		found = append(found, cmp.Or(s.Testimony, new(fleet.Testimony)).Certificate)
	}
	for _, t := range p.Mirrors {
		found = append(found, t.Certificate)
	}
	for i, g := range slices.Backward(p.next.Contested) {
		at := slices.IndexFunc(found, func(c *fleet.Certificate) bool { return c != nil && c.Generation == g && c.Case.UID == p.next.UID })
		if at >= 0 && !p.next.Lapsed.Has(g) {
			p.next.Contested = slices.Concat(p.next.Contested[:i], p.next.Contested[i+1:])
			p.next.Openings = redated(p.next.Openings, found[at])
			return found[at]
		}
	}
	return nil
}

// redated moves the opening that a contest noted back to when the heir decided, which is at most a moment before it served.
// As in openedAt, a time by the heir's clock that can't be right is not believed.
func redated(openings []fleet.OpenedAt, heirs *fleet.Certificate) []fleet.OpenedAt {
	openings = slices.Clone(openings)
	for i, o := range openings {
		if o.Generation == heirs.Generation && heirs.At.After(heirs.DownSince) && heirs.At.Before(o.At) {
			openings[i].At = heirs.At
		}
	}
	return openings
}

func holdForHeir(e evidence.Estate) *fleet.Hold {
	hold := &fleet.Hold{Plan: "w" + string(e.Will.ID), Cause: fleet.HeirUnread, Need: 1, Why: fmt.Sprintf(
		"%s may have recovered it by itself and taken writes in generation %d, and neither that volume nor its mirrors on %s and %s can be read",
		e.Will.Heir.Volume, e.Will.Heir.Generation(), e.Will.Standbys[0].Site.Machine, e.Will.Standbys[1].Site.Machine)}
	if e.Heir == nil {
		hold.Missing = []fleet.VolumeID{e.Will.Heir.Volume}
	}
	return hold
}
