package keeper

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
)

// failReads puts a link to itself in a file's place, until the result is called.
func failReads(t *testing.T, path string) (mend func()) {
	require.NoError(t, os.Rename(path, path+".aside"))
	require.NoError(t, os.Symlink(path, path))
	return func() { require.NoError(t, os.Rename(path+".aside", path)) }
}

func TestAMirrorCountsAgainOnceItsTailCanBeRead(t *testing.T) {
	dir := t.TempDir()
	k, _ := filled(t, dir, &mirror.Standing{Live: true}, 40)
	sound := k.Testify(ref.ID, true)
	mend := failReads(t, segmentsIn(t, dir)[1])
	require.Equal(t, fleet.Unchecked, fleet.ReasonOf(k.ReadTail(ref.ID, at(1), at(40), io.Discard)))
	require.Equal(t, fleet.Unchecked, k.Testify(ref.ID, true).Fault.Reason, "another donor must be chosen meanwhile")
	mend()
	require.Equal(t, sound, k.Testify(ref.ID, true))
	require.NoError(t, k.ReadTail(ref.ID, at(1), at(40), io.Discard))
}

func TestAMirrorThatCouldNotBeLoadedIsLoadedAgain(t *testing.T) {
	dir := t.TempDir()
	k, _ := filled(t, dir, &mirror.Standing{Live: true}, 40)
	sound := k.Testify(ref.ID, true)
	mend := failReads(t, segmentsIn(t, dir)[1])
	k = open(t, dir, nil)
	require.Equal(t, fleet.Unchecked, k.Testify(ref.ID, true).Fault.Reason)
	mend()
	require.Equal(t, sound, k.Testify(ref.ID, true))
}
