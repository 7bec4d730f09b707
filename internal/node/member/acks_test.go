package member

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/mirrored"
	"requorum/internal/node/pace"
)

// ackBed is a follower's transport and mirrors. Each save is of one entry, and has its index for a mark.
type ackBed struct {
	rafthttp.Transporter
	acks       *acks
	generation atomic.Uint32

	mu            sync.Mutex
	moved         *sync.Cond
	saved, synced mirrored.Mark
	sent          []uint64
}

func newAckBed() *ackBed {
	b := new(ackBed)
	b.moved = sync.NewCond(&b.mu)
	b.generation.Store(1)
	b.acks = &acks{Transporter: b, mirrors: b, generation: func() fleet.Generation { return fleet.Generation(b.generation.Load()) }}
	return b
}

func (b *ackBed) Newest() (mirrored.Mark, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.saved, b.synced < b.saved
}

func (b *ackBed) Await(_ context.Context, mark mirrored.Mark) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.synced < mark {
		b.moved.Wait()
	}
	return nil
}

func (b *ackBed) Send(messages []*raftpb.Message) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, m := range messages {
		if m.GetType() == raftpb.MsgAppResp {
			b.sent = append(b.sent, m.GetIndex())
		}
	}
}

func (b *ackBed) answer(kind raftpb.MessageType, indexes ...uint64) {
	for _, i := range indexes {
		b.mu.Lock()
		b.saved = max(b.saved, mirrored.Mark(i))
		b.mu.Unlock()
		b.acks.Send([]*raftpb.Message{{Type: kind.Enum(), Term: new(uint64(fleet.Generation(1).FirstTerm())), Index: &i}})
	}
}

// sync returns all that has been sent, once the mirrors have the saves up to a mark.
func (b *ackBed) sync(mark mirrored.Mark) []uint64 {
	b.mu.Lock()
	b.synced = mark
	b.moved.Broadcast()
	b.mu.Unlock()
	synctest.Wait()
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.sent
}

func TestAnAcknowledgementWaitsForTheMirrorsAndNeverOutlivesAFreeze(t *testing.T) {
	for _, then := range []uint32{0, 2} { // frozen, or carried already
		synctest.Test(t, func(t *testing.T) {
			b := newAckBed()
			b.answer(raftpb.MsgAppResp, 1, 2, 3)
			require.Empty(t, b.sync(0))
			require.Equal(t, []uint64{1, 2}, b.sync(2))
			b.generation.Store(then)
			require.Equal(t, []uint64{1, 2}, b.sync(3))
		})
	}
}

func TestARepeatedAcknowledgementIsSentOnlyIfTheLeaderInsists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newAckBed()
		b.sync(9)
		b.answer(raftpb.MsgAppResp, 1, 1, 2, 2, 2)
		require.Equal(t, []uint64{1, 2, 2}, b.sync(9))
		b.answer(raftpb.MsgHeartbeatResp, 0)
		b.answer(raftpb.MsgAppResp, 2)
		require.Equal(t, []uint64{1, 2, 2, 2}, b.sync(9))
	})
}

// The other two commit without it, so it applies entries that its mirror lacks.
func TestAFollowerThatIsAheadOfItsMirrorClaimsNoFloorBeyondIt(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	k, p := c.newKeeper(), members[2]
	id := k.attach(p)
	kv := pb.NewKVClient(members[0].dial(c.tenant))
	k.hang()
	kept := k.read(id, true).Log.Last.Index
	for range 2 {
		require.NoError(t, pace.Poll(c.context(), func() (bool, error) { return errOf(kv.Put(c.context(), &pb.PutRequest{Key: key})) == nil, nil }))
	}
	p.await(func(s message.MemberState) bool { return s.Mirrors[0].Stalls })
	require.LessOrEqual(t, p.state().Floor.Commit.Index, kept)
	p.freeze(1)
	require.LessOrEqual(t, p.state().Floor.Commit.Index, kept)
}
