package member

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
)

func TestAFollowerLearnsWhereARecoverysMirrorsMayBegin(t *testing.T) {
	term := uint64(fleet.Generation(2).FirstTerm())
	var leader, follower laps
	data := make([]byte, lapBytes/4)
	replicate := func(from, to uint64) {
		for i := from; i <= to; i++ {
			m := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: &term, Entries: []*raftpb.Entry{{Term: &term, Index: new(i), Data: data}}}
			leader.tellFollowers([]*raftpb.Message{m})
			leader.saved(m.Entries)
			follower.hearLeader(m)
			follower.saved(m.Entries)
		}
	}
	leader.hearArchived(1, 500)
	replicate(1, 20)
	require.Zero(t, follower.enough(), "an earlier generation's archive may have had other entries")
	require.Zero(t, leader.enough())

	leader.hearArchived(2, 9)
	replicate(21, 22)
	require.EqualValues(t, 9, follower.enough(), "it reaches back to the archive")

	leader.hearArchived(2, 22)
	replicate(23, 23)
	require.EqualValues(t, 16, follower.enough(), "and a whole lap, for the voters that were a little behind")
}

func TestABusyLogIsArchivedForEachMebibyteButOnlyOnceASecond(t *testing.T) {
	const entries, size = 1000, 10 << 10
	for every, want := range map[time.Duration]int{time.Millisecond: 3, 20 * time.Millisecond: 9, time.Second: 2} {
		synctest.Test(t, func(t *testing.T) {
			l, rounds := laps{ended: make(chan struct{}, 1)}, 0
			for i, last := uint64(1), time.Now(); i <= entries; i++ {
				time.Sleep(every)
				l.saved([]*raftpb.Entry{{Index: new(i), Data: make([]byte, size)}})
				if len(l.ended) > 0 {
					<-l.ended
					rounds++
					require.EqualValues(t, i, l.due)
				} else if time.Since(last) < 7*time.Second { // the agent's own period
					continue
				}
				last = time.Now()
				l.hearArchived(1, fleet.Index(i))
			}
			require.Equal(t, want, rounds, "with an entry every %s, of which two rounds end laps", every)
		})
	}
}
