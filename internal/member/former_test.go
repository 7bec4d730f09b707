package member

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"requorum/internal/api"
	"requorum/internal/etcddir"
	"requorum/internal/fleet"
	"requorum/internal/pki"
	"requorum/internal/rpc"
)

func TestADatabaseThatASnapshotReplacesIsKeptWhileTheMemberIsBarred(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	client, p, ctx := members[0].client(), members[2], c.context()
	had := fleet.Revision(c.put(client, "k", "v"))
	p.await(func(s api.MemberState) bool { return s.Floor.Revision >= had })
	p.kill()
	var load errgroup.Group
	load.SetLimit(200)
	for i := range minKeptEntries + 500 {
		load.Go(func() error { return errOf(client.Put(ctx, fmt.Sprint(i), "v")) })
	}
	require.NoError(t, load.Wait())
	early := api.Lease{Identity: p.Identity, Until: api.Now().Add(time.Hour), Duration: time.Hour}
	p.start().await(func(s api.MemberState) bool { return s.Revision > had+minKeptEntries })

	require.NoError(t, errOf(api.PushLease.Call(ctx, c.agent, p.Address.Control, early)))
	p.rule(barred) // it hears only afterwards
	p.kill()
	p.run().grant(time.Hour)
	admin := rpc.NewClient(c.issue(pki.Admin, "admin"), pki.Member)
	for m, copied := range map[*process]bool{members[1]: false, p: true} {
		hash, err := api.Hash.Call(ctx, admin, m.Address.Control, api.HashRequest{Identity: m.Identity})
		require.NoError(t, err)
		require.Equal(t, copied, hash.Overwrites > 0, "a hash says whether the keys are a copy, even after a restart")
	}
	kept, err := api.ListFormers.Call(ctx, admin, p.Address.Control, p.Identity)
	require.NoError(t, err)
	require.Equal(t, []fleet.Revision{had}, kept)
	stream, err := api.SendFormer.Open(ctx, admin, p.Address.Control, api.FormerRequest{Identity: p.Identity, Revision: had})
	require.NoError(t, err)
	defer stream.Close()
	snapshot, err := io.ReadAll(stream)
	require.NoError(t, err)
	file := filepath.Join(t.TempDir(), "snapshot.db")
	require.NoError(t, os.WriteFile(file, snapshot, 0o600))
	_, revision, err := etcddir.ReadSnapshot(file)
	require.NoError(t, err)
	require.Equal(t, had, revision)

	p.rule(cleared)
	p.grant(time.Hour)
	kept, err = etcddir.Formers(p.dataDir())
	require.NoError(t, err)
	require.Empty(t, kept)
}

func TestAVolumeStaysACopyUnderItsNextMemberAndWithDamagedNotes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	read := func(member fleet.MemberID) *notes {
		n, err := readNotes(dir, fleet.Identity{Member: member})
		require.NoError(t, err)
		return n
	}
	require.NoError(t, read(1).markOverwritten())
	require.NoError(t, read(2).markStarted())
	require.EqualValues(t, 1, read(2).overwritten())
	require.NoError(t, os.WriteFile(filepath.Join(dir, notesFile), []byte("{"), 0o600))
	require.Greater(t, read(2).overwritten(), fleet.Overwrites(1))
}
