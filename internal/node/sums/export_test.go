package sums

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

// save closes a snapshot, and returns a file of it that has proved itself.
func save(t *testing.T, snapshot backend.Snapshot) string {
	var file bytes.Buffer
	path := newPath(t)
	n, err := snapshot.WriteTo(&file)
	require.NoError(t, errors.Join(err, snapshot.Close(), os.WriteFile(path, file.Bytes(), 0o600)))
	require.Equal(t, snapshot.Size(), n)
	require.NoError(t, scrub(t.Context(), path, required))
	return path
}

func leasesIn(path string) []*leasepb.Lease {
	stock := backend.NewDefaultBackend(zap.NewNop(), path)
	defer stock.Close()
	tx := stock.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	return schema.MustUnsafeGetAllLeases(tx)
}

// Stock etcd without its feature gate renews such a lease only as far as the checkpoint. A few leases are inline in
// their bucket's header, and many have pages of their own. Their sums have different numbers of digits.
func TestASnapshotHasNoCheckpoint(t *testing.T) {
	const ttl = 1 << 40
	s := summed(t, newPath(t))
	defer s.close()
	left := func(id int64) int64 { return (id % 5) * 60 << (id % 20) }
	for _, count := range []int64{0, 1, 2, 3, 4, 5, 6, 7, 8, 5000} {
		s.write(func(tx backend.BatchTx) {
			schema.UnsafeCreateLeaseBucket(tx)
			for id := range count {
				schema.MustUnsafePutLease(tx, &leasepb.Lease{ID: id + 1, TTL: ttl, RemainingTTL: left(id + 1)})
			}
		})
		exported, forPeer := leasesIn(save(t, s.backend.(*Backend).Export())), leasesIn(save(t, s.backend.Snapshot()))
		require.Len(t, exported, int(count))
		for i, l := range exported {
			require.Equal(t, []int64{int64(i + 1), ttl, 0}, []int64{l.ID, l.TTL, l.RemainingTTL})
			require.Equal(t, left(l.ID), forPeer[i].RemainingTTL, "a peer's copy must be exact")
		}
	}
}

func TestAnExportSumsNoDamagedLeaseIn(t *testing.T) {
	path := newPath(t)
	s := summed(t, path)
	defer s.close()
	s.write(func(tx backend.BatchTx) {
		schema.UnsafeCreateLeaseBucket(tx)
		schema.MustUnsafePutLease(tx, &leasepb.Lease{ID: 1, TTL: 101, RemainingTTL: 60})
	})
	e := export{s.backend.(*Backend).snapshot()}
	defer e.Close()
	edit(t, path, func(b []byte) { copy(b, bytes.ReplaceAll(b, []byte{16, 101, 24, 60}, []byte{16, 100, 24, 60})) })
	_, err := e.patches()
	requireDamaged(t, err)
}

func TestAPatchMayLieAcrossWrites(t *testing.T) {
	for size := 1; size <= 10; size++ {
		var out bytes.Buffer
		file, p := []byte("0123456789"), patcher{w: &out, patches: []patch{{0, []byte("a")}, {2, []byte("bcde")}, {6, []byte("f")}, {8, []byte("gh")}}}
		for chunk := range slices.Chunk(file, size) {
			_, err := p.Write(chunk)
			require.NoError(t, err)
		}
		require.Equal(t, "a1bcdef7gh", out.String())
		require.Equal(t, "0123456789", string(file))
	}
}

func TestASnapshotOutlivesCommitsAndDefragmentations(t *testing.T) {
	s := summed(t, newPath(t)).fill(500, 1000)
	defer s.close()
	b := s.backend.(*Backend)
	first, second := b.Snapshot(), b.Snapshot()
	want := copyRows(t, save(t, b.Snapshot()))
	require.False(t, b.KeepsOldFile())
	for range 2 {
		for range 3 { // which frees its pages, and would use them again
			<-s.fill(500, 900).compact(s.Rev())
			b.ForceCommit()
		}
		require.NoError(t, b.Defrag())
	}
	require.Equal(t, want, copyRows(t, save(t, first)))
	require.True(t, b.KeepsOldFile())
	require.Equal(t, want, copyRows(t, save(t, second)))
	require.False(t, b.KeepsOldFile())
}
