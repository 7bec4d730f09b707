package operator

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
)

func TestAStoreThatWasEmptiedIsToldAgain(t *testing.T) {
	bubble.Parallel(t, testAStoreThatWasEmptiedIsToldAgain)
}

func testAStoreThatWasEmptiedIsToldAgain(t *testing.T) {
	o, _, opened := aboutToOpen(t, fleet.Origin{Source: "a.1"})
	ctx, cancel := context.WithCancel(t.Context())
	var telling sync.WaitGroup
	defer telling.Wait()
	defer cancel()
	_, err := o.store.Put(ctx, ledger.Record{Cluster: opened.Cluster}, nil)
	require.NoError(t, err)
	dir := filepath.Join(t.TempDir(), "store")
	o.backups, err = backup.Open(ctx, dir)
	require.NoError(t, err)
	o.backups.WriteAs(o.Credentials.Fleet, "first")
	o.peers.alive = []fleet.OperatorID{o.id}
	telling.Go(func() { o.tellSpecs(ctx) })
	for range 2 {
		before := o.backups.OwnedSince()
		require.Eventually(t, func() bool { // a file system's clock is coarse
			return o.backups.Claim(ctx, "it is empty", fleet.Version02) == nil && o.backups.OwnedSince().After(before)
		}, time.Minute, 10*time.Millisecond)
		require.Eventually(t, func() bool {
			a, _ := o.backups.Account(ctx, backup.Cluster{Name: "a", UID: "u"})
			return a.KnowsSpec
		}, time.Minute, 10*time.Millisecond)
		require.NoError(t, o.backups.NoteRevokedClients(ctx, o.Credentials.Fleet, nil))
		require.FileExists(t, filepath.Join(dir, backup.RevokedKey(o.Credentials.Fleet)))
		require.NoError(t, os.Rename(dir, filepath.Join(t.TempDir(), "gone")))
	}
}
