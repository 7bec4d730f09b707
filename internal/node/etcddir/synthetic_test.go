package etcddir

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/walfile"
)

// script drives etcd's own log writer, to reach states that a crash leaves only by chance.
type script struct {
	t   testing.TB
	log *wal.WAL
}

// synthetic returns a directory of member 1 whose database has applied an entry of term 1.
func synthetic(t testing.TB, applied uint64, write func(*script)) string {
	dir := t.TempDir()
	m := walfile.Locate(dir)
	require.NoError(t, os.MkdirAll(m.Snap(), 0o700))
	writeDatabase(t, m.DB(), 1, applied)
	log, err := wal.Create(zap.NewNop(), m.WAL(), pbutil.MustMarshalMessage(&pb.Metadata{NodeID: new(uint64(1)), ClusterID: new(uint64(9))}))
	require.NoError(t, err)
	log.SetUnsafeNoFsync()
	write(&script{t, log})
	require.NoError(t, log.Close())
	awaitUnlocked(t, dir)
	return dir
}

func (*script) entries(term, first, count uint64, size int) (entries []*raftpb.Entry) {
	for i := first; i < first+count; i++ {
		e := asEntry(&pb.InternalRaftRequest{Put: &pb.PutRequest{Key: fmt.Append(nil, "key", i, "."), Value: bytes.Repeat([]byte("v"), size)}})
		e.Term, e.Index = &term, new(i)
		entries = append(entries, e)
	}
	return entries
}

func (s *script) save(term, commit uint64, entries ...*raftpb.Entry) {
	require.NoError(s.t, s.log.Save(&raftpb.HardState{Term: &term, Commit: &commit}, entries))
}

func (s *script) snapshot(term, index uint64) {
	require.NoError(s.t, s.log.SaveSnapshot(&walpb.Snapshot{Term: &term, Index: &index, ConfState: &raftpb.ConfState{Voters: []uint64{1}}}))
}

// writeDatabase makes one with a key for each applied entry.
func writeDatabase(t testing.TB, path string, term, index uint64) {
	require.NoError(t, os.RemoveAll(path))
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{NoSync: true})
	require.NoError(t, err)
	require.NoError(t, db.Update(func(tx *bbolt.Tx) (err error) {
		for _, bucket := range schema.AllBuckets {
			_, err = tx.CreateBucket(bucket.Name())
		}
		for i := range int64(index) {
			err = errors.Join(err, tx.Bucket(schema.Key.Name()).Put(mvcc.RevToBytes(mvcc.Revision{Main: i + 2}, mvcc.NewRevBytes()), make([]byte, 100)))
		}
		meta := tx.Bucket(schema.Meta.Name())
		return errors.Join(err, tx.Bucket(schema.Members.Name()).Put([]byte("1"), []byte(`{"id":1,"peerURLs":["http://127.0.0.1:1"]}`)),
			meta.Put(schema.MetaTermKeyName, binary.BigEndian.AppendUint64(nil, term)),
			meta.Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, index)))
	}))
	require.NoError(t, db.Close())
}

// readByEtcd returns the last index that etcd finds when it boots.
func readByEtcd(t testing.TB, dir string) uint64 {
	log, err := wal.OpenForRead(zap.NewNop(), walfile.Locate(dir).WAL(), &walpb.Snapshot{})
	require.NoError(t, err)
	_, _, entries, err := log.ReadAll()
	require.NoError(t, err)
	return entries[len(entries)-1].GetIndex()
}

// resum corrects a segment's checksums, so that a fuzzer can reach what lies behind them.
func resum(b []byte) []byte {
	var out bytes.Buffer
	w := newLogWriter(&out)
	for len(b) > walfile.WordBytes {
		h, ok := walfile.ParseHead(b[walfile.WordBytes:])
		_, padding := walfile.LengthWord(h.Size + h.Data)
		if !ok || walfile.WordBytes+h.Size+h.Data+padding > int64(len(b)) {
			break
		}
		w.write(h.Kind, b[walfile.WordBytes+h.Size:][:h.Data])
		b = b[walfile.WordBytes+h.Size+h.Data+padding:]
	}
	_ = w.out.Flush()
	return append(out.Bytes(), b...)
}

// requireCoherent checks what every caller of Read relies on.
func requireCoherent(t *testing.T, dir string) {
	d, err := Read(dir)
	if err != nil && !fleet.IsDamage(err) {
		require.Regexp(t, "^empty|newer than", err.Error())
	}
	if d == nil {
		require.Error(t, err)
		return
	}
	for _, p := range append(d.Log.Runs, d.Applied, d.Commit, d.Log.Last) {
		at, ok := d.Log.At(p.Index)
		require.True(t, ok && at == p, "%+v", d)
	}
	require.LessOrEqual(t, d.Applied.Index, d.Commit.Index)
	require.NoError(t, walfile.Locate(dir).Entries(d.Log, func(walfile.Entry, []byte) error { return nil }))
}

func FuzzLog(f *testing.F) {
	dir := synthetic(f, 2, func(w *script) {
		w.save(1, 2, w.entries(1, 1, 4, 3)...)
		change := changeEntry(raftpb.ConfChangeAddLearnerNode, 2, newMember(2, "b", "http://b:1"))
		change.Term, change.Index = new(uint64(2)), new(uint64(4))
		w.save(2, 3, change)
		w.snapshot(1, 2)
		w.save(2, 4, w.entries(2, 5, 1, 600)...)
		w.snapshot(3, 9)
	})
	path, at := segmentPaths(f, dir)[0], offsets(f, dir, 0)
	seed, err := os.ReadFile(path)
	require.NoError(f, err)
	f.Add(seed[:at[len(at)-1]], false)
	f.Add(seed[:at[len(at)-1]+600], true)
	f.Fuzz(func(t *testing.T, segment []byte, fixSums bool) {
		if fixSums {
			segment = resum(segment)
		}
		overwrite(t, path, segment)
		requireCoherent(t, dir)
		follower := walfile.Follow(dir)
		defer follower.Reset()
		if _, err := follower.Sync(); err != nil {
			require.True(t, fleet.IsDamage(err), "%v", err)
		}
	})
}

// FuzzDatabase patches a sound file, since a fuzzer gets nowhere in one of many pages.
func FuzzDatabase(f *testing.F) {
	dir := synthetic(f, 60, func(w *script) { w.save(1, 60, w.entries(1, 1, 61, 1)...) })
	sound, err := os.ReadFile(walfile.Locate(dir).DB())
	require.NoError(f, err)
	for page := range uint8(8) {
		f.Add(page, uint16(8), []byte{1, 0, 1, 0}, uint8(4), uint16(24), []byte{page})
	}
	f.Fuzz(func(t *testing.T, page1 uint8, at1 uint16, patch1 []byte, page2 uint8, at2 uint16, patch2 []byte) {
		file := bytes.Clone(sound)
		copy(file[(int(page1)*4096+int(at1)%4096)%len(file):], patch1)
		copy(file[(int(page2)*4096+int(at2)%4096)%len(file):], patch2)
		overwrite(t, walfile.Locate(dir).DB(), file)
		requireCoherent(t, dir)
		_ = boltfile.View(walfile.Locate(dir).DB(), func(b *boltfile.File) error { return salvageKeys(b, 30, false, json.NewEncoder(io.Discard)) })
	})
}

// overwrite avoids truncating to nothing, after which ext4 would flush the file.
func overwrite(t *testing.T, path string, b []byte) {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = f.Write(b)
	require.NoError(t, errors.Join(err, f.Truncate(int64(len(b))), f.Close()))
}
