package formats

import (
	"archive/tar"
	"bytes"
	"compress/bzip2"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/wire/access"
	"requorum/internal/wire/pki"
)

const patience, pollEvery = 3 * time.Minute, 100 * time.Millisecond

var keys = map[fleet.ClusterName]map[string]string{
	"shop": {"/before": "first", "/after-recovery": "second"},
	"bank": {"/before": "first", "/after-override": "third"},
}

func TestMain(m *testing.M) { drilltest.Main(m) }

func TestAFleetThatAReleaseLeftComesBackWhole(t *testing.T) {
	samples, err := filepath.Glob("testdata/*.tar.bz2")
	require.NoError(t, err)
	require.NotEmpty(t, samples)
	for _, sample := range samples {
		t.Run(filepath.Base(sample), func(t *testing.T) {
			f := unpack(t, sample)
			backups := filepath.Join(t.TempDir(), "shop")
			require.NoError(t, os.CopyFS(backups, os.DirFS(filepath.Join(f.dir, "backups", "shop"))))

			f.run("up", "--detach")
			for name, volumes := range map[fleet.ClusterName][]fleet.VolumeID{"shop": {"shop.1", "shop.2", "shop.3"}, "bank": {"bank.1", "bank.5", "bank.6"}} {
				f.await(name, 2)
				record := read[access.Explanation](t, f, "explain", string(name)).Record
				require.EqualValues(t, 2, record.Generation, "%s needs no recovery", name)
				for _, v := range volumes {
					require.NotNil(t, record.Member(v), "%s is sound, and keeps its name", v)
				}
			}
			require.Contains(t, f.run("audit"), "4 of 4")
			overrides := read[[]fleet.Override](t, f, "overrides")
			require.Len(t, overrides, 1)
			require.Equal(t, "a sample", overrides[0].Reason)
			require.Empty(t, f.run("salvage", "bank"), "the kept volumes can be read, and have no lost write")
			kept := f.run("salvage", "bank", "--list")
			require.Contains(t, kept, "bank.2")
			require.Contains(t, kept, "bank.3")

			t.Log("the old volumes are evidence for a recovery")
			f.run("sim", "kill", "z2")
			f.await("shop", 3)
			f.run("sim", "revive", "z2")

			t.Log("an old backup is all that is left")
			f.run("pause", "--fleet", "--reason", "a test")
			for _, m := range read[access.Explanation](t, f, "explain", "shop").Record.Members {
				f.run("sim", "kill", string(m.Machine), "--volumes", "lose")
			}
			require.NoError(t, os.RemoveAll(filepath.Join(f.dir, "backups", "shop")))
			require.NoError(t, os.CopyFS(filepath.Join(f.dir, "backups", "shop"), os.DirFS(backups)))
			f.run("resume", "--fleet")
			f.eventually(func(t *assert.CollectT) {
				plan := read[struct{ ID string }](t, f, "plan", "shop")
				out, err := f.try("override", "shop", "--plan", plan.ID, "--accept-data-loss", "--confirm-stopped", "--reason", "a test")
				require.NoError(t, err, out)
			})
			f.await("shop", 4)
			require.FileExists(t, filepath.Join(backups, "..", read[access.Explanation](t, f, "explain", "shop").Record.Origin.Backup.Key))
			f.run("audit")
		})
	}
}

// site is a fleet's directory, and this checkout's binary.
type site struct {
	t           *testing.T
	binary, dir string
}

func unpack(t *testing.T, sample string) site {
	f := site{t, drilltest.Binary(t), t.TempDir()}
	packed, err := os.ReadFile(sample)
	require.NoError(t, err)
	for archive := tar.NewReader(bzip2.NewReader(bytes.NewReader(packed))); ; {
		entry, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		require.True(t, filepath.IsLocal(entry.Name))
		path := filepath.Join(f.dir, entry.Name)
		if entry.Typeflag == tar.TypeDir {
			require.NoError(t, os.MkdirAll(path, 0o700))
			continue
		}
		content, err := io.ReadAll(archive)
		require.NoError(t, errors.Join(err, os.WriteFile(path, content, 0o600)))
	}
	// With these, `up` issues every other certificate anew.
	authority, err := pki.CreateAuthority(layout.Dir(f.dir).Authority())
	require.NoError(t, err)
	require.NoError(t, authority.Issue(layout.Dir(f.dir).Credentials("platform"), pki.Identity{Role: pki.Platform, Name: "host"}))

	// Its addresses are in its logs, so it waits for any other fleet that has them.
	laid, err := layout.Open(f.dir)
	require.NoError(t, err)
	drilltest.AwaitRoom(t)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		claim, err := net.Listen("tcp", laid.Hosts[0].At(-1))
		require.NoError(c, err)
		t.Cleanup(func() { _ = claim.Close() }) // nothing was accepted
	}, 5*patience, pollEvery)
	t.Cleanup(func() {
		if t.Failed() {
			for name := range keys {
				out, _ := f.try("explain", string(name))
				t.Log(out)
			}
		}
		f.run("down")
	})
	return f
}

func (f site) try(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, f.binary, append(args, "--dir", f.dir)...)
	cmd.Dir = f.dir
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		out = append(out, exit.Stderr...)
	}
	return string(out), err
}

func (f site) run(args ...string) string {
	f.t.Helper()
	out, err := f.try(args...)
	require.NoError(f.t, err, "%v\n%s", args, out)
	return out
}

func read[T any](t require.TestingT, f site, args ...string) (reply T) {
	out, err := f.try(append(args, "-o", "json")...)
	require.NoError(t, err, "%v\n%s", args, out)
	require.NoError(t, json.Unmarshal([]byte(out), &reply))
	return reply
}

func (f site) eventually(check func(t *assert.CollectT)) {
	f.t.Helper()
	require.EventuallyWithT(f.t, check, patience, pollEvery)
}

// await returns when a cluster is healthy, in that generation or a later one, and has just the sample's keys.
func (f site) await(name fleet.ClusterName, generation fleet.Generation) {
	f.t.Helper()
	f.eventually(func(t *assert.CollectT) {
		summary := read[access.Explanation](t, f, "explain", string(name)).Summary
		require.Equal(t, message.Healthy, summary.State)
		require.GreaterOrEqual(t, summary.Generation, generation)
	})
	tenant := read[access.Tenant](f.t, f, "env", string(name))
	config, err := tenant.TLS()
	require.NoError(f.t, err)
	client, err := clientv3.New(clientv3.Config{Endpoints: tenant.Endpoints, TLS: config, Logger: zap.NewNop()})
	require.NoError(f.t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(f.t.Context(), patience)
	defer cancel()
	reply, err := client.Get(ctx, "/", clientv3.WithPrefix())
	require.NoError(f.t, err)
	got := map[string]string{}
	for _, kv := range reply.Kvs {
		got[string(kv.Key)] = string(kv.Value)
	}
	require.Equal(f.t, keys[name], got)
}
