package member

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	challengeTimeout = 3 * time.Second
	// unopenedEvery spaces the challenges of a member that does not know its generation to be open.
	unopenedEvery = 3 * time.Second
)

// challenge is answered after a fresh synced write to an unsealed volume. The reply is how long a
// lease lasts, or zero if the voter does not know that its generation has opened.
var challenge = rpc.New[peering.Ref, time.Duration]("peer/challenge", pki.Member)

func (m *member) takeLease(_ context.Context, l api.Lease) (none rpc.None, err error) {
	if err := m.expect(l.Identity); err != nil {
		return none, err
	}
	if err := m.gate.Grant(l.Identity.Generation(), l.Until.Add(-l.Duration), l.Duration); err != nil {
		return none, err
	}
	m.notes.markOpened(l.Identity, l.Duration)
	return none, nil
}

// renewLease keeps a whole cluster serving with no operator (rule 11).
func (m *member) renewLease(ctx context.Context) {
	failing, tried := false, time.Now()
	for pace.NextChore(ctx) {
		if m.notes.lease() == 0 && time.Since(tried) < unopenedEvery {
			continue
		}
		if !m.gate.ChallengeDue(m.notes.lease()) {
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
	asked, self := api.Now(), m.node.identity()
	// An override seals one voter of the membership in force. An older one might not contain it.
	if err := m.node.Barrier(ctx); err != nil {
		return err
	}
	members := m.node.membership()
	voters := members.Voters()
	lengths := make([]time.Duration, len(voters))
	var all errgroup.Group
	for i, id := range voters {
		all.Go(func() (err error) {
			ref := peering.RefOf(self, id)
			if voter, _ := members.Find(id); id == m.node.id() {
				lengths[i], err = m.answerChallenge(ctx, ref)
			} else {
				lengths[i], err = challenge.Call(ctx, m.others.Client, peering.Address(voter), ref)
			}
			return err
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	answers := gate.Answers{}
	for i, id := range voters {
		answers[id] = lengths[i]
	}
	lease := answers.Lease(voters)
	if lease == 0 {
		return fleet.Refuse(fleet.Mismatch, "no voter knows that generation %d has opened", self.Generation())
	}
	if err := m.gate.Grant(self.Generation(), asked, lease); err != nil {
		return err
	}
	m.notes.markOpened(self, lease)
	return nil
}

func (m *member) answerChallenge(_ context.Context, req peering.Ref) (time.Duration, error) {
	self, lease := m.node.identity(), m.notes.lease()
	if peering.RefOf(self, self.Member) != req {
		return 0, fleet.Refuse(fleet.Mismatch, "this is member %s in generation %d, not %+v", self.Member, self.Generation(), req)
	}
	// After the write, the manifest must still be this identity's, and unsealed.
	return lease, m.lock.Prove(self)
}
