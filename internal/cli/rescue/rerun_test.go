package rescue

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/walfile"
)

func TestAFinishedRescueDoesNotRunAgain(t *testing.T) {
	t.Parallel()
	dirs, next := startCluster(t, "3.7", 1).stop(), newServer(t, "3.7", "next")
	_, err := Rescue(next.request(dirs...))
	require.NoError(t, err)
	_, err = Rescue(next.request(dirs...))
	require.ErrorContains(t, err, "the complete result")

	require.NoError(t, os.RemoveAll(next.dir))
	for range 2 { // the path is gone, and then a new, empty disk
		_, err = Rescue(next.request(dirs...))
		require.Equal(t, fleet.Sealed, fleet.ReasonOf(err))
		require.NoError(t, os.MkdirAll(next.dir, 0o700))
	}
}

func TestAFinishedImportDoesNotRunAgain(t *testing.T) {
	t.Parallel()
	in, successor := given(startCluster(t, "3.7", 1).stop()...), Successor{"cluster a", "fleet 1"}
	held, err := Hold(in, successor)
	require.NoError(t, err)
	require.NoError(t, held.Seal(""))
	held.Release()
	_, err = Hold(in, Successor{"cluster a", "fleet 2"})
	require.Equal(t, fleet.Sealed, fleet.ReasonOf(err))

	held, err = Hold(in, successor)
	require.NoError(t, err, "it was not finished")
	require.NoError(t, held.Seal(""))
	require.NoError(t, held.Finish())
	held.Release()
	_, err = Hold(in, successor)
	require.Equal(t, fleet.Sealed, fleet.ReasonOf(err))
}

func TestAnEtcdThatStartsInAnEmptyDirectoryMeanwhileIsLeftAlone(t *testing.T) {
	t.Parallel()
	dirs := startCluster(t, "3.7", 1).stop()
	next, wiped, other := newServer(t, "3.7", "next"), newServer(t, "3.7", "wiped"), newServer(t, "3.7", "other")
	require.NoError(t, os.Mkdir(wiped.dir, 0o700))
	held, err := Hold(given(dirs[0], wiped.dir), Successor{next.dir, "first"})
	require.NoError(t, err)
	defer held.Release()
	target := etcddir.Target{Kind: fleet.AsSource, Name: other.name, PeerURL: other.peer, Generation: 1, IDs: walfile.IDs{Cluster: 1, Member: 1}}
	target.Origin.Log = held.material.Disk.Log

	for _, s := range []*server{next, wiped} {
		s.start("--initial-cluster", s.name+"="+s.peer).put("k", 1)
		require.Equal(t, fleet.Busy, fleet.ReasonOf(held.build(target, "")), s.name)
		require.Equal(t, fleet.Busy, fleet.ReasonOf(etcddir.Reserve(s.dir, nil)))
		require.False(t, walfile.IsSealed(dirs[0]))
		s.kill()
		require.EqualValues(t, 1, s.start().get("").Count)
		held.successor.Name = other.dir
	}
}

func TestADirectoryThatWasUsedAgainAfterASealCanBeRescued(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "3.7", 1)
	rescued(t, "3.7", "", c.stop()...)
	require.NoError(t, os.Remove(filepath.Join(c[0].dir, "member")))
	c[0].start().put("again", 3)
	dirs := c.stop()
	_, err := Unseal(dirs)
	require.NoError(t, err)
	next, _ := rescued(t, "3.7", "", dirs...)
	require.EqualValues(t, 3, next.get("").Count)
	kept, err := filepath.Glob(filepath.Join(dirs[0], "member.sealed*/snap/db"))
	require.NoError(t, err)
	require.Len(t, kept, 2)
}

func TestUnsealFollowsARescueOfARescue(t *testing.T) {
	t.Parallel()
	dirs := startCluster(t, "3.7", 1).stop()
	first, _ := rescued(t, "3.7", "", dirs...)
	second, _ := rescued(t, "3.7", "", cluster{first}.stop()...)
	second.get("")
	_, err := Unseal(dirs)
	require.Equal(t, fleet.Busy, fleet.ReasonOf(err))
}
