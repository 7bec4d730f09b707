package agent_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
)

func TestARewriteIsAtomicWhereverTheAgentDies(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for step, happened := range map[string]bool{"rewrite: intended": false, "rewrite: swapped": true, "rewrite: finished": true} {
		t.Run(step, func(t *testing.T) {
			c := newWorld(t).newMachine().attach("shop")
			for _, next := range []func() message.RewriteRequest{c.firstRewrite, func() message.RewriteRequest { return c.nextRewrite(c.seal()) }} {
				req := next()
				c.restartAgent(step)
				_, err := call(c.machine, api.Rewrite, req)
				require.Error(t, err)
				c.restartAgent("")
				testimony := must(c.machine, api.Testify, message.TestifyRequest{VolumeRef: c.ref()})
				switch {
				case happened:
					require.Nil(t, testimony.Fault)
					require.Equal(t, req.To, testimony.Identity)
				case req.From == 0:
					require.Equal(t, fleet.Empty, testimony.Fault.Reason)
				default:
					require.Nil(t, testimony.Fault)
					require.Equal(t, c.id, testimony.Identity)
				}
				c.resume(req)
				c.write(5)
			}
		})
	}
}

func TestARewriteSurvivesAKillOrADetachAtAnyInstant(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	c, other := w.newMachine().create("shop"), w.newMachine()
	for round := range 12 {
		req, first := c.nextRewrite(c.seal()), c.machine
		done := make(chan struct{})
		go func() {
			defer close(done)
			_, _ = call(first, api.Rewrite, req) // it may or may not get through
		}()
		time.Sleep(time.Duration(round) * 1500 * time.Microsecond)
		if round%2 == 0 {
			c.killAgent()
			<-done
			c.restartAgent("")
		} else {
			left := c.path()
			c.machine, other = other, first
			require.NoError(t, os.Rename(left, c.path()))
			<-done
			require.NoDirExists(t, left)
			c.place()
			req.PeerURL = c.at.PeerURL()
		}
		c.resume(req)
		c.write(2)
	}
}

func TestDataIsNeverInitialisedOver(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	pids := c.pids()
	for _, req := range []message.RewriteRequest{
		{Kind: fleet.AsEmpty}, {Kind: fleet.AsEmpty, From: c.id.Member}, {Kind: fleet.AsSource}, {Kind: fleet.AsSource, From: c.id.Member},
		{Kind: fleet.AsSource, From: c.id.Member, Origin: fleet.Origin{Backup: &fleet.Backup{Key: "any"}}},
	} {
		req.To, req.PeerURL = identity("shop", 1, 2), c.at.PeerURL()
		_, err := call(c.machine, api.Rewrite, req)
		refused(t, fleet.Mismatch, err)
	}
	must(c.machine, api.Rewrite, c.firstRewrite()) // a late copy of the one that made it
	require.Equal(t, pids, c.pids())
	c.verify()

	c.powerOff()
	require.NoError(t, os.Remove(volume.ManifestPath(c.path())))
	c.restartAgent("")
	_, err := call(c.machine, api.Rewrite, message.RewriteRequest{Kind: fleet.AsEmpty, To: identity("shop", 1, 2)})
	refused(t, fleet.Mismatch, err)
}

func TestAWipedVolumeIsNotMadeIntoItsOldMemberAgain(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	require.NoError(t, os.Rename(c.path(), filepath.Join(c.dir, "lost")))
	c.eventually("the member is dead", func() bool { return !c.look().Running })
	_, err := call(c.machine, api.Rewrite, c.firstRewrite())
	refused(t, fleet.OutOfReach, err)
	require.NoDirExists(t, c.path())

	require.NoError(t, os.Mkdir(c.path(), 0o700))
	_, err = call(c.machine, api.Rewrite, c.firstRewrite())
	refused(t, fleet.RolledBack, err)
}

func TestARefusedWarmRewriteLeavesTheOldMemberSealed(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	c.awaitFloor()
	elsewhere := fleet.Position{Term: 7, Index: 1}
	_, err := call(c.machine, api.Rewrite, message.RewriteRequest{
		Kind: fleet.AsWarm, From: c.id.Member, To: identity("shop", 1, 2), Origin: fleet.Origin{Log: fleet.Log{Base: elsewhere, Last: elsewhere}},
	})
	refused(t, fleet.Diverged, err)
	state := c.look()
	require.Equal(t, c.id, state.Identity)
	require.EqualValues(t, 1, state.SealedThrough)
	require.Empty(t, c.pids())
	c.resume(c.nextRewrite(c.seal()))
}

func TestACommitBelowTheSourcesLogIsTakenOnlyIfItIsKnownToBeShared(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	c.awaitFloor()
	disk := c.seal().Disk
	later := fleet.Position{Term: disk.Log.Last.Term, Index: disk.Log.Last.Index + 10}
	warm := message.RewriteRequest{
		Kind: fleet.AsWarm, From: c.id.Member, To: identity("shop", 1, 2), Origin: fleet.Origin{Log: fleet.Log{Base: later, Last: later}},
		Shared: disk.Commit.Index - 1,
	}
	_, err := call(c.machine, api.Rewrite, warm)
	refused(t, fleet.Diverged, err)
	warm.Shared++
	_, err = call(c.machine, api.Rewrite, warm)
	require.NoError(t, err)
	require.Equal(t, warm.To, c.look().Identity)
}

func TestANewMemberIsNeverShownWithTheOldOnesFault(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	c.powerOff()
	c.restartAgent("hang at rewrite: finished")
	permit := c.permit()
	permit.Floor.Commit = fleet.Position{Term: fleet.Generation(1).FirstTerm() + 1, Index: 1e6}
	_, err := call(c.machine, api.Run, permit)
	refused(t, fleet.RolledBack, err)

	req := c.nextRewrite(c.seal())
	go func() { _, _ = call(c.machine, api.Rewrite, req) }() // it never returns
	c.eventually("the manifest names the new member", func() bool { return c.look().Identity == req.To })
	require.Nil(t, c.look().Fault)
}

// A real volume has a lost+found that only root may read. Root can read anything but a path that is too long.
func TestAnInterruptedRewriteIsEndedBesideADirectoryThatCannotBeRead(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	root, err := os.OpenRoot(c.path())
	require.NoError(t, err)
	defer root.Close()
	require.NoError(t, root.MkdirAll("lost+found"+strings.Repeat("/"+strings.Repeat("x", 250), 17), 0o700))

	req := c.nextRewrite(c.seal())
	c.restartAgent("rewrite: swapped")
	_, err = call(c.machine, api.Rewrite, req)
	require.Error(t, err)
	c.restartAgent("")
	c.resume(req)
}
