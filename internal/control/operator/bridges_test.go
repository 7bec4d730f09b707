package operator

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/reconcile"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/bubble"
	"requorum/internal/lab/known"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// withSource returns an operator that reaches the agent of its cluster's source, and that cluster's record.
func withSource(t *testing.T) (takenOver, fleet.Cluster) {
	o := takeOver(t)
	c := o.bed.Record("a")
	c.Origin.Source = "a.1"
	o.inventory = &inventory{volumes: map[fleet.VolumeID]scheduling.Volume{"a.1": {Machine: "m"}}}
	return o, c
}

func TestEveryOverridesSourceIsAskedForItsTailUnlessThatMayBeAnotherHistory(t *testing.T) {
	t.Parallel()
	unproved := func(cause fleet.Reason, guessed bool) func(*fleet.Cluster) {
		return func(c *fleet.Cluster) {
			c.Provisional = &fleet.Provisional{Before: c.State}
			c.Provisional.Before.Hold, c.Provisional.Before.Guessed = &fleet.Hold{Cause: cause}, guessed
		}
	}
	for name, test := range map[string]struct {
		change func(*fleet.Cluster)
		asked  bool
	}{
		"disputed":         {func(c *fleet.Cluster) { c.Dispute = "its copies differ" }, true},
		"an altered row":   {func(c *fleet.Cluster) { c.Origin.Resum = true }, true},
		"unproved":         {unproved(fleet.OutOfReach, false), true},
		"guessed":          {unproved(fleet.OutOfReach, true), false},
		"behind its store": {unproved(fleet.Behind, false), false},
		"deleted before":   {unproved(fleet.Condemned, false), false},
		"contested":        {unproved(fleet.Foreign, false), false},
	} {
		t.Run(name, bubble.Subtest(func(t *testing.T) {
			o, c := withSource(t)
			require.NoError(t, o.backups.NoteSameHistory(t.Context(), takenCluster, takenEnd))
			c.Origin.Committed = fleet.Position{Term: takenEnd.Term, Index: takenEnd.Index + 10}
			test.change(&c)
			var asked atomic.Bool
			api.FillArchive.Handle(o.mux, func(_ context.Context, req api.FillArchiveRequest) (fleet.Position, error) {
				asked.Store(req.Gap.After == takenEnd && req.Gap.Last == c.Origin.Committed)
				return req.Gap.After, nil
			})
			api.StoreWholeBridge.Handle(o.mux, func(context.Context, fleet.Identity) (none rpc.None, _ error) { return none, nil })
			require.NoError(t, o.storeBridge(t.Context(), c, c.Identity(c.Members[0])))
			require.Equal(t, test.asked, asked.Load())
		}))
	}
}

func TestAReusedNameHasABaseThoughItsFirstUploadFails(t *testing.T) {
	bubble.Parallel(t, testAReusedNameHasABaseThoughItsFirstUploadFails)
}

func testAReusedNameHasABaseThoughItsFirstUploadFails(t *testing.T) {
	o, c := withSource(t)
	o.Backups.Every = 1
	api.StoreWholeBridge.Handle(o.mux, func(context.Context, fleet.Identity) (none rpc.None, _ error) {
		return none, fleet.Refuse(fleet.OutOfReach, "the store is away")
	})
	c.UID, c.History, c.Origin.MinRevision, c.Openings = "later", 1e9, 1e9, []fleet.OpenedAt{{Generation: 1}}
	was := c
	was.Phase, was.Opened, was.Openings = fleet.Opening, 0, nil
	require.True(t, backup.BeginsHistory(c))
	require.NoError(t, o.tellStore(t.Context(), reconcile.TellStore{Was: &reconcile.Record{Cluster: was}, Next: &reconcile.Record{Cluster: c}, First: true}))
	base, result := o.backups.Began(t.Context(), c, o.store.Certificates)
	if base == nil && result == nil {
		result = errors.New("it opens, and nothing leads to its first writes")
	}
	known.Bug{Name: "a-reused-name-has-no-base-if-its-upload-is-late", Symptom: "nothing leads to its first writes"}.Always(t, result)
}
