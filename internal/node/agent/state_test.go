package agent

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// flipEachBit requires that a file with one wrong bit reads as it was written, or as lost.
func flipEachBit[T any](t *testing.T, value T) {
	path := filepath.Join(t.TempDir(), "state.json")
	var written stateFile[T]
	require.NoError(t, written.load(path, "m"))
	written.value, written.dirty = value, true
	require.NoError(t, written.save())
	sound, err := os.ReadFile(path)
	require.NoError(t, err)
	for bit := range 8 * len(sound) {
		bad := slices.Clone(sound)
		bad[bit/8] ^= 1 << (bit % 8)
		// ext4 writes out a file that replaces another, which is slow on a busy disk.
		require.NoError(t, errors.Join(os.RemoveAll(path), os.RemoveAll(path+".damaged"), os.RemoveAll(path+".lost"), os.WriteFile(path, bad, 0o600)))
		var read stateFile[T]
		require.NoError(t, read.load(path, "m"), "%s", bad)
		if read.lost {
			require.Zero(t, read.value, "%s", bad)
		} else {
			require.Equal(t, value, read.value, "%s", bad)
		}
	}
}

func TestNoFlippedBitInTheAgentsFilesIsBelieved(t *testing.T) {
	id := memberOf(1, 1)
	floors := fleet.Floors{id.FloorKey(): {Starts: 1, Commit: fleet.Position{Term: 2, Index: 125}, Revision: 9}}
	flipEachBit(t, floorBook{Clusters: map[fleet.ClusterUID]clusterFloors{id.UID: {Floors: floors, Opened: 1}}})
	flipEachBit(t, []seal{{refOf(id), 1}})
	flipEachBit(t, []noted{{id, fleet.MirrorNotes{Released: []fleet.MirrorID{"m1"}}}})
	flipEachBit(t, fleet.LedgerFloor{Fleet: "f", Start: fleet.StartID{Name: "s"}, Revision: 7})
}

func TestStateIsMigratedAndKnowsItsOwner(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ledger.json")
	load := func(owner fleet.MachineID) *stateFile[fleet.LedgerFloor] {
		f := new(stateFile[fleet.LedgerFloor])
		require.NoError(t, f.load(path, owner))
		return f
	}
	require.NoError(t, os.WriteFile(path, []byte(`{"version":1,"value":{"fleet":"f","revision":7}}`), 0o600))
	require.NoError(t, load("m").save())
	require.EqualValues(t, 7, load("m").value.Revision)

	load("another")
	require.True(t, load("another").lost, "a second restart forgets nothing")
	require.FileExists(t, path+".damaged")
	require.Zero(t, floorIn(t, filepath.Dir(path), "another"), "a lost floor must not vouch for a ledger")
	require.False(t, load("another").lost)

	require.NoError(t, os.WriteFile(path, []byte(`{"version": 3, "value": 5}`), 0o600))
	_, err := openHolder(filepath.Dir(path), "f", "m")
	require.ErrorContains(t, err, "format 3")
}

func floorIn(t *testing.T, dir string, machine fleet.MachineID) fleet.LedgerFloor {
	h, err := openHolder(dir, "f", machine)
	require.NoError(t, err)
	floor, err := h.Raise(t.Context(), fleet.LedgerHistory{})
	require.NoError(t, err)
	return floor
}

func TestTheLastReleasesFloorIsInherited(t *testing.T) {
	dir, floor := t.TempDir(), fleet.LedgerFloor{Fleet: "f", Start: fleet.StartID{Name: "s"}, Revision: 7}
	var earlier stateFile[fleet.LedgerFloor]
	require.NoError(t, earlier.load(filepath.Join(dir, "ledger.json"), "m"))
	earlier.value, earlier.dirty = floor, true
	require.NoError(t, earlier.save())
	require.Equal(t, floor, floorIn(t, dir, "m"))
	require.NoFileExists(t, earlier.path)
	require.Equal(t, floor, floorIn(t, dir, "m"))
}

func TestAFloorThatWasNotSavedIsNotReported(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "agent")
	require.NoError(t, os.Mkdir(dir, 0o700))
	h, err := openHolder(dir, "f", "m")
	require.NoError(t, err)
	raiseTo := func(revision int64) int64 {
		floor, err := h.Raise(t.Context(), fleet.LedgerHistory{Fleet: "f", Starts: []fleet.LedgerStart{{ID: fleet.StartID{Name: "s"}, Revision: 1}}, Revision: revision})
		require.NoError(t, err)
		return floor.Revision
	}
	require.EqualValues(t, 5, raiseTo(5))
	require.NoError(t, os.Rename(dir, dir+".away"))
	require.EqualValues(t, 5, raiseTo(6))
	require.NoError(t, os.Rename(dir+".away", dir))
	require.EqualValues(t, 6, raiseTo(6))
}

// The last agent may not have synced it, and release 9e8158b would not read it.
func TestAFileThatWasLeftUnderItsSecondNameIsSavedAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	var last, next stateFile[int]
	require.NoError(t, last.load(path, "m"))
	last.value, last.dirty = 7, true
	require.NoError(t, last.jot())
	require.NoError(t, next.load(path, "m"))
	require.Equal(t, 7, next.value)
	require.NoError(t, next.save())
	require.FileExists(t, path)
	require.NoFileExists(t, path+".next")
}
