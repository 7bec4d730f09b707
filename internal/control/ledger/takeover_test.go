package ledger

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/bubble"
	"requorum/internal/lab/slow"
	"requorum/internal/node/backup"
	"requorum/internal/node/holder"
	"requorum/internal/wire/api"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// site is a ledger with a backup store, and a real holder in each zone.
type site struct {
	*bed
	away    []atomic.Bool
	holders []atomic.Pointer[holder.Holder]
	store   string
	// offered has the bytes of entries that each holder has been sent, and deafTo names an operator whose calls none takes.
	offered []atomic.Int64
	deafTo  atomic.Pointer[fleet.OperatorID]
	// hearQuorum has the holders say that they have just heard from one.
	hearQuorum atomic.Bool
	// mostQuiet, if set, bounds how long they say to an operator that they have heard from none.
	mostQuiet atomic.Pointer[func(fleet.OperatorID) time.Duration]
}

func newSite(t *testing.T, operators, zones int) *site {
	backups, dir := markedStore(t)
	s := &site{bed: newBed(t, operators), away: make([]atomic.Bool, zones), holders: make([]atomic.Pointer[holder.Holder], zones), store: dir, offered: make([]atomic.Int64, zones)}
	id, scheduler := s.configs[0].Credentials.Fleet, new(listed)
	require.NoError(t, backups.CheckConditions(t.Context(), id))
	for i := range zones {
		name := fmt.Sprint("m", i)
		s.restartHolder(i)
		l, err := kernel.Listen(s.host + ":0")
		require.NoError(t, err)
		go rpc.Serve(t.Context(), l, s.credentials(pki.Agent, name), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { //nolint:errcheck // it ends with the test
			if deaf := s.deafTo.Load(); s.away[i].Load() || deaf != nil && r.TLS.PeerCertificates[0].URIs[0].Path == "/"+string(*deaf) {
				s.offered[i].Add(max(0, r.ContentLength-worthSparing))
				panic(http.ErrAbortHandler)
			}
			h, mux := s.holders[i].Load(), http.NewServeMux()
			api.HoldLedger.Handle(mux, func(ctx context.Context, req api.HoldRequest) (api.Holding, error) {
				s.offered[i].Add(int64(bytesOf(req.Batches)))
				return h.Hold(ctx, req)
			})
			api.ClaimLedger.Handle(mux, func(ctx context.Context, req api.ClaimRequest) (api.Claimed, error) {
				reply, err := h.Claim(ctx, req)
				if s.hearQuorum.Load() {
					reply.Quiet = 0
				} else if most := s.mostQuiet.Load(); most != nil {
					reply.Quiet = min(reply.Quiet, (*most)(fleet.OperatorID(rpc.Caller(ctx).Name)))
				}
				return reply, err
			})
			api.RaiseLedgerFloor.Handle(mux, h.Raise)
			mux.ServeHTTP(w, r)
		}))
		scheduler.machines = append(scheduler.machines, scheduling.Machine{ID: fleet.MachineID(name), Zone: fleet.Zone(name), Agent: l.Addr().String(), Ready: true})
	}
	for i := range s.configs {
		c := &s.configs[i]
		c.Scheduler, c.Lease, c.Backups, c.Authority, c.holderTimeout = scheduler, time.Second, backups, s.authority, patience
	}
	s.start(s.all()...)
	s.settles(zones + 1)
	return s
}

func (s *site) holderFile(i int) string { return filepath.Join(s.store, fmt.Sprint("m", i)) }

func (s *site) restartHolder(i int) {
	h, err := holder.Open(s.holderFile(i), s.configs[0].Credentials.Fleet, fmt.Sprint("m", i))
	require.NoError(s.t, err)
	s.holders[i].Store(h)
}

// settles waits until the ledger has this many places, and each operator that runs could take it over.
func (s *site) settles(places int) {
	s.t.Helper()
	require.EventuallyWithT(s.t, func(t *assert.CollectT) {
		for _, store := range s.stores {
			if store != nil {
				v := store.replica.places.Load()
				require.True(t, v != nil && v.Heirs.Store && v.Heirs.IDs[store.replica.self] == store.own.ID())
				require.Len(t, v.Places.Now, places)
				stored, err := store.chains.claim(s.t.Context(), api.ClaimRequest{}, false)
				require.NoError(t, err)
				require.False(t, stored.Blank(), "the store has no note")
				require.NoError(t, store.Sync(s.t.Context()))
			}
		}
	}, patience, 10*time.Millisecond)
}

// has requires a replica to answer with each record, at the version that it was written at.
func (s *site) has(replica int, records ...Record) {
	s.t.Helper()
	require.Eventually(s.t, func() bool { return s.stores[replica].Sync(s.t.Context()) == nil }, patience, time.Millisecond)
	for _, want := range records {
		got, err := s.stores[replica].Get(s.t.Context(), want.Spec.Name)
		require.NoError(s.t, err)
		require.Equal(s.t, want.Version, got.Version)
	}
}

func (s *site) answersNothing(replica int) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
	defer cancel()
	written := make(chan error)
	go func() { _, err := s.stores[replica].Ticket(ctx); written <- err }()
	require.Error(s.t, s.stores[replica].Sync(ctx))
	require.Error(s.t, <-written)
}

func (s *site) storeIsAway(away bool) {
	from, to := s.store+"/~operators", s.store+"/away"
	if away {
		require.NoError(s.t, os.Rename(from, to))
		require.Eventually(s.t, func() bool { return os.RemoveAll(from) == nil && os.WriteFile(from, nil, 0o600) == nil }, patience, time.Millisecond)
	} else {
		require.Eventually(s.t, func() bool { return os.RemoveAll(from) == nil && os.Rename(to, from) == nil }, patience, time.Millisecond)
	}
}

func TestASurvivorFetchesWhatItMissedAndTheOthersRejoin(t *testing.T) {
	bubble.Parallel(t, testASurvivorFetchesWhatItMissedAndTheOthersRejoin)
}

func testASurvivorFetchesWhatItMissedAndTheOthersRejoin(t *testing.T) {
	s := newSite(t, 3, 3)
	a := s.put(0, "a")
	s.stop(2)
	b := s.put(0, "b")
	s.stop(0, 1)
	s.away[0].Store(true)
	s.start(2)
	s.has(2, a, b)
	c := s.put(2, "c")
	s.away[0].Store(false)
	s.start(0, 1)
	s.whole()
	s.has(0, a, b, c)
}

// The other zone has heard of nothing since the survivor stopped.
func TestOnTwoZonesTheStoreHasWhatASurvivorMissed(t *testing.T) {
	bubble.Parallel(t, testOnTwoZonesTheStoreHasWhatASurvivorMissed)
}

func testOnTwoZonesTheStoreHasWhatASurvivorMissed(t *testing.T) {
	s := newSite(t, 3, 2)
	s.stop(1)
	s.away[1].Store(true)
	a := s.put(0, "a")
	s.stop(0, 2)
	s.away[0].Store(true)
	s.away[1].Store(false)
	s.storeIsAway(true)
	s.start(1)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		status, _ := s.stores[1].replica.status(t.Context(), rpc.None{})
		require.Contains(c, status.Why, "the backup store, zone m0")
	}, patience, 10*time.Millisecond)
	s.answersNothing(1)
	s.storeIsAway(false)
	s.has(1, a)
}

func TestReplicasThatWereTakenOverGoOnFromTheirDeadSuccessorsWrites(t *testing.T) {
	bubble.Parallel(t, testReplicasThatWereTakenOverGoOnFromTheirDeadSuccessorsWrites)
}

func testReplicasThatWereTakenOverGoOnFromTheirDeadSuccessorsWrites(t *testing.T) {
	s := newSite(t, 3, 2)
	s.stop(0, 2)
	s.away[0].Store(true)
	s.has(1)
	a := s.put(1, "a")
	s.stop(1)
	s.away[0].Store(false)
	s.away[1].Store(true)
	s.start(0, 2)
	s.has(0, a)
	s.away[1].Store(false)
	s.start(1)
	s.whole()
	s.has(0, a)
}

// They start where nothing knows of the takeover, and elect a leader. Two that were paused or cut off are in the same state.
func TestReplicasThatRanOnAfterATakeoverGoOnFromTheirDeadSuccessorsWrites(t *testing.T) {
	bubble.Parallel(t, testReplicasThatRanOnAfterATakeoverGoOnFromTheirDeadSuccessorsWrites)
}

func testReplicasThatRanOnAfterATakeoverGoOnFromTheirDeadSuccessorsWrites(t *testing.T) {
	s := newSite(t, 3, 2)
	s.stop(0, 2)
	s.away[0].Store(true)
	s.has(1)
	a := s.put(1, "a")
	s.stop(1)
	s.away[1].Store(true)
	s.storeIsAway(true)
	s.start(0, 2)
	require.Eventually(t, func() bool { return s.stores[0].Waits() != nil && s.stores[2].Waits() != nil }, patience, 10*time.Millisecond)
	s.away[0].Store(false)
	s.away[1].Store(false)
	s.storeIsAway(false)
	s.stop(2)
	s.has(0, a)
	b := s.put(0, "b")
	s.start(1, 2)
	s.whole()
	s.has(1, a, b)
	s.has(2, a, b)
}

func TestSealsStopALedgerWithAQuorumUntilItOutbidsThem(t *testing.T) {
	bubble.Parallel(t, testSealsStopALedgerWithAQuorumUntilItOutbidsThem)
}

func testSealsStopALedgerWithAQuorumUntilItOutbidsThem(t *testing.T) {
	s := newSite(t, 3, 2)
	a := s.put(0, "a")
	s.stop(1)
	rival := chains{store: s.configs[0].Backups, fleet: s.configs[0].Credentials.Fleet}
	// As a survivor does, it counts the store only if every chain has the seal at a second reading.
	epoch := fleet.Epoch(s.member(0).Generation()) + 1000
	bid := epoch
	require.Eventually(t, func() bool {
		bid++
		_, _ = rival.claim(t.Context(), api.ClaimRequest{Seal: bid}, false) // the ledger may have outbid it
		second, err := rival.claim(t.Context(), api.ClaimRequest{}, true)
		return err == nil && second.Sealed >= epoch
	}, patience, time.Millisecond)
	_, err := s.holders[1].Load().Claim(t.Context(), api.ClaimRequest{Seal: epoch})
	require.NoError(t, err)
	s.has(0, a)
	require.Greater(t, s.member(0).Generation(), fleet.Generation(epoch), "it answered in the generation that was sealed")
}

// op1 begins its chain after the survivor has listed them, and before op0's is sealed.
func TestAChainThatMissedTheSealKeepsTheStoreFromCounting(t *testing.T) {
	bubble.Parallel(t, testAChainThatMissedTheSealKeepsTheStoreFromCounting)
}

func testAChainThatMissedTheSealKeepsTheStoreFromCounting(t *testing.T) {
	backups, _ := markedStore(t)
	hold := func(cs *chains) fleet.Epoch {
		history := fleet.LedgerHistory{Fleet: "f", Starts: []fleet.LedgerStart{{ID: fleet.StartID{Name: "s"}, Revision: 1}}, Revision: 1}
		reply, err := cs.hold(t.Context(), api.HoldRequest{Offer: place.Offer{History: history, Admits: storeID}})
		require.NoError(t, err)
		require.False(t, reply.Blank())
		return reply.Sealed
	}
	survivor, late := &chains{store: backups, fleet: "f"}, &chains{store: backups, fleet: "f", own: "op1"}
	hold(&chains{store: backups, fleet: "f", own: "op0"})
	listed, err := survivor.heads(t.Context(), nil)
	require.NoError(t, err)
	hold(late)
	_, err = survivor.seal(t.Context(), listed[0], 8)
	require.NoError(t, err)

	require.Zero(t, hold(late), "the old ledger still has the store")
	second, err := survivor.claim(t.Context(), api.ClaimRequest{}, true)
	require.NoError(t, err)
	require.Zero(t, second.Sealed, "so the survivor must not")
}

func TestBeatsPushNoEntriesOutOfTheStore(t *testing.T) {
	bubble.Parallel(t, testBeatsPushNoEntriesOutOfTheStore)
}

func testBeatsPushNoEntriesOutOfTheStore(t *testing.T) {
	backups, _ := markedStore(t)
	cs := &chains{store: backups, fleet: "f", own: "op0"}
	hold := func(times int, batches ...place.Batch) {
		history := fleet.LedgerHistory{Fleet: "f", Starts: []fleet.LedgerStart{{ID: fleet.StartID{Name: "s"}, Revision: 1}}, Revision: 1}
		for range times {
			_, err := cs.hold(t.Context(), api.HoldRequest{Offer: place.Offer{History: history, Admits: storeID}, Batches: batches})
			require.NoError(t, err)
		}
	}
	first, later := place.Batch{Last: fleet.Position{Index: 1}}, place.Batch{Last: fleet.Position{Index: 2}}
	hold(1, first)
	hold(linksKept + 2)
	found, err := cs.batches(t.Context(), 1)
	require.NoError(t, err)
	require.Contains(t, found, first)

	hold(linksKept, later)
	found, err = cs.batches(t.Context(), 1)
	require.NoError(t, err)
	require.NotContains(t, found, first)
	require.Len(t, found, linksKept)
}

func TestTwoZonesOfThreeDieOneAfterTheOther(t *testing.T) {
	slow.Test(t)
	bubble.Parallel(t, testTwoZonesOfThreeDieOneAfterTheOther)
}

func testTwoZonesOfThreeDieOneAfterTheOther(t *testing.T) {
	s := newSite(t, 5, 3)
	s.stop(0, 3)
	s.away[0].Store(true)
	s.settles(3)
	a := s.put(1, "a")
	s.stop(1)
	s.away[1].Store(true)
	s.has(2, a)
	s.has(4, a)
	s.away[0].Store(false)
	s.away[1].Store(false)
	s.settles(4)
}

func TestARescueOfTheDisksThatATakeoverLeftBehindLosesNothing(t *testing.T) {
	bubble.Parallel(t, testARescueOfTheDisksThatATakeoverLeftBehindLosesNothing)
}

func testARescueOfTheDisksThatATakeoverLeftBehindLosesNothing(t *testing.T) {
	s := newSite(t, 3, 3)
	s.stop(1, 2)
	s.has(0)
	a := s.put(0, "a")
	rescued, err := Rescue(s.dirs(2, 1), "")
	require.NoError(t, err)
	s.start(1, 2)
	require.Eventually(t, func() bool { return s.stores[2].replica.notes.get().Member.Generation() > rescued.Generation }, patience, 10*time.Millisecond)
	require.NoError(t, s.stores[2].Sync(t.Context()))
	s.has(2, a)
}

func TestARescuedReplicaTakesNothingFromALedgerThatWorks(t *testing.T) {
	bubble.Parallel(t, testARescuedReplicaTakesNothingFromALedgerThatWorks)
}

func testARescuedReplicaTakesNothingFromALedgerThatWorks(t *testing.T) {
	s := newSite(t, 3, 3)
	s.stop(1, 2)
	s.has(0)
	a := s.put(0, "a")
	s.stop(0)
	s.hearQuorum.Store(true)
	_, err := Rescue(s.dirs(2, 1), "")
	require.NoError(t, err)
	s.start(2)
	tried := fleet.Epoch(math.MaxUint32) // so that no seal is a rival's, as once the working ledger has reached its own holder
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		require.ErrorContains(c, s.stores[2].takeOver(t.Context(), true, &tried), "from a ledger that runs")
	}, patience, 10*time.Millisecond)
	require.Equal(t, fleet.Epoch(math.MaxUint32), tried, "it set out to seal them")
	s.hearQuorum.Store(false)
	s.has(2, a)
}

func TestASurvivorThatIsSlowToStartDoesNotTakeOverFromItself(t *testing.T) {
	bubble.Parallel(t, testASurvivorThatIsSlowToStartDoesNotTakeOverFromItself)
}

func testASurvivorThatIsSlowToStartDoesNotTakeOverFromItself(t *testing.T) {
	s := newSite(t, 3, 3)
	r := s.stores[0].replica
	s.stop(0, 1, 2)
	s.configs[0].beforeEtcd = func() {
		if m, _ := r.dir.read(); m.Begins != 0 {
			pause(t.Context(), electWithin+quietAfterRival)
		}
	}
	s.start(0)
	s.has(0)
}

func TestARescuesSealDoesNotStopTheTakeoverThatOutbidsIt(t *testing.T) {
	bubble.Parallel(t, testARescuesSealDoesNotStopTheTakeoverThatOutbidsIt)
}

func testARescuesSealDoesNotStopTheTakeoverThatOutbidsIt(t *testing.T) {
	s := newSite(t, 3, 3)
	s.stop(1, 2)
	s.has(0)
	a := s.put(0, "a")
	rescued, err := Rescue(s.dirs(2, 1), "")
	require.NoError(t, err)
	r := s.stores[0].replica
	require.Eventually(t, r.worksAfterTakeover, patience, time.Millisecond)
	s.start(1, 2)
	// The seal arrives at every stage of the takeover, and not only when an exchange happens to.
	require.Eventually(t, func() bool {
		return r.seal(r.heed(seal{Through: rescued.Generation - 1})) == nil && r.notes.get().Member.Generation() > rescued.Generation
	}, patience, time.Millisecond)
	s.has(2, a)
}

func TestALedgerThatAnswersNothingLetsTheStoreFallQuiet(t *testing.T) {
	bubble.Parallel(t, testALedgerThatAnswersNothingLetsTheStoreFallQuiet)
}

func testALedgerThatAnswersNothingLetsTheStoreFallQuiet(t *testing.T) {
	s := newSite(t, 3, 3)
	s.stop(2)
	for i := range s.away {
		s.away[i].Store(true)
	}
	rival := chains{store: s.configs[0].Backups, fleet: s.configs[0].Credentials.Fleet}
	require.Eventually(t, func() bool {
		reply, err := rival.claim(t.Context(), api.ClaimRequest{}, false)
		return err == nil && reply.Quiet > quietAfterRival
	}, patience, stepEvery)
}

func TestALedgerIsRebuiltBesideAnOperatorThatRunsOnAndCannotTakeOver(t *testing.T) {
	bubble.Parallel(t, testALedgerIsRebuiltBesideAnOperatorThatRunsOnAndCannotTakeOver)
}

func testALedgerIsRebuiltBesideAnOperatorThatRunsOnAndCannotTakeOver(t *testing.T) {
	s := newSite(t, 3, 3)
	s.has(2, s.put(0, "a"))
	s.away[0].Store(true)
	s.away[1].Store(true)
	s.stop(0, 1)
	for _, dir := range s.dirs(0, 1) {
		require.NoError(t, os.RemoveAll(dir))
	}
	s.start(0, 1)
	require.NoError(t, (&heldBed{bed: s.bed}).rebuild(RebuildRequest{Reason: "two disks are lost"}))
	s.away[0].Store(false)
	s.away[1].Store(false)
	s.whole()
	_, err := s.stores[2].Get(t.Context(), "a")
	require.NoError(t, err)
	s.has(0, s.put(2, "b"))
}

func TestALedgerIsRebuiltAfterATakeover(t *testing.T) {
	slow.Test(t)
	bubble.Parallel(t, testALedgerIsRebuiltAfterATakeover)
}

func testALedgerIsRebuiltAfterATakeover(t *testing.T) {
	s := newSite(t, 3, 3)
	s.stop(0, 1)
	s.has(2)
	s.stop(2)
	for _, c := range s.configs {
		require.NoError(t, os.RemoveAll(c.Dir))
		require.NoError(t, os.Remove(c.Dir+".held"))
	}
	s.start(0, 1, 2)
	require.NoError(t, (&heldBed{bed: s.bed}).rebuild(RebuildRequest{Reason: "every disk is lost"}))
	s.whole()
	s.settles(4)
	a := s.put(0, "a")
	s.stop(0, 2)
	s.has(1, a)
}

func TestADecisionThatNoPlacesHoldStopsNothingElse(t *testing.T) {
	bubble.Parallel(t, testADecisionThatNoPlacesHoldStopsNothingElse)
}

func testADecisionThatNoPlacesHoldStopsNothingElse(t *testing.T) {
	s := newSite(t, 3, 3)
	a := s.put(0, "a")
	s.has(1, a)
	for i := range s.away {
		s.away[i].Store(true)
	}
	opened := a.Clone()
	opened.Opened++
	_, err := s.stores[0].swap(t.Context(), clusterKey("a"), a.Version, opened, new(pb.TxnRequest))
	require.NoError(t, err)
	b := s.put(2, "b")
	for i := range s.stores {
		s.has(i, a, b)
	}
	s.away[0].Store(false)
	require.Eventually(t, func() bool { r, _ := s.stores[1].Cached("a"); return r.Opened == opened.Opened }, patience, 10*time.Millisecond)
}

func TestHoldersCanNeitherReadNorForgeTheLedger(t *testing.T) {
	bubble.Parallel(t, testHoldersCanNeitherReadNorForgeTheLedger)
}

func testHoldersCanNeitherReadNorForgeTheLedger(t *testing.T) {
	s := newSite(t, 3, 3)
	s.stop(2)
	s.put(0, "a-tenants-name")
	kept, err := s.stores[0].own.Claim(t.Context(), api.ClaimRequest{From: 1})
	require.NoError(t, err)
	stranger, err := newPacker(nil)
	require.NoError(t, err)
	for p, reads := range map[*packer]bool{&s.stores[1].packer: true, &stranger: false} {
		_, sound := p.readNote(kept.Note)
		require.Equal(t, reads, sound)
		require.Equal(t, reads, len(p.readBatch(kept.Batches[0])) > 0)
	}
}

func TestASurvivorThatHasLostToARivalSealsNothing(t *testing.T) {
	bubble.Parallel(t, testASurvivorThatHasLostToARivalSealsNothing)
}

func testASurvivorThatHasLostToARivalSealsNothing(t *testing.T) {
	s := newSite(t, 3, 3)
	s.stop(0, 1, 2)
	m, err := directory(s.configs[0].Dir).read()
	require.NoError(t, err)
	m.Seal.Through = generationAfter(0, time.Now().Add(time.Hour), 0)
	require.NoError(t, directory(s.configs[0].Dir).write(m))
	s.start(0)
	var tried fleet.Epoch
	require.NoError(t, s.stores[0].takeOver(t.Context(), false, &tried))
	require.Zero(t, tried)
}

func TestAStoreThatStopsBreakingTiesStaysAPlace(t *testing.T) {
	bubble.Parallel(t, testAStoreThatStopsBreakingTiesStaysAPlace)
}

func testAStoreThatStopsBreakingTiesStaysAPlace(t *testing.T) {
	s := newSite(t, 3, 2)
	s.stop(0, 1, 2)
	for i := range s.configs {
		s.configs[i].conditional = func() (bool, error) { return false, backup.ErrUnconditional }
	}
	s.start(0, 1, 2)
	require.Eventually(t, func() bool {
		heirs, _, err := get[place.Heirs](t.Context(), s.stores[0], heirsKey)
		return err == nil && !heirs.Store && len(heirs.IDs) == 3
	}, patience, 10*time.Millisecond)
	s.whole()
	s.away[1].Store(true)
	s.stop(1)
	s.has(2, s.put(0, "a"))
}

// Raft has a learner keep its leader for good, since it never campaigns.
func TestALearnerTakesOverFromALoneVoterThatDies(t *testing.T) {
	bubble.Parallel(t, testALearnerTakesOverFromALoneVoterThatDies)
}

func testALearnerTakesOverFromALoneVoterThatDies(t *testing.T) {
	s := newSite(t, 3, 3)
	s.stop(1, 2)
	s.has(0)
	voter, dir := s.stores[0].replica, directory(s.configs[1].Dir)
	barPromotion := sync.OnceFunc(voter.changing.Lock)
	s.configs[1].beforeEtcd = func() {
		if m, _ := dir.read(); m.Member.Generation() == voter.notes.get().Member.Generation() {
			barPromotion()
		}
	}
	s.start(1)
	a := s.put(0, "a")
	s.has(1, a)
	s.settles(4)
	s.stop(0)
	s.has(1, a)
}
