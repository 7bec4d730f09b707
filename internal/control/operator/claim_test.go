package operator

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// takenOver is an operator with one open cluster, whose store has entry 50 from another installation.
// Its members and their agents answer through mux.
type takenOver struct {
	*Operator
	bed *admintest.Bed
	mux *http.ServeMux
}

var (
	takenCluster = backup.Cluster{Name: "a", UID: "u"}
	takenEnd     = fleet.Position{Term: fleet.Generation(1).FirstTerm(), Index: 50}
	takenLeader  = message.MemberState{Proved: true, Term: takenEnd.Term, Commit: 90}
)

func takeOver(t *testing.T) takenOver {
	bed, mux, h := admintest.Start(t), http.NewServeMux(), testHints(t)
	creds := bed.Credentials(pki.Operator, "op0")
	require.NoError(t, bed.Backups.PutSegment(t.Context(), takenCluster, &backup.Segment{Last: takenEnd, Revision: 9, At: time.Now()}, backup.Contents{}))
	for _, installation := range []string{"original", "copy"} {
		bed.Backups.WriteAs(creds.Fleet, installation)
		require.NoError(t, bed.Backups.Claim(t.Context(), "it is wanted", fleet.Version02))
	}
	listener, err := kernel.Listen("127.0.0.1:0")
	require.NoError(t, err)
	agent := bed.Credentials(pki.Agent, "m")
	go func() { _ = rpc.Serve(t.Context(), listener, agent, mux) }() // a failure fails every call

	o, address, c := h.o, listener.Addr().String(), fleet.NewCluster(takenCluster.UID, fleet.Spec{Name: takenCluster.Name})
	o.hints, o.store, o.backups, o.Agents, o.Members = h, bed.Store, bed.Backups, rpc.NewClient(creds, pki.Agent), rpc.NewClient(creds, pki.Agent)
	c.Phase, c.Generation, c.Opened = fleet.Open, 1, 1
	for _, v := range []fleet.VolumeID{"a.1", "a.2", "a.3"} {
		m := fleet.Member{Volume: v, Machine: "m"}
		m.Address.Control = address
		c.Members = append(c.Members, m)
	}
	bed.Add(message.Assessment{Record: c})
	h.picture.Store(&picture{machines: map[fleet.MachineID]plan.Machine{"m": {Machine: scheduling.Machine{ID: "m", Agent: address}}}})
	return takenOver{o, bed, mux}
}

func (o takenOver) change(ctx context.Context, change func(*fleet.Cluster)) error {
	r, err := o.store.Get(ctx, takenCluster.Name)
	if err == nil {
		change(&r.Cluster)
		_, err = o.store.Put(ctx, r, nil)
	}
	return errors.Join(err, o.store.Sync(ctx))
}

func TestAClusterIsBlockedThoughItsRecordChangesWhileItIsCompared(t *testing.T) {
	bubble.Parallel(t, testAClusterIsBlockedThoughItsRecordChangesWhileItIsCompared)
}

func testAClusterIsBlockedThoughItsRecordChangesWhileItIsCompared(t *testing.T) {
	o := takeOver(t)
	api.LookMember.Handle(o.mux, func(context.Context, api.LookRequest) (message.MemberState, error) { return takenLeader, nil })
	api.FlushArchive.Handle(o.mux, func(ctx context.Context, _ fleet.Identity) (none rpc.None, _ error) {
		if err := o.change(ctx, func(c *fleet.Cluster) { c.Serial++ }); err != nil {
			return none, err
		}
		return none, fleet.Refuse(fleet.Diverged, "it has another entry")
	})
	require.NoError(t, o.compareOneWithStore(t.Context(), "a"))
	require.True(t, o.bed.Record("a").BehindStore())

	for installation, want := range map[string]map[fleet.Generation]fleet.Position{"copy": {1: takenEnd}, "original": nil} {
		o.backups.WriteAs("any", installation)
		held, err := o.backups.Holdings(t.Context(), "a")
		require.NoError(t, err)
		require.Equal(t, want, held[0].Behind, "what a rebuild by the %s finds", installation)
	}
}

func TestAClaimAsksAgainUntilItHasAnAnswer(t *testing.T) {
	bubble.Parallel(t, testAClaimAsksAgainUntilItHasAnAnswer)
}

func testAClaimAsksAgainUntilItHasAnAnswer(t *testing.T) {
	o := takeOver(t)
	var looks, flushes atomic.Int32
	api.LookMember.Handle(o.mux, func(context.Context, api.LookRequest) (message.MemberState, error) {
		if looks.Add(1) <= 3 {
			return message.MemberState{}, nil
		}
		return takenLeader, nil
	})
	api.FlushArchive.Handle(o.mux, func(context.Context, fleet.Identity) (none rpc.None, _ error) {
		if flushes.Add(1) == 1 {
			return none, errors.New("the store is slow")
		}
		return none, fleet.Refuse(fleet.Diverged, "it has another entry")
	})
	api.Testify.Handle(o.mux, func(context.Context, message.TestifyRequest) (none fleet.Testimony, _ error) { return none, nil })
	require.NoError(t, o.compareAllWithStore(t.Context(), time.Hour))
	require.True(t, o.bed.Record("a").BehindStore())
}

func TestAClaimFailsWhileABlockedClusterMayStillServe(t *testing.T) {
	bubble.Parallel(t, testAClaimFailsWhileABlockedClusterMayStillServe)
}

func testAClaimFailsWhileABlockedClusterMayStillServe(t *testing.T) {
	o := takeOver(t)
	api.LookMember.Handle(o.mux, func(context.Context, api.LookRequest) (message.MemberState, error) {
		return message.MemberState{Proved: true, Term: takenEnd.Term, Commit: takenEnd.Index - 1}, nil
	})
	var answers atomic.Bool
	api.Testify.Handle(o.mux, func(_ context.Context, req message.TestifyRequest) (none fleet.Testimony, _ error) {
		if !answers.Load() || req.Seal != 1 {
			return none, errors.New("its agent is down")
		}
		return none, nil
	})
	for _, claim := range []string{"the one that blocks it", "the next"} {
		require.ErrorContains(t, o.compareAllWithStore(t.Context(), 0), "could not be sealed", claim)
		require.True(t, o.bed.Record("a").BehindStore())
	}
	answers.Store(true)
	require.NoError(t, o.compareAllWithStore(t.Context(), 0))

	require.NoError(t, o.change(t.Context(), func(c *fleet.Cluster) { c.Override = new(fleet.Override) }))
	require.ErrorIs(t, o.compareAllWithStore(t.Context(), 0), plan.ErrNotServing, "the choice has yet to be carried out")
}

func TestAClaimTakesNoFlushForAComparison(t *testing.T) {
	bubble.Parallel(t, testAClaimTakesNoFlushForAComparison)
}

func testAClaimTakesNoFlushForAComparison(t *testing.T) {
	for _, compares := range []bool{true, false} {
		o := takeOver(t)
		api.LookMember.Handle(o.mux, func(context.Context, api.LookRequest) (message.MemberState, error) { return takenLeader, nil })
		api.FlushArchive.Handle(o.mux, func(ctx context.Context, _ fleet.Identity) (none rpc.None, _ error) {
			if compares {
				return none, o.backups.NoteSameHistory(ctx, takenCluster, takenEnd)
			}
			return none, nil
		})
		if err := o.compareAllWithStore(t.Context(), 0); compares {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, errUncompared)
		}
		require.Equal(t, !compares, o.bed.Record("a").BehindStore())
	}
}

func TestAClaimShutsAClusterThatItCannotCompare(t *testing.T) {
	bubble.Parallel(t, testAClaimShutsAClusterThatItCannotCompare)
}

func testAClaimShutsAClusterThatItCannotCompare(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*fleet.Cluster)
		why    error
		shut   bool
	}{
		"leaderless":          {func(*fleet.Cluster) {}, errLeaderless, true},
		"being recovered":     {(*fleet.Cluster).Close, plan.ErrNotServing, true},
		"about to open":       {(*fleet.Cluster).Begin, plan.ErrNotServing, true},
		"a person has chosen": {func(c *fleet.Cluster) { c.CloseForOverride(fleet.Override{}) }, plan.ErrNotServing, false},
	} {
		o := takeOver(t)
		api.LookMember.Handle(o.mux, func(context.Context, api.LookRequest) (none message.MemberState, _ error) { return none, nil })
		require.NoError(t, o.change(t.Context(), test.change))
		require.ErrorIs(t, o.compareAllWithStore(t.Context(), 0), test.why, name)
		require.Equal(t, test.shut, o.bed.Record("a").BehindStore(), name)
	}
}

func TestAClaimShutsNoClusterThatNoOtherInstallationCanHaveAddedTo(t *testing.T) {
	bubble.Parallel(t, testAClaimShutsNoClusterThatNoOtherInstallationCanHaveAddedTo)
}

func testAClaimShutsNoClusterThatNoOtherInstallationCanHaveAddedTo(t *testing.T) {
	o := takeOver(t)
	api.LookMember.Handle(o.mux, func(context.Context, api.LookRequest) (none message.MemberState, _ error) { return none, nil })
	own := backup.Segment{After: takenEnd, Last: fleet.Position{Term: takenEnd.Term, Index: 60}, At: time.Now()}
	require.NoError(t, o.backups.PutSegment(t.Context(), takenCluster, &own, backup.Contents{}))
	require.ErrorIs(t, o.compareAllWithStore(t.Context(), 0), errLeaderless)

	require.NoError(t, o.backups.NoteSameHistory(t.Context(), takenCluster, own.Last))
	require.NoError(t, o.compareAllWithStore(t.Context(), 0), "a member has compared it before")
	require.Equal(t, fleet.Open, o.bed.Record("a").Phase)
}

func TestOnlyAClaimSealsAPausedClusterThatIsBehind(t *testing.T) {
	bubble.Parallel(t, testOnlyAClaimSealsAPausedClusterThatIsBehind)
}

func testOnlyAClaimSealsAPausedClusterThatIsBehind(t *testing.T) {
	o := takeOver(t)
	api.LookMember.Handle(o.mux, func(context.Context, api.LookRequest) (message.MemberState, error) {
		return message.MemberState{Proved: true, Term: takenEnd.Term, Commit: takenEnd.Index - 1}, nil
	})
	var sealed sync.Map
	var allAnswer atomic.Bool
	api.Testify.Handle(o.mux, func(_ context.Context, req message.TestifyRequest) (none fleet.Testimony, _ error) {
		if req.Volume == "a.3" && !allAnswer.Load() {
			return none, errors.New("its disk is slow")
		}
		sealed.Store(req.Volume, req.Seal)
		return none, nil
	})
	require.NoError(t, o.change(t.Context(), func(c *fleet.Cluster) { c.Pause = &fleet.Pause{Until: time.Now().Add(time.Hour)} }))
	require.ErrorIs(t, o.compareOneWithStore(t.Context(), "a"), plan.ErrPaused)
	require.Equal(t, fleet.Open, o.bed.Record("a").Phase)

	require.ErrorContains(t, o.compareAllWithStore(t.Context(), 0), "a.3 could not be sealed")
	require.True(t, o.bed.Record("a").BehindStore())
	allAnswer.Store(true)
	require.NoError(t, o.compareAllWithStore(t.Context(), 0))
	for _, m := range o.bed.Record("a").Members {
		through, _ := sealed.Load(m.Volume)
		require.Equal(t, fleet.Generation(1), through)
	}
}

func TestABlockStandsWhileTheStoreShowsAnythingThatTheClusterMayLack(t *testing.T) {
	bubble.Parallel(t, testABlockStandsWhileTheStoreShowsAnythingThatTheClusterMayLack)
}

func testABlockStandsWhileTheStoreShowsAnythingThatTheClusterMayLack(t *testing.T) {
	o := takeOver(t)
	later := backup.Segment{After: takenEnd, Last: fleet.Position{Term: takenEnd.Term, Index: 60}, Revision: 12, At: time.Now()}
	require.NoError(t, o.backups.PutSegment(t.Context(), takenCluster, &later, backup.Contents{}))
	require.NoError(t, o.change(t.Context(), func(c *fleet.Cluster) { c.BlockBehindStore(later.Last) }))
	segments, err := filepath.Glob(filepath.Join(o.bed.BackupDir, "~log", "a", "u", "*.gz"))
	require.NoError(t, err)
	blocked := func() bool {
		require.NoError(t, o.compareOneWithStore(t.Context(), "a"))
		return o.bed.Record("a").BehindStore()
	}

	require.NoError(t, os.Remove(segments[0]))
	require.NoError(t, os.WriteFile(segments[1]+".damaged", nil, 0o600))
	require.True(t, blocked(), "its only segment is damaged")
	earlier := backup.Segment{Last: takenEnd, Revision: 9, At: time.Now()}
	require.NoError(t, o.backups.PutSegment(t.Context(), takenCluster, &earlier, backup.Contents{}))
	require.NoError(t, os.Remove(segments[1]))
	require.True(t, blocked(), "only the last has gone")
	require.NoError(t, os.RemoveAll(filepath.Dir(segments[0])))
	require.False(t, blocked())
}
