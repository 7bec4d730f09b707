package acceptance

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/lab/known"
	"requorum/internal/lab/sim"
)

func TestADrainMovesAKeptVolumeWithAnotherClustersData(t *testing.T) {
	t.Parallel()
	u := up(t, "lease: 2s\nrebalance: false\nmirror: none\nworld: {volumes: local}\nclusters: [{name: shop}, {name: other}]")
	u.run("pause", "--fleet", "--reason", "so that no operator sees half a copy")
	from := u.membersOf("shop")[0]
	to := slices.DeleteFunc(u.membersOf("other"), func(p sim.Process) bool { return p.Machine == from.Machine })[0]
	u.run("sim", "pause", from.Machine)
	u.run("sim", "kill", to.Machine)
	must(t, exec.Command("sh", "-c", `find "$2" -mindepth 1 -delete && cp -a "$1/." "$2"`, "sh", from.Volume, to.Volume))
	u.run("sim", "resume", from.Machine)
	u.run("sim", "revive", to.Machine)
	u.run("resume", "--fleet")
	u.eventually(func(t *assert.CollectT) {
		out, _ := u.try("explain", "other")
		require.Contains(t, out, to.Name+" is kept")
	})

	u.eventually(func(t *assert.CollectT) { u.mustRun(t, "drain", to.Machine) })
	var result error
	u.eventually(func(t *assert.CollectT) {
		if _, err := os.Stat(to.Volume); errors.Is(err, os.ErrNotExist) {
			return
		}
		logs, _ := filepath.Glob(filepath.Join(u.dir, "logs", "operator-*.log")) // the pattern is valid
		for _, path := range logs {
			text, _ := os.ReadFile(path) // empty fails below
			for line := range strings.Lines(string(text)) {
				if strings.Contains(line, "stays on a drained machine") && strings.Contains(line, to.Name+" holds the data of shop") {
					result = errors.New(line)
				}
			}
		}
		require.Error(t, result, "it has neither left nor been named")
	})
	known.Bug{Name: "a-drain-waits-for-anothers-data", Symptom: "stays on a drained machine"}.Always(t, result)
}
