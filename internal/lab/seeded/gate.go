package seeded

import (
	"errors"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
)

// Package gate decides. This is only what package member does with goroutines: holding the calls,
// proposing the barriers, and carrying the challenges.

func (p *process) term() fleet.Term { return fleet.Term(p.node.BasicStatus().GetTerm()) }

func (p *process) terms() gate.Terms { return gate.Terms{Applied: p.state.Term, Current: p.term()} }

func (p *process) view() gate.View {
	return gate.View{
		Now: p.machine.uptime(), Generation: p.id.Generation(), Voter: p.node != nil && p.votes(), Leader: p.leader != 0, Barred: p.state.alarm,
		Frozen: p.frozen(), Rejoined: p.rejoining(), Full: slices.ContainsFunc(p.links, func(l *link) bool { return l.full }) && len(p.state.members.Voters()) == 1,
	}
}

func (p *process) votes() bool {
	peer, found := p.state.members.Find(p.id.Member)
	return found && !peer.Learner
}

func (p *process) leased() bool { return p.gate.Leased(p.view()) }

func (p *process) gateOpen() bool { return p.gate.Shut(p.view()) == nil }

// barrier calls done once an entry that is proposed now is known to be committed.
func (p *process) barrier(done func()) {
	p.propose(payload{done: func(*entry) {
		if p.terms().Committed() {
			done()
		} else {
			p.barrier(done)
		}
	}})
}

// serve answers a client.
func (p *process) serve(write bool, reply func(*entry)) {
	switch {
	case !p.gateOpen(), write && p.gate.Writes(p.view()) != nil:
	case write:
		round := p.gate.Begin()
		p.propose(payload{write: true, done: func(e *entry) {
			p.succeed(round)
			p.pass(round, func() { reply(e) })
		}})
	default:
		p.pass(p.gate.Arrive(), func() {
			p.watched = true
			p.w.after(p.actor, 0, func() {
				read := p.state
				p.pass(gate.AnyRound, func() { reply(read) })
			})
		})
	}
}

// announce sends a write's event to the watch that every read opens.
func (p *process) announce(e *entry) {
	if p.watched {
		p.w.after(p.actor, 0, func() { p.pass(gate.AnyRound, func() { p.w.announced(p, e) }) })
	}
}

// call waits for a round.
type call struct {
	need  gate.Round
	since fleet.Uptime
	then  func()
}

func (p *process) pass(need gate.Round, then func()) { p.try(&call{need, p.machine.uptime(), then}) }

func (p *process) try(c *call) {
	switch err := p.gate.Pass(&c.need, p.view(), p.terms()); {
	case err == nil:
		c.then()
	case errors.Is(err, gate.ErrNoQuorum):
		p.calls = append(p.calls, c)
		p.launch(0)
	case errors.Is(err, gate.ErrFrozen), errors.Is(err, gate.ErrUnopened):
		p.parked = append(p.parked, c)
	}
}

func (p *process) succeed(round gate.Round) {
	p.gate.Applied(round, p.terms())
	calls := p.calls
	p.calls = nil
	for _, c := range calls {
		if p.gate.Ask(c.need) {
			p.try(c)
		} else {
			p.calls = append(p.calls, c)
		}
	}
	p.launch(0)
}

func (p *process) launch(overdue gate.Round) {
	round, begun := p.gate.Barrier(overdue)
	if !begun && overdue == 0 {
		round, begun = p.gate.Overlap()
	}
	if !begun || p.dead {
		return
	}
	p.confirm(overdue != 0, func() { p.succeed(round) })
	p.w.after(p.actor, gate.RetryEvery, func() {
		p.calls = filter(p.calls, func(c *call) bool { return p.machine.uptime().Sub(c.since) < gate.RoundTimeout })
		if len(p.calls) == 0 {
			p.gate.Abandon()
		}
		p.launch(round)
	})
}

// takeLease marks the generation that the lease was asked for in as opened.
func (p *process) takeLease(id fleet.Identity, asked fleet.Uptime, length time.Duration) {
	if err := p.gate.Grant(asked, length, p.machine.uptime()); err != nil {
		panic(err)
	}
	if p.gate.Open(id.Generation()); id == p.id {
		p.leaseLength = length
	}
	p.proposeLost()
	parked := p.parked
	p.parked = nil
	for _, c := range parked {
		if p.machine.uptime().Sub(c.since) < gate.RoundTimeout {
			p.w.count("call held through a recovery")
			p.try(c)
		}
	}
}

// keepLease renews the lease with no operator, by a challenge to every voter (rule 11).
func (p *process) keepLease() {
	if !p.gate.ChallengeDue(p.view(), p.leaseLength) || p.leaseLength == 0 && !p.w.chance(0.2) {
		return
	}
	asked, id := p.machine.uptime(), p.id
	p.barrier(func() {
		voters, answers := p.state.members.Voters(), gate.Answers{}
		for _, voter := range filter(p.w.processes, p.knows) {
			p.w.send(p.host, voter.actor, func() {
				if voter.id.Generation() != id.Generation() || !voter.proves() {
					return
				}
				answer := voter.leaseLength
				p.w.send(voter.host, p.actor, func() {
					answers[voter.id.Member] = answer
					if length := answers.Lease(voters); length > 0 {
						p.w.count("lease from the voters")
						p.takeLease(id, asked, length)
					}
				})
			})
		}
	})
}
