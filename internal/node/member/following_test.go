package member

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/member/relay"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/api"
)

// oldEtcd stands for a cluster that is being adopted. It agrees to everything.
type oldEtcd struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
}

const oldEtcdID = 7

func (oldEtcd) Put(context.Context, *pb.PutRequest) (*pb.PutResponse, error) {
	return &pb.PutResponse{Header: &pb.ResponseHeader{ClusterId: oldEtcdID}}, nil
}

// oldRevision is ahead of any copy's.
const oldRevision = 1000

func (oldEtcd) Range(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error) {
	return &pb.RangeResponse{Header: &pb.ResponseHeader{ClusterId: oldEtcdID, Revision: oldRevision}}, nil
}

// Watch ends its stream after one creation.
func (oldEtcd) Watch(s pb.Watch_WatchServer) error {
	if _, err := s.Recv(); err != nil {
		return err
	}
	return s.Send(&pb.WatchResponse{Header: &pb.ResponseHeader{ClusterId: oldEtcdID}, Created: true})
}

// copyOfOld returns the only voter of a cluster that follows another.
func (c *cluster) copyOfOld() *process {
	donor, saved, seed := c.form(1)[0], filepath.Join(c.dir, "old.db"), filepath.Join(c.dir, "seed.db")
	serve(time.Hour, donor)
	eventually(c.t, func() error {
		stream, err := donor.client().SnapshotWithVersion(c.context())
		if err != nil {
			return err
		}
		data, err := io.ReadAll(stream.Snapshot)
		require.NoError(c.t, os.WriteFile(saved, data, 0o600))
		return err
	})
	donor.kill()
	snapshot, err := etcddir.OpenSnapshot(saved, false)
	require.NoError(c.t, err)
	require.NoError(c.t, snapshot.MakeFollower(seed, testUID))
	p := c.place(1)
	require.NoError(c.t, os.Mkdir(p.Volume, 0o700))
	require.NoError(c.t, etcddir.Rewrite(p.dataDir(), etcddir.Target{
		Kind: fleet.AsSource, IDs: walfile.IDsOf(p.Identity), Generation: 1, Name: string(p.Identity.Volume), PeerURL: p.Address.PeerURL(), Snapshot: seed,
	}))
	p.writeManifest(volume.Manifest{Identity: p.Identity})
	serve(time.Hour, p.run().pointAtOld())
	return p
}

func (p *process) pointAtOld() *process {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(p.c.t, err)
	old := grpc.NewServer()
	pb.RegisterKVServer(old, oldEtcd{})
	pb.RegisterWatchServer(old, oldEtcd{})
	go func() { _ = old.Serve(l) }()
	p.c.t.Cleanup(old.Stop)
	_, err = api.RelayTo.Call(p.c.context(), p.c.operator, p.Address.Control, api.RelayRequest{
		Identity: p.Identity, Source: adoption.Source{Endpoints: []string{"http://" + l.Addr().String()}}, OldID: oldEtcdID,
	})
	require.NoError(p.c.t, err)
	return p
}

// feedMark returns the copy's note afterwards.
func (p *process) feedMark(mark adoption.Mark) *adoption.Copy {
	request, err := etcddb.Marked(&pb.InternalRaftRequest{Alarm: &pb.AlarmRequest{}}, mark)
	require.NoError(p.c.t, err)
	var state api.CopyState
	eventually(p.c.t, func() (err error) {
		state, err = api.FeedCopy.Call(p.c.context(), p.c.operator, p.Address.Control, api.FeedCopyRequest{Identity: p.Identity, Requests: [][]byte{request}})
		return err
	})
	return state.Copy
}

// firstOfWatch returns the first answer to a new stream's first watch.
func (p *process) firstOfWatch(ctx context.Context) (*pb.WatchResponse, error) {
	watches, err := pb.NewWatchClient(p.dial(p.c.tenant)).Watch(ctx, grpc.WaitForReady(true))
	require.NoError(p.c.t, err)
	_ = watches.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}}) // Recv says why
	return watches.Recv()
}

func TestAWriteThatWaitsAtANewMemberOfACopyGoesToTheOldCluster(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	first, joiner := c.copyOfOld(), c.create(fleet.AsEmpty).run()
	kv, ctx := pb.NewKVClient(joiner.dial(c.tenant)), c.context()
	var writers errgroup.Group
	for i := range 20 {
		writers.Go(func() error {
			for time.Sleep(time.Duration(5*i) * time.Millisecond); ; time.Sleep(time.Millisecond) {
				if _, err := kv.Put(ctx, &pb.PutRequest{Key: []byte("k")}); status.Code(err) != codes.Unavailable {
					return err
				}
			}
		})
	}
	joiner.grant(time.Hour)
	first.join(joiner).pointAtOld()
	require.NoError(t, writers.Wait())
	var own *pb.RangeResponse
	eventually(t, func() (err error) {
		own, err = kv.Range(metadata.AppendToOutgoingContext(ctx, api.ReadCopyHeader, "yes"), &pb.RangeRequest{Key: []byte("k")})
		return err
	})
	require.Empty(t, own.Kvs, "the copy has taken writes of its own")
}

// etcd's client logs in and then opens its stream, and the cutover may come in between.
func TestAStreamWithTheOldClustersTokenIsToldToTryAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.copyOfOld()
	require.Nil(t, p.feedMark(adoption.Mark{Opens: true}))
	c.enableAuth(p.client())
	answer, err := p.firstOfWatch(metadata.AppendToOutgoingContext(c.context(), rpctypes.TokenFieldNameGRPC, "stockSimpleToken.42"))
	require.Equal(t, codes.Unavailable, status.Code(err), answer)
}

// Its client may have a token from a member that has opened.
func TestAMemberThatMayHaveMissedTheCutoverPassesNoStreamOn(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	first := c.copyOfOld()
	second := first.join(c.create(fleet.AsEmpty).run()).pointAtOld()
	serve(time.Hour, second)
	first.kill()
	ctx, cancel := context.WithTimeout(c.context(), 2*time.Second)
	defer cancel()
	if watches, err := pb.NewWatchClient(second.dial(c.tenant)).Watch(clientv3.WithRequireLeader(ctx)); err == nil {
		answer, err := watches.Recv()
		require.Error(t, err, answer)
	}
}

func TestAnOpeningThatALaterMarkHasVoidedIsNotProposed(t *testing.T) {
	t.Parallel()
	p := newCluster(t).copyOfOld()
	p.feedMark(adoption.Mark{Link: 1})
	p.feedMark(adoption.Mark{After: 1, Link: 2})
	require.NotNil(t, p.feedMark(adoption.Mark{After: 1, Opens: true}))
	require.Nil(t, p.feedMark(adoption.Mark{After: 2, Opens: true}))
}

func TestACallThatWouldEndTheOldClusterIsNotPassedOn(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	_, err := pb.NewAuthClient(c.copyOfOld().dial(c.tenant)).UserAdd(c.context(), &pb.AuthUserAddRequest{Name: strings.Repeat("x", 40000)}, grpc.WaitForReady(true))
	require.Equal(t, codes.InvalidArgument, status.Code(err), err)
}

// etcd's Go client would resume it at the revision of its creation, which may have written the key.
func TestARelayedWatchFromNowIsMovedOnBeforeItsStreamEnds(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	conn := c.copyOfOld().dial(c.tenant)
	watches, err := pb.NewWatchClient(conn).Watch(metadata.AppendToOutgoingContext(c.context(), rpctypes.MetadataClientAPIVersionKey, "3.7"), grpc.WaitForReady(true))
	require.NoError(t, err)
	require.NoError(t, watches.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}}))
	for _, created := range []bool{true, false} {
		news, err := watches.Recv()
		require.NoError(t, err)
		require.Equal(t, created, news.Created)
		require.EqualValues(t, oldRevision, news.Header.Revision)
	}
}

func TestAMemberOfACopyKeepsTheWayToAnOldClusterThatIsStopped(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p, old := c.copyOfOld(), api.Dismissed{ID: oldEtcdID, Peers: []string{"http://192.0.2.1:2380"}, Version: "3.6.0"}
	early := api.Dismissed{ID: oldEtcdID, Peers: []string{"http://192.0.2.2:2380"}, Version: "3.6.0"}
	eventually(t, func() error {
		_, err := api.NoteOld.Call(c.context(), c.operator, p.Address.Control, api.NoteOldRequest{Identity: p.Identity, Old: early})
		return err
	})
	require.Equal(t, early, relay.ReadDismissed(p.Volume))
	eventually(t, func() error {
		_, err := api.PartRelay.Call(c.context(), c.operator, p.Address.Control, api.PartRequest{Identity: p.Identity, Old: old})
		return err
	})
	p.kill()
	p = p.run()
	var word api.CopyWord
	eventually(t, func() (err error) {
		word, err = api.AskCopy.Call(c.context(), c.operator, p.Address.Control, p.Identity)
		return err
	})
	require.Equal(t, old, word.Dismissed)
}
