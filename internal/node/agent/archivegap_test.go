package agent_test

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/lab/slow"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
)

func (c *tenant) flush() {
	c.eventually("its log is archived", func() bool { _, err := call(c.machine, api.FlushArchive, c.id); return err == nil })
}

func TestAnOldVolumeFillsTheGapBeforeTheLeadersLog(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	c, store := archiving(t, w)
	cluster, old := backup.Cluster{Name: "shop", UID: c.id.UID}, fleet.VolumeID("shop.9")
	c.flush()
	require.NoError(t, os.Remove(c.BackupURL+"/requorum-store.txt"))
	c.write(5)
	written := c.state().Applied
	w.eventually("the database has the writes", func() bool { d, err := etcddir.Read(c.data()); return err == nil && d.Applied.Index >= written })
	next := c.nextRewrite(c.seal())
	c.copyTo(w.dir + "/old")
	require.NoError(t, os.Rename(w.dir+"/old", c.Machine.Volume(old)))
	next.KeepFrom = math.MaxInt64
	c.resume(next)
	require.NoError(t, store.Mark(t.Context()))
	c.flush()
	w.eventually("the gap is reported", func() bool { return w.operators[0].hint(c.id.Volume).ArchiveGap })

	gaps, err := store.Gaps(t.Context(), cluster)
	require.NoError(t, err)
	require.Len(t, gaps, 1)
	require.Equal(t, gaps[0].Last, must(c.machine, api.FillArchive, api.FillArchiveRequest{UID: c.id.UID, Volume: c.id.Volume, Gap: gaps[0]}))
	require.Equal(t, gaps[0].Last, must(c.machine, api.FillArchive, api.FillArchiveRequest{UID: "another", Volume: old, Gap: gaps[0]}))
	require.Equal(t, gaps[0].After, must(c.machine, api.FillArchive, api.FillArchiveRequest{UID: c.id.UID, Volume: old, Gap: gaps[0]}))
	chain, err := store.ChainFrom(t.Context(), cluster, fleet.Backup{})
	require.NoError(t, err)
	require.Equal(t, c.state().Revision, chain.Reaches().Revision)
	c.flush()
	w.eventually("the gap is no longer reported", func() bool { return !w.operators[0].hint(c.id.Volume).ArchiveGap })
}

func TestAMirrorFillsAGapOnlyWithWhatLeadsToItsEnd(t *testing.T) {
	m, ref := newWorld(t).newMachine(), mirror.Ref{ID: "old", Of: identity("shop", 1, 1)}
	store, err := backup.Open(t.Context(), m.BackupURL)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Mark(t.Context()))
	member := m.link(ref)
	first := member.last
	for range 5 {
		require.NoError(t, member.save(nil))
	}
	fill := func(last fleet.Position) (fleet.Position, []backup.Segment) {
		ends := must(m, api.FillArchive, api.FillArchiveRequest{UID: ref.Of.UID, Volume: ref.Of.Volume, Mirror: ref.ID, Gap: fleet.ArchiveGap{Last: last, By: time.Now()}})
		segments, err := store.Segments(t.Context(), backup.Cluster{Name: "shop", UID: ref.Of.UID})
		require.NoError(t, err)
		return ends, segments
	}
	overwritten := fleet.Position{Term: 2, Index: 4}
	ends, segments := fill(overwritten)
	require.Equal(t, overwritten, ends)
	require.Empty(t, segments, "a later leader may have overwritten any of its entries")

	committed := fleet.Position{Term: 1, Index: 4}
	ends, segments = fill(committed)
	require.Equal(t, first, ends)
	require.Len(t, segments, 1)
	require.Equal(t, []fleet.Position{first, committed}, []fleet.Position{segments[0].After, segments[0].Last})
}

func TestADeletionArchivesWhatNoLeaderHasBeforeTheLastBackup(t *testing.T) {
	for name, archivedAtFirst := range map[string]bool{"an archive that is behind": true, "none yet": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			c, store := archiving(t, w)
			pattern := filepath.Join(c.BackupURL, "~log", "shop", "*", "*.gz")
			var early []string
			if c.write(2); archivedAtFirst {
				c.flush()
				early, _ = filepath.Glob(pattern) // the pattern is valid
			}
			c.write(2)
			between := c.state().Revision
			c.write(2)
			c.eventually("it is backed up", func() bool {
				_, err := call(c.machine, api.TakeBackup, api.BackupRequest{Identity: c.id})
				return err == nil
			})
			c.seal()
			c.restartAgent("") // so that no round is under way
			all, _ := filepath.Glob(pattern)
			for _, segment := range all {
				if !slices.Contains(early, segment) {
					require.NoError(t, os.Remove(segment))
				}
			}

			must(c.machine, api.StoreSealed, api.StoreSealedRequest{Identity: c.id, At: time.Now()})
			_, err := store.ChainTo(t.Context(), backup.Cluster{Name: "shop", UID: c.id.UID}, nil, fleet.Moment{Revision: between})
			require.NoError(t, err)
		})
	}
}
