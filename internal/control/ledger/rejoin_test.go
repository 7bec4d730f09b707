package ledger

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/bubble"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func (b *bed) member(i int) fleet.MemberID { return b.stores[i].replica.notes.get().Member }

// copyOf copies a stopped replica's directory, and returns a function that puts the copy back.
func (b *bed) copyOf(i int) (restore func()) {
	saved := b.t.TempDir()
	require.NoError(b.t, os.CopyFS(saved, os.DirFS(b.configs[i].Dir)))
	return func() {
		b.wipe(i)
		require.NoError(b.t, os.CopyFS(b.configs[i].Dir, os.DirFS(saved)))
	}
}

func (b *bed) wipe(replicas ...int) {
	for _, i := range replicas {
		require.NoError(b.t, os.RemoveAll(b.configs[i].Dir))
	}
}

// whole waits until every replica runs, and is a voter by the first one's membership.
func (b *bed) whole() {
	b.t.Helper()
	require.Eventually(b.t, func() bool {
		for _, s := range b.stores {
			server, err := s.replica.serving()
			if err != nil || len(server.Cluster().Members()) != len(b.stores) {
				return false
			}
			for _, other := range b.stores {
				if seat := s.replica.seatOf(server, other.replica.self); seat.Learner || seat.ID != other.replica.notes.get().Member {
					return false
				}
			}
		}
		return true
	}, patience, 10*time.Millisecond)
}

// heard waits until the witnesses know of everything that replica i has committed so far.
func (b *bed) heard(i int, witnesses ...int) {
	b.t.Helper()
	require.NoError(b.t, b.stores[i].Sync(b.t.Context()))
	r := b.stores[i].replica
	m, applied := r.notes.get(), fleet.Index(r.state.Load().server.AppliedIndex())
	require.Eventually(b.t, func() bool {
		// A commit index reaches the log only with a later entry.
		_ = barrier(b.t.Context(), r.state.Load().server)
		for _, w := range witnesses {
			if f := b.stores[w].replica.notes.get().Heard[r.self]; f.Member != m.Member || f.Starts != m.Starts || f.Commit.Index < applied {
				return false
			}
		}
		return true
	}, patience, 50*time.Millisecond)
}

func (b *bed) says(i int, words string) {
	b.t.Helper()
	require.Eventually(b.t, func() bool { return strings.Contains(b.stores[i].replica.state.Load().why, words) }, patience, 10*time.Millisecond)
}

func (b *bed) refusesWrites(i int) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.t.Context(), waitForAll+time.Second)
	defer cancel()
	_, err := b.stores[i].Put(ctx, newRecord("refused"), nil)
	require.Error(b.t, err)
}

func (b *bed) holds(names ...string) {
	b.t.Helper()
	for i, s := range b.stores {
		for _, name := range names {
			_, err := s.Get(b.t.Context(), fleet.ClusterName(name))
			require.NoError(b.t, err, "op%d lacks %s", i, name)
		}
	}
}

// keepWriting writes through one replica until the returned function is called, which lists the
// writes that were acknowledged.
func (b *bed) keepWriting(i int) (stop func() []string) {
	ctx, cancel := context.WithCancel(b.t.Context())
	var acknowledged []string
	var wg sync.WaitGroup
	s := b.stores[i]
	wg.Go(func() {
		for n := 0; pause(ctx, 5*time.Millisecond); n++ {
			if _, err := s.Put(ctx, newRecord(fmt.Sprint("load-", n)), nil); err == nil {
				acknowledged = append(acknowledged, fmt.Sprint("load-", n))
			}
		}
	})
	return func() []string {
		cancel()
		wg.Wait()
		require.NotEmpty(b.t, acknowledged)
		return acknowledged
	}
}

func TestAReplicaWithABadDiskRejoinsUnderANewID(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, spoil := range map[string]func(b *bed, restore func()){
		"empty":            func(b *bed, _ func()) { b.wipe(2) },
		"old":              func(_ *bed, restore func()) { restore() },
		"without its data": func(b *bed, _ func()) { require.NoError(b.t, os.RemoveAll(directory(b.configs[2].Dir).data())) },
		"with a torn manifest": func(b *bed, _ func()) {
			require.NoError(b.t, os.Truncate(directory(b.configs[2].Dir).manifest(), 20))
		},
		"another replica's": func(b *bed, _ func()) {
			b.stop(1)
			b.wipe(2)
			require.NoError(b.t, os.CopyFS(b.configs[2].Dir, os.DirFS(b.configs[1].Dir)))
			b.start(1)
		},
	} {
		t.Run(name, bubble.Subtest(func(t *testing.T) {
			b := running(t, 3)
			stop := b.keepWriting(0)
			b.stop(2)
			restore := b.copyOf(2)
			b.start(2)
			b.heard(2, 0, 1)
			before := b.member(2)
			b.stop(2)
			spoil(b, restore)
			b.start(2)
			b.whole()
			require.Greater(t, b.member(2), before)
			b.stop(1)
			b.put(2, "by-its-vote")
			b.start(1)
			b.holds(stop()...)
		}))
	}
}

func TestAnEmptyReplicaCatchesUpFromASnapshot(t *testing.T) {
	slow.Test(t)
	bubble.Parallel(t, testAnEmptyReplicaCatchesUpFromASnapshot)
}

func testAnEmptyReplicaCatchesUpFromASnapshot(t *testing.T) {
	b := running(t, 5)
	var wg sync.WaitGroup
	for w := range 50 {
		wg.Go(func() {
			for i := range snapshotEvery / 40 {
				b.put(0, fmt.Sprint(w, "-", i))
			}
		})
	}
	wg.Wait()
	b.stop(3, 4)
	b.wipe(3, 4)
	b.start(3, 4)
	b.whole()
	require.NoError(t, b.stores[4].Sync(t.Context()))
	require.Len(t, b.stores[4].All(), 50*snapshotEvery/40)
}

func TestRestartsKeepTheirMembers(t *testing.T) {
	bubble.Parallel(t, testRestartsKeepTheirMembers)
}

func testRestartsKeepTheirMembers(t *testing.T) {
	b := running(t, 3)
	b.put(0, "a")
	b.heard(0, 1, 2)
	members := []fleet.MemberID{b.member(0), b.member(1), b.member(2)}
	b.stop(2)
	b.put(0, "b")
	b.stop(0, 1)
	b.start(0, 2) // two of three, and one of them far behind
	b.ready(2)
	b.put(2, "c")
	b.stop(0, 2)
	b.start(0, 1, 2)
	b.whole()
	b.holds("a", "b", "c")
	require.Equal(t, members, []fleet.MemberID{b.member(0), b.member(1), b.member(2)})
}

// With plain etcd op0 and op2 would elect a leader that lacks the write.
func TestAnOldDiskMakesNoQuorumWhileAnotherReplicaIsDown(t *testing.T) {
	bubble.Parallel(t, testAnOldDiskMakesNoQuorumWhileAnotherReplicaIsDown)
}

func testAnOldDiskMakesNoQuorumWhileAnotherReplicaIsDown(t *testing.T) {
	b := running(t, 3)
	b.stop(0)
	restore := b.copyOf(0)
	b.start(0)
	b.heard(0, 2)
	b.stop(2)
	b.put(0, "only-on-op0-and-op1")
	b.stop(0, 1)
	restore()

	b.start(0, 2)
	b.says(0, "rolled-back")
	b.refusesWrites(2)
	b.start(1)
	b.whole()
	b.holds("only-on-op0-and-op1")
}

// op2 last saw op0 just as the copy has it, so only op1 knows better.
func TestALedgerThatRanOnAnOldDiskStopsWhenTheWitnessReturns(t *testing.T) {
	bubble.Parallel(t, testALedgerThatRanOnAnOldDiskStopsWhenTheWitnessReturns)
}

func testALedgerThatRanOnAnOldDiskStopsWhenTheWitnessReturns(t *testing.T) {
	b := running(t, 3)
	b.stop(0, 2)
	restore := b.copyOf(0)
	b.start(0)
	b.put(0, "only-on-op0-and-op1")
	b.heard(0, 1)
	b.stop(0, 1)
	restore()
	b.start(0, 2)
	b.ready(0, 2)

	b.start(1)
	for _, i := range b.all() {
		b.says(i, "op0 has voted with an old disk")
	}
	b.refusesWrites(2)
}

func TestAVolumeShowsThatAllReplicasAreOld(t *testing.T) {
	bubble.Parallel(t, testAVolumeShowsThatAllReplicasAreOld)
}

func testAVolumeShowsThatAllReplicasAreOld(t *testing.T) {
	b := running(t, 3)
	r := newRecord("shop")
	r.Generation, r.Serial = 2, 7
	_, err := b.stores[0].Put(t.Context(), r, nil)
	require.NoError(t, err)
	b.stores[1].Observe(fleet.Identity{UID: r.UID, Volume: "shop.1", Member: fleet.NewMemberID(2, 7)})
	b.stores[1].Observe(fleet.Identity{UID: "a-deleted-namesake", Volume: "shop.1", Member: fleet.NewMemberID(9, 9)})
	listed := func(serial uint32, uid fleet.ClusterUID) []scheduling.Volume {
		return []scheduling.Volume{{ID: fleet.NewVolumeID("shop", serial).Of(uid), Status: scheduling.Gone}}
	}
	b.stores[1].ObserveVolumes(append(listed(7, r.UID), listed(9, "a-deleted-namesake")...))
	require.NoError(t, b.stores[1].Sync(t.Context()))

	b.stores[1].ObserveVolumes(listed(8, r.UID))
	require.ErrorContains(t, b.stores[1].Sync(t.Context()), "old copy")
	b.says(0, "old copy")
	b.says(2, "old copy")
	require.Empty(t, b.stores[2].All(), "the old records are no longer shown")
	b.stop(0, 1, 2)
	b.start(0, 2)
	b.refusesWrites(0)
}

func TestOneAgentsWordStopsOnlyItsCluster(t *testing.T) {
	bubble.Parallel(t, testOneAgentsWordStopsOnlyItsCluster)
}

func testOneAgentsWordStopsOnlyItsCluster(t *testing.T) {
	b := running(t, 3)
	r := b.put(0, "shop")
	b.stores[1].Observe(fleet.Identity{UID: r.UID, Volume: "shop.1", Member: fleet.NewMemberID(3, 8)})
	_, err := b.stores[1].Put(t.Context(), r, nil)
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(err), "no decision is taken on that record")
	r, err = b.stores[2].Get(t.Context(), "shop")
	require.NoError(t, err)
	require.True(t, r.Contradicted())
	require.Nil(t, b.put(1, "other").Hold)
}

func TestWipedDisksNeverBeginASecondLedger(t *testing.T) {
	bubble.Parallel(t, testWipedDisksNeverBeginASecondLedger)
}

func testWipedDisksNeverBeginASecondLedger(t *testing.T) {
	b := running(t, 3)
	require.Equal(t, fleet.Invalid, fleet.ReasonOf(Create(b.configs[0].Dir, "op0", b.configs[0].Peers)))
	b.stop(0, 1)
	b.wipe(0, 1)
	b.start(0, 1)
	b.says(0, "holds no replica")
	b.refusesWrites(0)
}

func TestOnlyOperatorsReachTheLedgersPort(t *testing.T) {
	bubble.Parallel(t, testOnlyOperatorsReachTheLedgersPort)
}

func testOnlyOperatorsReachTheLedgersPort(t *testing.T) {
	b := running(t, 1)
	address := b.stores[0].replica.peers["op0"]
	for role, want := range map[pki.Role]int{pki.Agent: http.StatusUnauthorized, pki.Tenant: http.StatusUnauthorized, pki.Operator: http.StatusOK} {
		reply, err := rpc.NewClient(b.credentials(role, "op0"), pki.Operator).Get("https://" + address + "/members")
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		require.Equal(t, want, reply.StatusCode, role)
	}
	_, err := readmit.Call(t.Context(), rpc.NewClient(b.credentials(pki.Admin, "op0"), pki.Operator), address, 0)
	require.Equal(t, fleet.Denied, fleet.ReasonOf(err))
}

func TestANewerFormatIsRefusedAndLeftAlone(t *testing.T) {
	b := newBed(t, 1)
	require.NoError(t, os.WriteFile(directory(b.configs[0].Dir).manifest(), []byte(`{"format":3,"data":[]}`), 0o600))
	_, err := Start(t.Context(), b.configs[0])
	require.ErrorContains(t, err, "has format 3")
}

// The caller stands for an operator that was replaced while it was cut off, and has its successor's name.
func TestAReplacedOperatorCannotTakeItsSuccessorsSeat(t *testing.T) {
	bubble.Parallel(t, testAReplacedOperatorCannotTakeItsSuccessorsSeat)
}

func testAReplacedOperatorCannotTakeItsSuccessorsSeat(t *testing.T) {
	b := running(t, 3)
	var refusal error
	require.Eventually(t, func() bool {
		i := b.leader()
		leader, successor := b.stores[i].replica, b.stores[(i+1)%3].replica
		if !leader.answers.all()[successor.self].Witness {
			return false
		}
		_, refusal = readmit.Call(t.Context(), successor.client, leader.peers[leader.self], successor.notes.get().Member)
		return refusal == nil || fleet.ReasonOf(refusal) == fleet.Busy
	}, time.Minute, 50*time.Millisecond)
	require.ErrorContains(t, refusal, "answers at its address")
}
