package member

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
)

// heartbeats counts those that a follower of an idle cluster gets in a second, on the whole.
func (p *process) heartbeats() float64 {
	state := p.await(func(s message.MemberState) bool { return s.Leader != 0 })
	received := p.meter(fmt.Sprintf(`etcd_network_peer_received_bytes_total\{From="%x"\}`, uint64(state.Leader)))
	// The size can't be learned from the counter's steps, since a reading may take longer than several heartbeats.
	// Four bytes of length go before each.
	beat := &raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(state.Leader)), To: new(uint64(p.Identity.Member)),
		Term: new(uint64(state.Term)), Commit: new(uint64(state.Applied)),
	}
	markHeartbeats([]*raftpb.Message{beat})
	size := 4 + proto.Size(beat)
	read := func() (float64, time.Time) {
		asked := time.Now()
		count := received() / float64(size)
		return count, asked.Add(time.Since(asked) / 2)
	}
	first, began := read()
	time.Sleep(2 * time.Second)
	last, ended := read()
	p.c.t.Log(last-first, "heartbeats in", ended.Sub(began))
	return (last - first) / ended.Sub(began).Seconds()
}

// resting returns three voters whose leader, the first, has slowed its heartbeats.
func resting(t *testing.T) (*cluster, []*process) {
	c, members := whole(t)
	members[1].awaitRest()
	return c, members
}

func (p *process) awaitRest() {
	require.Eventually(p.c.t, func() bool { beats := p.heartbeats(); return 0 < beats && beats < 5 }, soon, time.Millisecond)
}

func TestADeadFollowerKeepsNoLeaderAwake(t *testing.T) {
	t.Parallel()
	_, members := whole(t)
	members[2].kill()
	members[1].awaitRest()
}

func TestAStoppedLeaderIsReplacedAfterARest(t *testing.T) {
	t.Parallel()
	c, members := resting(t)
	members[0].signal(syscall.SIGSTOP)
	began := time.Now()
	members[1].await(func(s message.MemberState) bool { return s.Leader != 0 && s.Leader != members[0].Identity.Member })
	t.Log("it took", time.Since(began))
	c.put(members[1].client(), "k", "v")
}

func TestWordThatARestingLeaderIsDownHasItHeard(t *testing.T) {
	t.Parallel()
	c, members := resting(t)
	down := message.Down{Members: []fleet.MemberID{members[0].Identity.Member}}
	require.Eventually(t, func() bool {
		require.NoError(t, errOf(api.NoteDown.Call(c.context(), c.agent, members[1].Address.Control, down)))
		return members[2].heartbeats() > 6
	}, soon, time.Millisecond)
}
