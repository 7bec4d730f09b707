package member

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	// StopWait is the longest that a member takes to end after SIGTERM.
	StopWait = transferWait + noticeWait + finishWait
	// noticeWait lets the gateway hear that the member is not ready. finishWait is for the calls in flight.
	noticeWait, finishWait = 2 * api.ReadinessEvery, 1500 * time.Millisecond
	// sendWait is how long a new stream of renewals has to send them all, and so count as a call in flight.
	sendWait = finishWait / 3
	// stayAway is how long a member that has seen its clients off waits to be stopped or removed.
	stayAway = changeTimeout
)

// seeOff tells a voter that it is about to be removed, and returns when its clients have left.
var seeOff = rpc.New[peering.Ref, rpc.None]("peer/see-off", pki.Member)

// stop gives the lead and the clients to the other members.
func (m *member) stop(ctx context.Context) {
	if !m.isBooted() || m.gate.Shut() != nil {
		return
	}
	if status := raftStatus(); m.node.leads() {
		var heir fleet.MemberID
		for _, id := range m.otherVoters() {
			if m.node.port.hearing.lately(id) && (heir == 0 || status.Progress[uint64(id)].Match > status.Progress[uint64(heir)].Match) {
				heir = id
			}
		}
		handing, cancel := context.WithTimeout(ctx, transferWait)
		defer cancel()
		// With no heir, an election follows.
		if _, err := m.handOver(handing, message.HandOverRequest{Identity: m.node.identity(), To: heir}); err == nil {
			_ = pace.Poll(handing, func() (bool, error) { return m.node.Term() > status.GetTerm(), nil }) // or it can't vouch
			m.vouchForTerm(handing)
		}
	}
	m.closeClientPort(ctx)
}

// warnOfRemoval lets a voter that is alive see its clients off. etcd stops it as soon as it applies its removal.
func (m *member) warnOfRemoval(ctx context.Context, voter fleet.Peer) {
	ctx, cancel := context.WithTimeout(ctx, noticeWait+finishWait)
	defer cancel()
	if voter.ID == m.node.id() {
		m.closeClientPort(ctx)
	} else if m.node.port.hearing.lately(voter.ID) {
		_, _ = seeOff.Call(ctx, m.others.Client, peering.Address(voter), peering.RefOf(m.node.identity(), voter.ID)) // it is removed either way
	}
}

func (m *member) seeClientsOff(ctx context.Context, ref peering.Ref) (none rpc.None, _ error) {
	if err := m.others.Expect(ref); err != nil {
		return none, err
	}
	m.closeClientPort(context.WithoutCancel(ctx))
	return none, nil
}

// closeClientPort takes no new call, and returns when those in flight have been answered.
func (m *member) closeClientPort(ctx context.Context) {
	s := m.clients.Swap(nil)
	if s == nil {
		return
	}
	defer s.markClosed()
	s.givingNotice.Store(true)
	pace.Sleep(ctx, noticeWait)
	ctx, cancel := context.WithTimeout(ctx, finishWait)
	defer cancel()
	s.leave()
	defer context.AfterFunc(ctx, s.direct.Stop)()
	var both sync.WaitGroup
	both.Go(s.direct.GracefulStop)
	both.Go(func() { _ = s.web.Shutdown(ctx) }) // what is left is closed below
	both.Wait()
	_ = s.web.Close()
	s.inner.Stop()
}

// finishing is a stream of renewals. One whose client has sent them all ends by itself, and is a call like any other.
// Patroni renews so, and stops its primary if the answer is an error.
type finishing struct {
	grpc.ServerStream
	began   time.Time
	sentAll atomic.Bool
}

func (s *finishing) RecvMsg(m any) error {
	err := s.ServerStream.RecvMsg(m)
	s.sentAll.Store(errors.Is(err, io.EOF))
	return err
}

// endIfOpen ends the stream if its client may still send more.
func (s *finishing) endIfOpen(ctx context.Context, end func()) {
	pace.Sleep(ctx, sendWait-time.Since(s.began))
	if !s.sentAll.Load() {
		end()
	}
}

func (h *hearing) lately(id fleet.MemberID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return api.Now().Sub(h.of(id).raft) < detect.Slow
}
