package member

import (
	"context"
	"errors"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
)

// waitingAfter is how long a member has been without its leader when it takes no new client. The gateway
// knows that by the time that it cuts off the clients of the dead, and holds them for whoever answers next.
const waitingAfter = detect.Timeout / 2

// readiness tells the gateway whether to send clients here, and whether those that are here should stay.
func (m *member) readiness(ctx context.Context, req api.ReadyRequest) (api.Readiness, error) {
	if own := m.Identity.Volume.Cluster(); req.Cluster != own {
		return 0, fleet.Refuse(fleet.Mismatch, "this is a member of %s, not of %s", own, req.Cluster)
	}
	shut := m.gate.Await(ctx, req.Wait)
	switch {
	case m.isBeingCarried(shut):
		return api.IsFrozen, nil
	case errors.Is(shut, gate.ErrNotVoter), errors.Is(shut, gate.ErrBarred), errors.Is(shut, gate.ErrNoLease):
		return api.IsSick, nil
	case shut != nil, m.clients.Load() == nil, m.awaitsOldCluster():
		return api.IsWaiting, nil
	}
	if self, _ := m.word(m.otherVoters()); self.Quiet >= waitingAfter || m.lostMajority() {
		return api.IsWaiting, nil
	}
	if m.inSickPlace() {
		return api.IsSlow, nil
	}
	// Its leader tells it of no commit that it lacks, so nothing else shows that it can apply no round.
	if m.disk.transfer.underWay(api.Now()) {
		return api.IsSlow, nil
	}
	if _, _, began := m.log.Load().progress(); began != 0 && api.Now().Sub(began) >= message.SickAfter || time.Duration(m.latency.Load()) >= message.SickAfter {
		return api.IsSlow, nil
	}
	return api.IsReady, nil
}

// isBeingCarried is true from a freeze until the gate opens in the next generation. Members that have only
// stalled may say meanwhile that they are ready, and must not get this one's clients.
func (m *member) isBeingCarried(shut error) bool {
	carried := m.node.identity() != m.Identity
	return errors.Is(shut, gate.ErrFrozen) || carried && errors.Is(shut, gate.ErrUnopened) || shut != nil && m.node.rejoined.Load()
}
