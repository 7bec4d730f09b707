package fleettest

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/lab/sim"
)

// kept reads a holder's file, if it has one.
func (p person) kept(path string) place.Kept {
	var last struct{ Value struct{ Kept place.Kept } }
	text, err := os.ReadFile(path)
	if !os.IsNotExist(err) {
		require.NoError(p.t, err)
	}
	for line := range bytes.Lines(text) {
		_ = json.Unmarshal(line, &last) // some are empty
	}
	return last.Value.Kept
}

// floors reads the floor of the ledger from the disk of each machine that holds it.
func (p person) floors() (all []fleet.LedgerFloor) {
	paths, err := filepath.Glob(filepath.Join(p.Fleet.Dir, "machines", "*", "agent", "ledger.held"))
	require.NoError(p.t, err)
	for _, path := range paths {
		all = append(all, p.kept(path).Floor)
	}
	return all
}

// startOldCopy starts every operator, waits until each has stopped for a reason, and returns the flags that a rebuild then needs.
// It first removes what they hold of the ledger, with which a takeover would rightly bring the copy up to date.
// A busy host may have caused a takeover earlier. A copy from before that only waits, since its successor may be running.
func (p person) startOldCopy(why string) (flags []string) {
	takenOver := false
	for _, operator := range everyOperator {
		held := p.disk(operator) + ".held"
		takenOver = takenOver || p.kept(held).Sealed > 0
		require.NoError(p.t, os.RemoveAll(held))
	}
	p.revive(everyOperator...)
	stopped := func(s ledger.Status) bool {
		return strings.Contains(s.Why, why) || takenOver && (s.Waits != nil && s.Waits.Starting || strings.Contains(s.Why, "has ended"))
	}
	p.await(3, stopped)
	if takenOver {
		time.Sleep(5 * time.Second) // any start waits for a moment, and this one must go on waiting
		p.await(3, stopped)
		return []string{"--confirm-stopped"}
	}
	return nil
}

// Nothing that the copy lacks has left a mark on a volume, or is left in the store.
func TestAnOldCopyThatOnlyTheMachinesFloorsShowIsStopped(t *testing.T) {
	pass(t, by(t, func(p person) {
		require.Eventually(t, func() bool { return len(p.floors()) == 12 }, time.Minute, 50*time.Millisecond)
		p.kill(sim.Keep, everyOperator...)
		restore := p.save(everyOperator...)
		// A replica writes its start before it raises a floor, so the next that any floor names is not in the copy.
		before := p.floors()
		p.revive(everyOperator...)
		require.Eventually(t, func() bool {
			return !slices.ContainsFunc(p.floors(), func(now fleet.LedgerFloor) bool {
				return slices.ContainsFunc(before, func(was fleet.LedgerFloor) bool { return was.Start == now.Start })
			})
		}, time.Minute, 50*time.Millisecond)
		p.kill(sim.Keep, everyOperator...)
		restore()
		require.NoError(t, os.RemoveAll(filepath.Join(p.Fleet.Dir, "backups", "~operators")))
		require.Empty(t, p.rebuild(p.startOldCopy("old copy: two machines say")...).Unproved)
		p.await(3, votes)
	}), loseQuorum)
}

// Every machine is off when the copy starts.
func TestAnOldCopyThatOnlyTheStoreShowsIsStopped(t *testing.T) {
	pass(t, by(t, func(p person) {
		p.kill(sim.Keep, everyOperator...)
		restore := p.save(everyOperator...)
		stored := filepath.Join(p.Fleet.Dir, "backups", "~operators")
		require.NoError(t, os.RemoveAll(stored))
		p.revive(everyOperator...)
		require.Eventually(t, func() bool {
			floors, _ := filepath.Glob(filepath.Join(stored, "*", "op0.floor"))
			return len(floors) > 0
		}, time.Minute, 50*time.Millisecond)
		p.kill(sim.Keep, everyOperator...)
		restore()
		machines := []string{"z0", "z1", "z2"}
		p.kill(sim.Keep, machines...)
		flags := p.startOldCopy("old copy: the backup store says")
		p.revive(machines...)
		p.rebuild(flags...)
		p.await(3, votes)
	}))
}
