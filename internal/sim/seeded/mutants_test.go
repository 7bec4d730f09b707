//go:build mutants

package seeded

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var mutantSeeds = flag.Int("mutant-seeds", 100_000, "how many seeds may be tried on each mutant")

// mutant is a weakened rule. testdata/mutants.txt has a paragraph for each: its name, perhaps a
// line of "blow: name" to catch it sooner, and then for each edit a file under internal/, a line of "- old text" and a line of "+ new text".
type mutant struct {
	name, blow string
	edits      [][3]string
}

func readMutants(t *testing.T) (mutants []mutant) {
	text, err := os.ReadFile("testdata/mutants.txt")
	require.NoError(t, err)
	for paragraph := range strings.SplitSeq(strings.TrimSpace(string(text)), "\n\n") {
		lines := strings.Split(paragraph, "\n")
		m := mutant{name: lines[0]}
		if name, found := strings.CutPrefix(lines[1], "blow: "); found {
			m.blow, lines = name, lines[1:]
		}
		for i := 1; i < len(lines); i += 3 {
			m.edits = append(m.edits, [3]string{lines[i], strings.TrimPrefix(lines[i+1], "- "), strings.TrimPrefix(lines[i+2], "+ ")})
		}
		mutants = append(mutants, m)
	}
	return mutants
}

// overlay writes the mutant's files aside, and returns the flag that builds with them.
func (m mutant) overlay(t *testing.T) string {
	dir, replace := t.TempDir(), map[string]string{}
	for i, edit := range m.edits {
		path, err := filepath.Abs(filepath.Join("../..", edit[0]))
		require.NoError(t, err)
		if replace[path] == "" {
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			replace[path] = filepath.Join(dir, fmt.Sprint(i, ".go"))
			require.NoError(t, os.WriteFile(replace[path], text, 0o600))
		}
		text, err := os.ReadFile(replace[path])
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(text), edit[1]), "%s must have %q exactly once", edit[0], edit[1])
		require.NoError(t, os.WriteFile(replace[path], []byte(strings.Replace(string(text), edit[1], edit[2], 1)), 0o600))
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "overlay.json"), text, 0o600))
	return "-overlay=" + filepath.Join(dir, "overlay.json")
}

// TestEachWeakenedRuleIsCaught builds the simulation once for each mutant, and logs the first seed
// that breaks a promise. Run it with: go test -tags mutants -v -timeout 2h -run Weakened
func TestEachWeakenedRuleIsCaught(t *testing.T) {
	firstBreach := regexp.MustCompile(`seed (\d+): ([^:]+):`)
	for _, m := range readMutants(t) {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			out, err := exec.Command("go", "test", m.overlay(t), "-vet=off", "-ldflags=-s -w", "-timeout=1h", ".", "-run=TestSeeds", "-breaches=1", "-blow="+m.blow, fmt.Sprint("-seeds=", *mutantSeeds)).CombinedOutput()
			require.Error(t, err, "%d seeds did not catch it", *mutantSeeds)
			found := firstBreach.FindSubmatch(out)
			require.NotNil(t, found, "it failed, but broke no promise:\n%s", out)
			caught, err := strconv.ParseUint(string(found[1]), 10, 64)
			require.NoError(t, err)
			require.Nil(t, runWith(m.blow, caught, nil).Breach, "seed %d fails with no rule weakened", caught)
			t.Logf("| %s | %s | %s |", m.name, found[1], found[2])
		})
	}
}
