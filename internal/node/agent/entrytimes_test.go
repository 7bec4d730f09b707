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
)

func atSecond(n float64) time.Time {
	return time.Unix(1e9, 0).Add(time.Duration(n * float64(time.Second))).UTC()
}

// These stand for an entry's time in excerptOf.
const unstampedPut, emptyEntry = -1, -2

// excerptOf returns the entries after the first: a put at each of those seconds.
func excerptOf(t *testing.T, seconds ...float64) etcddir.Excerpt {
	put, err := proto.Marshal(&pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte("k")}})
	require.NoError(t, err)
	x := etcddir.Excerpt{After: fleet.Position{Term: 1, Index: 1}, Last: fleet.Position{Term: 1, Index: fleet.Index(1 + len(seconds))}}
	for i, second := range seconds {
		e := &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(2 + i))}
		if second == unstampedPut {
			e.Data = put
		} else if second != emptyEntry {
			e.Data = etcddir.Stamp(etcddir.Stamp(put, atSecond(0)), atSecond(second)) // as when it was forwarded
		}
		raw, err := proto.Marshal(e)
		require.NoError(t, err)
		x.Entries = append(x.Entries, raw)
	}
	return x
}

func TestARestoreToATimeLacksNoOlderWrite(t *testing.T) {
	const refused = 0
	// Entry 1 was archived at second 0. The others are first seen at second 60, however early they were committed.
	for name, c := range map[string]struct {
		entries []float64
		cuts    map[float64]fleet.Index
		untimed fleet.Interval
	}{
		"each entry has its own time":  {entries: []float64{2, 3, 20}, cuts: map[float64]fleet.Index{1: 1, 2: 2, 2.9: 2, 10: 3, 20: 4}},
		"close entries share a mark":   {entries: []float64{2, 2.004, 2.008, 2.012}, cuts: map[float64]fleet.Index{2.001: 1, 2.01: 4, 3: 5}},
		"an election has no time":      {entries: []float64{emptyEntry, 2, emptyEntry, 20, emptyEntry}, cuts: map[float64]fleet.Index{10: 3, 20: 6}},
		"the next leader's clock lags": {entries: []float64{10, 8, 9, 12}, cuts: map[float64]fleet.Index{9: 1, 10: 4}},
		"an earlier release led for a while": {
			entries: []float64{2, unstampedPut, 20}, cuts: map[float64]fleet.Index{2: 2, 10: refused, 20: 4}, untimed: fleet.Interval{From: atSecond(2), To: atSecond(20)},
		},
		"an earlier release leads": {
			entries: []float64{unstampedPut, unstampedPut}, cuts: map[float64]fleet.Index{10: refused, 60: 3}, untimed: fleet.Interval{To: atSecond(60)},
		},
	} {
		x := excerptOf(t, c.entries...)
		contents := backup.Contents{Entries: x.Entries, Marks: marksOf(x, atSecond(60))}
		require.Equal(t, c.untimed, untimed(x, contents.Marks), name)
		for second, want := range c.cuts {
			cut, err := cutAt(atSecond(second), backup.Segment{After: x.After}, contents, backup.NewMark(1, atSecond(0)))
			if want == refused {
				require.Equal(t, fleet.Empty, fleet.ReasonOf(err), "%s, at %v", name, second)
			} else {
				require.Equal(t, []any{want, nil}, []any{cut.Index, err}, "%s, at %v", name, second)
			}
		}
	}
}

// Release 9e8158b stored these when its agent had been paused from second 5 to second 20.
func TestMarksOfStatesThatWaitedInTheConnectionTimeNoWrite(t *testing.T) {
	x, first, last := excerptOf(t, unstampedPut, unstampedPut), atSecond(20), atSecond(20.001)
	g := backup.Segment{After: x.After}
	contents := backup.Contents{Entries: x.Entries, Marks: []backup.Mark{{Index: 2, At: first, Since: atSecond(5)}, {Index: 3, At: last, Since: atSecond(5)}}}
	for _, at := range []time.Time{atSecond(10), first} {
		_, err := cutAt(at, g, contents, backup.NewMark(1, atSecond(0)))
		require.ErrorContains(t, err, last.Format(time.RFC3339Nano))
	}
	cut, err := cutAt(last, g, contents, backup.NewMark(1, atSecond(0)))
	require.NoError(t, err)
	require.EqualValues(t, 3, cut.Index)
}
