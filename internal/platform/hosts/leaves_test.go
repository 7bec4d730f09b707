package hosts_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/platform/hosts"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/pki"
)

func TestAPlannedShutdownOutlivesTheOperators(t *testing.T) {
	b := newBed(t)
	site := b.sites["m1"]
	b.halt["m1"]()
	part, err := site.Read()
	require.NoError(t, err)
	creds, err := pki.Load(site.Credentials())
	require.NoError(t, err)
	disks, err := hosts.OpenDisks(*part.Machine, orchestrator.MachineDir(site))
	require.NoError(t, err)
	onLeave := func() bool {
		rows, _, _ := b.store.Rows(t.Context(), 0) // it is asked again
		return slices.ContainsFunc(rows, func(row orchestrator.Row) bool {
			return row.Key == "leave/m1" && string(row.Value) != `"0001-01-01T00:00:00Z"`
		})
	}
	require.Eventually(t, func() bool { disks.Leave(creds, b.operators); return onLeave() }, patience, poll)
	disks.Leave(creds, b.operators) // in case an earlier announcement came late
	require.Eventually(t, onLeave, patience, poll)

	b.stop()
	b.states = []string{t.TempDir(), t.TempDir()}
	b.start(b.store)
	require.Eventually(t, func() bool {
		machines, err := b.drivers[0].Machines(t.Context())
		return err == nil && len(machines) == 2 && machines[0].Leaving && !machines[1].Leaving
	}, patience, poll)
	b.serve("m1")
	require.Eventually(t, func() bool { return !onLeave() }, patience, poll)
}

func TestARemovalIsListedAmongTheEvents(t *testing.T) {
	b := newBed(t)
	_, err := hosts.RemoveMachine.Call(t.Context(), b.admin, b.operators[0], hosts.Removal{Machine: "m2", Destroyed: true})
	require.NoError(t, err)
	events, err := b.store.Events(t.Context(), "")
	require.NoError(t, err)
	require.Len(t, events, 1)
	require.Equal(t, "admin/dana removed the machine m2, as destroyed", events[0].By+" "+events[0].What)
}
