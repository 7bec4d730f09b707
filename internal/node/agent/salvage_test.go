package agent_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddir"
)

const salvageFleet = `
topology: {zones: 3, racksPerZone: 1, machinesPerRack: 2, operators: 3}
lease: 6s
rebalance: false
mirror: none
clusters: [{name: shop, members: 3, layout: [z0r0m0, z0r0m1, z1r0m0]}]
`

// TestSalvageGivesExactlyTheWritesThatAnOverrideLost runs a whole fleet from the command line.
func TestSalvageGivesExactlyTheWritesThatAnOverrideLost(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	w := &world{t: t, dir: t.TempDir()}
	file := filepath.Join(w.dir, "fleet.yaml")
	require.NoError(t, os.WriteFile(file, []byte(salvageFleet), 0o600))
	t.Cleanup(func() { w.expect(0, "down") })
	w.expect(0, "up", "--detach", "-f", file)
	client := w.clientOf("shop")
	defer client.Close()
	write := func(prefix string) (keys []string) {
		for i := range 5 {
			keys = append(keys, fmt.Sprint(prefix, i))
			w.eventually("a write is acknowledged", func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				_, err := client.Put(ctx, keys[i], "value")
				return err == nil
			})
		}
		return keys
	}
	write("kept")
	w.expect(0, "verify", "shop")
	w.expect(2, "salvage", "shop")

	w.expect(0, "pause", "shop", "--for", "5m", "--reason", "so that no replacement gets the writes")
	w.expect(0, "sim", "kill", "z1r0m0", "--volumes", "unreachable")
	lost := write("lost")
	w.expect(0, "sim", "kill", "z0", "--volumes", "unreachable")
	w.expect(0, "sim", "revive", "z1r0m0")
	w.expect(0, "resume", "shop")
	w.eventually("the override is recorded", func() bool {
		var plan struct {
			ID, Verdict        string
			GuaranteedRevision int
		}
		out, _, _ := w.requorum("plan", "shop", "-o", "json")
		if json.Unmarshal([]byte(out), &plan) != nil || plan.Verdict != "blocked" || plan.GuaranteedRevision == 0 {
			return false
		}
		_, _, code := w.requorum("override", "shop", "--plan", plan.ID, "--accept-data-loss", "--reason", "z0 is gone")
		return code == 0
	})
	write("later")
	require.Empty(t, w.expect(3, "salvage", "shop"))

	salvaged := func() (keys []string) {
		var out string
		w.eventually("the volumes are in reach", func() bool {
			var warnings string
			var code int
			out, warnings, code = w.requorum("salvage", "shop")
			return code == 0 && !strings.Contains(warnings, "can't be read")
		})
		for line := range strings.Lines(out) {
			var write etcddir.Write
			require.NoError(t, json.Unmarshal([]byte(line), &write))
			keys = append(keys, write.Key)
		}
		return slices.Compact(keys) // a write that timed out was made again
	}
	w.expect(0, "sim", "revive", "z0")
	require.Equal(t, lost, salvaged())
	w.expect(2, "salvage", "shop", "--volume", "shop.3")

	w.expect(0, "sim", "kill", "z0")
	require.Equal(t, lost, salvaged())
	require.NotContains(t, w.expect(0, "salvage", "shop", "--list"), "z0r0")
}

func (w *world) requorum(args ...string) (stdout, stderr string, code int) {
	binary, err := os.Executable()
	require.NoError(w.t, err)
	var out, log bytes.Buffer
	cmd := exec.Command(binary, append(args, "--dir", filepath.Join(w.dir, "fleet"))...)
	cmd.Stdout, cmd.Stderr = &out, &log
	_ = cmd.Run() // the exit code says how it went
	return out.String(), log.String(), cmd.ProcessState.ExitCode()
}

func (w *world) expect(code int, args ...string) string {
	w.t.Helper()
	out, log, got := w.requorum(args...)
	require.Equal(w.t, code, got, "%v: %s%s", args, out, log)
	return out
}

func (w *world) clientOf(cluster string) *clientv3.Client {
	var env struct {
		Endpoints         []string
		CACert, Cert, Key string
	}
	require.NoError(w.t, json.Unmarshal([]byte(w.expect(0, "env", cluster, "-o", "json")), &env))
	config, err := transport.TLSInfo{TrustedCAFile: env.CACert, CertFile: env.Cert, KeyFile: env.Key}.ClientConfig()
	require.NoError(w.t, err)
	client, err := clientv3.New(clientv3.Config{Endpoints: env.Endpoints, TLS: config, Logger: zap.NewNop()})
	require.NoError(w.t, err)
	return client
}
