package adopter

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/membershippb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	stats "go.etcd.io/etcd/server/v3/etcdserver/api/v2stats"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
)

// seats are an attempt's places in the old cluster, and those of earlier attempts that it has yet to remove.
// Only the attempt's own goroutine calls its methods.
type seats struct {
	*peerPorts
	tap     *tap
	version string
	files   transport.TLSInfo
	// ports are by URL. A seat of an earlier attempt has none, and does without: etcd's transport works with either side dialling.
	ports map[string]*port
	taken map[fleet.MemberID]*seat
}

type port struct {
	server *http.Server
	seat   atomic.Pointer[seat]
}

// seat is one member, as far as the old cluster can tell.
type seat struct {
	adoption.Held
	// tap is nil for a seat of an earlier attempt, which agrees to everything.
	tap       *tap
	transport *rafthttp.Transport
	handler   http.Handler
	speaks    atomic.Bool
	learns    atomic.Bool
	leader    atomic.Uint64
	peers     map[fleet.MemberID][]string
}

func newSeats(ctx context.Context, r adoption.Record, t *tap, dir string) (*seats, error) {
	ports, err := newPeerPorts(ctx, r)
	if err != nil {
		return nil, err
	}
	s := &seats{peerPorts: ports, tap: t, version: r.Version, ports: map[string]*port{}, taken: map[fleet.MemberID]*seat{}}
	write := func(name, text string) string { // etcd's transport takes its keys only from files
		if text == "" {
			return ""
		}
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		return filepath.Join(dir, name)
	}
	s.files = transport.TLSInfo{TrustedCAFile: write("ca.pem", s.keys.CA), CertFile: write("cert.pem", s.keys.Cert), KeyFile: write("key.pem", s.keys.Key), Logger: zap.NewNop()}
	return s, err
}

// openPort returns the URL of a new seat.
func (s *seats) openPort() (string, error) {
	l, url, err := s.listen()
	if err != nil {
		return "", err
	}
	p, mux := new(port), http.NewServeMux()
	// The old leader takes the lowest version of any member for the cluster's.
	mux.HandleFunc("/version", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(version.Versions{Server: s.version, Cluster: version.Cluster(s.version) + ".0"}) // it asks again
	})
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if seat := p.seat.Load(); seat == nil {
			http.NotFound(w, r)
		} else if r.URL.Path == rafthttp.RaftSnapshotPrefix {
			seat.skipSnapshot(w, r)
		} else {
			seat.handler.ServeHTTP(w, r)
		}
	})
	p.server = &http.Server{Handler: mux, ReadHeaderTimeout: callTimeout, ErrorLog: log.New(io.Discard, "", 0)}
	s.ports[url] = p
	go func() { _ = p.server.Serve(l) }() // until it is closed
	return url, nil
}

// sit answers for the seats of a membership, and for no others.
func (s *seats) sit(m adoption.Membership, own adoption.Attempt) error {
	for id, one := range s.taken {
		if !slices.ContainsFunc(m.Seats, func(h adoption.Held) bool { return h.ID == id }) {
			s.leave(one)
		} else if !slices.Contains(m.Speakers(), id) { // before another begins to
			one.speaks.Store(false)
		}
	}
	for _, held := range m.Seats {
		if s.taken[held.ID] == nil {
			if err := s.take(held, held.Attempt == own); err != nil {
				return err
			}
		}
		s.taken[held.ID].speaks.Store(slices.Contains(m.Speakers(), held.ID))
		s.taken[held.ID].learns.Store(held.Learner)
		s.taken[held.ID].connect(m.Real)
	}
	return nil
}

func (s *seats) take(held adoption.Held, own bool) error {
	urls, err := types.NewURLs([]string{held.URL})
	if err != nil {
		return err
	}
	one, quiet := &seat{Held: held, peers: map[fleet.MemberID][]string{}}, zap.NewNop()
	if own {
		one.tap = s.tap
	}
	one.transport = &rafthttp.Transport{
		Logger: quiet, TLSInfo: s.files, DialTimeout: callTimeout, ID: types.ID(held.ID), URLs: urls, ClusterID: types.ID(s.oldID), Raft: one,
		ServerStats: stats.NewServerStats("", ""), LeaderStats: stats.NewLeaderStats(quiet, ""), ErrorC: make(chan error, 1),
	}
	if err := one.transport.Start(); err != nil {
		return err
	}
	one.handler, s.taken[held.ID] = one.transport.Handler(), one
	if p := s.ports[held.URL]; p != nil {
		p.seat.Store(one)
	}
	return nil
}

func (s *seats) leave(one *seat) {
	one.speaks.Store(false)
	if p := s.ports[one.URL]; p != nil {
		p.seat.Store(nil)
	}
	delete(s.taken, one.ID)
	go one.transport.Stop() // which may wait for a dial
}

func (s *seats) close() {
	for _, one := range s.taken {
		s.leave(one)
	}
	for _, p := range s.ports {
		_ = p.server.Close() // nothing was written
	}
	s.client.CloseIdleConnections()
}

func (s *seat) connect(members []adoption.Member) {
	for id, urls := range s.peers {
		if !slices.ContainsFunc(members, func(m adoption.Member) bool { return m.ID == id && slices.Equal(m.Peers, urls) }) {
			s.transport.RemovePeer(types.ID(id))
			delete(s.peers, id)
		}
	}
	for _, m := range members {
		s.transport.AddPeer(types.ID(m.ID), m.Peers) // unless it has it
		s.peers[m.ID] = m.Peers
	}
}

// publish proposes the seat's name, as a member does when it starts.
func (s *seat) publish(name string) error {
	id, leader := uint64(s.ID), s.leader.Load()
	if leader == raft.None {
		return fmt.Errorf("the old leader has sent nothing to the seat at %s", s.URL)
	}
	data, err := proto.Marshal(&pb.InternalRaftRequest{Header: &pb.RequestHeader{ID: id}, ClusterMemberAttrSet: &membershippb.ClusterMemberAttrSetRequest{
		Member_ID: id, MemberAttributes: &membershippb.Attributes{Name: name},
	}})
	if err == nil {
		s.transport.Send([]*raftpb.Message{{Type: raftpb.MsgProp.Enum(), From: &id, To: &leader, Entries: []*raftpb.Entry{{Data: data}}}})
	}
	return err
}

// Process implements rafthttp.Raft.
func (s *seat) Process(_ context.Context, m *raftpb.Message) error {
	if m.GetTo() != uint64(s.ID) {
		return nil
	}
	if m.GetType() == raftpb.MsgApp || m.GetType() == raftpb.MsgHeartbeat {
		s.leader.Store(m.GetFrom())
	}
	if s.speaks.Load() {
		s.transport.Send(s.tap.replies(m))
	} else if s.learns.Load() {
		s.transport.Send(listOf(echo(m)))
	}
	return nil
}

func (*seat) IsIDRemoved(uint64) bool                    { return false }
func (*seat) ReportUnreachable(uint64)                   {}
func (*seat) ReportSnapshot(uint64, raft.SnapshotStatus) {}

// skipSnapshot takes the message that comes before a snapshot's database, and hangs up. A seat has no use for the rest.
func (s *seat) skipSnapshot(w http.ResponseWriter, r *http.Request) {
	const mostBytes = 64 << 20
	var size int64
	if binary.Read(r.Body, binary.BigEndian, &size) == nil {
		m := new(raftpb.Message)
		if data, err := io.ReadAll(io.LimitReader(r.Body, min(size, mostBytes))); err == nil && proto.Unmarshal(data, m) == nil {
			_ = s.Process(r.Context(), m) // it never fails
		}
	}
	w.Header().Set("Connection", "close")
	w.WriteHeader(http.StatusNoContent)
}
