package seeded

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
)

// A proposal that is lost with its leader is made again (rule 20).

// One proposal in namelessEvery names no term, as a change with a login does not while an older release leads.
const namelessEvery = 8

// awaited is a proposal that its process has yet to apply.
type awaited struct {
	*payload
	data  []byte
	sent  gate.Sent
	lost  []gate.Sent
	since fleet.Uptime
}

// propose sends an entry to the leader, and calls done if this process comes to apply it.
func (p *process) propose(what payload) {
	if p.node != nil && p.leader != 0 {
		what.proposer = p
		a := &awaited{payload: &what, data: p.w.history.encode(&what).Data, since: p.machine.uptime()}
		p.awaited = append(p.awaited, a)
		p.toLeader(a)
	}
}

func (p *process) toLeader(a *awaited) {
	status := p.node.BasicStatus()
	m := &pb.Message{Type: pb.MsgProp.Enum(), From: new(status.ID), To: new(status.Lead), Entries: []*pb.Entry{{Data: a.data}}}
	if a.data[len(a.data)-1]%namelessEvery == 0 {
		a.sent = gate.SentWithin(p.id.Generation())
	} else {
		a.sent, m.Term = gate.SentIn(p.term()), new(uint64(p.term()))
	}
	if status.Lead == status.ID {
		p.step(m)
	} else {
		p.transmit([]*pb.Message{m})
	}
}

// sawApplied follows each entry that the process applies.
func (p *process) sawApplied(e *entry) {
	if at := slices.IndexFunc(p.awaited, func(a *awaited) bool { return a.payload == e.payload }); at >= 0 {
		p.showResult(p.awaited[at], e)
		p.awaited = slices.Delete(p.awaited, at, at+1)
	}
	p.vouchForTerm()
	if e.Term != e.parent.Term && len(p.awaited) > 0 {
		p.w.after(p.actor, 0, p.proposeLost)
	}
}

func (p *process) sawSnapshot() {
	for _, a := range p.awaited {
		a.sent = a.sent.AfterSnapshot()
	}
}

func (p *process) proposeLost() {
	p.awaited = filter(p.awaited, func(a *awaited) bool { return p.machine.uptime().Sub(a.since) < gate.RoundTimeout })
	if !p.gateOpen() {
		return
	}
	for _, a := range filter(p.awaited, func(a *awaited) bool { return a.write && a.sent.Lost(p.terms()) }) {
		p.w.count("write proposed again")
		a.lost = append(a.lost, a.sent)
		p.toLeader(a)
	}
}

func (p *process) noteLed(e *entry) {
	if p.leads() && e.Term == p.term() || e.Term == p.led.Term && e.Index > p.led.Index {
		p.led = e.Position
	}
}

// noteSent is needed too, since a later leader may replace an entry that Raft has queued for a follower, and that was never saved.
func (p *process) noteSent(messages []*pb.Message) {
	for _, m := range messages {
		last := fleet.Position{Term: fleet.Term(m.GetTerm()), Index: fleet.Index(m.GetIndex()) + fleet.Index(len(m.Entries))}
		if m.GetType() == pb.MsgApp && last.Compare(p.led) > 0 {
			p.led = last
		}
	}
}

// vouchForTerm has every member hear at once if the last term that this process led was whole.
// Until its generation has opened, only the process itself knows that.
func (p *process) vouchForTerm() {
	if led := p.led; led.Term != 0 && led.Term < p.state.Term && p.terms().Committed() {
		if found := p.state.at(led.Index); found.Index == led.Index && gate.EndedWhole(led, found.Term) {
			p.whole = append(p.whole, gate.SentIn(led.Term))
			if p.gate.MayVouch(p.view()) {
				p.w.history.whole = append(p.w.history.whole, gate.SentIn(led.Term))
			}
		}
		p.led = fleet.Position{}
	}
}

// showResult takes every write for one that is refused the second time. No log may then have its first proposal, for an override to apply.
func (p *process) showResult(a *awaited, e *entry) {
	if len(a.lost) == 0 || p.w.truth.forgetful || !gate.InNoLog(a.lost, slices.Concat(p.whole, p.w.history.whole)) { // a lost ledger may use a term twice
		return
	}
	p.w.count("result of a second proposal shown")
	if slices.ContainsFunc(a.logged, func(first *entry) bool { return first.Term < e.Term }) {
		p.w.lost("no log contradicts a reply", "a deposed leader has its write in another place", append([]*entry{e}, a.logged...)...)
	}
}

// noteLogged marks an entry whose write is earlier in its own history too.
func (e *entry) noteLogged() {
	e.repeats = slices.ContainsFunc(e.payload.logged, e.parent.holds)
	e.payload.logged = append(e.payload.logged, e)
}

func (w *world) checkOnce(p *process, e *entry) {
	if e.repeats {
		w.lost("no write is applied twice", p.String()+" has committed its write before", e.payload.logged...)
	}
}
