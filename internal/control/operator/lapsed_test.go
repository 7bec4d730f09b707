package operator

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/reconcile"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
)

func TestTheStoreForgetsAnOverrideThatLapsesAfterItWasTold(t *testing.T) {
	bubble.Parallel(t, testTheStoreForgetsAnOverrideThatLapsesAfterItWasTold)
}

func testTheStoreForgetsAnOverrideThatLapsesAfterItWasTold(t *testing.T) {
	o, was, next := aboutToOpen(t, fleet.Origin{Source: "a.1", MinRevision: 1e9})
	ctx, cancel := context.WithCancel(t.Context())
	var telling sync.WaitGroup
	defer telling.Wait()
	defer cancel()
	account := func() backup.Account {
		a, _ := o.backups.Account(ctx, backup.Cluster{Name: "a", UID: "u"})
		return a
	}
	forRebuild := func() fleet.Generation {
		held, err := o.backups.Holdings(ctx, "a")
		require.NoError(t, err)
		return held[0].Copy.Record.Opened
	}
	record, err := o.store.Put(ctx, ledger.Record{Cluster: was.Cluster}, nil)
	require.NoError(t, err)
	o.peers.alive = []fleet.OperatorID{o.id}
	telling.Go(func() { o.tellSpecs(ctx) })
	require.Eventually(t, func() bool { return account().KnowsSpec }, time.Minute, 10*time.Millisecond)
	require.NoError(t, o.tellStore(ctx, reconcile.TellStore{Was: was, Next: next, Override: true}))
	require.Len(t, account().Records, 3)
	o.copyRecord(ctx, was.Cluster)
	require.EqualValues(t, 2, forRebuild(), "a backup that ends late must not hide that it may open")

	record.Lapsed = fleet.Gaps{{After: 1, Before: 3}}
	_, err = o.store.Put(ctx, record, nil)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(account().Records) == 1 }, time.Minute, 10*time.Millisecond)
	require.EqualValues(t, 1, account().Last().Record.Opened)
	require.EqualValues(t, 1, forRebuild())
}
