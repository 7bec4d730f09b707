package agent_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func TestSealEndsTheMemberAndKeepsEveryWrite(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, before := range map[string]func(*tenant){
		"running":              func(*tenant) {},
		"paused":               func(c *tenant) { c.signal(syscall.SIGSTOP) },
		"inherited":            func(c *tenant) { c.restartAgent("") },
		"paused and inherited": func(c *tenant) { c.signal(syscall.SIGSTOP); c.restartAgent("") },
		"being restarted":      func(c *tenant) { c.signal(syscall.SIGKILL) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newWorld(t).newMachine().create("shop")
			stop := c.load()
			before(c)
			testimony := c.seal()
			require.Empty(t, c.pids())
			stop()
			require.EqualValues(t, 1, testimony.SealedThrough)
			require.False(t, c.look().Running)

			c.restartAgent("")
			_, err := call(c.machine, api.Run, c.permit())
			refused(t, fleet.Sealed, err)
			_, err = volume.Hold(c.path(), c.id)
			refused(t, fleet.Sealed, err)
			require.Equal(t, testimony, c.seal())
			c.resume(c.nextRewrite(testimony))
		})
	}
}

func TestAnAgentThatDiesDuringASealLosesNothing(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, step := range []string{"seal: stopped", "seal: marked"} {
		t.Run(step, func(t *testing.T) {
			c := newWorld(t).newMachine().create("shop")
			c.restartAgent(step)
			stop := c.load()
			_, err := call(c.machine, api.Testify, c.sealRequest())
			require.Error(t, err)
			stop()
			c.restartAgent("")
			state := c.look()
			require.False(t, state.Running)
			require.Equal(t, step == "seal: marked", state.SealedThrough == 1)
			c.resume(c.nextRewrite(c.seal()))
		})
	}
}

func TestContentsPutBackAfterASealCannotRun(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, test := range map[string]struct {
		spoil func(*tenant)
		want  fleet.Reason
	}{
		"missing": {func(c *tenant) {}, fleet.OutOfReach},
		"empty":   {func(c *tenant) { require.NoError(c.t, os.Mkdir(c.path(), 0o700)) }, fleet.Empty},
		"foreign": {func(c *tenant) { c.create("bank").copyTo(c.path()) }, fleet.Foreign},
		"garbled": {func(c *tenant) {
			require.NoError(c.t, os.Mkdir(c.path(), 0o700))
			require.NoError(c.t, os.WriteFile(volume.ManifestPath(c.path()), []byte("{"), 0o600))
		}, fleet.Damaged},
	} {
		t.Run(name, func(t *testing.T) {
			c := newWorld(t).newMachine().create("shop")
			permit, aside := c.permit(), filepath.Join(c.dir, "aside")
			c.killAgent()
			c.signal(syscall.SIGSTOP)
			require.NoError(t, os.Rename(c.path(), aside))
			c.restartAgent("")
			test.spoil(c)
			before, _ := os.ReadFile(volume.ManifestPath(c.path()))

			testimony := c.seal()
			require.Equal(t, test.want, testimony.Fault.Reason)
			require.EqualValues(t, 1, testimony.SealedThrough)
			require.Empty(t, c.pids())
			after, _ := os.ReadFile(volume.ManifestPath(c.path()))
			require.Equal(t, before, after)
			if name == "missing" {
				require.NoDirExists(t, c.path())
			}

			require.NoError(t, os.RemoveAll(c.path()))
			require.NoError(t, os.Rename(aside, c.path()))
			c.restartAgent("")
			_, err := call(c.machine, api.Run, permit)
			refused(t, fleet.Sealed, err)
			c.resume(c.nextRewrite(c.seal()))
		})
	}
}

func TestALateSealLeavesALaterGenerationAlone(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	late := c.sealRequest()
	c.resume(c.nextRewrite(c.seal()))
	pids := c.pids()
	_, err := call(c.machine, api.Testify, late)
	refused(t, fleet.Mismatch, err)
	late.UID, late.Seal = "an-earlier-shop", 9
	require.Equal(t, fleet.Foreign, must(c.machine, api.Testify, late).Fault.Reason)
	require.Equal(t, pids, c.pids())
	c.write(1)
}

func TestTestimonyWithoutASealChangesNothing(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	pids, stop := c.pids(), c.load()
	for range 20 {
		testimony := must(c.machine, api.Testify, message.TestifyRequest{VolumeRef: c.ref()})
		require.Nil(t, testimony.Fault)
		require.Zero(t, testimony.SealedThrough)
	}
	stop()
	require.Equal(t, pids, c.pids())
}

func TestASealedVolumeIsReadAfreshEachTime(t *testing.T) {
	m := newWorld(t).newMachine()
	c, other := m.create("shop"), m.create("bank")
	require.Nil(t, c.seal().Fault)
	require.Nil(t, other.seal().Fault)

	require.NoError(t, os.RemoveAll(c.data()))
	require.Equal(t, fleet.Empty, c.seal().Fault.Reason)

	require.NoError(t, os.Rename(other.data(), c.data()))
	testimony := c.seal()
	require.Equal(t, fleet.Foreign, testimony.Fault.Reason)
	require.Nil(t, testimony.Disk)

	require.NoError(t, os.Remove(volume.ManifestPath(c.path())))
	require.Equal(t, fleet.Damaged, c.seal().Fault.Reason)
}

func TestAVolumeThatAnotherProcessHoldsIsNotSealed(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	c, next := w.newMachine().create("shop"), w.newMachine()
	c.killAgent()
	c.signal(syscall.SIGSTOP)
	require.NoError(t, os.Rename(c.path(), next.Machine.Volume(c.id.Volume)))
	testimony := must(next, api.Testify, c.sealRequest())
	require.Equal(t, fleet.Unchecked, testimony.Fault.Reason)
	require.Zero(t, testimony.SealedThrough)

	c.restartAgent("") // which kills a member whose volume has left
	w.eventually("the volume is sealed", func() bool {
		testimony = must(next, api.Testify, c.sealRequest())
		return testimony.SealedThrough == 1
	})
	c.machine = next
	c.place()
	c.resume(c.nextRewrite(testimony))
}

func TestAHangingVolumeIsUncheckedAndStallsNothingElse(t *testing.T) {
	slow.Test(t)
	m := newWorld(t).newMachine()
	c, other := m.create("shop"), m.create("bank")
	manifest, pipe := volume.ManifestPath(c.path()), filepath.Join(c.dir, "pipe")
	require.NoError(t, syscall.Mkfifo(pipe, 0o600)) // opening it never returns
	require.NoError(t, os.Rename(pipe, manifest))

	for range 10 {
		require.Equal(t, fleet.Unchecked, c.look().Fault.Reason)
	}
	testimony := c.seal()
	require.Equal(t, fleet.Unchecked, testimony.Fault.Reason)
	require.Zero(t, testimony.SealedThrough)
	m.eventually("its member is dead", func() bool { return len(c.pids()) == 0 })

	other.resume(other.nextRewrite(other.seal()))
	m.eventually("both are reported", func() bool {
		o := m.operators[1]
		return o.hint(c.id.Volume).Fault == fleet.Unchecked && o.hint(other.id.Volume).Member == other.id.Member
	})
	all := must(m, api.GetInventory, rpc.None{})
	require.Equal(t, fleet.Unchecked, all.Volumes[c.id.Volume].Fault.Reason)
	require.Equal(t, other.id, all.Volumes[other.id.Volume].Identity)
}

func TestAVolumeThatTakesNoWritesIsNotSealedAndLosesNothing(t *testing.T) {
	c := newWorld(t).newMachine().create("shop")
	c.limitWrites(0)
	testimony := c.seal()
	require.Equal(t, fleet.Unchecked, testimony.Fault.Reason)
	require.Zero(t, testimony.SealedThrough)

	c.limitWrites(4 << 10) // room for the manifest's block, and for no log
	next := c.nextRewrite(c.seal())
	_, err := call(c.machine, api.Rewrite, next)
	require.ErrorContains(t, err, syscall.EFBIG.Error())
	require.Equal(t, next, c.nextRewrite(c.seal()))

	c.restartAgent("")
	c.resume(next)
}

func TestAVolumeIDIsNeverAPath(t *testing.T) {
	m := newWorld(t).newMachine()
	for _, id := range []fleet.VolumeID{"", ".", "..", "../agent", "a/b", "/", "a\x00"} {
		_, err := call(m, api.Testify, message.TestifyRequest{VolumeRef: message.VolumeRef{UID: "u", Volume: id}, Seal: 1})
		refused(t, fleet.Invalid, err)
	}
}
