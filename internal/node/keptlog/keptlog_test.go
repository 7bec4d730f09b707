package keptlog

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/walfile"
)

func TestMain(m *testing.M) {
	wal.SegmentSizeBytes = 256 << 10
	os.Exit(m.Run())
}

// member saves entries as etcd does, and keeps them all in a log of its own to compare with.
type member struct {
	*Log
	t     *testing.T
	files *wal.WAL
	whole *raft.MemoryStorage
	term  uint64
}

func newMember(t *testing.T, most uint64) *member {
	dir := t.TempDir()
	files, err := wal.Create(zap.NewNop(), walfile.Locate(dir).WAL(), []byte{8, 1})
	require.NoError(t, err)
	files.SetUnsafeNoFsync()
	t.Cleanup(func() { require.NoError(t, files.Close()) })
	return &member{Log: New(raft.NewMemoryStorage(), dir, most), t: t, files: files, whole: raft.NewMemoryStorage(), term: 1}
}

func (m *member) last() uint64 {
	last, _ := m.whole.LastIndex()
	return last
}

func (m *member) first() uint64 {
	first, _ := m.FirstIndex()
	return first
}

func (m *member) save(after uint64, count int) {
	for i := after + 1; i <= after+uint64(count); i++ {
		data := bytes.Repeat(fmt.Appendf(nil, "%4d/%5d", m.term, i), 1000)
		entries := []*raftpb.Entry{{Term: new(m.term), Index: new(i), Type: raftpb.EntryNormal.Enum(), Data: data}}
		require.NoError(m.t, m.files.Save(&raftpb.HardState{Term: new(m.term)}, entries))
		require.NoError(m.t, m.Append(entries))
		require.NoError(m.t, m.whole.Append(entries))
	}
}

func (m *member) requireSame(first, end, room uint64) {
	got, err := m.Entries(first, end, room)
	require.NoError(m.t, err)
	want, _ := m.whole.Entries(first, end, room)
	require.NotEmpty(m.t, got)
	if room == math.MaxUint64 {
		require.Len(m.t, got, len(want))
	}
	require.LessOrEqual(m.t, len(got), len(want))
	for i, e := range got {
		require.True(m.t, proto.Equal(want[i], e), "entry %d", want[i].GetIndex())
		term, err := m.Term(e.GetIndex())
		require.NoError(m.t, err)
		require.Equal(m.t, e.GetTerm(), term)
	}
}

func TestShedEntriesReadAsTheyWereDespiteOverwrittenOnes(t *testing.T) {
	m, random := newMember(t, math.MaxUint64), rand.New(rand.NewPCG(1, 2))
	var committed uint64
	for range 30 {
		m.term++
		m.save(committed+random.Uint64N(m.last()-committed+1), 1+random.IntN(80))
		committed += random.Uint64N(m.last() - committed + 1)
		m.Shed(fleet.Index(committed))
		first := 1 + random.Uint64N(m.last())
		m.requireSame(first, first+1+random.Uint64N(m.last()-first+1), random.Uint64N(1<<20))
	}
	require.EqualValues(t, 1, m.first())
	m.requireSame(1, m.last()+1, math.MaxUint64)
	inMemory, _ := m.MemoryStorage.FirstIndex()
	require.LessOrEqual(t, (committed-inMemory+1)*10_000, uint64(RecentBytes))
}

func TestItOffersOnlyWhatIsWithinItsLimits(t *testing.T) {
	m := newMember(t, 300)
	m.save(0, 500)
	m.Shed(500)
	require.EqualValues(t, 201, m.first())

	needed, err := m.Limit(1000, 5)
	require.NoError(t, err)
	require.EqualValues(t, 5, needed)
	files, err := walfile.LogFiles(m.dataDir)
	require.NoError(t, err)
	for _, old := range files[:len(files)-5] {
		require.NoError(t, os.Remove(old.Path))
	}
	require.Equal(t, files[len(files)-6].Next, fleet.Index(m.first()))
	m.requireSame(m.first(), 501, math.MaxUint64)
	_, err = m.Entries(m.first()-1, 501, math.MaxUint64)
	require.ErrorIs(t, err, raft.ErrCompacted)
}

func TestEntriesThatAreHeldOutlastBothLimits(t *testing.T) {
	m := newMember(t, 50)
	m.save(0, 200)
	m.Shed(200)
	inMemory, _ := m.MemoryStorage.FirstIndex()
	for range 3 {
		m.Hold(true)
		m.save(m.last(), 200)
		m.Shed(fleet.Index(m.last()))
		needed, err := m.Limit(50, 2)
		require.NoError(t, err)
		files, err := walfile.LogFiles(m.dataDir)
		require.NoError(t, err)
		for _, old := range files[:len(files)-int(needed)] {
			require.NoError(t, os.Remove(old.Path))
		}
		require.Equal(t, inMemory, m.first())
		m.requireSame(inMemory, m.last()+1, math.MaxUint64)
	}
	m.Hold(false)
	needed, err := m.Limit(50, 2)
	require.NoError(t, err)
	require.LessOrEqual(t, needed, uint(2))
}

func TestADamagedEntryIsNeverServed(t *testing.T) {
	m := newMember(t, 1000)
	m.save(0, 200)
	m.Shed(200)
	files, err := walfile.LogFiles(m.dataDir)
	require.NoError(t, err)
	content, err := os.ReadFile(files[1].Path)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(files[1].Path, content, 0o600))

	_, err = m.Entries(1, 201, math.MaxUint64)
	require.ErrorIs(t, err, raft.ErrCompacted)
	m.requireSame(m.first(), 201, math.MaxUint64)
}

func TestASnapshotEndsWhatCameBeforeIt(t *testing.T) {
	m := newMember(t, 1000)
	m.save(0, 200)
	m.Shed(200)
	snapshot := &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(300)), Term: new(m.term)}}
	require.NoError(t, m.ApplySnapshot(snapshot))
	require.NoError(t, m.whole.ApplySnapshot(snapshot))
	require.EqualValues(t, 301, m.first())
	_, err := m.Term(100)
	require.ErrorIs(t, err, raft.ErrCompacted)

	m.save(300, 200)
	m.Shed(500)
	require.EqualValues(t, 301, m.first())
	m.requireSame(301, 501, math.MaxUint64)
}
