package member

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"requorum/internal/fleet"
	"requorum/internal/pki"
)

const headerTimeout, strangerWait = 10 * time.Second, time.Second

const (
	probeHold = 2 * time.Minute
	// A stream between peers carries a sign of life three times in streamSilence, beside Raft's own
	// heartbeats. etcd means it as the reader's time-out too, but its dialler ignores that.
	streamSilence = 30 * time.Second
)

// peerRef names the member that a call between members is for.
type peerRef struct {
	UID    fleet.ClusterUID `json:"uid"`
	Member fleet.MemberID   `json:"member"`
}

func (m *member) expectPeer(ref peerRef) error {
	return m.expect(fleet.Identity{UID: ref.UID, Volume: m.Identity.Volume, Member: ref.Member})
}

func peerAddress(p fleet.Peer) string { return strings.TrimPrefix(p.URLs[0], "https://") }

// admit returns a TLS configuration that completes a handshake only with this cluster's members, or
// only with its tenant.
func (m *member) admit(role pki.Role) *tls.Config {
	config := m.creds.Server()
	config.VerifyConnection = func(s tls.ConnectionState) error {
		id, err := pki.IdentityOf(s.PeerCertificates[0])
		if err == nil && id != m.holder(role) {
			err = fmt.Errorf("the certificate of %s does not open this port of %s", id, m.Identity.Volume)
		}
		return err
	}
	return config
}

// servePeers answers the cluster's own members, and nobody else.
func (m *member) servePeers(l net.Listener) error {
	mux := http.NewServeMux()
	mux.Handle("/", etcdhttp.NewPeerHandler(m.node.Logger(), m.node.EtcdServer))
	mux.HandleFunc(rafthttp.RaftStreamPrefix+"/", m.streamGet)
	mux.HandleFunc(rafthttp.RaftSnapshotPrefix, m.snapshotPost)
	mux.HandleFunc(rafthttp.ProbingPrefix, m.probeGet)
	awaitEntry.Handle(mux, m.holdEntry)
	succeed.Handle(mux, m.campaign)
	challenge.Handle(mux, m.answerChallenge)
	server := &http.Server{
		Handler: mux, TLSConfig: m.admit(pki.Member), ReadHeaderTimeout: headerTimeout,
		// Members of other clusters dial an address that was once their peer's ten times a second.
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	return server.ServeTLS(l, "", "")
}

// streamGet keeps a peer that this member has yet to learn of waiting. Turned away, it would try
// again in 100 ms, and until then messages would take a path that drops all but 64 of a burst.
func (m *member) streamGet(w http.ResponseWriter, r *http.Request) {
	if from, err := types.IDFromString(r.Header.Get("X-Server-From")); err == nil {
		ctx, cancel := context.WithTimeout(r.Context(), strangerWait)
		defer cancel()
		// If it stays unknown, etcd says so.
		_ = poll(ctx, func() (bool, error) { return m.node.IsMemberExist(from) || m.node.IsIDRemoved(uint64(from)), nil })
	}
	m.node.RaftHandler().ServeHTTP(w, r)
}

// probeGet answers late, so that the next probe comes late too. etcd would make a new TLS connection
// to each peer every 4 s, only to time the round trip for a metric.
func (m *member) probeGet(w http.ResponseWriter, r *http.Request) {
	time.Sleep(probeHold)
	m.node.RaftHandler().ServeHTTP(w, r)
}

// snapshotPost counts a snapshot as it arrives, so that a slow copy can be told from a stuck one.
func (m *member) snapshotPost(w http.ResponseWriter, r *http.Request) {
	m.disk.receiving.Store(0)
	r.Body = countedBody{r.Body, &m.disk.receiving, func() error { return m.keepFormer(r.Context()) }}
	m.node.RaftHandler().ServeHTTP(w, r)
	if m.node.AppliedIndex() == 0 {
		hurry(m.disk.receiving.Load()) // an empty learner's real boot begins now
	}
}

type countedBody struct {
	io.ReadCloser
	count *atomic.Int64
	// ended is called when all has come. If it fails, so does the snapshot.
	ended func() error
}

func (b countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if errors.Is(err, io.EOF) {
		err = cmp.Or(b.ended(), err)
	}
	if b.count.Add(int64(n)); err != nil && !errors.Is(err, io.EOF) {
		b.count.Store(0)
	}
	return n, err
}
