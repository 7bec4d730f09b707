package agent_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/api"
)

// undoLastWrite has the volume forget a write that no agent has heard of, and so no floor covers.
func (c *tenant) undoLastWrite() {
	old := filepath.Join(c.dir, "old")
	c.killAgent()
	c.copyTo(old)
	c.write(1)
	c.powerOff()
	c.replaceWith(old)
}

func (c *tenant) moveTo(m *machine) {
	require.NoError(c.t, os.Rename(c.path(), m.Machine.Volume(c.id.Volume)))
	c.machine = m
	c.place()
}

func TestAVolumeThatUndoesItsLastWriteNeitherRunsNorTestifies(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	c := w.newMachine().create("shop")
	c.undoLastWrite()
	c.restartAgent("")
	_, err := call(c.machine, api.Run, c.permit())
	refused(t, fleet.RolledBack, err)

	c.moveTo(w.newMachine())
	testimony := c.seal()
	require.NotNil(t, testimony.Disk, "an override may still want it")
	require.Equal(t, fleet.RolledBack, evidence.Sound(testimony, c.id, fleet.Floor{}).Reason, "the finding must move with the volume")
}

func TestAPromiseThatIsBroughtFromAnotherMachineMustBeKept(t *testing.T) {
	w := newWorld(t)
	c := w.newMachine().create("shop")
	old := filepath.Join(c.dir, "old")
	c.killAgent()
	c.copyTo(old)
	c.write(1)
	said := c.state().Promise
	c.powerOff()
	c.replaceWith(old)
	left := c.machine
	c.moveTo(w.newMachine())
	left.restartAgent("")
	require.True(t, must(left, api.LastPromise, c.id).Keeps(said), "its machine knows all that the member said")

	request, other := c.sealRequest(), c.id
	request.Seal, other.Member = 0, other.Member+1
	request.Promised = message.PromisedBy(other, said)
	require.Empty(t, must(c.machine, api.Testify, request).Undone, "another member's promise does not bind it")
	permit := c.permit()
	permit.Promised = message.PromisedBy(c.id, said)
	_, err := call(c.machine, api.Run, permit)
	refused(t, fleet.RolledBack, err)
}

func TestAVolumeThatUndoesItsLastWriteAsItsMachineIsLost(t *testing.T) {
	w := newWorld(t)
	c := w.newMachine().create("shop")
	c.undoLastWrite()
	c.moveTo(w.newMachine())
	var result error
	if evidence.Sound(c.seal(), c.id, fleet.Floor{}) == nil {
		result = errors.New("it passes for sound without an acknowledged write")
	}
	known.Bug{Name: "loss-17", Symptom: "passes for sound"}.Always(t, result)
}
