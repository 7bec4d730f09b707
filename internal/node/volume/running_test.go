package volume_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/volume"
)

func waitsFor(mirror fleet.MirrorID) fleet.MirrorNotes {
	return fleet.MirrorNotes{Waits: []fleet.MirrorLink{{ID: mirror, Keeper: "m", Address: "m:1"}}}
}

func TestAMemberIsCarriedOnlyOnceFrozenAndLeavesItsMirrorsBehind(t *testing.T) {
	dir, lock := written(t, sample)
	next := id.In(4, id.LineageOf())
	note := func(m volume.Manifest) (volume.Manifest, *fleet.Refusal) { return m.Note(id, waitsFor("old")) }
	freeze := func(m volume.Manifest) (volume.Manifest, *fleet.Refusal) { return m.Freeze(id, 2) }
	carry := func(m volume.Manifest) (volume.Manifest, *fleet.Refusal) { return m.Carry(id, next, waitsFor("new")) }
	for i, step := range []struct {
		change func(volume.Manifest) (volume.Manifest, *fleet.Refusal)
		want   fleet.Reason
	}{{note, ""}, {carry, fleet.Unsealed}, {freeze, ""}, {freeze, ""}, {note, fleet.Sealed}, {carry, ""}, {carry, ""}, {freeze, fleet.Mismatch}, {note, fleet.Foreign}} {
		_, err := lock.Update(step.change)
		require.Equal(t, step.want, fleet.ReasonOf(err), "step %d: %v", i, err)
	}
	m, fault := volume.Read(dir)
	require.Nil(t, fault)
	require.Equal(t, volume.Manifest{Identity: next, Starts: 7, SealedThrough: 3, Mirrors: waitsFor("new")}, m)

	_, refusal := sample.Seal(4).Carry(id, next, fleet.MirrorNotes{})
	require.Equal(t, fleet.Sealed, refusal.Reason, "its generation has been closed in turn")
	_, refusal = sample.Seal(2).Carry(id, id.In(4, 4), fleet.MirrorNotes{})
	require.Equal(t, fleet.Invalid, refusal.Reason, "a running etcd can't change its cluster ID")
}

func TestOnlyARewriteThatTookEffectDropsTheNotes(t *testing.T) {
	to := fleet.Identity{UID: id.UID, Volume: id.Volume, Member: fleet.NewMemberID(3, 9)}
	m := volume.Manifest{Identity: id, Becoming: to, Mirrors: waitsFor("old")}
	require.Equal(t, waitsFor("old"), m.Settle(id.Member).Mirrors)
	require.Zero(t, m.Settle(to.Member).Mirrors)
}

// A power cut can tear whatever is being written, so that must never be the manifest in force.
func TestAManifestIsNeverOverwrittenInPlace(t *testing.T) {
	dir, lock := written(t, sample)
	for _, notes := range []fleet.MirrorNotes{waitsFor("a"), waitsFor("b"), {Released: []fleet.MirrorID{"a", "b"}}} {
		before, err := os.Stat(volume.ManifestPath(dir))
		require.NoError(t, err)
		want, err := lock.Update(func(m volume.Manifest) (volume.Manifest, *fleet.Refusal) { return m.Note(id, notes) })
		require.NoError(t, err)
		after, err := os.Stat(volume.ManifestPath(dir))
		require.NoError(t, err)
		require.False(t, os.SameFile(before, after))
		found, fault := volume.Read(dir)
		require.Nil(t, fault)
		require.True(t, want.Equal(found))
	}
}

func TestAPreparedManifestCountsOnlyOnceItIsWrittenAndOnlyIfItIsStillThere(t *testing.T) {
	freeze := func(m volume.Manifest) (volume.Manifest, *fleet.Refusal) { return m.Freeze(id, 2) }
	for name, c := range map[string]struct {
		prepared volume.Manifest
		spoiled  bool
		used     bool
	}{
		"as it was prepared":   {prepared: sample.Seal(2), used: true},
		"another was prepared": {prepared: sample.Seal(3)},
		"its file is spoiled":  {prepared: sample.Seal(2), spoiled: true},
	} {
		dir, lock := written(t, sample)
		require.NoError(t, lock.Prepare(volume.ForFreeze, c.prepared))
		found, _ := volume.Read(dir)
		require.Equal(t, sample, found, name)
		path := filepath.Join(dir, ".manifest.freeze")
		if c.spoiled {
			require.NoError(t, os.Truncate(path, 5))
		}
		prepared, err := os.Stat(path)
		require.NoError(t, err)

		_, err = lock.Update(freeze)
		require.NoError(t, err)
		found, _ = volume.Read(dir)
		require.Equal(t, sample.Seal(2), found, name)
		now, err := os.Stat(volume.ManifestPath(dir))
		require.NoError(t, err)
		require.Equal(t, c.used, os.SameFile(prepared, now), name)
	}
}
