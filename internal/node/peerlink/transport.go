// Package peerlink carries Raft's messages between members on connections that go both ways.
//
// etcd has each member dial two streams from each peer. They go one way, so every message costs a second packet
// to acknowledge it. Here a member dials one, and asks for it to become a link, on which the answers come back.
// etcd still decides whom to dial and when, and a peer that knows nothing of links gives an ordinary stream.
//
// So a pair has two links. Entries take the one that the lower ID dialled, and all else the other, where
// no heartbeat waits behind them.
package peerlink

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"path"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
)

const protocol = "requorum-raft"

// messageStream takes messages of every kind. etcd's other stream only spares entries a few bytes.
var messageStream = path.Join(rafthttp.RaftStreamPrefix, "message")

// Transport leaves to etcd's own the snapshots, and the messages for a peer that has no link.
type Transport struct {
	rafthttp.Transporter
	// Streams dials etcd's streams.
	Streams http.RoundTripper
	// Raft is the slot for what takes the messages.
	Raft *rafthttp.Raft

	mu    sync.Mutex
	peers map[types.ID]*peer
}

// peer lasts until etcd removes it.
type peer struct {
	id   types.ID
	life context.Context
	// links has the one for entries, and then the other.
	links [2]*link
}

// Send never waits.
func (t *Transport) Send(messages []*raftpb.Message) {
	for i, m := range messages {
		switch l := t.linkFor(m); {
		case l == nil:
			t.Transporter.Send(messages[i : i+1])
		case !l.offer(m):
			(*t.Raft).ReportUnreachable(m.GetTo())
		}
	}
}

func (t *Transport) linkFor(m *raftpb.Message) *link {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peers[types.ID(m.GetTo())]
	if p == nil || p.life.Err() != nil {
		return nil
	}
	switch m.GetType() {
	case raftpb.MsgSnap:
		return nil
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgProp:
		return cmp.Or(p.links[0], p.links[1])
	}
	return cmp.Or(p.links[1], p.links[0])
}

// RoundTrip is given each request of etcd's for a stream. Its context lasts as long as the peer.
func (t *Transport) RoundTrip(r *http.Request) (*http.Response, error) {
	life := r.Context()
	if path.Dir(r.URL.Path) != messageStream {
		<-life.Done()
		return nil, life.Err()
	}
	self, other := ends(r)
	p := t.add(life, other)
	r = r.Clone(life)
	r.Header.Set("Connection", "Upgrade")
	r.Header.Set("Upgrade", protocol)
	reply, err := t.Streams.RoundTrip(r)
	if err != nil || reply.StatusCode != http.StatusSwitchingProtocols {
		return reply, err
	}
	conn, ok := reply.Body.(io.ReadWriteCloser)
	if !ok {
		return reply, nil // which etcd refuses
	}
	// etcd sees a stream that brings nothing, and dials again when it ends.
	l, _ := t.attach(p, place(self, other), conn)
	reply.StatusCode, reply.Body = http.StatusOK, silentStream{l}
	return reply, nil
}

// Accept takes a request for a stream over as a link, and reports whether it has. etcd must answer any other.
func (t *Transport) Accept(w http.ResponseWriter, r *http.Request, cluster, self types.ID) bool {
	other, to := ends(r)
	p := t.find(other)
	if p == nil || to != self || r.Header.Get("Upgrade") != protocol || r.Header.Get("X-Etcd-Cluster-ID") != cluster.String() {
		return false
	}
	conn, _, err := http.NewResponseController(w).Hijack() // nothing is buffered, since the peer awaits the reply
	if err != nil {
		return false
	}
	const forGood = 100 * 365 * 24 * time.Hour
	_, err = fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\nX-Server-Version: %s\r\n\r\n", protocol, version.Version)
	if err != nil || conn.SetReadDeadline(time.Now().Add(forGood)) != nil { // followers have nothing to say to each other
		_ = conn.Close() // the peer dials again
		return true
	}
	if _, replaced := t.attach(p, place(other, self), conn); replaced {
		// The peer has given up a link that seemed sound here. It may have moved, so the other is in doubt too.
		t.mu.Lock()
		defer t.mu.Unlock()
		if own := p.links[place(self, other)]; own != nil {
			own.end()
		}
	}
	return true
}

// Knows reports whether Accept would take a link from the member.
func (t *Transport) Knows(id types.ID) bool { return t.find(id) != nil }

// ends are zero if they can't be read, and no member has that ID.
func ends(r *http.Request) (from, to types.ID) {
	from, _ = types.IDFromString(r.Header.Get("X-Server-From"))
	to, _ = types.IDFromString(r.Header.Get("X-Raft-To"))
	return from, to
}

// place is that of a link among a peer's two.
func place(from, to types.ID) int {
	if from < to {
		return 0
	}
	return 1
}

func (t *Transport) find(id types.ID) *peer {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peers[id]; p != nil && p.life.Err() == nil {
		return p
	}
	return nil
}

func (t *Transport) add(life context.Context, id types.ID) *peer {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.peers == nil {
		t.peers = map[types.ID]*peer{}
	}
	maps.DeleteFunc(t.peers, func(_ types.ID, p *peer) bool { return p.life.Err() != nil })
	if t.peers[id] == nil {
		t.peers[id] = &peer{id: id, life: life}
	}
	return t.peers[id]
}

// attach serves a link until it breaks, is replaced, or its peer is removed.
func (t *Transport) attach(p *peer, at int, conn io.ReadWriteCloser) (l *link, replaced bool) {
	l = newLink(p, conn)
	t.mu.Lock()
	defer t.mu.Unlock()
	if old := p.links[at]; old != nil {
		replaced = old.life.Err() == nil
		old.end()
	}
	p.links[at] = l
	go l.write()
	go l.read(p.life, *t.Raft)
	context.AfterFunc(l.life, func() {
		t.detach(p, at, l)
		(*t.Raft).ReportUnreachable(uint64(p.id)) // since messages may be lost
		_ = conn.Close()                          // last, as TLS first writes to a peer that may be dead
	})
	return l, replaced
}

func (t *Transport) detach(p *peer, at int, l *link) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.links[at] == l {
		p.links[at] = nil
	}
}

// silentStream is what etcd reads in place of a stream.
type silentStream struct{ *link }

func (s silentStream) Read([]byte) (int, error) {
	<-s.life.Done()
	return 0, io.EOF
}

func (s silentStream) Close() error {
	s.end()
	return nil
}
