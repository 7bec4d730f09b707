package ledger

import (
	"context"
	"encoding/json"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/platform/backup"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// amnesiac is a platform that keeps its records in the ledger, and has heard from no machine.
type amnesiac struct{ noVolumes }

func (amnesiac) Census(context.Context) (orchestrator.Census, error) {
	return orchestrator.Census{Known: map[fleet.MachineID]bool{}, RowOf: func(v scheduling.Volume) orchestrator.Row {
		return orchestrator.Row{Key: string(v.ID), Value: json.RawMessage(strconv.Quote(string(v.Machine)))}
	}}, nil
}

func TestARebuildPutsAForgottenMachinesVolumeOnRecord(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	backups, err := backup.Open(t.Context(), t.TempDir())
	require.NoError(t, err)
	require.NoError(t, backups.Mark(t.Context()))
	b.configs[0].Scheduler, b.configs[0].Backups, b.configs[0].Lease = amnesiac{}, backups, time.Second
	b.wipe(0)
	b.start(0)
	r := newRecord("a")
	r.Generation, r.Opened, r.Version = 1, 1, 7
	r.Members = []fleet.Member{{Volume: "a.1", ID: fleet.NewMemberID(1, 1), Role: fleet.Voter, Machine: "off", Address: fleet.Address{Client: "off:7410"}}}
	require.NoError(t, backups.PutRecordCopy(t.Context(), b.stores[0].CopyOf(r)))

	remote := Remote{rpc.NewClient(b.credentials(pki.Admin, "ada"), pki.Operator), []string{b.configs[0].Peers["op0"]}}
	rebuilt, err := remote.Rebuild(t.Context(), RebuildRequest{Reason: "its disk burned"})
	require.NoError(t, err)
	require.Equal(t, []fleet.ClusterName{"a"}, rebuilt.Unproved)
	b.ready(0)
	rows, _, err := b.stores[0].Rows(t.Context(), 0)
	require.NoError(t, err)
	require.Len(t, rows, 1)
	require.Equal(t, []string{"a.1", `"off"`}, []string{rows[0].Key, string(rows[0].Value)})
}
