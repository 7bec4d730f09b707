package etcdhooks

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

// It changes variables of etcd's, so it can't run beside another test.
func TestTheSearchForAMarkSkipsOldFilesOnlyIfTheOthersHaveOne(t *testing.T) {
	defer func(was int64) { wal.SegmentSizeBytes = was }(wal.SegmentSizeBytes)
	wal.SegmentSizeBytes = 4096
	dir := filepath.Join(t.TempDir(), "wal")
	log, err := wal.Create(zap.NewNop(), dir, nil)
	require.NoError(t, err)
	for i := uint64(1); i <= 6; i++ { // every second one fills a file
		require.NoError(t, log.Save(&raftpb.HardState{Term: new(uint64(1)), Commit: &i}, []*raftpb.Entry{{Term: new(uint64(1)), Index: &i, Data: make([]byte, 5000)}}))
		if i == 3 {
			require.NoError(t, log.SaveSnapshot(&walpb.Snapshot{Term: new(uint64(1)), Index: &i, ConfState: &raftpb.ConfState{Voters: []uint64{1}}}))
		}
	}
	require.NoError(t, log.Close())
	lastMark := func(skipped int) uint64 {
		defer SkipOldLog(dir, skipped)()
		marks, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
		require.NoError(t, err)
		return marks[len(marks)-1].GetIndex()
	}
	names, _ := filepath.Glob(filepath.Join(dir, "*.wal"))
	require.EqualValues(t, 3, lastMark(len(names)-1))

	require.NoError(t, os.WriteFile(names[0], []byte("\x08\x00\x00\x00\x00\x00\x00\x00not a record"), 0o600))
	require.EqualValues(t, 3, lastMark(1))
}
