package adopter

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"requorum/internal/control/admin"
	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/etcddb"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// shop is an adopter with a real ledger, and a stand-in for the members of one copy.
type shop struct {
	*Adopter
	bed  *admintest.Bed
	word *atomic.Pointer[api.CopyWord]
	// members is for more of their calls.
	members *http.ServeMux
	// states are taken up one at a time, at each call that feeds or asks the copy.
	states chan api.CopyState
}

func listen(t *testing.T) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return l
}

// startShop puts no adoption on record if the stage is empty.
func startShop(t *testing.T, r adoption.Record, state api.CopyState) shop {
	bed, l, mux := admintest.Start(t), listen(t), http.NewServeMux()
	var mu sync.Mutex
	states := make(chan api.CopyState, 3)
	api.FeedCopy.Handle(mux, func(_ context.Context, req api.FeedCopyRequest) (api.CopyState, error) {
		mu.Lock()
		defer mu.Unlock()
		if len(states) > 0 {
			state = <-states
		}
		for _, data := range req.Requests {
			mark, _ := etcddb.MarkOf(requestIn(data))
			if state.Copy = (&adoption.Copy{Link: mark.Link}); mark.Opens {
				state.Copy = nil
			}
			state.Checkpointed = state.Checkpointed[len(requestIn(data).GetLeaseCheckpoint().GetCheckpoints()):]
		}
		return state, nil
	})
	word := new(atomic.Pointer[api.CopyWord])
	word.Store(&api.CopyWord{Follows: state.Copy != nil, Opened: state.Copy == nil})
	api.AskCopy.Handle(mux, func(context.Context, fleet.Identity) (api.CopyWord, error) { return *word.Load(), nil })
	look := admintest.Healthy("shop", "z0r0m0", "z1r0m0", "z2r0m0")
	creds := bed.Credentials(pki.Member, pki.MemberOf("shop", look.Record.UID).Name)
	go func() { _ = rpc.Serve(t.Context(), l, creds, mux) }()
	for i := range look.Record.Members {
		look.Record.Members[i].Address.Control = l.Addr().String()
	}
	look.Record.Spec.Seed = new(fleet.Backup)
	bed.Add(look)
	deps := admin.Deps{Store: bed.Store, Authority: bed.Authority, Backups: bed.Backups, Members: rpc.NewClient(bed.Credentials(pki.Operator, "op0"), pki.Member)}
	s := shop{&Adopter{Server: &admin.Server{Deps: deps}}, bed, word, mux, states}
	s.Mount(bed.Mux)
	if r.Stage != "" {
		r.UID, r.Spec = look.Record.UID, look.Record.Spec
		_, err := s.update(t.Context(), "shop", fleet.Event{}, func(was *adoption.Record) error { *was = r; return nil })
		require.NoError(t, err)
	}
	return s
}

func (s shop) attempt() *attempt {
	return &attempt{Adopter: s.Adopter, name: "shop", claimed: s.cached("shop").Record}
}

func TestACopyThatHasOpenedIsNotDiscarded(t *testing.T) {
	s := startShop(t, adoption.Record{Stage: adoption.Aborted, Version: "3.7.0"}, api.CopyState{})
	require.NoError(t, s.attempt().discard(t.Context()))
	require.False(t, s.bed.Record("shop").Deleting)
	require.Equal(t, adoption.Opening, s.cached("shop").Stage)
}

func TestACopyOpensWithNoCheckpoint(t *testing.T) {
	a := startShop(t, adoption.Record{Stage: adoption.Opening}, api.CopyState{Copy: new(adoption.Copy), Checkpointed: []int64{7}}).attempt()
	require.NoError(t, a.open(t.Context()))
	require.Nil(t, a.copy.state.Load().Copy)
	require.Empty(t, a.copy.state.Load().Checkpointed)
}

func TestACutoverThatTheLedgerLostIsPutBackOnRecord(t *testing.T) {
	s := startShop(t, adoption.Record{}, api.CopyState{})
	c := s.cluster("shop")
	require.True(t, s.mayBeForgotten(c))
	require.NoError(t, s.remember(t.Context(), c, true))
	require.True(t, s.cached("shop").Idle(c))
	c.History++
	require.False(t, s.cached("shop").Idle(c), "a restore may have brought the note back")
}

func TestACopyThatIsNotFedGivesNoBackup(t *testing.T) {
	for _, stage := range []adoption.Stage{"", adoption.Aborted} {
		s := startShop(t, adoption.Record{Stage: stage}, api.CopyState{Copy: new(adoption.Copy)})
		require.Equal(t, fleet.Behind, fleet.ReasonOf(s.AwaitCurrent(t.Context(), "shop")), stage)
	}
}

func TestAViewerIsNotShownWhatDiffers(t *testing.T) {
	s := startShop(t, adoption.Record{Stage: adoption.Aborted, Cause: fleet.Refuse(fleet.Diverged, "the key alice differs")}, api.CopyState{})
	for role, check := range map[pki.Role]require.ComparisonAssertionFunc{pki.Admin: require.Contains, pki.Viewer: require.NotContains} {
		all, err := api.ListAdoptions.Call(t.Context(), rpc.NewClient(s.bed.Credentials(role, "vera"), pki.Operator), s.bed.Address, nil)
		require.NoError(t, err)
		check(t, all[0].Cause.Detail, "alice")
	}
}

func TestTheLogDoesNotSayWhatDiffers(t *testing.T) {
	s := startShop(t, adoption.Record{Stage: adoption.Following}, api.CopyState{})
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer file.Close()
	defer slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, nil)))
	slog.SetDefault(slog.New(slog.NewTextHandler(file, nil)))
	require.NoError(t, s.attempt().giveUpIf(t.Context(), differ("the key alice", "one", "another")))
	logged, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.Contains(t, string(logged), "giving up")
	require.NotContains(t, string(logged), "alice")
	require.Contains(t, s.cached("shop").Cause.Detail, "alice")
}

func TestTheLedgerIsNotGivenThePassword(t *testing.T) {
	s := startShop(t, adoption.Record{Stage: adoption.Copying, Source: adoption.Source{Password: "hunter22"}}, api.CopyState{})
	stored := func() string {
		r, err := s.update(t.Context(), "shop", fleet.Event{}, func(*adoption.Record) error { return nil })
		require.NoError(t, err)
		require.Equal(t, "hunter22", r.Source.Password)
		require.Equal(t, "hunter22", s.cached("shop").Source.Password)
		all, err := s.Store.Adoptions(t.Context(), 0)
		require.NoError(t, err)
		return all[0].Source.Password
	}
	require.NotContains(t, stored(), "hunter22")

	_, err := s.Store.UpdateAdoption(t.Context(), "shop", fleet.Event{}, func(r *adoption.Record) error { r.Source.Password = "hunter22"; return nil })
	require.NoError(t, err)
	require.Equal(t, "hunter22", stored(), "an earlier release stored it, and may still need it")
}

func TestEveryOperatorKnowsOfACopyWhoseAdoptionWasLost(t *testing.T) {
	s := startShop(t, adoption.Record{}, api.CopyState{Copy: new(adoption.Copy)})
	require.NoError(t, s.remember(t.Context(), s.cluster("shop"), false))
	require.True(t, s.Forgotten(s.cluster("shop")))
}

func TestARefusedURLsPasswordIsNotRepeated(t *testing.T) {
	require.NotContains(t, checkSource(adoption.Source{Endpoints: []string{"http://root:secret@192.0.2.1:2379"}}).Error(), "secret")
}

// stock is an old member with an election time-out of 5 s.
type stock struct {
	pb.UnimplementedWatchServer
	pb.UnimplementedLeaseServer
	id uint64
}

func (s stock) Watch(stream pb.Watch_WatchServer) error {
	return stream.Send(&pb.WatchResponse{Header: &pb.ResponseHeader{ClusterId: s.id}})
}

func (stock) LeaseGrant(_ context.Context, r *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	return &pb.LeaseGrantResponse{TTL: max(r.TTL, 8)}, nil
}

func (s stock) serve(t *testing.T) string {
	l, server := listen(t), grpc.NewServer()
	pb.RegisterWatchServer(server, s)
	pb.RegisterLeaseServer(server, s)
	go func() { _ = server.Serve(l) }()
	t.Cleanup(server.Stop)
	return fmt.Sprint("http://", l.Addr())
}

func TestTheURLsOfTwoClustersAreRefused(t *testing.T) {
	source := adoption.Source{Endpoints: []string{stock{id: 1}.serve(t), stock{id: 2}.serve(t)}}
	s := startShop(t, adoption.Record{}, api.CopyState{})
	require.Eventually(t, func() bool { // one that is slow counts as silent
		_, err := s.start(t.Context(), api.AdoptRequest{Spec: fleet.Spec{Name: "other"}, Source: source})
		return fleet.ReasonOf(err) == fleet.Mismatch
	}, 2*adoption.Patience, reviewEvery)
}

func TestACopyIsFedTheTTLThatTheOldClusterGranted(t *testing.T) {
	at := fleet.Position{Term: 1, Index: 1}
	a := &attempt{old: newOldCluster(adoption.Source{Endpoints: []string{stock{id: 1}.serve(t)}}, 1), tap: newTap(func() bool { return true })}
	defer a.old.close()
	grant, err := proto.Marshal(&pb.InternalRaftRequest{LeaseGrant: &pb.LeaseGrantRequest{ID: 1, TTL: 5}})
	require.NoError(t, err)
	a.tap.begin(at)
	a.tap.step(adoption.Append{Term: 1, After: &at, Commit: 2, Entries: []adoption.Entry{{Position: fleet.Position{Term: 1, Index: 2}, Data: grant}}}, new(raftpb.Message))
	var b batch
	require.Eventually(t, func() bool { return a.gather(t.Context(), &b, adoption.Copy{At: at}) == nil }, 2*adoption.Patience, reviewEvery)
	require.EqualValues(t, 8, requestIn(b.requests[0]).LeaseGrant.TTL)
}

// The stand-in for the fleet refuses each of these in the end. The members must have been asked by then.
func TestALostCutoverIsOnRecordBeforeItsClusterGoesBackInTime(t *testing.T) {
	const reason = "a bad release"
	orders := map[string]func(context.Context, *http.Client, string) (any, error){
		"restore": func(ctx context.Context, c *http.Client, at string) (any, error) {
			req := message.RestoreRequest{Latest: true, Reason: reason}
			req.Cluster, req.UID = "shop", "uid-shop"
			return api.Restore.Call(ctx, c, at, req)
		},
		"override": func(ctx context.Context, c *http.Client, at string) (any, error) {
			return api.GiveOverride.Call(ctx, c, at, message.OverrideRequest{Cluster: "shop", Reason: reason})
		},
		"keep": func(ctx context.Context, c *http.Client, at string) (any, error) {
			return api.Keep.Call(ctx, c, at, message.KeepRequest{Volume: fleet.NewVolumeID("shop", 1), Reason: reason})
		},
	}
	outdated := adoption.Record{Stage: adoption.Following}
	outdated.Doubt(1)
	for name, order := range orders {
		for state, c := range map[string]struct {
			record adoption.Record
			note   *adoption.Copy
			want   adoption.Stage
		}{
			"lost":           {want: adoption.Adopted},
			"outdated":       {record: outdated, want: adoption.Opening},
			"never cut over": {record: outdated, note: new(adoption.Copy), want: adoption.Following},
		} {
			t.Run(name+"/"+state, func(t *testing.T) {
				s := startShop(t, c.record, api.CopyState{Copy: c.note})
				s.bed.Server.NoteCutover = s.RecallCutover
				_, err := order(t.Context(), rpc.NewClient(s.bed.Credentials(pki.Admin, "vera"), pki.Operator), s.bed.Address)
				require.Equal(t, c.want, s.cached("shop").Stage, err)
			})
		}
	}
}
