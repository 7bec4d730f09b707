package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
)

func TestARestoreToATimeLacksNoOlderWrite(t *testing.T) {
	second := func(n float64) time.Time { return time.Unix(1e9, 0).Add(time.Duration(n * float64(time.Second))) }
	watch := func(times *entryTimes, applied fleet.Index, from, to float64) {
		for at := second(from); !at.After(second(to)); at = at.Add(api.FollowEvery) {
			times.note(applied, at, true, false)
		}
	}
	put, err := proto.Marshal(&pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte("k")}})
	require.NoError(t, err)
	// Entry 1 was archived at second 0. Entry 2 is first seen at second 20, and the restore is to second 10.
	for name, c := range map[string]struct {
		before  func(*entryTimes)
		after   func(*entryTimes)
		entry   []byte
		refused bool
	}{
		"it was watched all along":      {before: func(t *entryTimes) { watch(t, 1, 0, 19.5) }, entry: put},
		"the agent was restarted":       {entry: put, refused: true},
		"that missed no write":          {},
		"the agent read waiting states": {before: func(t *entryTimes) { watch(t, 1, 0, 2); watch(t, 1, 19.9, 19.9) }, entry: put, refused: true},
		"the member was catching up": {before: func(t *entryTimes) {
			for at := 0.0; at < 20; at += 0.5 {
				t.note(1, second(at), false, false)
			}
		}, entry: put, refused: true},
		"a follower dropped its mark": {before: func(t *entryTimes) { watch(t, 1, 0, 4.5); watch(t, 2, 5, 19.5) }, after: func(t *entryTimes) {
			for i := range fleet.Index(followerMarks) {
				t.note(3+i, second(20), true, false)
			}
		}, entry: put, refused: true},
	} {
		var times entryTimes
		if c.before != nil {
			c.before(&times)
		}
		if watch(&times, 2, 20, 20); c.after != nil {
			c.after(&times)
		}
		raw, err := proto.Marshal(&raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(2)), Data: c.entry})
		require.NoError(t, err)
		x := etcddir.Excerpt{After: fleet.Position{Term: 1, Index: 1}, Last: fleet.Position{Term: 1, Index: 2}}
		contents, known := backup.Contents{Entries: [][]byte{raw}, Marks: times.within(x)}, backup.NewMark(1, second(0))
		cut, err := cutAt(second(10), backup.Segment{After: x.After}, contents, known)
		require.Equal(t, []any{c.refused, known}, []any{err != nil, cut}, "%s: %v", name, err)
		cut, err = cutAt(second(20), backup.Segment{After: x.After}, contents, known)
		require.NoError(t, err)
		require.EqualValues(t, 2, cut.Index)
	}
}
