package promised

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

var member = fleet.Identity{UID: "u", Volume: "a.1", Member: fleet.NewMemberID(1, 1)}

func TestAPromiseOnlyRises(t *testing.T) {
	at := func(term fleet.Term, index fleet.Index) fleet.Position {
		return fleet.Position{Term: term, Index: index}
	}
	life := []fleet.Promise{
		fleet.PromiseOf(3, 1, at(3, 9)), fleet.PromiseOf(3, 1, at(3, 1000)),
		fleet.PromiseOf(5, 0, at(3, 1000)), fleet.PromiseOf(5, 2, at(2, 8)), // a new leader has replaced its tail
		fleet.PromiseOf(5, 2, at(5, 9)),
	}
	note := Note{Path: filepath.Join(t.TempDir(), "note"), Of: member}
	for i, now := range life {
		note.Raise(now)
		require.Equal(t, now, Read(member, note.Path))
		for j, other := range life {
			require.Equal(t, i >= j, now.Keeps(other), "%v and %v", now, other)
		}
	}
}

func TestADamagedNoteOrAnothersShowsNoPromise(t *testing.T) {
	path, promise := filepath.Join(t.TempDir(), "note"), fleet.Promise{Term: 3, Index: 125}
	require.NoError(t, Write(path, member, promise))
	require.Zero(t, Read(fleet.Identity{UID: "a namesake's", Volume: member.Volume, Member: member.Member}, path))
	sound, err := os.ReadFile(path)
	require.NoError(t, err)
	for bit := range 8 * 128 { // the rest is padding
		bad := slices.Clone(sound)
		bad[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, errors.Join(os.Remove(path), os.WriteFile(path, bad, 0o600)))
		require.Contains(t, []fleet.Promise{{}, promise}, Read(member, path))
	}
}

func BenchmarkRaise(b *testing.B) {
	for name, synced := range map[string]bool{"as it is": false, "with a sync": true} {
		b.Run(name, func(b *testing.B) {
			note := Note{Path: filepath.Join(b.TempDir(), "note"), Of: member}
			for i := fleet.Index(1); b.Loop(); i++ {
				if note.Raise(fleet.Promise{Term: 1, Index: i}); synced {
					require.NoError(b, note.file.Sync())
				}
			}
		})
	}
}
