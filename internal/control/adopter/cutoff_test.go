package adopter

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

// rotation stands for endpoints of which every other one is cut off. It lists the leader, and no watch gets an event from it.
type rotation struct {
	pb.UnimplementedClusterServer
	leader string
	calls  atomic.Int64
}

func (r *rotation) MemberList(_ context.Context, req *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	if req.Linearizable && r.calls.Add(1)%2 == 0 {
		return nil, errors.New("it is cut off")
	}
	return &pb.MemberListResponse{Members: []*pb.Member{{ID: 1, PeerURLs: []string{"http://127.0.0.1:1"}, ClientURLs: []string{r.leader}}}}, nil
}

// fed is an old leader whose copy has each entry at once. Each barrier's entry comes with that many writes.
type fed struct {
	idle
	writes fleet.Revision
	// ahead is how many revisions the copy has too many.
	ahead  fleet.Revision
	states chan api.CopyState
	mu     sync.Mutex
}

func (f *fed) Status(ctx context.Context, req *pb.StatusRequest) (*pb.StatusResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.idle.Status(ctx, req)
}

func (f *fed) MemberList(ctx context.Context, req *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.idle.MemberList(ctx, req)
}

func (f *fed) Alarm(context.Context, *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.Index, f.Revision = f.Index+1+fleet.Index(f.writes), f.Revision+f.writes
	select {
	case <-f.states:
	default:
	}
	f.states <- api.CopyState{Copy: &adoption.Copy{At: fleet.Position{Term: 2, Index: f.Index}}, Revision: f.Revision + f.ahead}
	return new(pb.AlarmResponse), nil
}

// samePuts has one put of the same key at every revision.
type samePuts struct {
	pb.UnimplementedWatchServer
	asked atomic.Bool
}

func (s *samePuts) Watch(stream pb.Watch_WatchServer) error {
	s.asked.Store(true)
	for id := int64(0); ; {
		req, err := stream.Recv()
		if err != nil {
			return err
		} else if create := req.GetCreateRequest(); create != nil {
			header, put := &pb.ResponseHeader{ClusterId: 1}, &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte("beat"), ModRevision: create.StartRevision}}
			_ = stream.Send(&pb.WatchResponse{Header: header, WatchId: id, Created: true}) // Recv says why
			_ = stream.Send(&pb.WatchResponse{Header: header, WatchId: id, Events: []*mvccpb.Event{put}})
			id++
		}
	}
}

func TestAnOldFollowerThatIsCutOffStopsNoBackup(t *testing.T) {
	t.Parallel()
	serve := func(t *testing.T, server *grpc.Server, watches pb.WatchServer) string {
		l := listen(t)
		pb.RegisterWatchServer(server, watches)
		go func() { _ = server.Serve(l) }() // until it is stopped
		t.Cleanup(server.Stop)
		return l.Addr().String()
	}
	for name, c := range map[string]struct{ writes, ahead fleet.Revision }{"idle": {}, "busy": {writes: 1}, "ahead by a barrier's writes": {writes: 1, ahead: 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := followerOf(t, adoption.Reach{})
			s.Scratch = t.TempDir()
			record, err := s.Store.Get(t.Context(), "shop")
			require.NoError(t, err)
			creds := s.bed.Credentials(pki.Member, pki.MemberOf("shop", record.UID).Name)
			copys := new(samePuts)
			clients := serve(t, grpc.NewServer(grpc.Creds(credentials.NewTLS(creds.Server()))), copys)
			for i := range record.Members {
				record.Members[i].Address.Client = clients
			}
			_, err = s.Store.Put(t.Context(), record, nil)
			require.NoError(t, err)

			leader, endpoints := grpc.NewServer(), grpc.NewServer()
			old := &fed{idle: idle{Reach: adoption.Reach{Index: 100, Revision: 50}, names: []string{"old"}}, writes: c.writes, ahead: c.ahead, states: s.states}
			pb.RegisterClusterServer(leader, old)
			pb.RegisterMaintenanceServer(leader, old)
			pb.RegisterClusterServer(endpoints, &rotation{leader: fmt.Sprint("http://", serve(t, leader, new(samePuts)))})
			r := s.cached("shop").Record
			r.Source.Endpoints = []string{fmt.Sprint("http://", serve(t, endpoints, stock{id: 1}))}
			patiently(t, func(c *assert.CollectT) { require.NoError(c, s.awaitFed(t.Context(), r)) })
			require.Equal(t, c.writes > 0, copys.asked.Load(), "the latest revision is compared unless there was no write")
		})
	}
}
