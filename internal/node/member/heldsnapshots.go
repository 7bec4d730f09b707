package member

import (
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/wire/api"
)

// A voter that installs a snapshot matches its sender from then on, even if that is wrong. So the snapshot waits for the match
// of a third voter, while there is one to give it. One that differs raises the alarm meanwhile.

// longestHold is when a voter that is heard, and has neither matched nor raised the alarm, counts as away.
const longestHold = 6 * compareEvery

// sendOnceMatched is called by the applier, so a snapshot has the alarm if the member has.
func (m *member) sendOnceMatched(snapshot *snap.Message, send func(*snap.Message)) {
	to := fleet.MemberID(snapshot.GetTo())
	if m.node.Barred() || !slices.Contains(m.otherVoters(), to) { // a learner waits for its vote instead
		send(snapshot)
		return
	}
	go func() {
		if err := m.awaitThirdVoter(to); errors.Is(err, gate.ErrBarred) { // the next has the alarm, so its receiver keeps its own copy
			snapshot.CloseWithError(err)
			m.node.port.ReportSnapshot(uint64(to), raft.SnapshotFailure)
			return
		}
		send(snapshot)
	}()
}

// awaitThirdVoter gives the others one turn even if they have not been heard, since the leader may be new.
func (m *member) awaitThirdVoter(receiver fleet.MemberID) (err error) {
	for began := time.Now(); time.Since(began) < longestHold; {
		progress := raftStatus().Progress
		others := slices.DeleteFunc(m.otherVoters(), func(id fleet.MemberID) bool {
			return id == receiver || progress[uint64(id)].State == tracker.StateSnapshot || err != nil && m.node.port.hearing.silence(id) > markWait
		})
		if len(others) == 0 {
			break
		}
		ctx, cancel := context.WithTimeout(context.Background(), vouchWait)
		err = m.node.AwaitMatch(ctx, nil)
		cancel()
		if !errors.Is(err, errUnmatched) {
			break
		}
	}
	return err
}

// silence is how long ago a peer's last message of Raft's came.
func (h *hearing) silence(id fleet.MemberID) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return api.Now().Sub(h.of(id).raft)
}
