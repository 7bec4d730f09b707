package etcddir

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestASnapshotOfAnEarlierRevisionNamesTheEntryThatItStoppedAt(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.put("kept", 2, 1) // at revisions 2 and 3
	n.put("lost", 3, 1)
	n.stop()
	log := n.read().Log
	x, err := ReadExcerpt(n.dir, log.Base, log.Last, 1<<20)
	require.NoError(t, err)
	scratch := t.TempDir()
	replay, err := NewReplay("", scratch)
	require.NoError(t, err)
	defer replay.Close()
	require.NoError(t, replay.Add(x, log.Last.Index))
	path := filepath.Join(scratch, "result.db")
	require.NoError(t, replay.Finish(path, 3, false))
	applied, revision, err := ReadSnapshot(path)
	require.NoError(t, err)

	var lines bytes.Buffer
	require.NoError(t, Salvage(n.dir, fleet.Loss{Kept: fleet.LogAt(applied), KeptRevision: revision}, &lines))
	require.Equal(t, 3, bytes.Count(lines.Bytes(), []byte(`"key":"lost`)), lines.String())
	require.NotContains(t, lines.String(), "kept")
}
