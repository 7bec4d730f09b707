package operator

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func TestARepeatedDeletionStoresOnlyALogThatGoesOnFromTheStore(t *testing.T) {
	t.Parallel()
	condemned, storeAway := &fleet.Block{Cause: fleet.Condemned}, &fleet.Block{Cause: fleet.StoreAway}
	for name, test := range map[string]struct {
		block            *fleet.Block
		goesOn, finished bool
		stores, waits    bool
	}{
		"an ordinary deletion":              {stores: true},
		"the same history":                  {block: condemned, goesOn: true, stores: true},
		"another history":                   {block: condemned, waits: true},
		"another, in a store that was away": {block: storeAway, waits: true},
		"a finished deletion":               {block: condemned, finished: true},
		"one in a store that was away":      {block: storeAway, finished: true},
	} {
		t.Run(name, bubble.Subtest(func(t *testing.T) {
			o := takeOver(t)
			var stored atomic.Bool
			api.StoreSealed.Handle(o.mux, func(context.Context, api.StoreSealedRequest) (none rpc.None, _ error) {
				stored.Store(true)
				return none, nil
			})
			api.CompareLog.Handle(o.mux, func(_ context.Context, req api.CompareLogRequest) (none rpc.None, _ error) {
				if test.goesOn && req.Volume == "a.1" && req.End == takenEnd {
					return none, nil
				}
				return none, fleet.Refuse(fleet.Diverged, "it has another entry")
			})
			require.NoError(t, o.change(t.Context(), func(c *fleet.Cluster) {
				c.Deleting, c.Hold = true, (*fleet.Hold)(test.block)
				c.OweLastWrites()
			}))
			r, err := o.store.Get(t.Context(), "a")
			require.NoError(t, err)
			if test.finished {
				require.NoError(t, o.backups.PutDeletion(t.Context(), o.store.CopyOf(r)))
			}
			err = o.storeLastWrites(t.Context(), r.Cluster, r.Members[0].Address.Control, r.Identity(r.Members[0]))
			require.Equal(t, test.stores, stored.Load())
			require.Equal(t, test.waits, err != nil, err)
			notes, err := o.backups.DeletionNotes(t.Context(), backup.Cluster{Name: "a", UID: r.UID})
			require.NoError(t, err)
			require.Equal(t, test.stores, notes.LastWritesOf == r.Opened)
			r, err = o.store.Get(t.Context(), "a")
			require.NoError(t, err)
			require.Equal(t, test.waits, r.OwesLastWrites())
		}))
	}
}
