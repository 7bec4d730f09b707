package acceptance

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
	"requorum/internal/wire/access"
)

// writeWithoutStore makes a write that every member knows to be committed, and keeps all out of the store.
// The result brings the store back, and returns once that write has been restored from it.
func (u user) writeWithoutStore(dir string) (awaitRestored func()) {
	etcd := u.etcd()
	u.awaitArchived(u.put(etcd, "first"))
	mark, away := filepath.Join(dir, "requorum-store.txt"), filepath.Join(u.t.TempDir(), "mark")
	require.NoError(u.t, os.Rename(mark, away))
	last, cluster := u.put(etcd, "last"), backup.Cluster{Name: "shop", UID: u.shopUID()}
	var past fleet.Index // each look commits an entry, so the goal is taken once
	u.eventually(func(t *assert.CollectT) {
		look := report[access.Explanation](t, u, "explain", "shop")
		require.GreaterOrEqual(t, int64(look.GuaranteedRevision), last)
		past, last = look.GuaranteedIndex, int64(look.GuaranteedRevision) // a put that timed out may have followed
	})
	u.eventually(func(t *assert.CollectT) {
		for _, line := range report[access.Explanation](t, u, "explain", "shop").Volumes {
			require.Greater(t, line.Last.Index, past+2)
		}
	})
	return func() {
		require.NoError(u.t, os.Rename(away, mark))
		store, err := backup.Open(u.t.Context(), dir)
		require.NoError(u.t, err)
		defer store.Close()
		u.eventually(func(t *assert.CollectT) {
			end, err := store.End(u.t.Context(), cluster)
			require.NoError(t, err)
			require.GreaterOrEqual(t, end.Index, past)
		})
		u.eventually(func(t *assert.CollectT) {
			out, _ := u.try("restore", "shop", "--latest", "--as", "copy", "--wait", "0")
			require.Contains(t, out, fmt.Sprint("revision ", last))
		})
	}
}

func (u user) killAtOnce(volumes string, members ...fleet.Member) {
	u.run("pause", "shop", "--reason", "so that none is replaced meanwhile")
	for _, m := range members {
		u.run("sim", "kill", string(m.Machine), "--volumes", volumes)
	}
	u.run("resume", "shop")
}

func TestADisputesLastWritesAreArchivedWithNoQuorum(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, siteOn(store)+"mirror: none\nworld: {volumes: local}\nclusters: [{name: shop}]")
	awaitRestored := u.writeWithoutStore(store)
	u.disputeWithNoQuorum()
	awaitRestored()
}

// disputeWithNoQuorum leaves shop with one member in reach, which it returns.
func (u user) disputeWithNoQuorum() fleet.Member {
	etcd := u.etcd()
	alarm := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT, MemberID: 1}
	var record fleet.Cluster
	u.eventually(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(u.t.Context(), 5*time.Second)
		defer cancel()
		_, _ = pb.NewMaintenanceClient(etcd.ActiveConnection()).Alarm(ctx, alarm, grpc.WaitForReady(true)) // the gates may shut before it is answered
		record = report[access.Explanation](t, u, "explain", "shop").Record
		require.NotEmpty(t, record.Dispute)
	})
	u.killAtOnce("unreachable", record.Members[:2]...)
	u.eventually(func(t *assert.CollectT) {
		for _, line := range report[access.Explanation](t, u, "explain", "shop").Volumes {
			require.False(t, line.Leads)
		}
	})
	return record.Members[2]
}

func TestADisputedClustersSourceArchivesItsLastWritesBeforeItDropsThem(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, siteOn(store)+"mirror: none\nworld: {volumes: local}\nclusters: [{name: shop}]")
	u.writeWithoutStore(store)
	const last = 3 // it has made two writes, at least
	survivor := u.disputeWithNoQuorum()
	u.eventually(func(t *assert.CollectT) {
		out, _ := u.try("keep", string(survivor.Volume), "--accept-data-loss", "--reason", "it is all that is left") // a repeat is refused
		require.Equal(t, fleet.Opening, report[access.Explanation](t, u, "explain", "shop").Record.Phase, out)
	})
	require.NoError(t, os.WriteFile(filepath.Join(store, "requorum-store.txt"), nil, 0o600))
	u.put(u.etcd(), "afterwards")
	u.eventually(func(t *assert.CollectT) {
		u.mustRun(t, "restore", "shop", "--to-revision", fmt.Sprint(last), "--as", "copy", "--wait", "0")
	})
}

// writeIntoLoneMirror leaves shop paused, with one mirror that has both the store's last entry and the last write. A stall can
// have a mirror replaced, and its successor begins later, so the write is made again until one has been in force throughout.
func (u user) writeIntoLoneMirror(store string) (lone fleet.Mirror, awaitRestored func()) {
	inForce := func(t require.TestingT) []fleet.Mirror {
		record := report[access.Explanation](t, u, "explain", "shop").Record
		return slices.DeleteFunc(record.InForce(record.Generation), func(mirror fleet.Mirror) bool {
			return slices.ContainsFunc(record.Members, func(m fleet.Member) bool { return m.Machine == mirror.Keeper })
		})
	}
	for range 5 {
		u.eventually(func(t *assert.CollectT) {
			mirrors := inForce(t)
			require.Len(t, mirrors, 1)
			lone = mirrors[0]
		})
		awaitRestored = u.writeWithoutStore(store)
		u.run("pause", "shop", "--reason", "so that no mirror is made, and no member moves")
		if now := inForce(u.t); len(now) == 1 && now[0].ID == lone.ID {
			return lone, awaitRestored
		}
		require.NoError(u.t, os.WriteFile(filepath.Join(store, "requorum-store.txt"), nil, 0o600))
		u.run("resume", "shop")
	}
	require.FailNow(u.t, "no mirror stays in force while the store is away")
	return lone, nil
}

func TestTheLastWritesInALoneMirrorAreArchived(t *testing.T) {
	t.Parallel()
	for name, stalls := range map[string]bool{"in force": false, "released after a stall": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := t.TempDir()
			u := up(t, shopFleet+"backups: {url: 'file://"+store+"', every: 720h}\n")
			lone, awaitRestored := u.writeIntoLoneMirror(store)
			if stalls {
				u.run("sim", "pause", string(lone.Keeper))
				u.eventually(func(t *assert.CollectT) {
					record := report[access.Explanation](t, u, "explain", "shop").Record
					require.Empty(t, record.InForce(record.Generation))
				})
				u.run("sim", "resume", string(lone.Keeper))
			}
			u.killAtOnce("lose", report[access.Explanation](t, u, "explain", "shop").Record.Members...)
			u.await(message.Blocked, 1)
			awaitRestored()
		})
	}
}

func TestAnUnprovedClustersLastWritesAreArchived(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	u := up(t, siteOn(store)+"mirror: none\nworld: {volumes: local}\nclusters: [{name: shop}]")
	awaitRestored, members := u.writeWithoutStore(store), report[access.Explanation](t, u, "explain", "shop").Record.Members
	u.run("sim", "kill", "op0")
	require.NoError(t, os.RemoveAll(filepath.Join(u.dir, "operators", "op0", "ledger.held"))) // or it would take the ledger over
	u.run("sim", "kill", "op1", "--volumes", "lose")
	u.run("sim", "kill", "op2", "--volumes", "lose")
	for _, m := range members[:2] {
		u.run("sim", "kill", string(m.Machine), "--volumes", "unreachable")
	}
	for _, operator := range []string{"op0", "op1", "op2"} {
		u.run("sim", "revive", operator)
	}
	u.eventually(func(t *assert.CollectT) {
		u.mustRun(t, "ledger", "rebuild", "--accept-data-loss", "--reason", "its disks died")
	})
	u.eventually(func(t *assert.CollectT) {
		require.NotNil(t, report[access.Explanation](t, u, "explain", "shop").Record.Hold)
	})
	awaitRestored()
	require.NotNil(t, report[access.Explanation](t, u, "explain", "shop").Record.Hold)

	u.eventually(func(t *assert.CollectT) {
		require.False(t, report[access.Explanation](t, u, "explain", "shop").Record.MayBeDeletedBefore(), "the store has yet to be read")
	})
	out, _ := u.try("delete", "shop", "--destroy-data")
	u.eventually(func(t *assert.CollectT) { // if a reading of the store has failed since, the deletion waits instead
		record := report[access.Explanation](t, u, "explain", "shop").Record
		require.True(t, !record.Deleting || record.OwesLastWrites(), "its silent volumes may have later writes: %s", out)
	})
}

func TestABlockedClusterWithNoCopyLeftIsDeleted(t *testing.T) {
	t.Parallel()
	u := up(t, "mirror: none\n"+shopFleet)
	u.loseEveryVolume()
	u.await(message.Blocked, 1)
	u.eventually(func(t *assert.CollectT) { u.mustRun(t, "delete", "shop", "--destroy-data") })
}
