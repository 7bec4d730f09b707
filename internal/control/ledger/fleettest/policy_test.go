package fleettest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/sim"
	"requorum/internal/wire/api"
)

// apply returns the changes that a file made, or with --dry-run would make.
func (p person) apply(text string, flags ...string) []api.FieldChange {
	file := filepath.Join(p.t.TempDir(), "fleet.yaml")
	require.NoError(p.t, os.WriteFile(file, []byte(text), 0o600))
	var applied api.Applied
	require.Zero(p.t, p.run(&applied, append([]string{"apply", "-f", file}, flags...)...))
	return applied.Fields
}

func TestTheFleetsPolicyOutlivesAFileWithoutItAndTheLedger(t *testing.T) {
	const chosen = "{mirror: all, rebalance: false, suspectAfter: 400ms}"
	pass(t, by(t, func(p person) {
		require.Len(t, p.apply(chosen), 2)
		require.Empty(t, p.apply("clusters: []"))
		require.Empty(t, p.apply(chosen, "--dry-run"))

		require.Eventually(t, func() bool { return p.agentsThatKeep(`"mirror":"all"`) >= 2 }, time.Minute, 100*time.Millisecond)
		p.kill(sim.Lose, everyOperator...)
		p.revive(everyOperator...)
		p.await(3, answers)
		p.rebuild()
		require.Empty(t, p.apply(chosen, "--dry-run"))
	}))
}

func (p person) agentsThatKeep(policy string) (n int) {
	files, _ := filepath.Glob(filepath.Join(p.Fleet.Dir, "machines", "*", "agent", "policy.json")) // the pattern is well formed
	for _, file := range files {
		if text, _ := os.ReadFile(file); strings.Contains(string(text), policy) {
			n++
		}
	}
	return n
}
