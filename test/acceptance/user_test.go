package acceptance

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/wire/access"
)

const patience, pollEvery = 3 * time.Minute, 100 * time.Millisecond

// shopFleet has one cluster, with its majority in z0.
const shopFleet = `
topology: {zones: 3, racksPerZone: 2, machinesPerRack: 1, operators: 3}
lease: 10s
rebalance: false
clusters:
  - {name: shop, members: 3, layout: [z0, z0, z1]}
`

// unmirroredShop is blocked if z0's volumes are lost or out of reach.
const unmirroredShop = shopFleet + "mirror: none\n"

func TestMain(m *testing.M) { drilltest.Main(m) }

// user has the binary and a running fleet.
type user struct {
	t           *testing.T
	binary, dir string
}

func up(t *testing.T, fleetFile string) user {
	u := user{t, drilltest.Binary(t), drilltest.Dir(t)}
	drilltest.AwaitRoom(t)
	t.Cleanup(func() {
		if t.Failed() {
			var all []message.Summary
			listed, _ := u.try("list", "-o", "json")
			_ = json.Unmarshal([]byte(listed), &all) // the fleet may be past answering
			for _, c := range all[:min(len(all), 10)] {
				out, _ := u.try("explain", string(c.Name))
				t.Log(out)
			}
		}
		u.run("down")
	})
	u.run("up", "--detach", "-f", u.file(fleetFile))
	return u
}

func (u user) file(text string) string {
	path := filepath.Join(u.t.TempDir(), "file")
	require.NoError(u.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// output returns a command's standard output, or all that it printed if it fails.
func output(cmd *exec.Cmd) (string, error) {
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); err != nil {
		return stdout.String() + stderr.String(), err
	}
	return stdout.String(), nil
}

func must(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	out, err := output(cmd)
	require.NoError(t, err, "%v\n%s", cmd.Args, out)
	return out
}

func (u user) try(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return output(exec.CommandContext(ctx, u.binary, append(args, "--dir", u.dir)...))
}

func (u user) run(args ...string) string {
	u.t.Helper()
	out, err := u.try(args...)
	require.NoError(u.t, err, "%v\n%s", args, out)
	return out
}

func report[T any](t require.TestingT, u user, args ...string) (reply T) {
	out, err := u.try(append(args, "-o", "json")...)
	require.NoError(t, err, "%v\n%s", args, out)
	require.NoError(t, json.Unmarshal([]byte(out), &reply))
	return reply
}

func (u user) eventually(check func(t *assert.CollectT)) {
	u.t.Helper()
	require.EventuallyWithT(u.t, check, patience, pollEvery)
}

// await returns when shop is in that state, in the given generation or a later one.
func (u user) await(state message.State, generation int) {
	u.t.Helper()
	u.eventually(func(t *assert.CollectT) {
		shop := report[access.Explanation](t, u, "explain", "shop").Summary
		require.Equal(t, state, shop.State)
		require.GreaterOrEqual(t, int(shop.Generation), generation)
	})
}

// background starts a command that ends with the test, and returns what it has printed so far.
func background(t *testing.T, cmd *exec.Cmd) (printed func() string) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() }) // it may have ended already
	return func() string {
		text, _ := os.ReadFile(log.Name()) // empty fails the caller's check
		return string(text)
	}
}
