package leases

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
	"google.golang.org/grpc"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/node/livegate"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// LastCall lets the renewals that waited for the same round, or through the same pause, go before a revocation.
const LastCall = 100 * time.Millisecond

var errUnsettled = errors.New("the leader has yet to give the leases back the time of an outage")

// AskOpen asks a voter whether its gate is open.
var AskOpen = rpc.New[peering.Ref, bool]("peer/open", pki.Member)

// Run lets a lease run out only while the tenant could have renewed it (rule 6). A
// leader with no quorum would otherwise log a revocation, and a recovery commits the whole log.
func (ls *Leases) Run(ctx context.Context) {
	go ls.endLeases(ctx)
	var outage gate.Outage
	var applied, logged fleet.Index
	for last, term := api.Now(), fleet.Term(0); ; {
		due := min(api.Now().Add(pace.UntilChore()), last.Add(pace.ChoreEvery)) // a pause may have come in the last beat
		if !pace.Sleep(ctx, due.Sub(api.Now())) {
			return
		}
		now := api.Now()
		if leads := ls.lessor.LeadsIn(); leads != term { // an election starts every lease afresh, but a pause may have followed it
			term, outage, applied, logged = leads, gate.Outage{}, 0, 0
		}
		if term == 0 {
			last = now
			continue
		}
		beat := gate.Beat{Since: now.Sub(last), Late: now.Sub(due), Open: ls.anyGateOpen(ctx), Waiting: logged > applied || !ls.member.HearsQuorum()}
		saved := ls.member.Saved()
		before := applied
		last, applied, logged = now, fleet.Index(ls.etcd.AppliedIndex()), saved
		beat.Applied = applied > before
		var serving bool
		outage, serving = outage.After(beat)
		if !serving {
			ls.lessor.settledAt.Store(0)
			continue
		}
		if outage != (gate.Outage{}) {
			ls.lessor.repay(outage)
			last, outage = api.Now(), gate.Outage{}
		}
		ls.lessor.settledAt.Store(int64(last))
	}
}

// endLeases passes on the leases that etcd finds to have run out, once an entry that was proposed after
// that has been applied. etcd finds any other again in 3 s.
func (ls *Leases) endLeases(ctx context.Context) {
	for found := ls.lessor.Lessor.ExpiredLeasesC(); ; {
		var expired []*lease.Lease
		select {
		case <-ctx.Done():
			return
		case expired = <-found:
		}
		for range len(found) { // they share the round
			expired = append(expired, <-found...)
		}
		term, began := ls.lessor.LeadsIn(), time.Now()
		if term == 0 || ls.lessor.copy.Following() || ls.member.Barrier(ctx) != nil || !pace.Sleep(ctx, LastCall) {
			continue
		}
		if time.Since(began) >= livegate.SlowRound {
			expired = ls.lessor.onlyRepeats(expired)
		}
		if pace.Poll(ctx, func() (bool, error) { return ls.lessor.settled() || ls.lessor.LeadsIn() != term, nil }) != nil {
			return
		}
		ls.lessor.noteServed(term, began)
		expired = slices.DeleteFunc(expired, func(l *lease.Lease) bool { return l.Remaining() > 0 || ls.lessor.awaitsOldLeases(l) })
		if len(expired) > 0 {
			select {
			case ls.lessor.due <- expired:
			case <-ctx.Done():
			}
		}
	}
}

// awaitSettled returns when the leases' times are true, or this member does not keep them.
func (ls *Leases) awaitSettled(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, livegate.Patience)
	defer cancel()
	if pace.Poll(ctx, func() (bool, error) { return ls.lessor.settled() || ls.lessor.LeadsIn() == 0, nil }) != nil {
		return errUnsettled
	}
	return nil
}

// trueTimeLeft keeps an outage out of the time left on a lease. Clients take a negative one for the
// lease's end, and one that is only overdue may yet be renewed.
func (ls *Leases) trueTimeLeft(handler grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (any, error) {
		if err := ls.awaitSettled(ctx); err != nil {
			return nil, livegate.Refuse(ctx, err)
		}
		reply, err := handler(ctx, req)
		if left, ok := reply.(*pb.LeaseTimeToLiveResponse); ok && left.GetGrantedTTL() > 0 {
			left.TTL = max(left.TTL, 0)
		}
		return reply, err
	}
}

// anyGateOpen asks the followers if the leader alone may be shut, since they pass their renewals on to it.
func (ls *Leases) anyGateOpen(ctx context.Context) bool {
	if shut := ls.gate.Shut(); shut != gate.ErrNoLease { //nolint:errorlint // it is never wrapped
		return shut == nil
	}
	ctx, cancel := context.WithTimeout(ctx, peering.TellWait)
	defer cancel()
	var open atomic.Bool
	ls.others.Each(func(address string, ref peering.Ref) {
		if answer, _ := AskOpen.Call(ctx, ls.others.Client, address, ref); answer { // one that is silent is not open
			open.Store(true)
			cancel()
		}
	})
	return open.Load()
}

func (ls *Leases) answerOpen(_ context.Context, ref peering.Ref) (bool, error) {
	if err := ls.others.Expect(ref); err != nil {
		return false, err
	}
	return ls.gate.Shut() == nil, nil
}
