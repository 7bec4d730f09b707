package member

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
	"google.golang.org/grpc"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/node/livegate"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// lastCall lets the renewals that waited for the same round, or through the same pause, go before a revocation.
const lastCall = 100 * time.Millisecond

var errUnsettled = errors.New("the leader has yet to give the leases back the time of an outage")

// askOpen asks a voter whether its gate is open.
var askOpen = rpc.New[peerRef, bool]("peer/open", pki.Member)

// holdTenantLeases lets a lease run out only while the tenant could have renewed it (rule 6). A
// leader with no quorum would otherwise log a revocation, and a recovery commits the whole log.
func (m *member) holdTenantLeases(ctx context.Context) {
	go m.endLeases(ctx)
	var outage gate.Outage
	var applied, logged fleet.Index
	for last, term := api.Now(), fleet.Term(0); ; {
		due := min(api.Now().Add(pace.UntilChore()), last.Add(pace.ChoreEvery)) // a pause may have come in the last beat
		if !pace.Sleep(ctx, due.Sub(api.Now())) {
			return
		}
		now := api.Now()
		if leads := m.lessor.leadsIn(); leads != term { // an election starts every lease afresh, but a pause may have followed it
			term, outage, applied, logged = leads, gate.Outage{}, 0, 0
		}
		if term == 0 {
			last = now
			continue
		}
		beat := gate.Beat{Since: now.Sub(last), Late: now.Sub(due), Open: m.anyGateOpen(ctx), Waiting: logged > applied || !m.hearsQuorum()}
		_, end, _ := m.log.Load().progress()
		before := applied
		last, applied, logged = now, fleet.Index(m.node.AppliedIndex()), end.Index
		beat.Applied = applied > before
		var serving bool
		outage, serving = outage.After(beat)
		if !serving {
			m.lessor.settledAt.Store(0)
			continue
		}
		if outage != (gate.Outage{}) {
			m.lessor.repay(outage)
			last, outage = api.Now(), gate.Outage{}
		}
		m.lessor.settledAt.Store(int64(last))
	}
}

// endLeases passes on the leases that etcd finds to have run out, once an entry that was proposed after
// that has been applied. etcd finds any other again in 3 s.
func (m *member) endLeases(ctx context.Context) {
	for found := m.lessor.Lessor.ExpiredLeasesC(); ; {
		var expired []*lease.Lease
		select {
		case <-ctx.Done():
			return
		case expired = <-found:
		}
		for range len(found) { // they share the round
			expired = append(expired, <-found...)
		}
		term, began := m.lessor.leadsIn(), time.Now()
		if term == 0 || m.lessor.following() || m.node.Barrier(ctx) != nil || !pace.Sleep(ctx, lastCall) {
			continue
		}
		if time.Since(began) >= livegate.SlowRound {
			expired = m.lessor.onlyRepeats(expired)
		}
		if pace.Poll(ctx, func() (bool, error) { return m.lessor.settled() || m.lessor.leadsIn() != term, nil }) != nil {
			return
		}
		m.lessor.noteServed(term, began)
		expired = slices.DeleteFunc(expired, func(l *lease.Lease) bool { return l.Remaining() > 0 || m.lessor.awaitsOldLeases(l) })
		if len(expired) > 0 {
			select {
			case m.lessor.due <- expired:
			case <-ctx.Done():
			}
		}
	}
}

// awaitSettled returns when the leases' times are true, or this member does not keep them.
func (m *member) awaitSettled(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, livegate.Patience)
	defer cancel()
	if pace.Poll(ctx, func() (bool, error) { return m.lessor.settled() || m.lessor.leadsIn() == 0, nil }) != nil {
		return errUnsettled
	}
	return nil
}

// trueTimeLeft keeps an outage out of the time left on a lease. Clients take a negative one for the
// lease's end, and one that is only overdue may yet be renewed.
func (m *member) trueTimeLeft(handler grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (any, error) {
		if err := m.awaitSettled(ctx); err != nil {
			return nil, livegate.Refuse(ctx, err)
		}
		reply, err := handler(ctx, req)
		if left, ok := reply.(*pb.LeaseTimeToLiveResponse); ok && left.GetGrantedTTL() > 0 {
			left.TTL = max(left.TTL, 0)
		}
		return reply, err
	}
}

// hearsQuorum reports whether the leader has lately heard a majority, and is not held up in a save.
func (m *member) hearsQuorum() bool {
	self, _ := m.word(m.otherVoters())
	_, _, saving := m.log.Load().progress()
	return self.Quiet <= detect.Beat+detect.Slow/2 && (saving == 0 || api.Now().Sub(saving) < detect.Slow)
}

// anyGateOpen asks the followers if the leader alone may be shut, since they pass their renewals on to it.
func (m *member) anyGateOpen(ctx context.Context) bool {
	if shut := m.gate.Shut(); shut != gate.ErrNoLease { //nolint:errorlint // it is never wrapped
		return shut == nil
	}
	ctx, cancel := context.WithTimeout(ctx, tellWait)
	defer cancel()
	var open atomic.Bool
	m.toPeers(func(address string, ref peerRef) {
		if answer, _ := askOpen.Call(ctx, m.peers, address, ref); answer { // one that is silent is not open
			open.Store(true)
			cancel()
		}
	})
	return open.Load()
}

func (m *member) answerOpen(_ context.Context, ref peerRef) (bool, error) {
	if err := m.expectPeer(ref); err != nil {
		return false, err
	}
	return m.gate.Shut() == nil, nil
}
