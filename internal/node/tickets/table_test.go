package tickets

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/ticket"
	"requorum/internal/node/sums"
)

// counter stands in for etcd, on a real database. Each write's revision is the count of those that it has applied.
type counter struct {
	*testing.T
	path    string
	db      *sums.Backend
	table   *Table
	applied int64
	// refusal, if set, fails each write before it takes a lock. written, if set, is called when a write has let go of its own.
	refusal error
	written func()
}

func open(t *testing.T, path string) *counter {
	config := backend.DefaultBackendConfig(zap.NewNop())
	config.Path, config.UnsafeNoFsync = path, true
	empty := backend.New(config)
	empty.BatchTx().LockOutsideApply()
	for _, bucket := range schema.AllBuckets {
		empty.BatchTx().UnsafeCreateBucket(bucket)
	}
	empty.BatchTx().Unlock()
	require.NoError(t, empty.Close())
	rows, err := sums.ScanIndexed(path, t.TempDir())
	require.NoError(t, err)
	c := &counter{T: t, path: path, db: sums.Wrap(backend.New(config), rows, func(err error) { panic(err) })}
	c.table = &Table{Database: func() *sums.Backend { return c.db }, History: func(backend.Backend) uint64 { return 0 }}
	t.Cleanup(func() { _ = c.db.Close() })
	return c
}

func newCounter(t *testing.T) *counter { return open(t, filepath.Join(t.TempDir(), "db")) }

// copied commits, and returns a counter on a copy of the database.
func (c *counter) copied() *counter {
	c.db.ForceCommit()
	dir := c.TempDir()
	require.NoError(c, os.CopyFS(dir, os.DirFS(filepath.Dir(c.path))))
	return open(c.T, filepath.Join(dir, "db"))
}

func (c *counter) Apply(*apply.InternalRaftRequestWrapper, membership.ShouldApplyV3) *apply.Result {
	if c.refusal != nil {
		return &apply.Result{Err: c.refusal}
	}
	c.db.BatchTx().LockInsideApply()
	c.applied++
	c.db.BatchTx().Unlock()
	if c.written != nil {
		c.written()
	}
	return &apply.Result{Resp: &pb.PutResponse{Header: &pb.ResponseHeader{Revision: c.applied}}}
}

func (c *counter) ticket(id uint64) ticket.Ticket {
	t := ticket.Ticket{Stamp: c.table.Stamp()}
	binary.BigEndian.PutUint64(t.ID[:], id)
	return t
}

func (c *counter) put(t ticket.Ticket) (revision int64, _ error) {
	entry, _ := proto.Marshal(&pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte("k")}})
	r := new(pb.InternalRaftRequest)
	require.NoError(c, proto.Unmarshal(Attach(entry, t), r))
	result := c.table.Before(c).Apply(&apply.InternalRaftRequestWrapper{InternalRaftRequest: r}, membership.ApplyBoth)
	reply, _ := result.Resp.(*pb.PutResponse)
	return reply.GetHeader().GetRevision(), result.Err
}

func (c *counter) answers(t ticket.Ticket, revision int64, failure error) {
	c.Helper()
	got, err := c.put(t)
	require.Equal(c, failure, err)
	require.Equal(c, revision, got)
}

func TestTheTableKeepsEachLiveTicketAndFewOthers(t *testing.T) {
	c := newCounter(t)
	var all []ticket.Ticket
	for id := range uint64(ticket.Life + 2*sweepEvery) {
		all = append(all, c.ticket(id))
		c.answers(all[id], int64(id+1), nil)
	}
	for _, c := range []*counter{c, c.copied()} {
		c.answers(all[2*sweepEvery-1], 0, ErrExpired)
		c.answers(all[2*sweepEvery], 2*sweepEvery+1, nil)
		require.EqualValues(t, len(all), c.table.Stamp().Used)
		rows, tx := 0, c.db.ReadTx()
		tx.RLock()
		require.NoError(t, tx.UnsafeForEach(bucket{}, func(_, _ []byte) error { rows++; return nil }))
		tx.RUnlock()
		require.Equal(t, 2*ticket.Life, rows)
	}
}

func TestACrashJustAfterAWriteKeepsItsTicket(t *testing.T) {
	c := newCounter(t)
	var crashed *counter
	c.written = func() { crashed = c.copied() }
	used := c.ticket(1)
	c.answers(used, 1, nil)
	crashed.answers(used, 0, ErrNoReply)
	require.Equal(t, c.table.Stamp(), crashed.table.Stamp())
}

func TestTheTableFollowsASnapshot(t *testing.T) {
	leader, behind := newCounter(t), newCounter(t)
	used := behind.ticket(1)
	leader.answers(used, 1, nil)
	old := behind.db
	behind.db = leader.copied().db
	behind.answers(used, 1, nil)
	require.Zero(t, behind.applied)
	behind.db = old
}

func TestOnlyARefusalThatItsMemberLooksIntoLeavesATicketUnused(t *testing.T) {
	c := newCounter(t)
	first, second := c.ticket(1), c.ticket(2)
	c.refusal = auth.ErrAuthOldRevision
	c.answers(first, 0, auth.ErrAuthOldRevision)
	c.refusal = auth.ErrPermissionDenied
	c.answers(second, 0, auth.ErrPermissionDenied)
	c.refusal = nil
	c.answers(first, 1, nil)
	c.answers(second, 0, ErrNoReply)
}
