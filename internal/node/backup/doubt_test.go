package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestADisputeWithdrawsTheSnapshotsThatTheKeptCopyDidNotVouchFor(t *testing.T) {
	dir := t.TempDir()
	s, c, ctx := open(t, dir), Cluster{"shop", "u"}, t.Context()
	in := func(g fleet.Generation, i fleet.Index) fleet.Position { return at(g.FirstTerm(), i) }
	put := func(p fleet.Position, all bool, volumes ...fleet.VolumeID) fleet.Backup {
		b, err := s.put(ctx, c, record{Backup: fleet.Backup{Applied: p, Bytes: 1, At: time.Now().UTC()}, Vouchers: fleet.Vouchers{Volumes: volumes, All: all}}, strings.NewReader("x"))
		require.NoError(t, err)
		return b
	}
	earlierHistory, earlierRelease := put(in(1, 1), false, "shop.1"), put(in(2, 2), false)
	beforeItJoined, byKept := put(in(2, 3), true, "shop.1", "shop.2", "shop.3"), put(in(2, 4), false, "shop.1", "shop.4")
	whileAway := put(in(3, 5), false, "shop.1", "shop.2")
	afterItLeft := put(in(3, 7), true, "shop.1", "shop.2", "shop.5")

	disputed := fleet.Cluster{UID: c.UID, Spec: fleet.Spec{Name: c.Name}, State: fleet.State{Opened: 3, Losses: fleet.Losses{{Opened: 1}}}}
	require.NoError(t, s.NoteDispute(ctx, disputed))
	require.Equal(t, []fleet.Backup{afterItLeft, whileAway, byKept, beforeItJoined, earlierRelease, earlierHistory}, listed(t, s, c))
	disputed.Dispute = "its copies differ"
	require.NoError(t, s.NoteDispute(ctx, disputed))
	require.Equal(t, []fleet.Backup{afterItLeft, beforeItJoined, earlierHistory}, listed(t, s, c))

	disputed.Origin.Source, disputed.Losses = "shop.4", append(disputed.Losses, fleet.Loss{Opened: 3, Kept: fleet.Log{Last: in(3, 6)}})
	require.NoError(t, s.NoteChoice(ctx, disputed))
	put(in(3, 8), false, "shop.1") // an upload that outlasts the dispute
	later := put(in(4, 9), false, "shop.6")
	objects, err := s.list(ctx, c)
	require.NoError(t, err)
	for key := range objects {
		require.NoError(t, os.Chtimes(filepath.Join(dir, key), time.Time{}, time.Now().Add(-2*abandonedAfter)))
	}
	require.NoError(t, s.Retain(ctx, c, 4, time.Now()))
	require.Equal(t, []fleet.Backup{later, byKept, beforeItJoined, earlierHistory}, listed(t, s, c))
}

func TestTheCopyThatWasKeptVouchesThoughAnotherOpensInItsPlace(t *testing.T) {
	in := func(g fleet.Generation, i fleet.Index) fleet.Position { return at(g.FirstTerm(), i) }
	step := func(source fleet.VolumeID, log fleet.Position, override *fleet.Override) fleet.Certificate {
		return fleet.Certificate{Case: fleet.Case{Opened: 1, Disputed: true}, Origin: fleet.Origin{Source: source, Log: fleet.LogAt(log)}, Override: override}
	}
	for name, then := range map[string]struct {
		fleet.Certificate
		sound bool
	}{
		"a recovery from its copy":      {step("shop.4", in(2, 9), nil), true},
		"an override from its copy":     {step("shop.4", in(2, 9), &fleet.Override{}), true},
		"an override from another side": {step("shop.2", in(1, 6), &fleet.Override{}), false},
	} {
		s, c := open(t, t.TempDir()), Cluster{"shop", "u"}
		vouched := record{Backup: fleet.Backup{Applied: in(1, 4), Bytes: 1, At: time.Now().UTC()}, Vouchers: fleet.Vouchers{Volumes: []fleet.VolumeID{"shop.1"}}}
		_, err := s.put(t.Context(), c, vouched, strings.NewReader("x"))
		require.NoError(t, err)
		losses := fleet.Losses{}.After(step("shop.1", in(1, 6), &fleet.Override{Keep: "shop.1"})).After(then.Certificate)
		require.NoError(t, s.NoteChoice(t.Context(), fleet.Cluster{UID: c.UID, Spec: fleet.Spec{Name: c.Name}, State: fleet.State{Opened: 1, Origin: then.Origin, Losses: losses}}))
		require.Equal(t, then.sound, len(listed(t, s, c)) == 1, name)
	}
}
