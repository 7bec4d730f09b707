package etcdhooks

import (
	"context"
	"net"
	"net/http"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// Dialler makes a connection to a peer.
type Dialler func(ctx context.Context, network, address string) (net.Conn, error)

// DialPeersWith makes every connection that carries Raft's messages with one dialler, and those for snapshots
// with another, since their receiver may wait long for its disk. Only UseBackend may have wrapped the transport.
func DialPeersWith(s *etcdserver.EtcdServer, messages, snapshots Dialler) {
	inner := *Transport(s)
	if wrapped, ok := inner.(installTransport); ok {
		inner = wrapped.Transporter
	}
	t := inner.(*rafthttp.Transport)
	t.RemoveAllPeers() // they began to dial in NewServer
	streams, pipeline := field[http.RoundTripper](t, "streamRt"), field[http.RoundTripper](t, "pipelineRt")
	redial := func(rt http.RoundTripper, dial Dialler) http.RoundTripper {
		clone := rt.(*http.Transport).Clone()
		clone.DialContext = dial
		return clone
	}
	*streams, *pipeline = redial(*streams, messages), byPath{snapshots: redial(*pipeline, snapshots), messages: redial(*pipeline, messages)}
	for _, m := range s.Cluster().Members() {
		if m.ID != t.ID {
			t.AddPeer(m.ID, m.PeerURLs)
		}
	}
}

type byPath struct{ snapshots, messages http.RoundTripper }

func (p byPath) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == rafthttp.RaftSnapshotPrefix {
		return p.snapshots.RoundTrip(r)
	}
	return p.messages.RoundTrip(r)
}
