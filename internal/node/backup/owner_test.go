package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func openAs(t *testing.T, location string, id fleet.ID, installation string) *Store {
	s := openUnmarked(t, location)
	s.WriteAs(id, installation)
	return s
}

// requireReadOnly tries every kind of change.
func requireReadOnly(t *testing.T, s *Store, c Cluster) {
	ctx, before := t.Context(), listed(t, s, c)
	_, snapshot := s.put(ctx, c, record{}, bytes.NewReader(nil))
	_, erasure := s.Erase(ctx, c)
	for change, err := range map[string]error{
		"owning": s.Own(ctx), "a snapshot": snapshot, "an erasure": erasure, "a deletion": s.Delete(ctx, before[0]),
		"a segment": s.PutSegment(ctx, c, &Segment{Last: at(1, 9), At: time.Now()}, Contents{}),
		"a record":  s.PutRecordCopy(ctx, fleet.RecordCopy{Record: fleet.NewCluster(c.UID, fleet.Spec{Name: c.Name})}),
	} {
		require.ErrorIs(t, err, ErrNotOwner, change)
	}
	require.Equal(t, before, listed(t, s, c))
}

func TestOneInstallationOfAFleetWritesItsPart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, c, ctx := t.TempDir(), Cluster{"shop", "u"}, t.Context()
		original, copied, stranger := openAs(t, dir, "fleet", "here"), openAs(t, dir, "fleet", "there"), openAs(t, dir, "other", "there")
		require.ErrorContains(t, original.Own(ctx), "may not be mounted")
		require.NoError(t, original.Mark(ctx))
		putAt(t, original, c, 1, 1, []byte("as in a store of an earlier release, which has no owner"))
		require.NoError(t, original.Own(ctx))
		putAt(t, original, c, 1, 2, nil)
		requireReadOnly(t, copied, c)

		require.NoError(t, stranger.Own(ctx))
		putAt(t, stranger, Cluster{"shop", "other"}, 1, 1, nil)

		require.NoError(t, copied.Claim(ctx, "the original is gone", fleet.Version02))
		putAt(t, copied, c, 1, 3, nil)
		requireReadOnly(t, openAs(t, dir, "fleet", "here"), c)
		time.Sleep(ownerTrusted)
		requireReadOnly(t, original, c)
		require.NoError(t, stranger.Own(ctx))
	})
}

func TestTwoInstallationsThatBothTookAPartBothStop(t *testing.T) {
	dir, c := t.TempDir(), Cluster{"shop", "u"}
	putAt(t, open(t, dir), c, 1, 1, nil)
	both := []*Store{openAs(t, dir, "fleet", "here"), openAs(t, dir, "fleet", "there")}
	for _, s := range both {
		require.NoError(t, s.putOwner(t.Context(), ""))
	}
	for _, s := range both {
		requireReadOnly(t, s, c)
	}
}

func TestAClaimMakesAStoreAndSaysWhy(t *testing.T) {
	dir := t.TempDir()
	s := openAs(t, dir, "fleet", "here")
	require.NoError(t, s.Claim(t.Context(), "we moved", fleet.Version02))
	require.Empty(t, listed(t, s, Cluster{"shop", "u"}))
	text, err := os.ReadFile(filepath.Join(dir, "~operators", "fleet", "owner-here.txt"))
	require.NoError(t, err)
	require.Contains(t, string(text), "we moved")
}

func TestAnUnfinishedUploadIsNoOwner(t *testing.T) {
	s := openAs(t, t.TempDir(), "fleet", "here")
	require.NoError(t, s.Claim(t.Context(), "", fleet.Version02))
	require.NoError(t, s.write(t.Context(), s.writer.key(t.Context())+".1.tmp", nil))
	require.NoError(t, s.Own(t.Context()))
}

func TestAFormerOwnerAddsNothingToAHistoryAfterAClaim(t *testing.T) {
	dir, c, ctx := t.TempDir(), Cluster{"shop", "u"}, t.Context()
	agents := []*Store{openAs(t, dir, "fleet", "here"), openAs(t, dir, "fleet", "here")}
	for _, s := range agents {
		require.NoError(t, s.Claim(ctx, "it is new", fleet.Version02))
		putAt(t, s, c, 1, 2, nil)
	}
	copied := openAs(t, dir, "fleet", "there")
	require.NoError(t, copied.Claim(ctx, "the original still runs", fleet.Version02))
	before := listed(t, copied, c)

	require.ErrorIs(t, agents[0].PutSegment(ctx, c, &Segment{After: at(1, 2), Last: at(1, 9), At: time.Now()}, Contents{}), ErrNotOwner)
	_, err := agents[1].put(ctx, c, record{Backup: fleet.Backup{Applied: at(1, 9)}}, bytes.NewReader(nil))
	require.ErrorIs(t, err, ErrNotOwner)
	end, err := copied.End(ctx, c)
	require.NoError(t, err)
	require.Equal(t, at(1, 2), end)
	require.Equal(t, before, listed(t, copied, c))
}
