package member

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/pace"
)

func TestAFloorRisesWhileADefragmentationHoldsTheDatabase(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	client, follower := members[0].client(), members[2]
	for range 24 {
		c.put(client, "large", strings.Repeat("x", 1<<20))
	}
	// Nothing holds a defragmentation up, so one follows another until the test ends.
	maintenance := pb.NewMaintenanceClient(follower.dial(c.tenant))
	go pace.Poll(t.Context(), func() (bool, error) { //nolint:errcheck // it ends with the test
		_, _ = maintenance.Defragment(t.Context(), &pb.DefragmentRequest{}) // its copy of the database shows that it ran
		return false, nil
	})
	follower.await(func(message.MemberState) bool {
		copies, _ := filepath.Glob(filepath.Join(follower.dataDir(), "member", "snap", "db.tmp.*"))
		return len(copies) > 0
	})

	c.put(client, "k", "v")
	commit := members[0].state().Commit
	follower.await(func(s message.MemberState) bool { return s.Floor.Commit.Index >= commit })
}

func TestABootLeavesNoCopyOfATornLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.create(fleet.AsSource)
	dir := filepath.Join(p.dataDir(), "member", "wal")
	segments, err := filepath.Glob(filepath.Join(dir, "*.wal"))
	require.NoError(t, err)
	content, err := os.ReadFile(segments[0])
	require.NoError(t, err)
	// A full disk ends the file just after the length word of a record of 1 MB.
	end := (len(bytes.TrimRight(content, "\x00")) + 7) &^ 7
	require.NoError(t, os.WriteFile(segments[0], append(content[:end], 0, 0, 0x10, 0, 0, 0, 0, 0), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "older.wal.broken"), nil, 0o600))

	p.run()
	copies, err := filepath.Glob(filepath.Join(dir, "*.broken"))
	require.NoError(t, err)
	require.Empty(t, copies)
}
