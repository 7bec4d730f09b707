package seeded

import (
	"fmt"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/heir"
	"requorum/internal/core/message"
	"requorum/internal/core/mirror"
	"requorum/internal/core/plan"
)

// An agent's part in a will (rule 23). Package heir decides, and this is only what the agent does with calls and timers.

// heirRetry is how soon an heir repeats a call.
const heirRetry = 150 * ms

// longTail is the patience of an heir that gets further all the time, and says so. Any other gives no answer until it has ended.
const longTail = 3 * heir.Patience

// renewTenure draws nothing, so that runs without wills stay as they were.
func (s *slot) renewTenure(w *world) { s.wills.Renew(w.nextTenure()) }

func (w *world) nextTenure() fleet.Tenure {
	if w.wills.tenures++; !w.wills.made {
		return ""
	}
	return fleet.Tenure(fmt.Sprint("t", w.wills.tenures))
}

// makeStandby is a keeper's part. It syncs the standby's header only if a read of the ledger allows that.
func (m *machine) makeStandby(req message.StandbyRequest, reply func(fleet.MirrorTestimony, *fleet.Refusal)) {
	ref := mirror.Ref(req)
	m.judge(ref, func(standing mirror.Standing) {
		if !standing.Live || m.readOnly {
			reply(fleet.MirrorTestimony{}, fleet.Refuse(fleet.Busy, "the ledger does not show the standby, or it can't be written"))
			return
		}
		k := m.keeps(ref.ID)
		if k == nil && standing.Admits(false) {
			k = &kept{mirrorFiles: mirrorFiles{ref: ref, standby: true}}
			k.past, m.kept = []mirrorFiles{k.mirrorFiles}, append(m.kept, k)
			m.w.count("standby made")
		}
		if k != nil && !k.ended {
			k.live = standing
		}
		reply(m.testifyMirror(ref.ID, false), nil)
	})
}

// hearWord answers once the heir has opened, or never will.
func (m *machine) hearWord(word message.Word, reply func(message.HeirReply)) {
	w := m.w
	d := w.volume(word.Record.Will.Heir.Volume)
	p := m.slot(d).process
	r, begun := m.slot(d).wills.Hear(word, p != nil && p.awake() && p.node != nil && p.alarmed())
	if begun {
		w.log("%s acts on will %s", m.ID, word.Record.Will.ID)
		w.heirActs(word)
		w.reached("heir acts", d, nil)
		run := &heirRun{Recovery: r, m: m, life: m.agent, d: d, pass: heirsPass(word)}
		w.after(m.agent, w.wills.patience, func() { r.Fail("it took too long") })
		for _, seal := range r.Seals() {
			run.seal(seal)
		}
	}
	var answer func()
	heard := w.now
	answer = func() {
		if r.Acting() && (w.wills.patience != longTail || w.now-heard < heir.Patience) {
			w.after(m.agent, 10*ms, answer)
		} else {
			reply(r.Reply())
		}
	}
	answer()
}

// heirRun makes the calls of one recovery.
type heirRun struct {
	*heir.Recovery
	m    *machine
	life *actor
	d    *disk
	// pass is for the checks of its certificate.
	pass *pass
}

// repeat makes a call now, and again for as long as the recovery lasts and the call is wanted.
func (r *heirRun) repeat(wanted func() bool, call func()) {
	if r.Acting() && wanted() {
		call()
		r.m.w.after(r.life, heirRetry, func() { r.repeat(wanted, call) })
	}
}

func (r *heirRun) seal(seal heir.Seal) {
	w, to, answered := r.m.w, r.m.w.machine(seal.Machine), false
	back := func(take func(now time.Time) *message.CarryRequest) {
		w.send(to.host, r.life, func() {
			answered = true
			if carry := take(time.Unix(1e9, 0).Add(w.now)); carry != nil {
				r.decided(*carry)
			}
		})
	}
	r.repeat(func() bool { return !answered && r.Certificate() == nil }, func() {
		w.send(r.m.host, to.agent, func() {
			if seal.Mirror != nil {
				t := to.testifyMirror(seal.Mirror.ID, seal.Mirror.Seal)
				if t.Disk != nil {
					r.pass.mirrors[t.ID] = to.keeps(t.ID).mirrorFiles
				}
				back(func(now time.Time) *message.CarryRequest { return r.MirrorTestified(t, now) })
				return
			}
			d := w.volume(seal.Volume.Volume)
			to.testify(d, *seal.Volume, func(t fleet.Testimony, refusal *fleet.Refusal) {
				if held := w.witness(d, to.notedPromise(t.Identity)); refusal == nil {
					back(func(now time.Time) *message.CarryRequest {
						if t.Running && r.Certificate() == nil {
							r.pass.witnessed[d.id] = held
						}
						return r.Testified(t, now)
					})
				}
			})
		})
	})
}

func (r *heirRun) decided(carry message.CarryRequest) {
	w, fetched := r.m.w, false
	w.heirDecided(r.pass, *r.Certificate())
	w.reached("heir decides", r.d, nil)
	goOn := func(err error) {
		if err == nil && !fetched && r.Acting() {
			fetched = true
			r.m.carry(r.d, carry, func(state *message.MemberState, refusal *fleet.Refusal) { r.carried(carry, state, refusal) })
		}
	}
	if len(carry.Origin.Tail) == 0 {
		goOn(nil)
		return
	}
	r.repeat(func() bool { return !fetched }, func() { w.relay(r.life, r.m, carry.To, carry.Origin.Tail, goOn) })
}

// carried asks the member again until both standbys are aligned. A commit that its process has proved stays proved.
func (r *heirRun) carried(carry message.CarryRequest, state *message.MemberState, refusal *fleet.Refusal) {
	if refusal != nil {
		r.Fail(refusal.Error())
		return
	}
	r.leads(carry.To, state)
	r.repeat(func() bool { return true }, func() {
		r.m.noteMirrors(r.d, carry.To, carry.Mirrors, func(later *message.MemberState, _ *fleet.Refusal) {
			if later != nil {
				later.Proved = state.Proved
				r.m.w.after(r.life, 0, func() { r.leads(carry.To, later) })
			}
		})
	})
}

func (r *heirRun) leads(id fleet.Identity, state *message.MemberState) {
	if !r.Leads(state) {
		return
	}
	r.m.w.heirOpened(r.pass.Cluster.Will)
	r.m.slot(r.d).opened = id
	r.m.spreadLease()
	r.m.w.reached("heir opens", r.d, nil)
	if rejoin := r.Rejoin(); rejoin != nil && r.m.w.wills.tenures%3 != 0 { // or else the survivor has no clients, and is left to an operator
		r.bringBack(*rejoin)
	}
}

// bringBack makes each call once. The heir's reply does not wait for that here, so an operator races with it.
func (r *heirRun) bringBack(rejoin heir.Rejoin) {
	w, to, req := r.m.w, r.m.w.machine(rejoin.Machine), rejoin.Rewrite
	d := w.volume(req.Rewrite.To.Volume)
	w.heirBringsBack(r.pass.Cluster.Will, rejoin)
	add := func() {
		if s := r.m.slot(r.d); s.process != nil && s.identity == rejoin.Add.Identity {
			p := s.process
			w.after(p.actor, w.latency(), func() {
				p.changeMembership(rejoin.Add.Proposal, func(refusal *fleet.Refusal) {
					if refusal == nil {
						w.count("survivor added by its heir")
						w.after(r.life, w.latency(), func() { r.Added(rejoin.Add.Proposal) })
					}
				})
			})
		}
	}
	w.send(r.m.host, to.agent, func() {
		if to.slot(d).wills.Admits(message.TestifyRequest{Tenure: req.Tenure}) != nil {
			return
		}
		to.rewrite(d, req.Rewrite, func(refusal *fleet.Refusal) {
			if refusal == nil {
				to.slot(d).opened = req.Rewrite.To
				to.spreadLease()
				w.send(to.host, r.life, add)
			}
		})
	})
}

// giveVerdict is one write of the ledger, which every later read of the record includes (rule 24). The operator then
// sends the word at once, and leaves the reply to a reconciler.
func (o *operator) giveVerdict(down []string) {
	w, l := o.w, &o.w.ledger
	if !w.wills.made || !o.hasLedger() {
		return
	}
	stored := fleet.VerdictNumber(l.version)
	next, version := l.record.After(stored, fleet.PlaceVerdict{Number: stored + 1, At: o.time(), Down: down})
	if version == stored {
		l.record = next
	} else if w.holdsFloorFor(l.version, next) {
		w.swap(l.version, next, "a verdict")
		w.count("will put in effect by a verdict")
	}
	var seen plan.Observation
	o.Surround(&seen)
	if word, inEffect := plan.WordOf(new(l.record), o.Floors(uid), seen.Machines); inEffect {
		w.after(o.actor, 5*ms, func() { w.sendWord(o.host, w.heirsMachine(word.Record.Will), word) }) // the news of the place goes first
	}
}

func (w *world) wordOf(c fleet.Cluster) message.Word {
	word := message.Word{Record: c, Agents: map[fleet.MachineID]string{}}
	for _, m := range w.machines {
		word.Agents[m.ID] = m.Agent
	}
	return word
}

func (w *world) sendWord(from host, to *machine, word message.Word) {
	w.send(from, to.agent, func() { to.hearWord(word, func(message.HeirReply) {}) })
}

// standbysOf returns those of a will's standbys that their keepers have.
func (w *world) standbysOf(will *fleet.Will) (found []*kept) {
	for _, s := range will.Standbys {
		found = append(found, w.machine(s.Site.Machine).keeps(s.ID))
	}
	return slices.DeleteFunc(found, func(k *kept) bool { return k == nil })
}
