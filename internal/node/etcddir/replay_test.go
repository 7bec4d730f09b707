package etcddir

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
)

// salvageAfterRestore stops a node, replays its log up to a revision, and returns what that gives up.
func salvageAfterRestore(t *testing.T, n *node, until fleet.Revision, andRest bool) string {
	n.stop()
	log := n.read().Log
	x, err := ReadExcerpt(n.dir, log.Base, log.Last, 1<<20)
	require.NoError(t, err)
	scratch := t.TempDir()
	replay, err := NewReplay("", "", scratch)
	require.NoError(t, err)
	defer replay.Close()
	require.NoError(t, replay.Add(x, log.Last.Index))
	path := filepath.Join(scratch, "result.db")
	require.NoError(t, replay.Finish(path, until, andRest))
	applied, revision, err := ReadSnapshot(path)
	require.NoError(t, err)
	require.Equal(t, until, revision)

	var lines bytes.Buffer
	require.NoError(t, Salvage(n.dir, fleet.Loss{Kept: fleet.LogAt(applied), KeptRevision: revision}, &lines))
	return lines.String()
}

func TestASnapshotOfAnEarlierRevisionNamesTheEntryThatItStoppedAt(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.put("kept", 2, 1) // at revisions 2 and 3
	n.put("lost", 3, 1)
	lines := salvageAfterRestore(t, n, 3, false)
	require.Equal(t, 3, strings.Count(lines, `"key":"lost`), lines)
	require.NotContains(t, lines, "kept")
}

func TestARestoreToTheLastRevisionGivesUpNothingBeforeALaterWrite(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.put("first", 2, 1) // at revisions 2 and 3
	for _, op := range []clientv3.Op{
		clientv3.OpDelete("absent"),
		clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version("first0"), "=", 0)}, []clientv3.Op{clientv3.OpPut("refused", "")}, nil),
	} {
		_, err := n.client.Do(t.Context(), op)
		require.NoError(t, err)
	}
	_, err := n.client.Compact(t.Context(), 3)
	require.NoError(t, err)
	_, err = n.client.RoleAdd(t.Context(), "kept")
	require.NoError(t, err)
	_, err = n.client.Delete(t.Context(), "first0")
	require.NoError(t, err)
	n.put("lost", 1, 1)
	lines := salvageAfterRestore(t, n, 3, true)
	require.Regexp(t, `^.*"op":"delete","key":"first0".*\n.*"key":"lost0"`, lines)
	require.NotContains(t, lines, "kept")
}
