package ledger

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
)

func TestARescueLeavesAnotherFleetsDiskAlone(t *testing.T) {
	bubble.Parallel(t, testARescueLeavesAnotherFleetsDiskAlone)
}

func testARescueLeavesAnotherFleetsDiskAlone(t *testing.T) {
	mine, other := running(t, 3), running(t, 3)
	mine.put(0, "a")
	mine.stop(0, 1, 2)
	other.stop(0, 1, 2)
	dirs := append(mine.dirs(0, 1), other.dirs(2)...)
	manifests := func() (all []manifest) {
		for _, dir := range dirs {
			m, err := directory(dir).read()
			require.NoError(t, err)
			all = append(all, m)
		}
		return all
	}
	// Each in turn is made as the first release left it, with no fleet named.
	for i := range len(dirs) + 1 {
		before := manifests()
		_, err := Rescue(dirs, "")
		require.Equal(t, fleet.Foreign, fleet.ReasonOf(err))
		require.ErrorContains(t, err, dirs[2])
		require.Equal(t, before, manifests())
		if i < len(dirs) {
			require.NotEmpty(t, before[i].Fleet)
			before[i].Fleet = ""
			require.NoError(t, directory(dirs[i]).write(before[i]))
		}
	}
	_, err := Rescue(dirs[:2], "")
	require.NoError(t, err)
	mine.start(0, 1, 2)
	mine.whole()
	mine.holds("a")
}

// Two fleets may have the same names and addresses, as a copy of production for trials does.
func TestAReplicaDoesNotRunOnAnotherFleetsDisk(t *testing.T) {
	bubble.Parallel(t, testAReplicaDoesNotRunOnAnotherFleetsDisk)
}

func testAReplicaDoesNotRunOnAnotherFleetsDisk(t *testing.T) {
	mine, other := running(t, 1), running(t, 1)
	other.put(0, "theirs")
	mine.stop(0)
	other.stop(0)
	dir := directory(mine.configs[0].Dir)
	own, err := dir.read()
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(string(dir)))
	require.NoError(t, os.Rename(other.configs[0].Dir, string(dir)))
	theirs, err := dir.read()
	require.NoError(t, err)
	theirs.Address = own.Address
	require.NoError(t, dir.write(theirs))

	mine.start(0)
	r := mine.stores[0].replica
	require.Contains(t, r.barred(r.notes.get()), "a replica of fleet "+string(theirs.Fleet))
}
