package sums

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
	"requorum/internal/node/keystore/index"
)

func TestTheKeysThatACompactionWillLeaveAreKnownWhileItRuns(t *testing.T) {
	// history returns a store in which a compaction has begun, and a revision after that.
	history := func(rest time.Duration, value string) (*store, <-chan struct{}, fleet.Revision) {
		s := summed(t, newPath(t))
		require.NoError(t, s.Close())
		s.WatchableKV = mvcc.New(zap.NewNop(), s.backend, &lease.FakeLessor{}, mvcc.StoreConfig{CompactionBatchLimit: 100, CompactionSleepInterval: rest})
		t.Cleanup(s.close)
		s.Put([]byte("old"), []byte(value), lease.NoLease)
		s.fill(3000, 20).fill(2000, 20)
		s.DeleteRange([]byte("key0000100"), []byte("key0000200"))
		_, at := s.DeleteRange([]byte("key0002500"), []byte("key0002600"))
		s.fill(150, 20)
		return s, s.compact(at), fleet.Revision(at + 120)
	}
	ended, done, through := history(time.Millisecond, "right")
	<-done
	want := ended.backend.(*Backend).KeysThrough(through)
	for _, value := range []string{"right", "wrong"} {
		s, _, _ := history(time.Hour, value)
		db := s.backend.(*Backend)
		require.Nil(t, db.KeysThrough(through))
		got := db.KeysOnceSwept(through, func(at fleet.Revision, visit func(rows.Row)) {
			s.compact(int64(at) + 1) // as a tenant does who compacts more often than this takes
			entries := s.entriesAsOf(at)
			db.mu.RLock() // the compaction is deleting rows
			defer db.mu.RUnlock()
			for _, e := range entries {
				if r, _ := db.keys.find(keyRow{revision: e.Revision, part: e.Part}); e.Revision < at {
					visit(rows.Row{Place: e.Place, Sum: uint32(r.checksum)})
				}
			}
		})
		require.True(t, got.Comparable(want))
		require.Equal(t, value == "wrong", got.Differs(want), fmt.Sprint(got, want))
	}
}

// entriesAsOf has the entry of each key that exists at a revision.
func (s *store) entriesAsOf(at fleet.Revision) map[string]*index.Entry {
	all := map[string]*index.Entry{}
	s.write(func(tx backend.BatchTx) {
		require.NoError(s.t, tx.UnsafeForEach(schema.Key, func(name, value []byte) error {
			if e := index.Parse(name, value); e.Revision <= at {
				all[string(e.Key)] = &e
			}
			return nil
		}))
	})
	maps.DeleteFunc(all, func(_ string, e *index.Entry) bool { return e.Deleted })
	return all
}
