package agent_test

import (
	"os"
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

func (c *tenant) freezeRequest() message.TestifyRequest {
	req := c.sealRequest()
	req.Freeze = true
	return req
}

func (c *tenant) freeze() fleet.Testimony {
	c.t.Helper()
	t := must(c.machine, api.Testify, c.freezeRequest())
	require.True(c.t, t.Running, "%+v", t)
	return t
}

func (m *machine) mirrorOn(id fleet.MirrorID) fleet.MirrorNotes {
	return fleet.MirrorNotes{Waits: []fleet.MirrorLink{{ID: id, Keeper: "keeper", Address: m.Listen}}}
}

// nextCarry keeps the member running as the only voter of the next generation.
func (c *tenant) nextCarry(t fleet.Testimony, mirrors fleet.MirrorNotes) message.CarryRequest {
	return message.CarryRequest{
		From: c.id, To: c.id.In(c.id.Generation()+1, c.id.LineageOf()), Mirrors: mirrors,
		Origin: fleet.Origin{Source: c.id.Volume, Log: t.Disk.Log, Hot: true},
	}
}

// open finishes a carry, and checks that nothing was lost and that the member takes writes.
func (c *tenant) open(req message.CarryRequest) {
	c.t.Helper()
	require.True(c.t, must(c.machine, api.Carry, req).Proved)
	c.id = req.To
	must(c.machine, api.OpenGate, api.Opening{Identity: c.id})
	c.verify()
	c.write(3)
}

// outliveChecks returns once the agent has looked the volume over several times.
func (c *tenant) outliveChecks() {
	o := c.operators[0]
	beats := func() int { return o.reports[c.name] }
	before := get(o, beats)
	c.eventually("the agent has beaten", func() bool { return get(o, beats) > before+8 })
}

func TestAFrozenMemberIsCarriedInItsOwnProcessAndThenRestartedAsItself(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	c, keeper := w.newMachine().create("shop"), w.newMachine()
	pids := c.pids()
	for _, mirror := range []fleet.MirrorID{"second", "third"} {
		stop := c.load()
		late := c.freezeRequest()
		frozen := c.freeze()
		stop()
		c.outliveChecks()
		require.True(t, w.operators[0].hint(c.id.Volume).Frozen)
		require.Equal(t, frozen.Disk.Log.Last, c.freeze().Disk.Log.Last)
		read := must(c.machine, api.Testify, message.TestifyRequest{VolumeRef: c.ref()})
		require.Equal(t, []any{true, frozen.Disk.Log.Last}, []any{read.Running, read.Disk.Log.Last}, "its files say what it did")

		req := c.nextCarry(frozen, keeper.mirrorOn(mirror))
		c.open(req)
		must(c.machine, api.Carry, req)
		for _, late.Freeze = range []bool{true, false} {
			_, err := call(c.machine, api.Testify, late)
			refused(t, fleet.Mismatch, err)
		}
		floor := c.awaitFloor()
		require.True(t, must(keeper, api.TestifyMirror, message.TestifyMirrorRequest{ID: mirror}).Disk.Log.Holds(floor.Commit))
		require.LessOrEqual(t, c.look().Floors[req.From.FloorKey()].Commit.Index, frozen.Disk.Log.Last.Index)
		c.eventually("the operator hears of it", func() bool {
			hint := w.operators[0].hint(c.id.Volume)
			return hint.Identity() == c.id && hint.Serving && !hint.Frozen
		})
		require.Equal(t, pids, c.pids())
	}
	c.signal(syscall.SIGKILL)
	c.write(1)
	c.verify()
	require.Equal(t, keeper.mirrorOn("third"), c.look().Mirrors)
	c.resume(c.nextRewrite(c.seal()))
	require.Zero(t, c.look().Mirrors)
}

func TestAnAgentMayDieAtEachStepOfAFreezeAndACarry(t *testing.T) {
	slow.Test(t)
	for _, step := range []string{"freeze: recorded", "freeze: marked", "carry: noted", "carry: answered"} {
		t.Run(step, func(t *testing.T) {
			w := newWorld(t)
			c, keeper := w.newMachine().create("shop"), w.newMachine()
			pids := c.pids()
			c.restartAgent(step)
			c.eventually("the member is taken over", func() bool { return must(c.machine, api.AskReport, rpc.None{}).Volumes[0].Serving })
			frozen, err := call(c.machine, api.Testify, c.freezeRequest())
			if err == nil {
				_, err = call(c.machine, api.Carry, c.nextCarry(frozen, keeper.mirrorOn("second")))
			}
			require.Error(t, err)
			c.restartAgent("")
			c.outliveChecks()
			if frozen.Disk == nil {
				frozen = c.freeze()
			}
			c.open(c.nextCarry(frozen, keeper.mirrorOn("second")))
			require.Equal(t, pids, c.pids())
		})
	}
}

func TestAMemberThatCannotFreezeIsKilledAndOneThatDiesFrozenStaysDead(t *testing.T) {
	slow.Test(t)
	m := newWorld(t).newMachine()
	paused, dying := m.create("paused"), m.create("dying")
	paused.signal(syscall.SIGSTOP)
	sealed := must(m, api.Testify, paused.freezeRequest())
	require.False(t, sealed.Running)
	require.Empty(t, paused.pids())
	paused.resume(paused.nextRewrite(sealed))

	frozen := dying.freeze()
	dying.signal(syscall.SIGKILL)
	dying.outliveChecks()
	require.Empty(t, dying.pids())
	_, err := call(m, api.Carry, dying.nextCarry(frozen, fleet.MirrorNotes{}))
	refused(t, fleet.Mismatch, err)
	_, err = call(m, api.Run, dying.permit())
	refused(t, fleet.Sealed, err)

	// As if it had died just after it wrote its manifest for the carry.
	req := dying.nextCarry(frozen, fleet.MirrorNotes{})
	lock, err := volume.TryLock(dying.path())
	require.NoError(t, err)
	_, err = lock.Update(func(m volume.Manifest) (volume.Manifest, *fleet.Refusal) {
		return m.Carry(req.From, req.To, req.Mirrors)
	})
	require.NoError(t, err)
	lock.Release()
	dying.id = req.To
	_, err = call(m, api.Run, dying.permit())
	refused(t, fleet.Mismatch, err)
	dying.resume(dying.nextRewrite(dying.seal()))
}

func TestAMirrorIsWaitedForUntilItIsReleasedWhateverTheManifestForgets(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	c, keeper := w.newMachine().create("shop"), w.newMachine()
	unmirrored, err := os.ReadFile(volume.ManifestPath(c.path()))
	require.NoError(t, err)
	must(c.machine, api.NoteMirrors, message.MirrorsRequest{Identity: c.id, Notes: keeper.mirrorOn("only")})
	c.eventually("it is aligned", func() bool { return c.state().Mirrors[0].Aligned })

	keeper.killAgent()
	c.restartAgent("")
	require.NoError(t, os.WriteFile(volume.ManifestPath(c.path()), unmirrored, 0o600))
	c.signal(syscall.SIGKILL)
	c.eventually("it is restarted, and stalls", func() bool { return c.look().Starts == 2 && w.operators[0].hint(c.id.Volume).Stalled })
	client := c.client()
	defer client.Close()
	require.False(t, c.put(client))

	// The agent dies between its own note and the member's, and the next one passes it on unasked.
	c.restartAgent("mirrors: noted")
	_, err = call(c.machine, api.NoteMirrors, message.MirrorsRequest{Identity: c.id, Notes: fleet.MirrorNotes{Released: []fleet.MirrorID{"only"}}})
	require.Error(t, err)
	c.restartAgent("")
	c.write(1)
	c.verify()
	require.Empty(t, must(c.machine, api.NoteMirrors, message.MirrorsRequest{Identity: c.id, Notes: keeper.mirrorOn("only")}).Mirrors, "a late attach")
}
