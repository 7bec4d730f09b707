package agent

import (
	"testing"
	"testing/synctest"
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

func atSecond(n int) time.Time { return time.Unix(1e9+int64(n), 0).UTC() }

// putsAfter returns the entries after one index, up to another.
func putsAfter(t *testing.T, after, last fleet.Index) etcddir.Excerpt {
	put, err := proto.Marshal(&pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte("k")}})
	require.NoError(t, err)
	x := etcddir.Excerpt{After: fleet.Position{Term: 1, Index: after}, Last: fleet.Position{Term: 1, Index: last}}
	for i := after + 1; i <= last; i++ {
		raw, err := proto.Marshal(&raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(i)), Data: put})
		require.NoError(t, err)
		x.Entries = append(x.Entries, raw)
	}
	return x
}

func (t *entryTimes) watch(applied fleet.Index, from, to int) {
	for at := atSecond(from); at.Before(atSecond(to)); at = at.Add(api.FollowEvery) {
		t.note(applied, at, true, true)
	}
}

func TestStatesThatWaitedInTheConnectionTimeNoWrite(t *testing.T) {
	var times entryTimes
	times.watch(1, 0, 5)
	first, last := atSecond(20), atSecond(20).Add(time.Millisecond)
	times.note(2, first, true, true)
	times.note(3, last, true, true)
	x := putsAfter(t, 1, 3)
	g, contents := backup.Segment{After: x.After}, backup.Contents{Entries: x.Entries, Marks: times.within(x)}
	for _, at := range []time.Time{atSecond(10), first} {
		_, err := cutAt(at, g, contents, backup.NewMark(1, atSecond(0)))
		require.ErrorContains(t, err, last.Format(time.RFC3339Nano))
	}
	cut, err := cutAt(last, g, contents, backup.NewMark(1, atSecond(0)))
	require.NoError(t, err)
	require.EqualValues(t, 3, cut.Index)
	require.Equal(t, fleet.Interval{From: atSecond(5).Add(-api.FollowEvery), To: last}, untimed(x, contents.Marks))
}

func TestEntriesThatAreArchivedAgainHaveNoTimes(t *testing.T) {
	var times entryTimes
	times.watch(1, 0, 5)
	times.watch(2, 5, 20)
	times.watch(3, 20, 25)
	x := putsAfter(t, 1, 3)
	require.Zero(t, untimed(x, times.within(x)))
	times.archived(3)
	contents := backup.Contents{Entries: x.Entries, Marks: times.within(x)}
	_, err := cutAt(atSecond(10), backup.Segment{After: x.After}, contents, backup.NewMark(1, atSecond(0)))
	require.Equal(t, fleet.Empty, fleet.ReasonOf(err), "it would lack entry 2")
}

// A member boots with what its disk shows to be committed, and applies the last writes after the election.
func TestAMemberThatHasJustBootedTimesNoWrite(t *testing.T) {
	var times entryTimes
	booted, elected := atSecond(20), atSecond(21)
	times.note(2, booted, false, false)
	times.watch(3, 21, 25)
	x := putsAfter(t, 1, 3)
	g, contents := backup.Segment{After: x.After}, backup.Contents{Entries: x.Entries, Marks: times.within(x)}
	for _, at := range []time.Time{atSecond(10), booted} {
		_, err := cutAt(at, g, contents, backup.NewMark(1, atSecond(0)))
		require.ErrorContains(t, err, elected.Format(time.RFC3339Nano))
	}
	cut, err := cutAt(elected, g, contents, backup.NewMark(1, atSecond(0)))
	require.NoError(t, err)
	require.EqualValues(t, 3, cut.Index)
	require.Equal(t, elected, untimed(x, contents.Marks).To)
}

// The agent was paused from second 5, and its overdue round runs before it reads a state.
func TestASegmentEndsAtTheTimeOfTheStateThatShowedItsLastEntry(t *testing.T) {
	var times entryTimes
	times.watch(1, 0, 5)
	marks := times.within(putsAfter(t, 0, 2)) // the floor can be ahead of what is applied
	require.Equal(t, atSecond(5).Add(-api.FollowEvery), marks[len(marks)-1].At)
}

func TestNoSegmentEndsAtAStateThatWaitedInTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a agent
		var times entryTimes
		hear := func(applied fleet.Index) { a.locked(func() { times.note(applied, time.Now(), true, true) }) }
		hear(1)
		time.Sleep(8 * time.Second)
		hear(2)
		time.AfterFunc(time.Millisecond, func() { hear(3) })
		var last fleet.Index
		require.NoError(t, a.onceDrained(t.Context(), &times, func() { last = times.marks[len(times.marks)-1].Index }))
		require.EqualValues(t, 3, last)
	})
}
