package ledger

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestASealThatCouldNotBeWrittenIsNotDoneAtTheSecondTry(t *testing.T) {
	n := &notebook{dir: directory(filepath.Join(t.TempDir(), "away")), m: manifest{Member: fleet.NewMemberID(1, 1)}}
	end := func(m *manifest) { m.Seal.Through = 1 }
	require.Error(t, n.update(end))
	require.Error(t, n.update(end))

	require.NoError(t, os.Mkdir(string(n.dir), 0o700))
	require.NoError(t, n.update(end))
	stored, err := n.dir.read()
	require.NoError(t, err)
	require.True(t, stored.sealed())
}
