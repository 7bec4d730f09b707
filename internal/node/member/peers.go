package member

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/pace"
	"requorum/internal/node/peerlink"
	"requorum/internal/wire/pki"
)

const headerTimeout, strangerWait = 10 * time.Second, time.Second

const (
	// betweenCalls keeps a connection from one comparison of copies to the next, which saves a handshake.
	betweenCalls = 3 * compareEvery
	// A stream between peers carries a sign of life three times in streamSilence, beside Raft's own
	// heartbeats. etcd means it as the reader's time-out too, but its dialler ignores that.
	streamSilence = 30 * time.Second
)

// admit returns a TLS configuration that completes a handshake only with this cluster's members, or
// only with its tenant.
func (m *member) admit(role pki.Role) *tls.Config {
	config := m.creds.Server()
	unrevoked := config.VerifyConnection
	config.VerifyConnection = func(s tls.ConnectionState) error {
		id, err := pki.IdentityOf(s.PeerCertificates[0])
		if err == nil && id.As("") != m.holder(role) {
			err = fmt.Errorf("the certificate of %s does not open this port of %s", id, m.Identity.Volume)
		}
		return cmp.Or(err, unrevoked(s))
	}
	return config
}

// linkPeers must be called before the server starts, once its diallers are set.
func (n *node) linkPeers() {
	etcdhooks.StopProbing(n.EtcdServer)
	streams, receiver := etcdhooks.Streams(n.EtcdServer)
	transport := etcdhooks.Transport(n.EtcdServer)
	n.links = &peerlink.Transport{Transporter: *transport, Streams: *streams, Raft: receiver}
	*streams, *transport = n.links, n.links
}

// servePeers answers the cluster's own members, and nobody else.
func (m *member) servePeers(ctx context.Context, l net.Listener) error {
	mux := http.NewServeMux()
	etcds := etcdhttp.NewPeerHandler(m.node.Logger(), m.node.EtcdServer)
	mux.Handle("/", etcds)
	mux.HandleFunc(rafthttp.RaftStreamPrefix+"/", m.streamGet)
	mux.HandleFunc(rafthttp.RaftSnapshotPrefix, m.snapshotPost)
	m.leases.Handle(mux, etcds)
	awaitEntry.Handle(mux, m.holdEntry)
	sendCopy.Handle(mux, m.sendCopy)
	takeCopy.HandleUpload(mux, m.takeCopy)
	seeOff.Handle(mux, m.seeClientsOff)
	m.logins.Handle(mux)
	askOutOfDisk.Handle(mux, m.answerOutOfDisk)
	ping.Handle(mux, m.answerPing)
	challenge.Handle(mux, m.answerChallenge)
	borrowTime.Handle(mux, m.lendTime)
	askSwept.Handle(mux, m.giveSwept)
	askMark.Handle(mux, m.giveMark)
	defragmentPeer.Handle(mux, m.defragmentForPeer)
	server := &http.Server{
		Handler: m.unlessFrozen(mux), ConnState: m.peerConns.track, ReadHeaderTimeout: headerTimeout,
		// Members of other clusters dial an address that was once their peer's ten times a second.
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	return server.Serve(m.creds.Listen(ctx, l, m.admit(pki.Member)))
}

// unlessFrozen makes a frozen member as silent as a dead one (rule 13).
func (m *member) unlessFrozen(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if m.node.port.frozen() {
			turnAway(w, r)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// hasLeft reports whether a peer is still in a generation that this member was carried out of. etcd's answer would
// end that peer, which may yet rejoin or be the next source.
func (n *node) hasLeft(from, to types.ID) bool {
	self := n.identity()
	return fleet.MemberID(to) != self.Member || fleet.MemberID(from).Generation() < self.Carried && n.IsIDRemoved(uint64(from))
}

// turnAway is slow, since etcd would otherwise ask again ten times a second.
func turnAway(w http.ResponseWriter, r *http.Request) {
	pace.Sleep(r.Context(), strangerWait)
	http.Error(w, "this member has left your generation", http.StatusServiceUnavailable)
}

// connections are those that peers have open to this member. The streams to a peer that has no links leave by them.
type connections struct{ open sync.Map }

func (c *connections) track(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		c.open.Store(conn, nil)
	case http.StateIdle:
		_ = conn.SetReadDeadline(time.Now().Add(betweenCalls)) // if it is closed, its read fails too
	case http.StateActive:
		_ = conn.SetReadDeadline(time.Time{}) // as above
	case http.StateClosed, http.StateHijacked:
		c.open.Delete(conn)
	}
}

func (c *connections) closeAll() {
	for conn := range c.open.Range {
		_ = conn.(*tls.Conn).NetConn().Close() // beneath TLS, which would first write to a peer that may be dead
	}
}

// streamGet keeps a peer that this member has yet to learn of waiting. Turned away, it would try
// again in 100 ms, and until then messages would take a path that drops all but 64 of a burst.
func (m *member) streamGet(w http.ResponseWriter, r *http.Request) {
	if from, err := types.IDFromString(r.Header.Get("X-Server-From")); err == nil {
		if to, _ := types.IDFromString(r.Header.Get("X-Raft-To")); m.node.hasLeft(from, to) {
			turnAway(w, r)
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), strangerWait)
		defer cancel()
		// If it stays unknown, etcd says so.
		_ = pace.Poll(ctx, func() (bool, error) { return m.node.links.Knows(from) || m.node.IsIDRemoved(uint64(from)), nil })
	}
	if !m.node.links.Accept(w, r, m.node.Cluster().ID(), types.ID(m.node.id())) {
		m.node.RaftHandler().ServeHTTP(w, r)
	}
}

// snapshotPost counts a snapshot as it arrives, so that a slow copy can be told from a stuck one.
func (m *member) snapshotPost(w http.ResponseWriter, r *http.Request) {
	if m.holdSnapshots() {
		pace.Sleep(r.Context(), strangerWait)
		http.Error(w, "this copy is kept for a person to choose from", http.StatusConflict)
		return
	}
	if from, err := types.IDFromString(r.Header.Get("X-Server-From")); err == nil {
		m.filling.source.Store(uint64(from))
	}
	m.disk.receiving.Store(0)
	body := newArrivingSnapshot(r.Body, datadir.ToSnapDir(m.dataDir()), &m.disk.receiving)
	defer body.end()
	defer m.disk.transfer.end()
	r.Body = m.disk.transfer.of(body)
	m.node.RaftHandler().ServeHTTP(w, r)
}
