package agent_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/api"
)

func TestAPermitIsGoodForOneStartOfAPlacedMember(t *testing.T) {
	c := newWorld(t).newMachine().attach("shop")
	must(c.machine, api.Rewrite, c.firstRewrite())
	permit := c.permit()
	require.NoError(t, os.Remove(c.Machine.Placement(c.id.Volume)))
	_, err := call(c.machine, api.Run, permit)
	refused(t, fleet.NotPlaced, err)

	c.place()
	must(c.machine, api.Run, permit)
	pids := c.pids()
	must(c.machine, api.Run, permit)
	require.Equal(t, pids, c.pids())
	c.write(1)

	c.powerOff()
	c.restartAgent("")
	_, err = call(c.machine, api.Run, permit)
	refused(t, fleet.Mismatch, err)
	state := c.look()
	require.False(t, state.Running, "it did not die under this agent's watch")
	require.Nil(t, state.Fault)

	permit = c.permit()
	permit.Floor.Commit = fleet.Position{Term: fleet.Generation(1).FirstTerm() + 1, Index: 1e6}
	_, err = call(c.machine, api.Run, permit)
	refused(t, fleet.RolledBack, err)
	must(c.machine, api.Run, c.permit())
	c.verify()
}

func TestAnAgentThatDiesDuringAStartHasSpentThePermit(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for step, running := range map[string]bool{"start: counted": false, "start: spawned": true} {
		t.Run(step, func(t *testing.T) {
			c := newWorld(t).newMachine().attach("shop")
			must(c.machine, api.Rewrite, c.firstRewrite())
			c.restartAgent(step)
			_, err := call(c.machine, api.Run, c.permit())
			require.Error(t, err)
			c.restartAgent("")
			state := c.look()
			require.EqualValues(t, 1, state.Starts)
			require.Equal(t, running, state.Running)
			must(c.machine, api.Run, c.permit())
			c.write(1)
			require.Len(t, c.pids(), 1)
		})
	}
}

func TestAMemberOutlivesItsAgentAndIsRestartedByTheNext(t *testing.T) {
	slow.Test(t)
	c := newWorld(t).newMachine().create("shop")
	pids := c.pids()
	c.killAgent()
	c.write(3)
	c.restartAgent("")
	require.Equal(t, pids, c.pids())

	for crashes, crash := range []func(){
		func() { c.signal(syscall.SIGKILL) }, func() { c.signal(syscall.SIGTERM) },
		func() {
			c.signal(syscall.SIGSTOP)
			must(c.machine, api.Restart, message.Permit{Identity: c.id, Starts: c.look().Starts})
		},
	} {
		stop, starts := c.load(), c.look().Starts
		crash()
		c.eventually("it is restarted", func() bool { return c.look().Starts > starts })
		stop()
		c.verify()
		require.EqualValues(t, crashes+2, c.look().Starts)
		require.Positive(t, c.look().Crashes)
	}
	_, err := call(c.machine, api.Restart, message.Permit{Identity: identity("shop", 1, 2)})
	refused(t, fleet.Mismatch, err)
}

func (c *tenant) segment() string {
	segments, err := filepath.Glob(filepath.Join(c.data(), "member", "wal", "*.wal"))
	require.NoError(c.t, err)
	return slices.Max(segments)
}

func TestADamagedLogIsNotRestartedUntilItIsMended(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	c.awaitFloor()
	c.signal(syscall.SIGSTOP)
	sound, err := os.ReadFile(c.segment())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(c.segment(), bytes.Replace(sound, []byte("key-000001"), []byte("key-00000X"), 1), 0o600))
	c.signal(syscall.SIGKILL)
	c.awaitFault(fleet.Damaged)
	c.eventually("the fault is reported", func() bool { return c.operators[2].hint(c.id.Volume).Fault == fleet.Damaged })
	require.EqualValues(t, 1, c.look().Starts)

	require.NoError(t, os.WriteFile(c.segment(), sound, 0o600))
	c.eventually("the fault is cleared", func() bool { return c.look().Fault == nil })
	require.False(t, c.look().Running)
	must(c.machine, api.Run, c.permit())
	c.verify()
}

func TestAMemberWhoseFilesAreTakenIsKilled(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	remove := func(c *tenant, path string) {
		c.eventually("it is deleted", func() bool { return os.RemoveAll(path) == nil })
	}
	for name, test := range map[string]struct {
		take func(c *tenant, old string)
		want []fleet.Reason
	}{
		"volume rolled back": {func(c *tenant, old string) { c.replaceWith(old) }, []fleet.Reason{fleet.RolledBack}},
		"data rolled back": {func(c *tenant, old string) {
			require.NoError(c.t, os.Rename(c.data(), c.data()+".moved"))
			require.NoError(c.t, os.Rename(filepath.Join(old, "etcd"), c.data()))
		}, []fleet.Reason{fleet.RolledBack}},
		"data deleted":     {func(c *tenant, _ string) { remove(c, c.data()) }, []fleet.Reason{fleet.Empty}},
		"log deleted":      {func(c *tenant, _ string) { remove(c, c.segment()) }, []fleet.Reason{fleet.Damaged}},
		"database deleted": {func(c *tenant, _ string) { remove(c, filepath.Join(c.data(), "member", "snap", "db")) }, []fleet.Reason{fleet.Damaged}},
		"manifest deleted": {func(c *tenant, _ string) { remove(c, filepath.Join(c.path(), "manifest.json")) }, []fleet.Reason{fleet.Damaged}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newWorld(t).newMachine().create("shop")
			old := filepath.Join(c.dir, "old")
			c.copyTo(old)
			c.write(5)
			c.awaitFloor()
			// A paused agent sees only the result, and not a moment when half of it is done.
			require.NoError(t, c.agent.Process.Signal(syscall.SIGSTOP))
			test.take(c, old)
			require.NoError(t, c.agent.Process.Signal(syscall.SIGCONT))
			c.awaitFault(test.want...)
		})
	}
}

func TestAMemberIsKilledWhenItsVolumeOrPlacementGoes(t *testing.T) {
	m := newWorld(t).newMachine()
	detached, unplaced := m.create("shop"), m.create("bank")
	require.NoError(t, os.Rename(detached.path(), filepath.Join(m.dir, "detached")))
	require.NoError(t, os.Remove(m.Machine.Placement(unplaced.id.Volume)))
	m.eventually("both are dead", func() bool { return !detached.look().Running && !unplaced.look().Running })
	require.Empty(t, pidsIn(m.Machine.Volumes()))
	require.False(t, detached.look().Mounted)
	m.eventually("the volume is reported gone", func() bool { return m.operators[0].hint(detached.id.Volume) == api.VolumeHint{} })
	require.NotZero(t, detached.look().Floors[fleet.FloorKey(detached.id.Member)], "its floor matters most now")
}

func TestEtcdReplacingItsOwnFilesIsNotTakenForTampering(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	pids, client := c.pids(), c.client()
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for range 12 { // several segments and databases, over several of the agent's checks
		_, err := client.Put(ctx, "large", string(make([]byte, 1<<20)))
		require.NoError(t, err)
		_, err = client.Defragment(ctx, c.at.ClientURL())
		require.NoError(t, err)
		time.Sleep(300 * time.Millisecond)
	}
	require.Equal(t, pids, c.pids())
}
