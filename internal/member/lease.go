package member

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/pki"
	"requorum/internal/rpc"
)

const (
	challengeTimeout = 3 * time.Second
	// Agents renew long before this share of the lease is left, so voters are asked only when the
	// agent or every operator is down.
	renewBelow = 0.4
	// unopenedEvery spaces the challenges of a member that does not know its generation to be open.
	unopenedEvery = 3 * time.Second
)

// challenge is answered after a fresh synced write to an unsealed volume. The reply is how long a
// lease lasts, or zero if the voter does not know that its generation has opened.
var challenge = rpc.New[challengeRequest, time.Duration]("peer/challenge", pki.Member)

// challengeRequest has the challenger's ruling. One that has missed a later one may be meant to be barred.
type challengeRequest struct {
	peerRef
	Ruling fleet.Ruling `json:"ruling,omitempty"`
}

func (m *member) takeLease(_ context.Context, l api.Lease) (none rpc.None, err error) {
	if err := m.expect(l.Identity); err != nil {
		return none, err
	}
	if l.Duration <= 0 || l.Until > api.Now().Add(l.Duration) {
		return none, fleet.Refuse(fleet.Invalid, "a lease of %s can't end %s from now", l.Duration, l.Until.Sub(api.Now()))
	}
	m.gate.Rule(l.Ruling) // first, or the lease would open the gate
	m.gate.Extend(l.Until)
	m.dropFormers(l)
	return none, errors.Join(m.notes.markRuling(l.Ruling), m.notes.markOpened(l.Duration))
}

// renewLease keeps a whole cluster serving with no operator (rule 11).
func (m *member) renewLease(ctx context.Context) {
	failing, tried := false, time.Now()
	for nextChore(ctx) {
		if m.notes.lease() == 0 && time.Since(tried) < unopenedEvery {
			continue
		}
		if !m.node.Voter() || !m.node.HasLeader() || m.gate.LeaseLeft().Seconds() > renewBelow*m.notes.lease().Seconds() {
			continue
		}
		err := m.challengeVoters(ctx)
		if err != nil && !failing && m.notes.lease() > 0 {
			slog.Warn("the voters can't renew this member's lease", "left", max(0, m.gate.LeaseLeft()), "error", err)
		}
		failing, tried = err != nil, time.Now()
	}
}

func (m *member) challengeVoters(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, challengeTimeout)
	defer cancel()
	asked := api.Now()
	// An override seals one voter of the membership in force. An older one might not contain it.
	if err := m.node.Barrier(ctx); err != nil {
		return err
	}
	voters := slices.DeleteFunc(m.node.membership(), func(p fleet.Peer) bool { return p.Learner })
	leases := make([]time.Duration, len(voters))
	var all errgroup.Group
	for i, voter := range voters {
		all.Go(func() (err error) {
			ref := challengeRequest{peerRef{m.Identity.UID, voter.ID}, m.gate.Ruling()}
			if voter.ID == m.Identity.Member {
				leases[i], err = m.answerChallenge(ctx, ref)
			} else {
				leases[i], err = challenge.Call(ctx, m.peers, peerAddress(voter), ref)
			}
			return err
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	leases = slices.DeleteFunc(leases, func(d time.Duration) bool { return d <= 0 })
	if len(leases) == 0 {
		return fleet.Refuse(fleet.Mismatch, "no voter knows that generation %d has opened", m.Identity.Generation())
	}
	lease := slices.Min(leases)
	m.gate.Extend(asked.Add(lease))
	return m.notes.markOpened(lease)
}

func (m *member) answerChallenge(_ context.Context, req challengeRequest) (time.Duration, error) {
	if err := m.expectPeer(req.peerRef); err != nil {
		return 0, err
	}
	if req.Ruling.Round() < m.gate.Ruling().Round() {
		return 0, fleet.Refuse(fleet.Behind, "the challenger has yet to hear whether it is barred")
	}
	if err := m.lock.Prove(m.Identity); err != nil {
		return 0, err
	}
	return m.notes.lease(), nil
}
