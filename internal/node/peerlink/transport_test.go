package peerlink

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	stats "go.etcd.io/etcd/server/v3/etcdserver/api/v2stats"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

const soon = time.Minute

// member is etcd's own transport on a real port, with or without links.
type member struct {
	rafthttp.Transporter
	id      types.ID
	url     string
	links   *Transport
	got     chan *raftpb.Message
	ended   chan error
	removed atomic.Uint64
	// leader is closed when it takes proposals.
	leader chan struct{}
}

func (m *member) Process(_ context.Context, message *raftpb.Message) error {
	if message.GetType() == raftpb.MsgProp {
		<-m.leader
	}
	m.got <- message
	return nil
}

func (m *member) IsIDRemoved(id uint64) bool               { return m.removed.Load() == id }
func (*member) ReportUnreachable(uint64)                   {}
func (*member) ReportSnapshot(uint64, raft.SnapshotStatus) {}

func start(t *testing.T, cluster, id types.ID, linked bool) *member {
	m := &member{id: id, got: make(chan *raftpb.Message, queued), ended: make(chan error, 1), leader: make(chan struct{})}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// As a real member does, it keeps a peer waiting that it is just learning of. That would get a stream for good.
		from, _ := ends(r)
		for deadline := time.Now().Add(time.Second); linked && from != 0 && !m.links.Knows(from) && !m.IsIDRemoved(uint64(from)) && r.Context().Err() == nil && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		if !linked || !strings.HasPrefix(r.URL.Path, rafthttp.RaftStreamPrefix) || !m.links.Accept(w, r, cluster, id) {
			m.Handler().ServeHTTP(w, r)
		}
	}))
	m.url = "http://" + server.Listener.Addr().String()
	stock := &rafthttp.Transport{
		Logger: zap.NewNop(), ID: id, ClusterID: cluster, URLs: types.MustNewURLs([]string{m.url}), Raft: m, ErrorC: m.ended,
		ServerStats: stats.NewServerStats("", ""), LeaderStats: stats.NewLeaderStats(zap.NewNop(), ""),
	}
	require.NoError(t, stock.Start())
	m.Transporter = stock
	if linked {
		streams := (*http.RoundTripper)(reflect.ValueOf(stock).Elem().FieldByName("streamRt").Addr().UnsafePointer())
		m.links = &Transport{Transporter: stock, Streams: *streams, Raft: &stock.Raft}
		*streams, m.Transporter = m.links, m.links
	}
	server.Start()
	t.Cleanup(func() {
		stock.Stop()
		server.Close()
	})
	return m
}

func introduce(a, b *member) {
	a.AddPeer(b.id, []string{b.url})
	b.AddPeer(a.id, []string{a.url})
}

func (m *member) linksTo(other *member) (links [2]*link) {
	if p := m.links.find(other.id); p != nil {
		m.links.mu.Lock()
		defer m.links.mu.Unlock()
		links = p.links
	}
	return links
}

func awaitLinks(t *testing.T, a, b *member) {
	both := func(l [2]*link) bool {
		return l[0] != nil && l[1] != nil && l[0].life.Err() == nil && l[1].life.Err() == nil
	}
	require.Eventually(t, func() bool { return both(a.linksTo(b)) && both(b.linksTo(a)) }, soon, time.Millisecond)
}

func linkedPair(t *testing.T) (a, b *member) {
	a, b = start(t, 9, 1, true), start(t, 9, 2, true)
	introduce(a, b)
	awaitLinks(t, a, b)
	return a, b
}

func (m *member) tell(to *member, kind raftpb.MessageType, size int) *raftpb.Message {
	message := &raftpb.Message{
		Type: kind.Enum(), From: new(uint64(m.id)), To: new(uint64(to.id)), Entries: []*raftpb.Entry{{Data: bytes.Repeat([]byte{byte(size)}, size)}},
	}
	m.Send([]*raftpb.Message{message})
	return message
}

func (m *member) expect(t *testing.T, want *raftpb.Message) {
	select {
	case got := <-m.got:
		require.True(t, proto.Equal(want, got))
	case <-time.After(soon):
		require.Fail(t, "no message came")
	}
}

// reaches repeats a message until one arrives, as Raft would.
func (m *member) reaches(t *testing.T, other *member) {
	require.Eventually(t, func() bool {
		m.tell(other, raftpb.MsgApp, 1)
		return len(other.got) > 0
	}, soon, 10*time.Millisecond)
}

func TestMessagesOfAnySizeArriveWholeAndInOrder(t *testing.T) {
	a, b := linkedPair(t)
	for _, way := range [][2]*member{{a, b}, {b, a}} {
		var sent []*raftpb.Message
		for _, size := range []int{1, 3 << 20, 100} {
			sent = append(sent, way[0].tell(way[1], raftpb.MsgApp, size))
		}
		for size := bufferBytes - 40; size < bufferBytes+10; size++ {
			sent = append(sent, way[0].tell(way[1], raftpb.MsgApp, size))
		}
		for _, message := range sent {
			way[1].expect(t, message)
		}
	}
	require.Eventually(t, func() bool { return !a.ActiveSince(b.id).IsZero() }, soon, time.Millisecond)
}

func TestAProposalThatWaitsHoldsUpNoEntry(t *testing.T) {
	a, b := linkedPair(t)
	proposal := a.tell(b, raftpb.MsgProp, 1)
	b.expect(t, a.tell(b, raftpb.MsgApp, 2))
	close(b.leader)
	b.expect(t, proposal)
}

func TestAPeerWithNoLinksGetsStreams(t *testing.T) {
	a, old := start(t, 9, 1, true), start(t, 9, 2, false)
	introduce(a, old)
	require.Eventually(t, func() bool { return !a.ActiveSince(old.id).IsZero() && !old.ActiveSince(a.id).IsZero() }, soon, time.Millisecond)
	a.reaches(t, old)
	old.reaches(t, a)
	require.Zero(t, a.linksTo(old))
}

func TestABrokenLinkIsDialledAgain(t *testing.T) {
	a, b := linkedPair(t)
	for _, l := range a.linksTo(b) {
		l.end()
	}
	awaitLinks(t, a, b)
	a.reaches(t, b)
}

func TestARemovedMemberLosesItsLinksAndIsTold(t *testing.T) {
	a, b := linkedPair(t)
	a.removed.Store(uint64(b.id))
	a.RemovePeer(b.id)
	require.Eventually(t, func() bool { return len(b.ended) > 0 && b.linksTo(a) == [2]*link{} }, soon, time.Millisecond)
}

func TestAnotherClustersMemberGetsNoLink(t *testing.T) {
	a, stranger := start(t, 9, 1, true), start(t, 8, 2, true)
	introduce(a, stranger)
	require.Never(t, func() bool {
		stranger.tell(a, raftpb.MsgApp, 1)
		return len(a.got) > 0 || a.linksTo(stranger) != [2]*link{}
	}, 500*time.Millisecond, 10*time.Millisecond)
}
