package turns

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopiesGoOneAtATimeAndTheUrgentFirst(t *testing.T) {
	path := t.TempDir()
	free := func(way Way, urgent bool) bool {
		turn, taken := Try(path, way, urgent)
		turn.End()
		return taken
	}
	routine, _ := Try(path, In, false)
	require.False(t, free(In, false))
	require.True(t, free(Out, false))
	require.False(t, routine.GivesWay())

	urgent, taken := Try(path, In, true)
	require.True(t, taken && routine.GivesWay())
	require.False(t, urgent.GivesWay() || free(In, true))
	routine.End()
	require.False(t, free(In, false))
	urgent.End()
	require.True(t, free(In, false))
}

func TestAFileThatCannotBeMadeHoldsUpNoCopy(t *testing.T) {
	turn, taken := Try(filepath.Join(t.TempDir(), "missing"), In, false)
	require.True(t, taken && !turn.GivesWay())
	turn.End()
}
