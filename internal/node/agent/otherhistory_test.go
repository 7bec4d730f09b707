package agent_test

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/api"
)

func TestNothingIsAddedToAStoreThatHasAnotherHistory(t *testing.T) {
	slow.Test(t)
	for name, ahead := range map[string]fleet.Position{"under the same term and index": {}, "of a later term": {Term: 3}, "that is longer": {Index: 1 << 20}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			m := w.newMachine()
			m.ArchiveEvery = time.Second
			m.restartAgent("")
			require.NoError(t, os.RemoveAll(m.BackupURL))
			c := m.create("shop")
			log, err := etcddir.LogFrom(c.data(), c.state().Applied)
			require.NoError(t, err)
			last := fleet.Position{Term: log.Base.Term + ahead.Term, Index: log.Base.Index + ahead.Index}

			cluster, originals := backup.Cluster{Name: "shop", UID: c.id.UID}, filepath.Join(w.dir, "originals")
			store, err := backup.Open(t.Context(), originals)
			require.NoError(t, err)
			defer store.Close()
			require.NoError(t, store.Mark(t.Context()))
			g := backup.Segment{After: fleet.Position{Term: last.Term, Index: last.Index - 4}, Last: last, At: time.Now().Add(-time.Hour)}
			var theirs backup.Contents
			for i := g.After.Index + 1; i <= last.Index; i++ {
				theirs.Entries = append(theirs.Entries, walfile.Entry{Position: fleet.Position{Term: last.Term, Index: i}}.Marshal())
			}
			require.NoError(t, store.PutSegment(t.Context(), cluster, &g, theirs))
			require.NoError(t, os.Rename(originals, m.BackupURL))

			c.write(5)
			w.eventually("the archive is refused", func() bool {
				_, err := call(m, api.FlushArchive, c.id)
				require.Error(t, err)
				return fleet.ReasonOf(err) != ""
			})
			_, err = call(m, api.TakeBackup, api.BackupRequest{Identity: c.id})
			require.ErrorContains(t, err, "the backup store has entry")
			if ahead == (fleet.Position{}) {
				gap := fleet.ArchiveGap{After: last, Last: fleet.Position{Term: last.Term, Index: last.Index + 2}}
				_, err = call(m, api.FillArchive, api.FillArchiveRequest{UID: c.id.UID, Volume: c.id.Volume, Gap: gap})
				refused(t, fleet.Diverged, err)
			}
			objects, _ := filepath.Glob(m.BackupURL + "/~log/shop/*/*")
			require.Len(t, objects, 1)

			require.NoError(t, os.Remove(objects[0]))
			c.flush()
			must(m, api.TakeBackup, api.BackupRequest{Identity: c.id})
		})
	}
}

func TestAMemberThatIsTooNewToCompareAddsNothingToAnotherHistory(t *testing.T) {
	w := newWorld(t)
	c := w.newMachine().create("shop")
	store, err := backup.Open(t.Context(), c.BackupURL)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Mark(t.Context()))
	log, err := etcddir.LogFrom(c.data(), c.state().Applied)
	require.NoError(t, err)
	g := backup.Segment{After: fleet.Position{Term: log.Base.Term, Index: log.Base.Index - 1}, Last: log.Base, At: time.Now().Add(-time.Hour)}
	theirs := backup.Contents{Entries: [][]byte{walfile.Entry{Position: g.Last}.Marshal()}}
	require.NoError(t, store.PutSegment(t.Context(), backup.Cluster{Name: "shop", UID: c.id.UID}, &g, theirs))
	_, err = call(c.machine, api.TakeBackup, api.BackupRequest{Identity: c.id})
	refused(t, fleet.Diverged, err)

	c.write(5)
	written := c.state().Applied
	w.eventually("the database has the writes", func() bool { d, err := etcddir.Read(c.data()); return err == nil && d.Applied.Index >= written })
	next := c.nextRewrite(c.seal())
	next.KeepFrom = math.MaxInt64
	c.resume(next)
	w.eventually("the backup is refused", func() bool {
		_, err := call(c.machine, api.TakeBackup, api.BackupRequest{Identity: c.id})
		require.Error(t, err)
		return strings.Contains(err.Error(), "the backup store has entry")
	})
}

func TestNoSnapshotJoinsAnotherHistoryWhileTheArchiveCannotBeListed(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	store, err := backup.Open(t.Context(), c.BackupURL)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Mark(t.Context()))
	archive := filepath.Join(c.BackupURL, "~log")
	require.NoError(t, os.Symlink(archive, archive))
	must(c.machine, api.TakeBackup, api.BackupRequest{Identity: c.id})

	require.NoError(t, store.NoteOtherHistory(t.Context(), backup.Cluster{Name: "shop", UID: c.id.UID}, fleet.Position{Term: c.state().Term, Index: 900}))
	_, err = call(c.machine, api.TakeBackup, api.BackupRequest{Identity: c.id})
	require.Error(t, err)
}
