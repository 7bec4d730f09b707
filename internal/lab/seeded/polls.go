package seeded

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
)

// polling is a process's last poll.
type polling struct {
	lastPoll *gate.Poll
	polledAt fleet.Uptime
	lull     bool
}

// confirm calls done after a poll if that wins, and otherwise after a commit.
func (p *process) confirm(overdue bool, done func()) {
	commit := func() { p.propose(payload{done: func(*entry) { done() }}) }
	asks, waits := p.lastPoll.Next(p.machine.uptime().Sub(p.polledAt))
	if overdue || !waits {
		commit()
	}
	if overdue || !asks {
		return
	}
	poll, began := gate.NewPoll(p.state.Term, p.state.members.Voters()), p.w.now
	polledAt := p.machine.uptime()
	if !waits {
		p.lastPoll, p.polledAt = poll, polledAt
	}
	finish := func() {
		if !waits {
			return
		}
		waits, p.lastPoll, p.polledAt = false, poll, polledAt
		p.poll(p.w.now+gate.RetryEvery, func() bool { return p.applied >= poll.Commit() || p.won(poll) }, func() {
			if p.won(poll) {
				p.w.count("poll won")
				p.endLull()
				done()
			} else {
				commit()
			}
		})
	}
	p.await(func() bool { return !waits || poll.Late(p.w.now-began) }, finish)
	for _, id := range p.state.members.Voters() {
		p.question(id, func(a gate.Answer) {
			poll.Hear(id, a, p.w.now-began)
			if poll.Over() {
				finish()
			}
		})
	}
}

func (p *process) endLull() {
	if p.lull {
		return
	}
	p.lull = true
	applied := p.applied
	p.w.after(p.actor, gate.LongestLull, func() {
		p.lull = false
		if p.applied == applied {
			p.propose(payload{})
		}
	})
}

func (p *process) won(poll *gate.Poll) bool {
	return poll.Won(p.applied, p.terms(), p.state.members.Voters())
}

// question asks whichever process Raft's messages for that member would reach.
func (p *process) question(id fleet.MemberID, hear func(gate.Answer)) {
	w, voter, g := p.w, p, p.state.Term.Generation()
	if id != p.id.Member {
		voter = p.peer(id)
	}
	if voter == nil || len(voter.held) >= maxBuffered {
		return
	}
	w.send(p.host, voter.actor, func() {
		if voter.open != g || voter.id.Member != id {
			return
		}
		voter.answer(func(a gate.Answer) { w.send(voter.host, p.actor, func() { hear(a) }) })
	})
}

func (p *process) answer(reply func(gate.Answer)) {
	status := p.node.BasicStatus()
	a := gate.Answer{Term: p.term()}
	if status.RaftState == raft.StateLeader {
		a.Commit = gate.Promised(a.Term, fleet.Index(status.GetCommit()), p.highestOffer)
	}
	if !gate.MayHold(p.manifest.Mirrors) {
		reply(a)
		return
	}
	a.Holds = p.writable() && p.attached() && !p.disk.hangs()
	p.w.after(p.actor, p.w.between(ms/2, p.syncTime)+p.slowness(), func() { reply(a) })
}

// pollBlows leave old processes able to poll each other, and read from them while others take writes.
var pollBlows = []fault{
	{"readers on a whole cluster that is replaced", once(func(w *world, _ *process) {
		w.readBehind(w.machinesOf(w.memberDisks()))
	})},
	{"readers on a majority that is replaced", once(func(w *world, leader *process) {
		w.readBehind(w.withFollowers(leader))
	})},
	{"readers on a leader that is deposed", once(func(w *world, leader *process) {
		w.readBehind([]*machine{leader.machine})
	})},
	{"reader on a leader that slept through an election", once(func(w *world, leader *process) {
		self, peers := []host{leader.host}, filter(hostsOf(w.machines), func(h host) bool { return h != leader.host })
		mend, wake := w.lasting("the leader's deafness", w.net.cut(peers, self)), w.lasting("the leader's sleep", w.pause(leader.actor))
		w.after(nil, 3*time.Second, func() {
			for _, p := range filter(w.processes, func(p *process) bool { return p != leader }) {
				w.askOnce(p, true, func() {
					wake()
					w.after(nil, 20*ms, func() { // by when the answers to its first heartbeats are lost
						mend()
						w.askOnce(leader, false, func() {})
					})
				})
			}
		})
	})},
}

// readBehind cuts machines off for a while, and keeps reading from them and writing to all others.
func (w *world) readBehind(machines []*machine) {
	w.mix.swift, w.mix.guarded = true, false
	mend := w.lasting("the partition", w.sever(machines, nil))
	until := w.now + 8*time.Second
	w.after(nil, w.between(4*time.Second, until-w.now), mend)
	var again func()
	again = func() {
		for _, p := range filter(w.processes, (*process).gateOpen) {
			w.askOnce(p, !slices.Contains(machines, p.machine), func() {})
		}
		if w.now < until {
			w.after(nil, w.between(50*ms, 200*ms), again)
		}
	}
	again()
}
