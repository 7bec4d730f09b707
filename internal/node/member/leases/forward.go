package leases

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/lease/leasehttp"
	"google.golang.org/protobuf/proto"

	"requorum/internal/node/etcdhooks"
)

// Only the leader times leases, so a follower passes its clients' calls about them on.

// forwardedBytes is more than any such call has.
const forwardedBytes = 1 << 10

// EarlyHeader marks an early renewal, whose answer waits for no log.
const EarlyHeader = "Requorum-Early"

// followLeader has etcd pass calls about leases on through toLeader.
func followLeader(n *etcdserver.EtcdServer, shared http.RoundTripper) {
	slot := etcdhooks.PeerCalls(n)
	*slot = toLeader{*slot, shared, n.LeaderChangedNotify, func(host string) bool {
		leader := n.Cluster().Member(n.Leader())
		return leader != nil && !slices.Contains(leader.PeerURLs, "https://"+host)
	}}
}

// toLeader gives up a lease call when another member has come to lead, and etcd then sends it there.
// It would wait 7 s for a leader that is silent, while the next one lets the lease run out.
type toLeader struct {
	http.RoundTripper
	// shared carries many lease calls on one connection. etcd's own transport dials again for each that is under way.
	shared  http.RoundTripper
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
		call.Header.Set(EarlyHeader, "true")
	}
	return t.shared.RoundTrip(call)
}

// forwardedRenewal takes effect at once. Its answer waits for the leader's backlog, however long that is:
// etcd would give up after 1 s, each time, and never renew the lease.
func (ls *Leases) forwardedRenewal(w http.ResponseWriter, r *http.Request) {
	var renewal pb.LeaseKeepAliveRequest
	body, err := io.ReadAll(io.LimitReader(r.Body, forwardedBytes))
	var early pb.LeaseKeepAliveResponse
	if err == nil && proto.Unmarshal(body, &renewal) == nil {
		early.ID, early.TTL = renewal.ID, ls.lessor.prolong(lease.LeaseID(renewal.ID))
	}
	if r.Header.Get(EarlyHeader) != "" { // so that few connections serve many
		if !ls.leads() {
			http.Error(w, lease.ErrNotPrimary.Error(), http.StatusBadRequest)
			return
		}
		reply, _ := proto.Marshal(&early) // it has no field that can fail
		_, _ = w.Write(reply)             // its sender may have gone
		return
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	if err := ls.member.AwaitPromised(r.Context()); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	leasehttp.NewHandler(ls.lessor, func() <-chan struct{} { return ls.etcd.ApplyWait(0) }).ServeHTTP(w, r)
}

// forwardedTimeLeft is the leader's part of trueTimeLeft.
func (ls *Leases) forwardedTimeLeft(etcds http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := cmp.Or(ls.member.AwaitPromised(r.Context()), ls.awaitSettled(r.Context())); err != nil {
			http.Error(w, err.Error(), http.StatusRequestTimeout)
			return
		}
		etcds.ServeHTTP(w, r)
	}
}
