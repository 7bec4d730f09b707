package etcdhooks

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

type countingLessor struct {
	lease.Lessor
	asked atomic.Int64
}

func (l *countingLessor) ExpiredLeasesC() <-chan []*lease.Lease {
	l.asked.Add(1)
	return l.Lessor.ExpiredLeasesC()
}

type countingNode struct {
	raft.Node
	steps atomic.Int64
}

func (n *countingNode) Step(ctx context.Context, m *raftpb.Message) error {
	n.steps.Add(1)
	return n.Node.Step(ctx, m)
}

type countingTransport struct {
	rafthttp.Transporter
	sends atomic.Int64
}

func (c *countingTransport) Send(m []*raftpb.Message) {
	c.sends.Add(1)
	c.Transporter.Send(m)
}

func TestTheServerUsesWhatIsPutInItsSlots(t *testing.T) {
	lessor, node, transport := new(countingLessor), new(countingNode), new(countingTransport)
	s := serve(t, func(s *etcdserver.EtcdServer) {
		require.NotNil(t, *PeerCalls(s))
		lessor.Lessor, *Lessor(s) = *Lessor(s), lessor
		node.Node, *RaftNode(s) = *RaftNode(s), node
		transport.Transporter, *Transport(s) = *Transport(s), transport
	})
	require.NoError(t, s.Process(t.Context(), &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), To: new(uint64(s.MemberID()))}))
	require.Positive(t, lessor.asked.Load())
	require.Positive(t, node.steps.Load())
	require.Positive(t, transport.sends.Load())
}

func TestAFieldThatMovedOrChangedItsTypeIsNamed(t *testing.T) {
	s := new(etcdserver.EtcdServer)
	require.PanicsWithValue(t, `*etcdserver.EtcdServer has no field ["gone"]`, func() { field[int](s, "gone") })
	require.PanicsWithValue(t, `field ["lessor"] of *etcdserver.EtcdServer is a lease.Lessor, not a int`, func() { field[int](s, "lessor") })
}
