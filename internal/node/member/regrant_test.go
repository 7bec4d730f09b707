package member

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/livegate"
	"requorum/internal/node/member/proposing"
)

// notingLog notes the kinds of the entries that Raft is given.
type notingLog struct {
	raft.Node
	seen []string
}

func (l *notingLog) Step(_ context.Context, m *raftpb.Message) error {
	switch r := proposing.LeaseRequest(m.Entries[0].Data); {
	case r.LeaseGrant != nil:
		l.seen = append(l.seen, "grant")
	case r.LeaseRevoke != nil:
		l.seen = append(l.seen, "revoke")
	default:
		l.seen = append(l.seen, fmt.Sprint("checkpoint ", r.LeaseCheckpoint.Checkpoints[0].Remaining_TTL))
	}
	return nil
}

// The package leases tests the order itself. This tests that no way into the log goes round it.
func TestEveryWayIntoTheLogKeepsTheOrderOfLeases(t *testing.T) {
	t.Parallel()
	encode := func(r *pb.InternalRaftRequest) []byte {
		r.Header = &pb.RequestHeader{ID: 1}
		data, err := proto.Marshal(r)
		require.NoError(t, err)
		return data
	}
	revoke, grant := encode(&pb.InternalRaftRequest{LeaseRevoke: &pb.LeaseRevokeRequest{ID: 7}}), encode(&pb.InternalRaftRequest{LeaseGrant: &pb.LeaseGrantRequest{ID: 7}})
	checkpoint := encode(&pb.InternalRaftRequest{LeaseCheckpoint: &pb.LeaseCheckpointRequest{Checkpoints: []*pb.LeaseCheckpoint{{ID: 7, Remaining_TTL: 3}}}})
	direct := func(p *raftPort, entry []byte) error {
		return p.Propose(context.WithValue(t.Context(), livegate.TenantWrite{}, true), entry)
	}
	forwarded := func(p *raftPort, entry []byte) error {
		return p.step(t.Context(), &raftpb.Message{Type: raftpb.MsgProp.Enum(), Entries: []*raftpb.Entry{{Data: entry}}})
	}
	own := func(p *raftPort, entry []byte) error { return p.Propose(t.Context(), entry) }
	for name, by := range map[string][2]func(*raftPort, []byte) error{"direct": {direct, direct}, "forwarded": {forwarded, forwarded}, "own": {own, forwarded}} {
		log, port, term := new(notingLog), new(raftPort), steadyTerm
		leadAlone(port, log)
		port.leases.Barrier = func(context.Context) error {
			log.seen = append(log.seen, "barrier")
			return nil
		}
		port.leaderOnly = func(r *pb.InternalRaftRequest) fleet.Term {
			for _, c := range r.LeaseCheckpoint.GetCheckpoints() {
				c.Remaining_TTL = 0
			}
			return term
		}
		require.NoError(t, errors.Join(by[0](port, revoke), by[1](port, grant), own(port, checkpoint)))
		term = 0
		require.ErrorIs(t, own(port, revoke), raft.ErrProposalDropped, name)
		require.Equal(t, []string{"revoke", "barrier", "grant", "checkpoint 0"}, log.seen, name)
	}
}
