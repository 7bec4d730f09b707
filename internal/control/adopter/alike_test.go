package adopter

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
	"requorum/internal/wire/api"
)

// alike answers with the ID of another cluster, and its own peer.
type alike struct{ proxy }

func (alike) MemberList(context.Context, *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	return &pb.MemberListResponse{Members: []*pb.Member{{PeerURLs: []string{"http://elsewhere.invalid:2380"}}}}, nil
}

func TestTheURLsOfTwoClustersWithOneIDAreRefused(t *testing.T) {
	t.Parallel()
	old, server, l := startLone(t), grpc.NewServer(), listen(t)
	pb.RegisterClusterServer(server, alike{})
	pb.RegisterWatchServer(server, proxy{cluster: old.record.OldID})
	go func() { _ = server.Serve(l) }() // until it is stopped
	defer server.Stop()
	patiently(t, func(c *assert.CollectT) { // one that is slow counts as silent
		_, err := identify(t.Context(), adoption.Source{Endpoints: []string{old.record.Source.Endpoints[0], "http://" + l.Addr().String()}})
		require.ErrorContains(c, err, "no peer in common")
	})
}

func TestAnAdoptionCallsNoOtherClusterWithItsOldClustersID(t *testing.T) {
	t.Parallel()
	other := startLone(t)
	r := other.record
	r.Stage, r.OldPeers = adoption.Following, []string{"http://elsewhere.invalid:2380"}
	s := startShop(t, r, api.CopyState{Copy: new(adoption.Copy)})
	r = s.cached("shop").Record
	patiently(t, func(c *assert.CollectT) {
		_, err := s.start(t.Context(), api.AdoptRequest{Spec: r.Spec, Source: r.Source})
		require.ErrorContains(c, err, "already being adopted")
	})
	old := s.oldClusterOf(r)
	defer old.close()
	_, err := old.members(t.Context())
	require.Error(t, err)

	// It is the old cluster after all, if it lists a seat.
	_, err = s.update(t.Context(), "shop", fleet.Event{}, func(r *adoption.Record) error { r.Reserve(other.record.OldPeers[0]); return nil })
	require.NoError(t, err)
	patiently(t, func(c *assert.CollectT) {
		_, err := old.members(t.Context())
		require.NoError(c, err)
	})
}

func TestAnOldClusterIsCalledThoughItHasOnlyNewPeerURLsAndNoSeat(t *testing.T) {
	t.Parallel()
	moved := startLone(t)
	r := moved.record
	r.Stage = adoption.Following
	s := startShop(t, r, api.CopyState{Copy: new(adoption.Copy)})
	call := func() error { // on a new connection, as after a restart
		old := s.oldClusterOf(s.cached("shop").Record)
		defer old.close()
		client, err := old.any()
		if err == nil { // the client's own call would wait, and not say why
			_, err = pb.NewClusterClient(client.ActiveConnection()).MemberList(t.Context(), &pb.MemberListRequest{}, grpc.WaitForReady(false))
		}
		return err
	}
	patiently(t, func(c *assert.CollectT) { require.NoError(c, call()) })

	member := moved.Server.Cluster().Members()[0]
	member.PeerURLs = []string{"http://elsewhere.invalid:2380"}
	patiently(t, func(c *assert.CollectT) {
		_, err := moved.Server.UpdateMember(t.Context(), *member)
		require.NoError(c, err)
	})
	bug := known.Bug{Name: "an-old-cluster-with-new-peer-urls-is-a-stranger", Symptom: "has only its ID in common"}
	err := call()
	for end := time.Now().Add(adoption.Patience); err != nil && !strings.Contains(err.Error(), bug.Symptom) && time.Now().Before(end); { // a slow try says nothing
		err = call()
	}
	bug.Always(t, err)
}

func TestMembersAreToldTheOldClustersPeers(t *testing.T) {
	t.Parallel()
	r := adoption.Record{Stage: adoption.Following, Version: "3.7.0", OldID: 7, OldPeers: []string{"first"}}
	s := startShop(t, r, api.CopyState{Copy: new(adoption.Copy)})
	var last atomic.Pointer[api.RelayRequest]
	api.RelayTo.Handle(s.members, func(_ context.Context, req api.RelayRequest) (none api.RelayReply, _ error) {
		last.Store(&req)
		return none, nil
	})
	a := s.attempt()
	tells := func(want ...string) {
		require.Eventually(t, func() bool { // a member that is slow is told the next time
			a.point(t.Context(), 0)
			told := last.Load()
			return told != nil && told.OldID == 7 && slices.Equal(told.OldPeers, want)
		}, adoption.Patience, reviewEvery)
	}
	tells("first")
	require.NoError(t, a.note(t.Context(), func(r *adoption.Record) {
		r.OldPeers = []string{"moved"}
		r.Reserve("seat")
	}))
	tells("moved", "seat")
}
