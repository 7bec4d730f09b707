package ledger

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
	"requorum/internal/platform/orchestrator"
)

// amnesiac is a platform that keeps its records in the ledger, and has heard from no machine.
type amnesiac struct{ noVolumes }

func (amnesiac) Census(context.Context) (orchestrator.Census, error) {
	return orchestrator.Census{Known: map[fleet.MachineID]bool{}, RowOf: func(v scheduling.Volume) orchestrator.Row {
		return orchestrator.Row{Key: string(v.ID), Value: json.RawMessage(strconv.Quote(string(v.Machine)))}
	}}, nil
}

// forgottenBed has lost its ledger. All that is left of the cluster "a" is its record, in the store at the path returned.
func forgottenBed(t *testing.T) (*bed, string) {
	backups, dir := markedStore(t)
	b := newBed(t, 1)
	require.NoError(t, backups.MarkComplete(t.Context(), b.configs[0].Credentials.Fleet))
	b.configs[0].Scheduler, b.configs[0].Backups, b.configs[0].Lease = amnesiac{}, backups, time.Second
	b.wipe(0)
	b.start(0)
	r := newRecord("a")
	r.Generation, r.Opened, r.Version = 1, 1, 7
	r.Members = []fleet.Member{{Volume: "a.1", ID: fleet.NewMemberID(1, 1), Role: fleet.Voter, Machine: "off", Address: fleet.Address{Client: "off:7410"}}}
	require.NoError(t, backups.PutRecordCopy(t.Context(), b.stores[0].CopyOf(r)))
	return b, dir
}

func TestARebuildPutsAForgottenMachinesVolumeOnRecord(t *testing.T) {
	bubble.Parallel(t, testARebuildPutsAForgottenMachinesVolumeOnRecord)
}

func testARebuildPutsAForgottenMachinesVolumeOnRecord(t *testing.T) {
	b, _ := forgottenBed(t)
	require.Equal(t, []fleet.ClusterName{"a"}, b.rebuildAlone().Unproved)
	rows, _, err := b.stores[0].Rows(t.Context(), 0)
	require.NoError(t, err)
	require.Len(t, rows, 1)
	require.Equal(t, []string{"a.1", `"off"`}, []string{rows[0].Key, string(rows[0].Value)})
}

func TestAClusterThatARebuildMissedWithTheStoreAwayGetsNoNamesake(t *testing.T) {
	bubble.Parallel(t, testAClusterThatARebuildMissedWithTheStoreAwayGetsNoNamesake)
}

func testAClusterThatARebuildMissedWithTheStoreAwayGetsNoNamesake(t *testing.T) {
	b, dir := forgottenBed(t)
	require.NoError(t, os.Rename(dir, dir+".away"))
	require.Zero(t, b.rebuildAlone().Clusters)
	vacant := func(name fleet.ClusterName) error {
		return b.stores[0].CheckVacant(t.Context(), []fleet.ClusterName{name})
	}
	require.ErrorContains(t, vacant("a"), "it can't be read")

	require.NoError(t, os.Rename(dir+".away", dir))
	require.NoError(t, vacant("b"))
	require.ErrorContains(t, vacant("a"), "had no record of, and now has")
}

func TestAClusterThatARebuildMissedWithTheStoreEmptiedGetsNoNamesake(t *testing.T) {
	bubble.Parallel(t, testAClusterThatARebuildMissedWithTheStoreEmptiedGetsNoNamesake)
}

func testAClusterThatARebuildMissedWithTheStoreEmptiedGetsNoNamesake(t *testing.T) {
	b, dir := forgottenBed(t)
	touch := func(key string) {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, key)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(dir, key), nil, 0o600))
	}
	require.NoError(t, os.RemoveAll(dir))
	touch("requorum-store.txt")
	require.Zero(t, b.rebuildAlone().Clusters)
	word := backup.CompleteKey(b.configs[0].Credentials.Fleet)
	require.ErrorContains(t, b.stores[0].CheckVacant(t.Context(), []fleet.ClusterName{"a"}), word)

	touch(word)
	require.NoError(t, b.stores[0].CheckVacant(t.Context(), []fleet.ClusterName{"a"}))
}
