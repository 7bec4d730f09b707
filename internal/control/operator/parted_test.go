package operator

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/reconcile"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func TestAnOverrideDisownsTheStoresHistoryUnlessThatIsKnownToBeTheClusters(t *testing.T) {
	t.Parallel()
	const history = fleet.Revision(1e9)
	for name, test := range map[string]struct{ blocked, freed, agreed, rebuilt, disowned bool }{
		"it is blocked":                       {blocked: true, agreed: true, disowned: true},
		"it was blocked before a rebuild":     {blocked: true, agreed: true, rebuilt: true, disowned: true},
		"it was never compared":               {disowned: true},
		"it was not compared until a rebuild": {rebuilt: true, disowned: true},
		"it was found the same":               {agreed: true},
		"it was blocked, and found the same":  {blocked: true, freed: true, agreed: true},
	} {
		t.Run(name, bubble.Subtest(func(t *testing.T) {
			o, ctx := takeOver(t), t.Context()
			o.inventory, o.Backups.Every = new(inventory), time.Hour
			o.hints.picture.Load().machines[""] = o.hints.machine("m") // the inventory is empty
			var spliced, whole atomic.Bool
			api.StoreBridge.Handle(o.mux, func(context.Context, api.BridgeRequest) (none rpc.None, _ error) {
				spliced.Store(true)
				return none, nil
			})
			api.StoreWholeBridge.Handle(o.mux, func(context.Context, fleet.Identity) (none rpc.None, _ error) {
				whole.Store(true)
				return none, nil
			})

			c := o.bed.Record("a").Clone()
			if test.blocked {
				c.BlockBehindStore(takenEnd)
				require.NoError(t, o.noteBehind(ctx, c))
			}
			if test.freed {
				c.Hold, c.Blocked = nil, nil
			}
			if test.agreed {
				require.NoError(t, o.backups.NoteSameHistory(ctx, takenCluster, takenEnd))
			}
			if !test.rebuilt {
				c.Provisional = &fleet.Provisional{Before: c.State}
			}
			c.Begin()
			c.Origin, c.History = fleet.Origin{Source: "a.1", After: 1, MinRevision: history}, history
			was := &reconcile.Record{Cluster: c.Clone()}
			c.Open(time.Now())
			err := errBridging
			for errors.Is(err, errBridging) {
				err = o.tellStore(ctx, reconcile.TellStore{Was: was, Next: &reconcile.Record{Cluster: c}, Override: true})
			}
			require.NoError(t, err)

			for _, reader := range []string{"copy", "a new fleet"} {
				o.backups.WriteAs("any", reader)
				from, err := o.backups.OwnFrom(ctx, takenCluster)
				require.NoError(t, err)
				require.Equal(t, test.disowned, from == history, "as %s reads it", reader)
			}
			require.Equal(t, test.disowned, whole.Load())
			require.Equal(t, !test.disowned, spliced.Load())
		}))
	}
}
