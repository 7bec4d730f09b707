package etcddb

import (
	"errors"
	"time"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
)

// shrink finishes the last compaction, and defragments if a tenth of the file is then free. A replay outruns
// etcd's sweeps, so its file holds far more history than the cluster ever did, and the quota counts that.
func shrink(lg *zap.Logger, be backend.Backend) error {
	be.ForceCommit()
	tx := be.ReadTx()
	tx.RLock()
	begun, _ := mvcc.UnsafeReadScheduledCompact(tx)
	swept, _ := mvcc.UnsafeReadFinishedCompact(tx)
	tx.RUnlock()
	if swept < begun {
		// A new store resumes only the last sweep. Asking for that again waits for it.
		kv := mvcc.NewStore(lg, be, &lease.FakeLessor{}, mvcc.StoreConfig{CompactionSleepInterval: time.Nanosecond})
		done, err := kv.Compact(traceutil.TODO(), begun)
		if err != nil && !errors.Is(err, mvcc.ErrCompacted) {
			return err
		}
		<-done
		if err := kv.Close(); err != nil {
			return err
		}
	}
	be.ForceCommit()
	if be.Size()-be.SizeInUse() > be.Size()/10 {
		_ = be.Defrag() // with no room for a second file it changes nothing, and the members try later
	}
	return nil
}
