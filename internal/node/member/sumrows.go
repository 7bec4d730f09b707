package member

import (
	"cmp"
	"context"
	"hash/crc32"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/pace"
	"requorum/internal/node/sums"
	"requorum/internal/node/threads"
	"requorum/internal/wire/api"
)

// A comparison waits briefScrub for the scrub of a database of up to smallDatabase, so that most need only one.
const briefScrub, smallDatabase = 2 * time.Second, 64 << 20

// sumRows answers an operator's comparison.
func (m *member) sumRows(ctx context.Context, req message.SumRequest) (message.HashReply, error) {
	if err := m.awaitRevision(ctx, req.Identity, req.Revision); err != nil {
		return message.HashReply{}, err
	}
	s := m.scrubFor(req.Lineup)
	if s.db.Size() <= smallDatabase {
		select {
		case <-s.passed:
		case <-time.After(briefScrub):
		case <-ctx.Done():
		}
	}
	reply, err := m.sumThrough(ctx, req.Revision)
	if s.hasPassed() && s.db == m.node.sums.Backend() {
		reply.Scrubbed = s.lineup
	}
	return reply, cmp.Or(err, m.expect(req.Identity))
}

// sumAndScrub answers a person who waits, so its scrub is a new one and takes no turn. The sum comes first,
// so that the voters make theirs at the same moment.
func (m *member) sumAndScrub(ctx context.Context, req api.HashRequest) (message.HashReply, error) {
	if err := m.awaitRevision(ctx, req.Identity, req.Revision); err != nil {
		return message.HashReply{}, err
	}
	reply, err := m.sumThrough(ctx, req.Revision)
	if err != nil {
		return reply, err
	}
	return reply, m.scrubNow(ctx, m.node.sums.Backend())
}

// sumThrough sums the rows up to a revision, or up to the latest if a compaction has passed that one.
func (m *member) sumThrough(ctx context.Context, revision fleet.Revision) (reply message.HashReply, _ error) {
	err := pace.Poll(ctx, func() (bool, error) {
		reply.Revision = revision
		if kv := m.node.KV(); int64(revision) < kv.FirstRev() {
			reply.Revision = fleet.Revision(kv.Rev())
		}
		sum := m.keysOnceSwept(reply.Revision)
		if sum == nil { // another compaction has just come
			return false, nil
		}
		db := m.node.sums.Backend()
		reply.Hash, reply.Compacted = uint32(sum.Sum>>32^sum.Sum)+lastingPuts(db, sum.Compacted), sum.Compacted
		return db.Heading().Compacted == sum.Compacted, nil // or the next may have deleted some of those
	})
	return reply, err
}

// lastingPuts sums the rows of one revision that hold a key's value at its end. The table's sum leaves out the whole
// revision of a compaction, since stock etcd deletes its other rows, and the table can't tell which those are.
func lastingPuts(db *sums.Backend, revision fleet.Revision) (sum uint32) {
	defer threads.Toil(1)()
	tx := db.ConcurrentReadTx()
	defer tx.RUnlock()
	names, values := tx.UnsafeRange(schema.Key, firstRowOf(int64(revision)), firstRowOf(int64(revision)+1), 0)
	last := map[string]uint32{}
	for i, name := range names { // if a commit's rows come twice, they come in the same order
		switch kv, deleted, _ := sums.ParseRow(name, values[i]); { // it has passed its checksum
		case kv == nil:
		case deleted:
			delete(last, string(kv.Key))
		default:
			last[string(kv.Key)] = crc32.ChecksumIEEE(slices.Concat(name, values[i]))
		}
	}
	for _, row := range last {
		sum += row
	}
	return sum
}
