package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
)

func TestADeletionNamesTheArchiveThatItLeaves(t *testing.T) {
	bubble.Run(t, testADeletionNamesTheArchiveThatItLeaves)
}

func testADeletionNamesTheArchiveThatItLeaves(t *testing.T) {
	o := newOnCall(t)
	uid := o.Record("billing").UID
	segment := backup.Segment{Last: fleet.Position{Term: 2, Index: 9}, Revision: 5, At: time.Now()}
	require.NoError(t, o.Backups.PutSegment(t.Context(), backup.Cluster{Name: "billing", UID: uid}, &segment, backup.Contents{}))
	said := o.run(0, "delete", "billing", "--destroy-data", "--no-backup")
	require.NotContains(t, said, "leaves no backup")
	require.Contains(t, said, fmt.Sprintf("restore billing --uid %s --to-revision 5", uid))
	require.Contains(t, said, fmt.Sprintf("erase billing --uid %s", uid))
}

func TestAPausedClusterIsNotRestoredInPlace(t *testing.T) {
	bubble.Run(t, testAPausedClusterIsNotRestoredInPlace)
}

func testAPausedClusterIsNotRestoredInPlace(t *testing.T) {
	o := newOnCall(t)
	for _, what := range []string{"billing", "--fleet"} {
		o.run(0, "pause", what, "--for", "1h", "--reason", "work")
		o.Find(message.Assessment{Summary: message.Summary{Name: "billing"}, Record: o.Record("billing")})
		require.Contains(t, o.run(3, "restore", "billing", "--to-revision", "2", "--accept-data-loss", "--reason", "a slip"), "is paused")
		o.run(0, "resume", what)
	}
}

func TestAReplacementWithNowhereToGoIsRefused(t *testing.T) {
	bubble.Run(t, testAReplacementWithNowhereToGoIsRefused)
}

func testAReplacementWithNowhereToGoIsRefused(t *testing.T) {
	o := newOnCall(t)
	fill := func(volumes int) {
		o.See(func(view *api.Overview) {
			view.Clusters = []message.Summary{{Name: "billing", State: message.Healthy, Members: 3, Voters: 3}}
			for i := range view.Machines {
				view.Machines[i].Volumes = volumes
			}
		})
	}
	fill(39)
	require.Contains(t, o.run(3, "replace", "billing.1", "--reason", "a new disk"), "nowhere to go")
	require.Nil(t, o.Record("billing").Members[0].Evict)
	fill(38)
	o.run(0, "replace", "billing.1", "--reason", "a new disk")
	require.NotNil(t, o.Record("billing").Members[0].Evict)
}

func TestARestoreInPlaceWithNoRoomIsRefused(t *testing.T) {
	bubble.Run(t, testARestoreInPlaceWithNoRoomIsRefused)
}

func testARestoreInPlaceWithNoRoomIsRefused(t *testing.T) {
	o := newOnCall(t)
	o.See(func(view *api.Overview) {
		for i := range len(view.Machines) - 2 {
			view.Machines[i].Volumes = view.Machines[i].Capacity
		}
	})
	require.Contains(t, o.run(3, "restore", "billing", "--to-revision", "2", "--accept-data-loss", "--reason", "a slip"), "2 live machines have room")
}

func TestAnEncryptedBackupIsImportedWithTheStoresKey(t *testing.T) {
	bubble.Run(t, testAnEncryptedBackupIsImportedWithTheStoresKey)
}

func testAnEncryptedBackupIsImportedWithTheStoresKey(t *testing.T) {
	o, dir, keyFile := newOnCall(t), t.TempDir(), filepath.Join(t.TempDir(), "key")
	key, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(keyFile, []byte(key.String()), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "requorum-store.txt"), nil, 0o600))
	keyed := "file://" + dir + "?key=" + keyFile
	o.run(0, "import", "first", stoppedMember(t), "--wait", "0", "--backup-url", keyed)
	stored := filepath.Join(dir, o.Record("first").Spec.Seed.Key)
	require.Contains(t, o.run(1, "import", "second", stored, "--wait", "0", "--backup-url", dir), "is encrypted")
	o.run(0, "import", "second", stored, "--wait", "0", "--backup-url", keyed)
	require.FileExists(t, stored)
}

func TestTheSnapshotOfARestoreUnderWayIsNotErased(t *testing.T) {
	bubble.Run(t, testTheSnapshotOfARestoreUnderWayIsNotErased)
}

func testTheSnapshotOfARestoreUnderWayIsNotErased(t *testing.T) {
	o, snapshot := newOnCall(t), &fleet.Backup{}
	for name, change := range map[fleet.ClusterName]func(*fleet.Cluster){
		"accepted": func(c *fleet.Cluster) {
			c.Override = &fleet.Override{Restore: true, Block: fleet.Block{Backup: snapshot}}
		},
		"decided": func(c *fleet.Cluster) { c.Opened, c.Origin.Backup = 0, snapshot },
	} {
		snapshot.Key = string(name) + "/imported/k.db"
		look := admintest.Healthy(name, "z1r0m0", "z1r1m0", "z2r0m0")
		change(&look.Record)
		o.Add(look)
		require.Contains(t, o.run(3, "erase", string(name), "--uid", "imported", "--destroy-data"), "rests on those backups")
	}
}

func TestADeletionDoesNotAdviseWhatARestoreGaveUp(t *testing.T) {
	first := fleet.Generation(1).FirstTerm()
	givenUp := fleet.Backup{Key: "a/uid/own.db", Applied: fleet.Position{Term: first, Index: 40}, Revision: 11}
	restored := fleet.Backup{Key: "a/imported/restored.db", Applied: fleet.Position{Term: first, Index: 33}, Revision: 10}
	c := fleet.Cluster{UID: "uid", Spec: fleet.Spec{Name: "a"}, State: fleet.State{Generation: 2, Opened: 2, History: 1e9, Origin: fleet.Origin{Backup: &restored, MinRevision: 1e9}}}
	d := deletion{ClusterRef: refOf(c), Backups: []fleet.Backup{givenUp, restored}, Eras: []fleet.Era{{To: fleet.Moment{Revision: 12}}}, Erase: []string{"erase"}}
	d.putFreshestFirst(api.History{Record: c})
	require.Equal(t, []fleet.Backup{restored, givenUp}, d.Backups)
	var said strings.Builder
	new(globals).showDeletion(&said, d)
	require.Contains(t, said.String(), restored.Key)
	require.NotContains(t, said.String(), "--to-revision")
}

func TestADeletionOffersNoSnapshotThatANamesakeImported(t *testing.T) {
	bubble.Run(t, testADeletionOffersNoSnapshotThatANamesakeImported)
}

func testADeletionOffersNoSnapshotThatANamesakeImported(t *testing.T) {
	o, dir := newOnCall(t), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "requorum-store.txt"), nil, 0o600))
	o.run(0, "import", "first", stoppedMember(t), "--wait", "0", "--backup-url", dir)
	for name, own := range map[fleet.ClusterName]bool{"imported": true, "empty": false} {
		seed, err := o.Backups.Put(t.Context(), backup.Cluster{Name: name, UID: backup.Imported}, filepath.Join(dir, o.Record("first").Spec.Seed.Key), 0)
		require.NoError(t, err)
		look := admintest.Healthy(name, "z1r0m0", "z1r1m0", "z2r0m0")
		if own {
			look.Record.Spec.Seed = &seed
		}
		o.Add(look)
		said := o.run(0, "delete", string(name), "--destroy-data", "--no-backup")
		require.Equal(t, own, strings.Contains(said, seed.Key), said)
		require.NotContains(t, said, "--uid imported", "the erase of its own UID takes its snapshot, and no other")
	}
}
