package member

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/lease/leasehttp"
	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/pace"
)

// Only the leader times leases, so a follower passes its clients' calls about them on.

// forwardedBytes is more than any such call has.
const forwardedBytes = 1 << 10

// earlyHeader marks an early renewal, whose answer waits for no log. A leader of the first release ignores it.
const earlyHeader = "Requorum-Early"

// followLeader must be called before the server starts.
func (n *node) followLeader() {
	slot := etcdhooks.PeerCalls(n.EtcdServer)
	*slot = toLeader{*slot, n.LeaderChangedNotify, func(host string) bool {
		leader := n.Cluster().Member(n.Leader())
		return leader != nil && !slices.Contains(leader.PeerURLs, "https://"+host)
	}}
}

// toLeader gives up a lease call when another member has come to lead, and etcd then sends it there.
// It would wait 7 s for a leader that is silent, while the next one lets the lease run out.
type toLeader struct {
	http.RoundTripper
	elected func() <-chan struct{}
	deposed func(host string) bool
}

func (t toLeader) RoundTrip(r *http.Request) (*http.Response, error) {
	if !strings.HasPrefix(r.URL.Path, leasehttp.LeasePrefix) {
		return t.RoundTripper.RoundTrip(r)
	}
	ctx, cancel := context.WithCancel(r.Context()) // which etcd ends once it has read the reply
	go func() {
		defer cancel()
		for elected := t.elected(); ctx.Err() == nil && !t.deposed(r.URL.Host); elected = t.elected() {
			select {
			case <-elected:
			case <-ctx.Done():
			}
		}
	}()
	call := r.Clone(ctx)
	if ctx.Value(onlyExtend{}) != nil {
		call.Header.Set(earlyHeader, "true")
	}
	return t.RoundTripper.RoundTrip(call)
}

// forwardedRenewal takes effect at once. Its answer waits for the leader's backlog, however long that is:
// etcd would give up after 1 s, each time, and never renew the lease.
func (m *member) forwardedRenewal(w http.ResponseWriter, r *http.Request) {
	var renewal pb.LeaseKeepAliveRequest
	body, err := io.ReadAll(io.LimitReader(r.Body, forwardedBytes))
	var early pb.LeaseKeepAliveResponse
	if err == nil && proto.Unmarshal(body, &renewal) == nil {
		early.ID, early.TTL = renewal.ID, m.lessor.prolong(lease.LeaseID(renewal.ID))
	}
	if r.Header.Get(earlyHeader) != "" { // so that few connections serve many
		if !m.node.leads() {
			http.Error(w, lease.ErrNotPrimary.Error(), http.StatusBadRequest)
			return
		}
		reply, _ := proto.Marshal(&early) // it has no field that can fail
		_, _ = w.Write(reply)             // its sender may have gone
		return
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	if err := m.awaitPromised(r.Context()); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	leasehttp.NewHandler(m.lessor, func() <-chan struct{} { return m.node.ApplyWait(0) }).ServeHTTP(w, r)
}

// awaitPromised returns when a leader has applied all that any member may have told a client of. It asks Raft, since
// etcd hears of a commit only as it is handed the entries, a megabyte for each sync, and the followers hear of it at once.
// Only a leader that has applied an entry of its own term knows how far that is. Any other member could call a live lease gone.
func (m *member) awaitPromised(ctx context.Context) error {
	if err := m.node.awaitOffered(ctx); err != nil {
		return err
	}
	var status raft.Status
	if err := pace.Poll(ctx, func() (bool, error) {
		status = raftStatus()
		if status.RaftState != raft.StateLeader {
			return false, lease.ErrNotPrimary
		}
		return m.lessor.leadsIn() == fleet.Term(status.GetTerm()), nil
	}); err != nil {
		return err
	}
	return m.node.awaitApplied(ctx, fleet.Index(status.GetCommit()))
}

// forwardedTimeLeft is the leader's part of trueTimeLeft.
func (m *member) forwardedTimeLeft(etcds http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := cmp.Or(m.awaitPromised(r.Context()), m.awaitSettled(r.Context())); err != nil {
			http.Error(w, err.Error(), http.StatusRequestTimeout)
			return
		}
		etcds.ServeHTTP(w, r)
	}
}
