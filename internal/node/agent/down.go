package agent

import (
	"context"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
	"requorum/internal/wire/word"
)

// listenForWords has the agent take the word that comes through its rack.
func (a *agent) listenForWords() {
	a.meanings = &word.Interpreter{Members: a.companies, Ask: a.operators.FindNeighbours, Tell: a.tellMembers}
	a.words = &word.Hearer{Machine: a.machine, Credentials: a.creds, Agents: a.sharer.client, Heard: func(from fleet.OperatorID, t word.Tidings) {
		go a.meanings.Interpret(a.life, from, t)
	}}
}

// companies returns whom each running member works with.
func (a *agent) companies() map[fleet.VolumeID]word.Company {
	a.mu.Lock()
	defer a.mu.Unlock()
	all := make(map[fleet.VolumeID]word.Company, len(a.slots))
	for id, s := range a.slots {
		if p := s.proc; p != nil && p.state.Booted {
			all[id] = word.CompanyOf(p.Identity(), p.state.Membership, p.state.Mirrors)
		}
	}
	return all
}

func (a *agent) tellDown(_ context.Context, words map[fleet.VolumeID]message.Down) (rpc.None, error) {
	a.tellMembers(words)
	return rpc.None{}, nil
}

// tellMembers passes an operator's word on. Each operator says the same, and a member hears it once.
func (a *agent) tellMembers(words map[fleet.VolumeID]message.Down) {
	hurry()
	a.mu.Lock()
	defer a.mu.Unlock()
	for id, down := range words {
		s := a.slots[id]
		if s == nil || s.proc == nil || s.proc.down.Equal(down) && time.Since(s.proc.toldDown) < detect.Beat/2 {
			continue
		}
		a.dialAhead(s, down)
		p := s.proc
		p.down, p.toldDown, p.toldAs = down, time.Now(), p.Identity()
		go func() {
			ctx, cancel := context.WithTimeout(a.life, pushTimeout)
			defer cancel()
			_, _ = api.NoteDown.Call(ctx, a.members, p.Address.Control, down) // or else it waits for its own time-outs
		}()
	}
}

// canWait reports whether a change in the member's hint only follows from the word that it has just been given. It needs agent.mu.
func (p *process) canWait(was, now api.VolumeHint) bool {
	return time.Since(p.toldDown) < detect.Timeout && len(p.down.Members) > 0 && p.toldAs == p.Identity() && detect.Implied(was, now)
}
