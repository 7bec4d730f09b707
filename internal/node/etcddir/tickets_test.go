package etcddir

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/ticket"
	"requorum/internal/node/tickets"
)

// ticketedPut is one copy of a write. Each member gives its own copy another ID.
func ticketedPut(id uint64) *pb.InternalRaftRequest {
	r := putOf(id, "once")
	r.ProtoReflect().SetUnknown(tickets.Attach(nil, ticket.Ticket{ID: ticket.ID{1}}))
	return r
}

func TestStockEtcdIsGivenAWriteOnceThoughItsLogHasTwoCopies(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.stop()
	log := n.appendTail(stampedEntry(ticketedPut(1), 1), stampedEntry(ticketedPut(2), 2)).Log
	c, err := Place{Dir: n.dir}.Open(true)
	require.NoError(t, err)
	defer c.Close()
	rescued := newNode(t, "b")
	require.NoError(t, c.Stage(rescued.dir, rescued.target(fleet.AsSource, 2, 1, log), log.Last.Index))
	require.NoError(t, Publish(rescued.dir))
	require.EqualValues(t, 1, rescued.start().ready().get("once").Kvs[0].Version)
}

func TestASalvageSaysThatAnotherCopyOfAWriteMayBeKept(t *testing.T) {
	t.Parallel()
	majority, loss := deposed(t, []*pb.InternalRaftRequest{ticketedPut(1)}, []*pb.InternalRaftRequest{ticketedPut(2)})
	var lines bytes.Buffer
	require.NoError(t, Salvage(majority, loss, &lines))
	require.Contains(t, lines.String(), `"mayBeKept":true,"op":"put","key":"once"`)
}
