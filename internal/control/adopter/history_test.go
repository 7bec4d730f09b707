package adopter

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// idle is an old cluster with the ID 1, whose first member leads.
type idle struct {
	pb.UnimplementedClusterServer
	pb.UnimplementedMaintenanceServer
	adoption.Reach
	names []string
}

func (i idle) MemberList(context.Context, *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	reply := new(pb.MemberListResponse)
	for n, name := range i.names {
		reply.Members = append(reply.Members, &pb.Member{ID: uint64(n + 1), Name: name, PeerURLs: []string{"http://127.0.0.1:1"}})
	}
	return reply, nil
}

func (i idle) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Header: &pb.ResponseHeader{MemberId: 1, Revision: int64(i.Revision)}, Leader: 1, RaftIndex: uint64(i.Index), RaftAppliedIndex: uint64(i.Index)}, nil
}

func (idle) Alarm(context.Context, *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	return new(pb.AlarmResponse), nil
}

func (i idle) serve(t *testing.T) adoption.Source {
	l, server := listen(t), grpc.NewServer()
	pb.RegisterWatchServer(server, stock{id: 1})
	pb.RegisterClusterServer(server, i)
	pb.RegisterMaintenanceServer(server, i)
	go func() { _ = server.Serve(l) }()
	t.Cleanup(server.Stop)
	return adoption.Source{Endpoints: []string{fmt.Sprint("http://", l.Addr())}}
}

// patiently repeats a check, since a stand-in that is slow counts as silent.
func patiently(t *testing.T, check func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, 2*adoption.Patience, reviewEvery)
}

func TestAStartIsARepeatOnlyWhileTheOldClusterIsFenced(t *testing.T) {
	for want, names := range map[fleet.Reason][]string{fleet.Mismatch: {"old", adoption.SeatPrefix + "1-uid"}, fleet.Invalid: {"old"}} {
		source := idle{names: names}.serve(t)
		s := startShop(t, adoption.Record{Stage: adoption.Adopted, Source: source, OldID: 1}, api.CopyState{})
		patiently(t, func(c *assert.CollectT) {
			_, err := s.start(t.Context(), api.AdoptRequest{Spec: fleet.Spec{Name: "shop"}, Source: source})
			require.Equal(c, want, fleet.ReasonOf(err))
		})
	}
}

func TestAStartWhoseAddressWasForgottenIsToldThatItMayBeARepeat(t *testing.T) {
	s := startShop(t, adoption.Record{Stage: adoption.Adopted, Source: adoption.Source{Endpoints: []string{forgottenSource}}}, api.CopyState{})
	_, err := s.start(t.Context(), api.AdoptRequest{Spec: fleet.Spec{Name: "shop"}, Source: idle{names: []string{"old", adoption.SeatPrefix + "1-lost"}}.serve(t)})
	require.Equal(t, fleet.NotFound, fleet.ReasonOf(err), err)
}

func TestAPortThatWantsKeysMayBeAnotherEtcds(t *testing.T) {
	l := listen(t)
	defer l.Close()
	source := adoption.Source{Endpoints: []string{fmt.Sprint("https://", l.Addr())}}
	patiently(t, func(c *assert.CollectT) { require.True(c, mayTakeWrites(t.Context(), source, 0)) })
	source.User = "root"
	require.False(t, mayTakeWrites(t.Context(), source, 0), "with credentials, no etcd has answered")
}

// followerOf has revision 50 at entry 100.
func followerOf(t *testing.T, old adoption.Reach) shop {
	r := adoption.Record{Stage: adoption.Following, Source: idle{Reach: old, names: []string{"old"}}.serve(t), OldID: 1}
	return startShop(t, r, api.CopyState{Copy: &adoption.Copy{At: fleet.Position{Term: 2, Index: 100}}, Revision: 50})
}

var otherHistories = map[string]adoption.Reach{
	"restored":                   {Index: 25, Revision: 70},
	"restored, and past it":      {Index: 705, Revision: 750},
	"restored from before":       {Index: 120, Revision: 40},
	"it took what the copy left": {Index: 100, Revision: 51},
}

func TestOnlyACopyOfThePresentHistoryGivesABackup(t *testing.T) {
	s := followerOf(t, adoption.Reach{Index: 100, Revision: 50})
	patiently(t, func(c *assert.CollectT) { require.NoError(c, s.AwaitCurrent(t.Context(), "shop")) })
	for name, old := range otherHistories {
		s := followerOf(t, old)
		patiently(t, func(c *assert.CollectT) {
			require.ErrorContains(c, s.AwaitCurrent(t.Context(), "shop"), "one of them has been restored", name)
		})
	}
}

func TestAnAdoptionEndsIfTheOldClusterHasAnotherHistory(t *testing.T) {
	follows := func(old adoption.Reach, want bool, name string) {
		a := followerOf(t, old).attempt()
		a.old = newOldCluster(a.claimed.Source, 1)
		defer a.old.close()
		patiently(t, func(c *assert.CollectT) {
			err := a.take(t.Context(), t.Context(), a.claimed, adoption.Membership{}, adoption.Step{Action: adoption.Follow})
			require.Equal(c, want, a.checked != nil, name)
			require.Equal(c, !want, errors.As(err, new(fatal)), name)
		})
	}
	follows(adoption.Reach{Index: 130, Revision: 80}, true, "only ahead")
	for name, old := range otherHistories {
		follows(old, false, name)
	}
}

func TestACopyIsNotRestoredInPlace(t *testing.T) {
	for _, stage := range []adoption.Stage{adoption.Following, adoption.Aborted} {
		s := startShop(t, adoption.Record{Stage: stage}, api.CopyState{Copy: new(adoption.Copy)})
		s.bed.Server.NoteCutover, s.bed.Server.RefuseCopy = s.RecallCutover, s.RefuseCopy
		req := message.RestoreRequest{Latest: true, Reason: "a bad release"}
		req.Cluster, req.UID = "shop", "uid-shop"
		_, err := api.Restore.Call(t.Context(), rpc.NewClient(s.bed.Credentials(pki.Admin, "vera"), pki.Operator), s.bed.Address, req)
		require.ErrorContains(t, err, "has not been cut over")
	}
	s := startShop(t, adoption.Record{Stage: adoption.Adopted}, api.CopyState{})
	require.NoError(t, s.RefuseCopy(s.cluster("shop")))
}

func TestAnAdoptionEndsIfItsCopyComesToDifferWhileItFollows(t *testing.T) {
	for old, differs := range map[adoption.Reach]bool{{Index: 100, Revision: 50}: false, {Index: 100, Revision: 51}: true} {
		a := followerOf(t, old).attempt()
		a.old, a.checked = newOldCluster(a.claimed.Source, 1), new(fleet.Revision)
		defer a.old.close()
		follow := func() error {
			return a.take(t.Context(), t.Context(), a.claimed, adoption.Membership{}, adoption.Step{Action: adoption.Follow})
		}
		require.NoError(t, follow(), "a cutover that comes soon names the key")
		a.levelAt = a.levelAt.Add(-levelEvery)
		patiently(t, func(c *assert.CollectT) {
			require.Equal(c, differs, errors.As(follow(), new(fatal)))
			require.Equal(c, differs, time.Since(a.levelAt) >= levelEvery)
		})
	}
}
