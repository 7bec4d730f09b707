package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/cli/rescue"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/walfile"
)

// stoppedMember returns the data directory of a cluster of one.
func stoppedMember(t *testing.T) string {
	dir := filepath.Join(t.TempDir(), "it's old")
	require.NoError(t, etcddir.Rewrite(dir, etcddir.Target{
		Kind: fleet.AsSource, IDs: walfile.IDs{Cluster: 1, Member: 1}, Generation: 1, PeerURL: "http://127.0.0.1:1",
	}))
	return dir
}

func TestInspectRescueAndUnsealKeepTheirExitCodesAndFields(t *testing.T) {
	bubble.Run(t, testInspectRescueAndUnsealKeepTheirExitCodesAndFields)
}

func testInspectRescueAndUnsealKeepTheirExitCodesAndFields(t *testing.T) {
	o, old, empty := newOnCall(t), stoppedMember(t)+"/", t.TempDir()
	var report struct {
		Verdict, Source string
		GuaranteedIndex json.Number
		Volumes         []map[string]any
	}
	o.json(&report, "inspect", old, empty)
	require.Equal(t, []any{"safe", old, json.Number("1")}, []any{report.Verdict, report.Source, report.GuaranteedIndex})
	require.Subset(t, report.Volumes[1], map[string]any{"path": empty, "counts": false, "reason": "empty: there is no etcd data"})
	require.Contains(t, o.run(0, "inspect", old), "requorum rescue "+shellWord(old))
	require.Contains(t, o.run(3, "inspect", empty), "Not checked:")
	o.run(2, "inspect", filepath.Join(empty, "mistyped"))

	flags := []string{"rescue", "--out", filepath.Join(t.TempDir(), "new"), "--name", "n", "--peer-url", "http://127.0.0.1:2"}
	o.run(2, append(flags, old, "--accept-data-loss")...)
	o.run(3, append(flags, empty, "--accept-data-loss", "--reason", "nothing is left")...)
	require.Contains(t, o.run(0, append(flags, old)...), "etcd --data-dir")
	require.True(t, walfile.IsSealed(old))
	o.run(2, append(flags, old)...)
	o.run(0, "unseal", old)
	require.False(t, walfile.IsSealed(old))
}

func TestImportSeedsANewClusterAndSealsTheOldOne(t *testing.T) {
	bubble.Run(t, testImportSeedsANewClusterAndSealsTheOldOne)
}

func testImportSeedsANewClusterAndSealsTheOldOne(t *testing.T) {
	o, old, location := newOnCall(t), stoppedMember(t), t.TempDir()
	run := func(code int, args ...string) string {
		return o.run(code, append([]string{"import", "--wait", "0", "--backup-url", location}, args...)...)
	}
	require.Contains(t, run(2, "billing", old), "exists")
	run(2, "legacy", old, "--members", "4")
	run(3, "legacy", t.TempDir())
	bare := filepath.Join(t.TempDir(), "db")
	require.NoError(t, os.Link(etcddir.DatabasePath(old), bare))
	require.Contains(t, run(2, "legacy", bare), "snapshot save")
	require.Contains(t, run(2, "legacy", old, "--quota", "1KiB"), "quota must be from")
	require.ErrorContains(t, (&importer{spec: fleet.Spec{Tuning: fleet.Tuning{QuotaBytes: 1 << 10}}}).upload(t.Context(), bare), "larger --quota")
	require.False(t, walfile.IsSealed(old))

	require.Contains(t, run(1, "legacy", old), "may not be mounted")
	store, err := backup.Open(t.Context(), location)
	require.NoError(t, err)
	require.NoError(t, store.Mark(t.Context()))
	run(0, "legacy", old, "--members", "5")
	require.True(t, walfile.IsSealed(old))
	require.Contains(t, run(3, "rival", old), "cluster legacy")
	record, err := o.Store.Get(t.Context(), "legacy")
	require.NoError(t, err)
	require.Equal(t, []any{5, fleet.Index(1)}, []any{record.Spec.Members, record.Spec.Seed.Applied.Index})

	snapshot := filepath.Join(t.TempDir(), "snapshot.db")
	require.NoError(t, store.Fetch(t.Context(), *record.Spec.Seed, snapshot))
	require.NoError(t, store.Close())
	run(0, "copy", snapshot)
}

func TestPrintedCommandsHaveNothingLeftToFillIn(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.Mkdir("rescued", 0o700))
	in, err := walFlag{"-a=b=log"}.input([]string{"-a=b", "c"})
	require.NoError(t, err)
	require.Equal(t, "requorum rescue ./-a=b --wal-dir ./-a=b=log c --out rescued-2 --name '$(x)' --peer-url http://etcd-0.etcd:2380",
		rescueLine(rescue.Request{Input: in}, rescue.Report{Name: "$(x)", PeerURL: "http://etcd-0.etcd:2380"}))
	require.Equal(t, "etcd --data-dir new --name n --initial-advertise-peer-urls http://etcd-0.etcd:2380 --listen-peer-urls http://0.0.0.0:2380 --quota-backend-bytes 6000000000",
		etcdLine(rescue.Request{Out: "new", Name: "n", PeerURL: "http://etcd-0.etcd:2380"}, rescue.Report{Bytes: 3e9}))
}
