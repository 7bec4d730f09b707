package member

import (
	"context"
	"errors"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/core/message"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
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
	case shut != nil, m.clients.Load() == nil, m.node.copy.AwaitsOldCluster():
		return api.IsWaiting, nil
	}
	if self, _ := m.word(m.otherVoters()); self.Quiet >= waitingAfter || m.lostMajority() {
		return api.IsWaiting, nil
	}
	if m.inSickPlace() || m.standsAside() || m.node.port.doubts.diskHangs.Load() {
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

// news is what else a gateway is told.
func (m *member) news() api.News {
	if !m.isBooted() {
		return api.News{}
	}
	heir, own := m.heir.Load(), m.node.identity()
	return api.News{Leads: m.node.leads(), Heir: heir != nil && heir.Volume == own.Volume && heir.Generation() > own.Generation(), Retries: m.Tuning.Retry, Down: m.lostAddresses()}
}

func (m *member) noteHeir(_ context.Context, heir fleet.Identity) (none rpc.None, _ error) {
	if heir.UID != m.Identity.UID {
		return none, fleet.Refuse(fleet.Mismatch, "this is no member of the cluster of %s", heir.Volume)
	}
	m.heir.Store(&heir)
	return none, nil
}

// retimeAfter is long, since hundreds of members may share the disk that is slow.
const retimeAfter = 10 * time.Second

// retimeIfIdle has a member that was last seen to be slow make another sync. It goes by its latest ones, and if it is
// idle it would otherwise stay slow for good.
func (m *member) retimeIfIdle(ctx context.Context) {
	var applied uint64
	for since := time.Now(); pace.NextChore(ctx); {
		slow := time.Duration(m.latency.Load()) >= message.SickAfter
		if slow {
			_, _ = m.stateOf(m.node.identity()) // only to note the latency, even if no agent asks
		}
		if now := m.node.AppliedIndex(); !slow || now != applied {
			since, applied = time.Now(), now
		} else if time.Since(since) >= retimeAfter && m.node.HasLeader() {
			since = time.Now()
			m.node.port.polls.endLull()
		}
	}
}

// isBeingCarried is true from a freeze until the gate opens in the next generation. Members that have only
// stalled may say meanwhile that they are ready, and must not get this one's clients.
func (m *member) isBeingCarried(shut error) bool {
	carried := m.node.identity() != m.Identity
	return errors.Is(shut, gate.ErrFrozen) || carried && errors.Is(shut, gate.ErrUnopened) || shut != nil && m.node.rejoined.Load()
}
