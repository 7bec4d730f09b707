// Package tickets keeps a cluster's book of tickets in its database, and applies each write that has one at most once.
// Package ticket has the rule. Whatever applies a log must do so through a Table, or its copy would differ.
//
// A ticket has two rows, under its serial. The first has its ID, and is committed together with its write, so all copies
// have the same ones. The second has the write's reply. It decides nothing, and a copy may lack it.
package tickets

import (
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/ticket"
	"requorum/internal/node/sums"
)

const (
	// maxReplyBytes bounds the table, to about 35 MiB.
	maxReplyBytes = 1 << 10
	// sweepEvery is a number of tickets. Each sweep costs a commit of the database.
	sweepEvery = 1 << 10
)

// These are the results of a write that changed nothing. An earlier copy of it may have.
var (
	ErrExpired = errors.New("its ticket has expired")
	ErrNoReply = errors.New("it has been tried before, and this member has not kept that reply")
)

type bucket struct{}

func (bucket) ID() backend.BucketID    { return 201 } // beside the digest's
func (bucket) String() string          { return "requorum.tickets" }
func (b bucket) Name() []byte          { return []byte(b.String()) }
func (bucket) IsSafeRangeBucket() bool { return false }

// The rows are written in the order of their keys, which is what etcd's buffer of recent writes is quick at.
const idRow, replyRow = 0, 1

func keyOf(serial ticket.Serial, row byte) []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(serial)), row)
}

// Table reads nothing until it is first asked about a ticket.
type Table struct {
	// Database returns the one in use, which a snapshot may replace.
	Database func() *sums.Backend
	// History returns the number that the last override wrote into a database.
	History func(backend.Backend) uint64

	// mu is held while a write is applied.
	mu   sync.Mutex
	book *ticket.Book
	last atomic.Pointer[stamped]
}

type stamped struct {
	of *sums.Backend
	ticket.Stamp
}

// Stamp is for a write that has yet to be sent.
func (t *Table) Stamp() ticket.Stamp {
	if last := t.last.Load(); last != nil && last.of == t.Database() {
		return last.Stamp
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.load()
	return t.book.Stamp()
}

// load reads the book of the database in use, unless it has that. It needs mu.
func (t *Table) load() *sums.Backend {
	db := t.Database()
	if last := t.last.Load(); last != nil && last.of == db {
		return db
	}
	t.book = ticket.NewBook(ticket.History(t.History(db)))
	tx := db.ReadTx()
	tx.RLock()
	defer tx.RUnlock()
	_ = tx.UnsafeForEach(bucket{}, func(key, value []byte) error { // only the visitor can fail
		if len(key) == 9 && key[8] == idRow && len(value) == len(ticket.ID{}) {
			t.book.Note(ticket.ID(value), ticket.Serial(binary.BigEndian.Uint64(key)))
		}
		return nil
	})
	t.last.Store(&stamped{db, t.book.Stamp()})
	return db
}

// Before puts the table in front of etcd's applier.
func (t *Table) Before(etcd apply.UberApplier) apply.UberApplier { return applier{etcd, t} }

type applier struct {
	apply.UberApplier
	table *Table
}

// Apply gives a later copy of a write the reply of the first.
func (a applier) Apply(r *apply.InternalRaftRequestWrapper, fresh membership.ShouldApplyV3) *apply.Result {
	given, found := Of(r.InternalRaftRequest)
	if !found || fresh != membership.ApplyBoth {
		return a.UberApplier.Apply(r, fresh)
	}
	t := a.table
	t.mu.Lock()
	defer t.mu.Unlock()
	db := t.load()
	switch verdict, serial := t.book.Judge(given); verdict {
	case ticket.First:
		return t.use(db, given.ID, a.UberApplier, r)
	case ticket.Repeat:
		return recall(db, serial, r.InternalRaftRequest)
	}
	return &apply.Result{Err: ErrExpired}
}

// use applies the first copy of a write. Even one that fails uses its ticket up, since the row is written before that is known.
func (t *Table) use(db *sums.Backend, id ticket.ID, etcd apply.UberApplier, r *apply.InternalRaftRequestWrapper) *apply.Result {
	serial, noted := t.book.Stamp().Used+1, false
	db.WithEntry(func(tx backend.UnsafeReadWriter) {
		if noted = true; serial == 1 {
			tx.UnsafeCreateBucket(bucket{})
		}
		tx.UnsafeSeqPut(bucket{}, keyOf(serial, idRow), id[:])
	})
	// etcd makes a transaction's reads only at the member that proposed it, and any other may be asked for the reply.
	r.SkipRangeExecution = r.SkipRangeExecution && !readsLittle(r.Txn)
	result := etcd.Apply(r, membership.ApplyBoth)
	if !noted && (errors.Is(result.Err, auth.ErrAuthOldRevision) || errors.Is(result.Err, auth.ErrUserEmpty)) {
		db.WithEntry(nil) // its member looks at the login again, and may propose it once more
		return result
	}
	tx := db.BatchTx()
	tx.LockInsideApply()
	defer tx.Unlock()
	if data, whole := encodeReply(result); whole && !r.SkipRangeExecution {
		tx.UnsafeSeqPut(bucket{}, keyOf(serial, replyRow), data)
	}
	t.book.Note(id, serial)
	t.last.Store(&stamped{db, t.book.Stamp()})
	if needless := t.book.Needless(); needless > 0 && serial%sweepEvery == 0 {
		t.book.Forget(needless)
		sweep(tx, needless)
	}
	return result
}

func sweep(tx backend.UnsafeReadWriter, through ticket.Serial) {
	keys, _ := tx.UnsafeRange(bucket{}, keyOf(0, idRow), keyOf(through+1, idRow), 0)
	for i := range keys { // they point into pages that are about to change
		keys[i] = append([]byte(nil), keys[i]...)
	}
	for _, key := range keys {
		tx.UnsafeDelete(bucket{}, key)
	}
}

// encodeReply reports false for a write that failed, or whose reply is too long to keep. The write that crosses the quota has not failed.
func encodeReply(result *apply.Result) ([]byte, bool) {
	if result.Err != nil && !errors.Is(result.Err, etcderrors.ErrNoSpace) || !result.Resp.ProtoReflect().IsValid() || proto.Size(result.Resp) > maxReplyBytes {
		return nil, false
	}
	data, err := proto.Marshal(result.Resp)
	return data, err == nil
}

func recall(db *sums.Backend, serial ticket.Serial, r *pb.InternalRaftRequest) *apply.Result {
	tx := db.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	_, values := tx.UnsafeRange(bucket{}, keyOf(serial, replyRow), nil, 0)
	first := emptyReply(r)
	if len(values) == 0 || proto.Unmarshal(values[0], first) != nil || first.GetHeader() == nil {
		return &apply.Result{Err: ErrNoReply}
	}
	return &apply.Result{Resp: first}
}
