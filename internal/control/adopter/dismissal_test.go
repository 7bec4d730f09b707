package adopter

import (
	"cmp"
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.uber.org/zap"

	"requorum/internal/core/adoption"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// The first ledger would otherwise set the size while an old member reads it.
func init() { walfile.UseSmallSegments() }

// lone is an old cluster of one stock member, whose peer port can be cut off.
type lone struct {
	*embed.Etcd
	cutOff atomic.Bool
	record adoption.Record
}

func startLone(t *testing.T) *lone {
	l, front := new(lone), httptest.NewUnstartedServer(nil)
	peer := url.URL{Scheme: "http", Host: front.Listener.Addr().String()}
	config, anyPort := embed.NewConfig(), []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.Dir, config.ListenClientUrls, config.ListenPeerUrls, config.AdvertisePeerUrls = t.TempDir(), anyPort, anyPort, []url.URL{peer}
	config.InitialCluster, config.EnableGRPCGateway, config.BcryptCost = config.InitialClusterFromName(config.Name), false, 4
	config.UnsafeNoFsync, config.ZapLoggerBuilder = true, embed.NewZapLoggerBuilder(zap.NewNop())
	var err error
	l.Etcd, err = embed.StartEtcd(config)
	require.NoError(t, err)
	t.Cleanup(l.Close)
	<-l.Server.ReadyNotify()
	pass := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: l.Peers[0].Addr().String()})
	front.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if l.cutOff.Load() || l.stopped() {
			panic(http.ErrAbortHandler)
		}
		pass.ServeHTTP(w, r)
	})
	front.Start()
	t.Cleanup(front.Close)
	l.record = adoption.Record{
		Stage: adoption.Opening, Owner: "op0", OldID: uint64(l.Server.Cluster().ID()), OldPeers: []string{peer.String()}, Version: "3.7.0", Made: true,
		Source: adoption.Source{Endpoints: []string{"http://" + l.Clients[0].Addr().String()}},
	}
	return l
}

// fence gives half of the votes to a seat that is silent.
func (l *lone) fence(t *testing.T, name string) {
	silent := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(silent.Close)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, err := l.Server.AddMember(t.Context(), membership.Member{ID: 1, Attributes: membership.Attributes{Name: name}, RaftAttributes: membership.RaftAttributes{PeerURLs: []string{silent.URL}}})
		require.Len(c, l.Server.Cluster().Members(), 2, err)
	}, adoption.Patience, reviewEvery)
	l.record.Seats = []adoption.Seat{{URL: silent.URL}}
}

func (l *lone) stopped() bool {
	select {
	case <-l.Server.StopNotify():
		return true
	default:
		return false
	}
}

// patient ends a loop of tries that will never succeed.
func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func TestAnOldPeerWhoseNameIsGoneKeepsNoOtherRunning(t *testing.T) {
	t.Parallel()
	old := startLone(t)
	old.fence(t, "")
	const gone = "http://no..such:2380" // which is refused before any name server is asked
	old.record.OldPeers = append([]string{gone}, old.record.OldPeers...)
	var d dismissal
	defer d.close()
	for ctx := patient(t); !old.stopped(); {
		require.NoError(t, cmp.Or(d.open(ctx, old.record), ctx.Err()))
		d.stopAll(ctx, old.record)
	}
	require.Contains(t, d.left, gone)
}

// cutOffAtTheCutover returns an adoption whose first attempt could not reach the old member, and has left the copy shut.
func cutOffAtTheCutover(t *testing.T) (*lone, shop) {
	old := startLone(t)
	old.fence(t, "")
	old.cutOff.Store(true)
	s := startShop(t, old.record, api.CopyState{Copy: new(adoption.Copy)})
	first := s.attempt()
	first.tap = newTap(first.hasTurn.Load)
	defer first.dismissal.close()
	for ctx := patient(t); first.progress().Unstopped == nil; {
		require.NoError(t, ctx.Err())
		require.Error(t, first.open(ctx))
	}
	require.Equal(t, old.record.OldPeers, first.progress().Unstopped)
	_, err := old.Server.Range(t.Context(), &pb.RangeRequest{Key: []byte("k"), Serializable: true})
	require.NoError(t, err, "the old member still answers")
	require.True(t, s.isShut(t), "so the copy must not have opened")
	require.True(t, s.StaysShut(s.cluster("shop")), "and must not be listed as healthy")
	return old, s
}

// openUntil has another operator, which has only the record, work on the adoption until it is in some state.
func (s shop) openUntil(t *testing.T, reached func(adoption.Record) bool) {
	next := s.attempt()
	defer next.dismissal.close()
	for ctx := patient(t); !reached(s.cached("shop").Record); {
		require.NoError(t, ctx.Err())
		_ = next.open(ctx) // the record shows how it went
	}
}

func (s shop) isShut(t *testing.T) (shut bool) {
	patiently(t, func(c *assert.CollectT) {
		state, err := s.stateOf(t.Context(), s.cached("shop").Record)
		require.NoError(c, err)
		shut = state.Copy != nil
	})
	return shut
}

func isFinished(r adoption.Record) bool { return r.Stage == adoption.Adopted && r.Owner == "" }

func TestACutoverStaysShutUntilAnOldMemberThatWasCutOffIsStopped(t *testing.T) {
	t.Parallel()
	old, s := cutOffAtTheCutover(t)
	old.cutOff.Store(false)
	s.openUntil(t, isFinished)
	require.True(t, old.stopped())
	require.False(t, s.isShut(t))
}

func TestACutoverOpensOnAPersonsWordAndStopsTheOldMemberOnItsReturn(t *testing.T) {
	t.Parallel()
	old, s := cutOffAtTheCutover(t)
	patiently(t, func(c *assert.CollectT) {
		_, err := s.confirmStopped(t.Context(), "shop")
		require.NoError(c, err)
	})
	s.openUntil(t, func(r adoption.Record) bool { return r.Stage == adoption.Adopted })
	require.False(t, s.isShut(t))
	require.True(t, s.cached("shop").Stranded)
	require.False(t, s.StaysShut(s.cluster("shop")))

	old.cutOff.Store(false)
	s.openUntil(t, isFinished)
	require.True(t, old.stopped())
	require.False(t, s.cached("shop").Stranded)
}

func TestACutoverNeedsNobodyIfItsOperatorDiesJustAfterStoppingTheOldMembers(t *testing.T) {
	t.Parallel()
	old := startLone(t)
	old.fence(t, "")
	s := startShop(t, old.record, api.CopyState{Copy: new(adoption.Copy)})
	first := s.attempt()
	for ctx := patient(t); first.awaitStop(ctx) != nil; {
		require.NoError(t, ctx.Err())
	}
	first.dismissal.close()
	require.True(t, old.stopped())
	s.openUntil(t, isFinished)
}

// A cluster that was restored at the old addresses may have the old ID.
func TestAClusterThatTheSeatsDoNotFenceIsNotStopped(t *testing.T) {
	t.Parallel()
	old := startLone(t)
	a := startShop(t, old.record, api.CopyState{Copy: new(adoption.Copy)}).attempt()
	defer a.dismissal.close()
	for ctx := patient(t); a.record().Owner != ""; {
		require.NoError(t, ctx.Err())
		_ = a.open(ctx) // it asks again if the member is slow
	}
	require.False(t, old.stopped())
}

func TestAnAdoptionThatWasLostAfterTheStopIsResumedByThePeerPorts(t *testing.T) {
	t.Parallel()
	old := startLone(t)
	old.fence(t, adoption.Record{UID: "uid-shop"}.SeatName(0))
	silent := httptest.NewServer(http.NotFoundHandler()) // as the client port of a member that has started with no quorum
	defer silent.Close()
	source := adoption.Source{Endpoints: []string{silent.URL}}
	s := startShop(t, adoption.Record{}, api.CopyState{Copy: new(adoption.Copy)})
	s.word.Store(&api.CopyWord{Follows: true, Dismissed: api.Dismissed{ID: old.record.OldID, Peers: old.record.OldPeers, Version: old.record.Version}})
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, err := s.start(t.Context(), api.AdoptRequest{Spec: s.cluster("shop").Spec, Source: source})
		require.NoError(c, err)
	}, 2*adoption.Patience, reviewEvery)
	r := s.cached("shop")
	require.True(t, r.Doubted)
	require.Equal(t, old.record.Seats, r.Seats)
	require.Equal(t, old.record.OldID, r.OldID)
}

func TestAnAdoptionThatWasLostAfterItsFirstVoteIsResumedByThePeerPorts(t *testing.T) {
	t.Parallel()
	old := startLone(t)
	old.record.Stage = adoption.Following
	s := startShop(t, old.record, api.CopyState{Copy: new(adoption.Copy)})
	api.NoteOld.Handle(s.members, func(_ context.Context, req api.NoteOldRequest) (rpc.None, error) {
		s.word.Store(&api.CopyWord{Follows: true, Dismissed: req.Old})
		return rpc.None{}, nil
	})
	a := s.attempt()
	a.old = newOldCluster(old.record.Source, old.record.OldID)
	defer a.old.close()
	require.Eventually(t, func() bool { // a member that is slow is not waited for
		_ = a.changeSeat(t.Context(), adoption.Membership{}, adoption.Step{Action: adoption.Promote}) // the old cluster has no such learner
		return s.word.Load().Dismissed.Peers != nil
	}, adoption.Patience, reviewEvery)
	old.fence(t, a.claimed.SeatName(0))

	silent := httptest.NewServer(http.NotFoundHandler()) // as the client port of a member that has started with no quorum
	defer silent.Close()
	word := *s.word.Load()
	word.Source, word.OldID = adoption.Source{Endpoints: []string{silent.URL}}, old.record.OldID
	rebuilt := startShop(t, adoption.Record{}, api.CopyState{Copy: new(adoption.Copy)})
	rebuilt.word.Store(&word)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		require.NoError(c, rebuilt.remember(t.Context(), rebuilt.cluster("shop"), true))
		require.Equal(c, old.record.Seats, rebuilt.cached("shop").Seats)
	}, 2*adoption.Patience, reviewEvery)
	require.True(t, rebuilt.cached("shop").Doubted)
}
