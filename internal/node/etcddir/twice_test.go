package etcddir

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
)

func putOf(id uint64, key string) *pb.InternalRaftRequest {
	return &pb.InternalRaftRequest{ID: id, Put: &pb.PutRequest{Key: []byte(key)}}
}

// unlessExists puts a key if another does not exist, and otherwise any others.
func unlessExists(id uint64, other, key string, otherwise ...string) *pb.InternalRaftRequest {
	txn := &pb.TxnRequest{Compare: swapEntry(other, 0).Txn.Compare, Success: swapEntry(key, 0).Txn.Success}
	for _, key := range otherwise {
		txn.Failure = append(txn.Failure, swapEntry(key, 0).Txn.Success...)
	}
	return &pb.InternalRaftRequest{ID: id, Txn: txn}
}

func stampedEntry(r *pb.InternalRaftRequest, second int64) *raftpb.Entry {
	e := asEntry(r)
	e.Data = Stamp(e.Data, time.Unix(second, 0))
	return e
}

// deposed overrides to a leader that logged some requests alone. It returns a directory of the majority, which logged others in the next term.
func deposed(t *testing.T, first, second []*pb.InternalRaftRequest) (majority string, _ fleet.Loss) {
	n := alone(t, "a")
	n.put("old", 1, 1)
	n.stop()
	fork := n.read().Log.Last
	var tail []*raftpb.Entry
	for _, r := range first {
		tail = append(tail, stampedEntry(r, 1))
	}
	n.appendTail(tail...)
	term, index := uint64(fork.Term), uint64(fork.Index)
	return synthetic(t, 1, func(s *script) {
		s.save(1, 1, &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(1))})
		s.save(term, index, s.entries(term, 2, index-1, 1)...)
		for _, r := range second {
			index++
			e := stampedEntry(r, 2)
			e.Term, e.Index = new(term+1), new(index)
			s.save(term+1, index, e)
		}
	}), n.override(fork)
}

// keysOf gives each line's first key, and a question mark if it may have been kept.
func keysOf(t *testing.T, lines *bytes.Buffer) (keys []string) {
	for line := range bytes.Lines(lines.Bytes()) {
		var w Write
		require.NoError(t, json.Unmarshal(line, &w))
		if w.Op == "txn" {
			w.Key = w.Then[0].Key
		}
		if w.MayBeKept {
			w.Key += "?"
		}
		if w.Op != "" {
			keys = append(keys, w.Key)
		}
	}
	return keys
}

// assertSalvaged reads a log as a volume's, as a mirror's and as a damaged one.
func assertSalvaged(t *testing.T, dir string, loss fleet.Loss, want ...string) {
	d, err := Read(dir)
	require.NoError(t, err)
	var volume, tail, mirror, remnants bytes.Buffer
	require.NoError(t, Salvage(dir, loss, &volume))
	assert.Equal(t, want, keysOf(t, &volume), "volume")
	require.NoError(t, ReadTail(dir, d.Log.Base, d.Log.Last, &tail))
	require.NoError(t, SalvageTail(&tail, d.Log.Base, d.Log.Last, d.Commit.Index, loss, &mirror))
	assert.Equal(t, want, keysOf(t, &mirror), "mirror")
	require.NoError(t, SalvageRemnants(dir, false, loss, fleet.Position{}, &remnants))
	assert.Equal(t, want, keysOf(t, &remnants), "remnants")
}

func TestASalvageLeavesOutAWriteWhoseFirstProposalWasKept(t *testing.T) {
	t.Parallel()
	refused := putOf(6, "refused")
	refused.Put.IgnoreValue = true
	twice := []*pb.InternalRaftRequest{
		putOf(1, "kept"),
		{ID: 2, LeaseGrant: &pb.LeaseGrantRequest{ID: 7, TTL: 5}},
		unlessExists(3, "created", "created"),
		unlessExists(4, "old0", "wrote-nothing"),
		unlessExists(5, "old0", "either", "or"),
		refused,
		putOf(7, "contended"),
		{ID: 8, DeleteRange: &pb.DeleteRangeRequest{Key: []byte("dir/"), RangeEnd: []byte("dir0")}},
	}
	second := append([]*pb.InternalRaftRequest{
		{ID: 20, DeleteRange: &pb.DeleteRangeRequest{Key: []byte("old0")}}, putOf(21, "contended"), putOf(22, "dir/a"),
	}, twice...)
	dir, loss := deposed(t, twice, append(second, putOf(23, "kept")))
	assertSalvaged(t, dir, loss, "old0", "contended", "dir/a", "wrote-nothing", "either?", "refused", "contended?", "dir/?", "kept")
}

// Here the override kept the second proposal, and it is the deposed leader that comes back.
func TestASalvageMarksWhatOnlyADeposedLeaderLogged(t *testing.T) {
	t.Parallel()
	dir := synthetic(t, 1, func(s *script) { s.save(1, 2, s.entries(1, 1, 3, 1)...) })
	kept := fleet.Log{Base: fleet.Position{Term: 1, Index: 2}, Runs: []fleet.Position{{Term: 2, Index: 3}}, Last: fleet.Position{Term: 2, Index: 4}}
	var lines bytes.Buffer
	require.NoError(t, Salvage(dir, fleet.Loss{Kept: kept}, &lines))
	require.Equal(t, []string{"key3.?"}, keysOf(t, &lines))
}

func TestASalvageMarksWhatAnOverrideDidNotList(t *testing.T) {
	t.Parallel()
	var first []*pb.InternalRaftRequest
	for id := range uint64(1100) {
		first = append(first, putOf(id+1, fmt.Sprint("k", id)))
	}
	dir, loss := deposed(t, first, []*pb.InternalRaftRequest{first[0], first[1099]})
	assertSalvaged(t, dir, loss, "k1099?")

	k := loss.Revisions
	loss.Revisions = fleet.KeptRevisions{Of: k.Of, Certain: k.Certain, Doubtful: k.Doubtful, Sum: k.Sum} // as earlier releases noted it
	assertSalvaged(t, dir, loss, "k0?", "k1099?")
}
