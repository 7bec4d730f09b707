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
	p.awaited = slices.DeleteFunc(p.awaited, func(a *awaited) bool { return a.payload == e.payload })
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
		p.toLeader(a)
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
