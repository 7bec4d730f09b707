package etcdhooks

import (
	"context"
	"net"
	"net/http"

	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// nowhere is reserved for documentation. No machine has it, so a connection from it fails before it sends anything.
const nowhere = "203.0.113.254"

// NewServer is etcdserver.NewServer for a server that hears no peer until Start. etcd's own dials its peers at once,
// and hands Raft what they send, which would pass no hook that is set afterwards.
// It can't join a running cluster, since it could not ask for the members.
func NewServer(c config.ServerConfig) (*etcdserver.EtcdServer, error) {
	tls := c.PeerTLSInfo
	calls, err := rafthttp.NewRoundTripper(tls, c.PeerDialTimeout())
	if err != nil {
		return nil, err
	}
	c.PeerTLSInfo.LocalAddr = nowhere
	s, err := etcdserver.NewServer(c)
	if err != nil {
		return nil, err
	}
	t := (*Transport(s)).(*rafthttp.Transport)
	t.RemoveAllPeers()
	t.TLSInfo, *PeerCalls(s) = tls, calls
	return s, t.Start() // which makes its diallers again
}

// Start lets a server from NewServer hear its peers, and starts it. Every hook must be in place.
func Start(s *etcdserver.EtcdServer) {
	addPeers(s)
	s.Start()
}

func addPeers(s *etcdserver.EtcdServer) {
	for _, m := range s.Cluster().Members() {
		if m.ID != s.MemberID() {
			(*Transport(s)).AddPeer(m.ID, m.PeerURLs)
		}
	}
}

// Dialler makes a connection to a peer.
type Dialler func(ctx context.Context, network, address string) (net.Conn, error)

// DialPeersWith makes every connection that carries Raft's messages with one dialler, and those for snapshots
// with another, since their receiver may wait long for its disk. Only UseBackend may have wrapped the transport.
// Call it before Start.
func DialPeersWith(s *etcdserver.EtcdServer, messages, snapshots Dialler) {
	t := stockTransport(s)
	streams, pipeline := field[http.RoundTripper](t, "streamRt"), field[http.RoundTripper](t, "pipelineRt")
	redial := func(rt http.RoundTripper, dial Dialler) http.RoundTripper {
		clone := rt.(*http.Transport).Clone()
		clone.DialContext = dial
		return clone
	}
	*streams, *pipeline = redial(*streams, messages), byPath{snapshots: redial(*pipeline, snapshots), messages: redial(*pipeline, messages)}
}

// SecurePeers hands a function each transport that carries Raft's messages or snapshots. Call it right after DialPeersWith.
func SecurePeers(s *etcdserver.EtcdServer, secure func(*http.Transport)) {
	t := stockTransport(s)
	pipeline := (*field[http.RoundTripper](t, "pipelineRt")).(byPath)
	for _, rt := range []http.RoundTripper{*field[http.RoundTripper](t, "streamRt"), pipeline.messages, pipeline.snapshots} {
		secure(rt.(*http.Transport))
	}
}

// SecurePeerCalls hands it the transport of PeerCalls, which nothing may have wrapped.
func SecurePeerCalls(s *etcdserver.EtcdServer, secure func(*http.Transport)) {
	secure((*PeerCalls(s)).(*http.Transport))
}

func stockTransport(s *etcdserver.EtcdServer) *rafthttp.Transport {
	inner := *Transport(s)
	if wrapped, ok := inner.(installTransport); ok {
		inner = wrapped.Transporter
	}
	return inner.(*rafthttp.Transport)
}

type byPath struct{ snapshots, messages http.RoundTripper }

func (p byPath) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == rafthttp.RaftSnapshotPrefix {
		return p.snapshots.RoundTrip(r)
	}
	return p.messages.RoundTrip(r)
}
