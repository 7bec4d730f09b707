package agent

import (
	"context"
	"slices"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/heir"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// An heir holds no connection at rest. It opens those that its recovery needs when the operators first suspect its
// majority, which is some time before their verdict. Nothing rests on this, so every error is passed over.

// shownWill is the last will that an operator has shown to an heir, with its machines' addresses.
type shownWill struct {
	will   *fleet.Will
	agents map[fleet.MachineID]string
	// dialled is when the heir last got ready for it.
	dialled time.Time
}

// showWill keeps a will that may later take effect, and has the keepers of its mirrors learn of it now.
func (a *agent) showWill(_ context.Context, word message.Word) (none rpc.None, _ error) {
	s, release, err := a.useHeir(word)
	if err != nil {
		return none, err
	}
	defer release()
	will := word.Record.Will
	a.mu.Lock()
	defer a.mu.Unlock()
	if s.proc == nil || will.Voter(s.id).Tenure != s.wills.Tenure() {
		return none, fleet.Refuse(fleet.Mismatch, "volume %s has restarted, or has been surveyed, since will %s was made", s.id, will.ID)
	}
	s.shown = &shownWill{will: will, agents: word.Agents}
	a.callAhead(s.shown)
	return none, nil
}

// dialAhead connects the agent and its member to all that they will call, if the news is of their majority. It needs agent.mu.
func (a *agent) dialAhead(s *slot, down message.Down) {
	shown, control := s.shown, s.proc.Address.Control
	if shown == nil || time.Since(shown.dialled) < detect.Timeout || s.proc.Identity().Generation() >= shown.will.Heir.Generation() {
		return
	}
	spared := slices.DeleteFunc(slices.Clone(shown.will.Voters), func(v fleet.WillVoter) bool { return slices.Contains(down.Members, v.Member) })
	if len(spared) >= fleet.Majority(len(shown.will.Voters)) {
		return
	}
	shown.dialled = time.Now()
	next := message.MirrorsRequest{Identity: shown.will.Heir, Notes: heir.Standbys(shown.will, shown.agents)}
	a.tryAside(func(ctx context.Context) { _, _ = api.PrepareCarry.Call(ctx, a.members, control, next) })
	for _, voter := range spared {
		if machine := voter.Site.Machine; voter.Tenure != "" && machine != a.machine {
			a.tryAside(func(ctx context.Context) { _ = rpc.Connect(ctx, a.sharer.client, shown.agents[machine]) })
		}
	}
	a.callAhead(shown)
}

// callAhead calls the keeper of each mirror that the heir will seal.
func (a *agent) callAhead(shown *shownWill) {
	for _, m := range shown.will.Mirrors {
		a.tryAside(func(ctx context.Context) {
			_, _ = api.ExpectHeir.Call(ctx, a.sharer.client, shown.agents[m.Site.Machine], m.ID)
		})
	}
}

func (a *agent) tryAside(call func(context.Context)) {
	const patience = 5 * time.Second
	go func() {
		ctx, cancel := context.WithTimeout(a.life, patience)
		defer cancel()
		call(ctx)
	}()
}
