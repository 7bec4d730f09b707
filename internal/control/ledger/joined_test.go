package ledger

import (
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/lab/bubble"
	simstore "requorum/internal/lab/sim/store"
	"requorum/internal/node/backup"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func (s *site) loseEveryDisk() {
	s.stop(s.all()...)
	for _, c := range s.configs {
		require.NoError(s.t, os.RemoveAll(c.Dir))
		require.NoError(s.t, os.Remove(c.Dir+".held"))
	}
}

// rebuildAt0 needs op0 to hear each other operator that runs.
func (s *site) rebuildAt0(others int) Rebuilt {
	require.Eventually(s.t, func() bool { return len(s.stores[0].replica.answers.all()) == others }, patience, 10*time.Millisecond)
	client := rpc.NewClient(s.credentials(pki.Admin, "ada"), pki.Operator)
	rebuilt, err := rebuild.Call(s.t.Context(), client, s.stores[0].replica.peers["op0"], RebuildRequest{Reason: "every disk is lost", ConfirmedStopped: true})
	require.NoError(s.t, err)
	return rebuilt
}

func TestARebuiltLedgerOutlivesItsOperatorAsSoonAsTheRebuildReturns(t *testing.T) {
	bubble.Parallel(t, testARebuiltLedgerOutlivesItsOperatorAsSoonAsTheRebuildReturns)
}

func testARebuiltLedgerOutlivesItsOperatorAsSoonAsTheRebuildReturns(t *testing.T) {
	s := newSite(t, 3, 3)
	s.loseEveryDisk()
	for i := range s.configs {
		s.configs[i].joinWithin = 3 * patience
	}
	s.start(s.all()...)
	require.Empty(t, s.rebuildAt0(2).Unjoined)
	s.away[0].Store(true)
	s.stop(0)
	s.has(1)
	s.has(2)
}

func TestARebuildNamesTheOperatorsThatAreAway(t *testing.T) {
	bubble.Parallel(t, testARebuildNamesTheOperatorsThatAreAway)
}

func testARebuildNamesTheOperatorsThatAreAway(t *testing.T) {
	s := newSite(t, 3, 3)
	s.loseEveryDisk()
	s.start(0)
	require.Equal(t, []fleet.OperatorID{"op1", "op2"}, s.rebuildAt0(0).Unjoined)
}

// Without it, the loss of two zones in the next second would stop the ledger for good.
func TestTheStoreIsAmongARebuiltLedgersFirstPlaces(t *testing.T) {
	t.Parallel()
	const forMachines = 3 * time.Second
	for name, delay := range map[string]time.Duration{"a prompt store": 0, "one that is slower than a machine may be": forMachines + time.Second} {
		t.Run(name, bubble.Subtest(func(t *testing.T) {
			s := newSite(t, 3, 3)
			s.loseEveryDisk()
			s.configs[0].Backups, s.configs[0].holderTimeout, s.configs[0].storeTimeout = s.withSlowFirstFloor(delay), forMachines, patience
			s.start(0)
			s.rebuildAt0(0)
			s.has(0)
			var first places
			require.Eventually(t, func() bool {
				var found bool
				first, found = s.firstPlaces()
				return found
			}, patience, 10*time.Millisecond)
			require.True(t, first.Now.Has(place.TheStore), first.Now)
		}))
	}
}

// withSlowFirstFloor returns a way to the store that takes no floor until some time after the first was sent.
func (s *site) withSlowFirstFloor(delay time.Duration) *backup.Store {
	files, err := simstore.Handler(s.store)
	require.NoError(s.t, err)
	l, err := kernel.Listen(s.host + ":0")
	require.NoError(s.t, err)
	wait := sync.OnceFunc(func() { time.Sleep(delay) })
	go rpc.Serve(s.t.Context(), l, s.credentials(pki.Platform, "store"), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { //nolint:errcheck // it ends with the test
		if r.Method == http.MethodPut && strings.Contains(r.URL.String(), ".floor") {
			wait()
		}
		files.ServeHTTP(w, r)
	}))
	backups, err := backup.Open(s.t.Context(), simstore.URL(l.Addr().String(), s.configs[0].Credentials.Dir))
	require.NoError(s.t, err)
	// A starved handshake can time out. The rebuild has one try, so it gets a connection that is open.
	require.Eventually(s.t, func() bool {
		_, err := backups.HasRevokedAdmin(s.t.Context(), s.configs[0].Credentials.Fleet, "nobody")
		return err == nil
	}, patience, 10*time.Millisecond)
	return backups
}

func (s *site) firstPlaces() (first places, found bool) {
	kvs, err := s.stores[0].read(s.t.Context(), oneKey(placesKey))
	if err == nil && len(kvs) > 0 {
		kvs, err = s.stores[0].read(s.t.Context(), &pb.RangeRequest{Key: kvs[0].Key, Revision: kvs[0].CreateRevision})
	}
	if err == nil && len(kvs) > 0 {
		first, err = valueOf[places](kvs[0])
	}
	return first, err == nil && len(kvs) > 0
}
