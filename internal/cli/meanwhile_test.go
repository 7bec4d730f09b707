package cli

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

func TestARestoreThatAnotherOvertookIsRefused(t *testing.T) {
	bubble.Run(t, testARestoreThatAnotherOvertookIsRefused)
}

func testARestoreThatAnotherOvertookIsRefused(t *testing.T) {
	o, agents := newOnCall(t), http.NewServeMux()
	api.LookVolume.Handle(agents, func(context.Context, message.VolumeRef) (none message.VolumeState, _ error) { return none, nil })
	api.Reconstruct.Handle(agents, func(ctx context.Context, req message.ReconstructRequest) (fleet.Backup, error) {
		record, err := o.Store.Get(ctx, req.Cluster)
		if err == nil && req.To.Revision == 2 { // the other one is carried out meanwhile
			record.Generation, record.Opened, record.History = 2, 2, evidence.RevisionLeap
			_, err = o.Store.Put(ctx, record, nil)
		}
		return fleet.Backup{Key: "made", Revision: req.To.Revision}, err
	})
	o.ServeAgents(agents)
	restore := []string{"restore", "billing", "--accept-data-loss", "--reason", "a slip", "--wait", "0", "--to-revision"}
	require.Contains(t, o.run(3, append(restore, "2")...), "carried out meanwhile")
	require.Nil(t, o.Record("billing").Override)

	o.Find(message.Assessment{Summary: message.Summary{Name: "billing"}, Record: o.Record("billing")})
	o.run(0, append(restore, "3")...)
	require.NotNil(t, o.Record("billing").Override)
}

func TestADrainedMachineThatKeepsAMirrorIsNotShownAsEmpty(t *testing.T) {
	bubble.Run(t, testADrainedMachineThatKeepsAMirrorIsNotShownAsEmpty)
}

func testADrainedMachineThatKeepsAMirrorIsNotShownAsEmpty(t *testing.T) {
	o := onCall{admintest.Start(t), t}
	look := admintest.Healthy("billing", "z0r0m0", "z1r0m0", "z2r0m0")
	look.Record.Mirrors = []fleet.Mirror{{ID: "kept", Of: fleet.Identity{Volume: "billing.7"}, Keeper: "z0r0m1", State: fleet.InForce, Keep: true}}
	o.Add(look)
	require.Contains(t, o.run(0, "drain", "z0r0m1", "z1r0m1"), "goes to the backup store: the mirror of billing.7 on z0r0m1")
	require.NoError(t, o.Store.Sync(t.Context()))
	require.Regexp(t, `z0r0m1 \(1 mirror left\).*z1r0m1 \(0 volumes left\)`, o.run(0, "status"))
}

func TestAnOverrideNamesAVolumeThatWasRolledBack(t *testing.T) {
	bubble.Run(t, testAnOverrideNamesAVolumeThatWasRolledBack)
}

func testAnOverrideNamesAVolumeThatWasRolledBack(t *testing.T) {
	o := onCall{admintest.Start(t), t}
	look := admintest.Blocked("shop", fleet.OutOfReach, "z0r0m0", "z0r1m0", "z1r0m0")
	look.Block.LostEntries, look.Block.LostRevisions = 0, 0
	look.Volumes[2].Problem = fleet.Refuse(fleet.RolledBack, "its log ends at 904, and its member had synced 905")
	o.Add(look)
	for _, args := range [][]string{{"plan", "shop"}, {"override", "shop", "--plan", "p-shop", "--accept-data-loss", "--reason", "fire"}, {"overrides"}} {
		require.Contains(t, o.run(0, args...), "may have been rolled back on "+string(look.Volumes[2].Volume))
	}
}

func TestARestoreThatAnotherReplacedFails(t *testing.T) {
	bubble.Run(t, testARestoreThatAnotherReplacedFails)
}

func testARestoreThatAnotherReplacedFails(t *testing.T) {
	restore := func(g, opened fleet.Generation, key string) fleet.Certificate {
		to := &fleet.Backup{Key: key}
		return fleet.Certificate{
			Cluster: "shop", Generation: g, Case: fleet.Case{Opened: opened}, Origin: fleet.Origin{Backup: to},
			Override: &fleet.Override{Cluster: "shop", Generation: g - 1, By: "dana", Plan: "restore-" + key, Restore: true, Block: fleet.Block{Backup: to}},
		}
	}
	await := func(opened fleet.Generation, isNew bool, key string) error {
		bed := admintest.Start(t)
		look := admintest.Healthy("shop", "z0r0m0", "z1r0m0", "z2r0m0")
		look.Record.Generation, look.Record.Opened = 3, 3
		bed.Add(look, restore(2, 1, "10"), restore(3, opened, "12"))
		client, err := access.Open(bed.Dir)
		require.NoError(t, err)
		defer client.Close()
		return awaitRestored(t.Context(), client, "shop", isNew, fleet.Backup{Key: key}, time.Minute)
	}
	require.ErrorContains(t, await(1, false, "10"), "dana replaced it with plan restore-12")
	require.NoError(t, await(1, false, "12"))
	require.NoError(t, await(2, false, "10"), "it opened before the next")
	require.ErrorContains(t, await(1, true, "10"), "no longer the cluster")
}
