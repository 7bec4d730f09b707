package agent

import (
	"context"
	"log/slog"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
)

// rejoinPatience is how long a member has to freeze and take its new ID, before it is killed instead.
const rejoinPatience = 2 * freezePatience

// MayRejoin reports whether a rewrite may be left to the running member (rule 14). sealed is the agent's own seal.
func MayRejoin(p Running, sealed fleet.Generation, req message.RewriteRequest) bool {
	return req.Kind == fleet.AsWarm && p.Booted && !p.Doubted && sealed < req.To.Generation() &&
		p.Identity.Member == req.From && volume.RejoinsAs(p.Identity, req.To)
}

// rejoin has a running member make a rewrite itself, and so keep its clients. If it reports false,
// the volume must be rewritten the other way. The caller has the volume's turn.
func (a *agent) rejoin(s *slot, req message.RewriteRequest) (rejoined bool) {
	began, ref := time.Now(), refOf(req.To)
	var p *process
	// Under one lock with the seals, so that one which comes now either refuses this or kills the member.
	a.locked(func() {
		if s.proc != nil && MayRejoin(s.facts(), a.seals.through(ref), req) {
			p = s.proc
			p.entering = req.To.Generation()
		}
	})
	if p == nil {
		return false
	}
	defer a.locked(func() { p.entering = 0 })
	a.forbid(s, ref, req.To.Generation()-1)
	saved := a.saveSeals()
	ctx, cancel := context.WithTimeout(a.life, rejoinPatience)
	defer cancel()
	var state message.MemberState
	err := a.keepTailOfRunning(ctx, p, req)
	if err == nil {
		state, err = api.RejoinMember.Call(ctx, a.members, p.Address.Control, req)
	}
	if err != nil {
		slog.Warn("the member did not rejoin as it ran", "volume", s.id, "err", err)
		_ = a.endMember(s, func(message.Permit) bool { return true }, (*process).kill) // fails only as the agent stops
		return false
	}
	select {
	case <-saved:
	case <-ctx.Done():
	}
	a.reached("rejoin: answered")
	a.become(s, p, req.To)
	a.hear(s, p, state)
	slog.Info("rejoined", "volume", s.id, "member", req.To.Member, "took", time.Since(began))
	return true
}

// facts describes the process that runs on the volume. It needs agent.mu.
func (s *slot) facts() Running {
	return Running{Identity: s.proc.Identity(), Booted: s.proc.state.Booted, Doubted: s.doubted || s.view.doubted}
}
