package etcdhooks

import (
	"net/http"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/raft/v3"
)

// Each of these returns the server's own slot for a part. To wrap the part, store there a value
// that embeds what the slot held.

// Lessor keeps the tenant's leases.
func Lessor(s *etcdserver.EtcdServer) *lease.Lessor { return field[lease.Lessor](s, "lessor") }

// RaftNode is given every proposal, and every message from a peer.
func RaftNode(s *etcdserver.EtcdServer) *raft.Node { return field[raft.Node](s, "r", "Node") }

// Transport is given every message for a peer.
func Transport(s *etcdserver.EtcdServer) *rafthttp.Transporter {
	return field[rafthttp.Transporter](s, "r", "transport")
}

// PeerCalls carries the server's own calls to its peers, such as the lease calls that a follower passes on.
func PeerCalls(s *etcdserver.EtcdServer) *http.RoundTripper {
	return field[http.RoundTripper](s, "peerRt")
}
