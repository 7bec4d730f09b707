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

var (
	mutantSeeds = flag.Uint64("mutant-seeds", 100_000, "how many seeds may be tried on a mutant that its own seed misses")
	firstBreach = regexp.MustCompile(`seed (\d+): ([^:]+):`)
)

// mutant is a weakened rule. The files in testdata/mutants have a paragraph for each: its name, perhaps a
// line of "blow: name" to catch it sooner, perhaps a line of "seed: N" that is known to catch it,
// and then for each edit a file under internal/, a line of "- old text" and a line of "+ new text".
type mutant struct {
	name, blow string
	seed       uint64
	edits      [][3]string
}

func readMutants(t *testing.T) (mutants []mutant) {
	files, err := filepath.Glob("testdata/mutants/*.txt")
	require.NoError(t, err)
	var paragraphs []string
	for _, file := range files {
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		paragraphs = append(paragraphs, strings.Split(strings.TrimSpace(string(text)), "\n\n")...)
	}
	require.NotEmpty(t, paragraphs)
	for _, paragraph := range paragraphs {
		lines := strings.Split(paragraph, "\n")
		m := mutant{name: lines[0]}
		if name, found := strings.CutPrefix(lines[1], "blow: "); found {
			m.blow, lines = name, lines[1:]
		}
		if number, found := strings.CutPrefix(lines[1], "seed: "); found {
			m.seed, err = strconv.ParseUint(number, 10, 64)
			require.NoError(t, err, m.name)
			lines = lines[1:]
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

// search runs n seeds on a build of the mutant, and returns the first that breaks a promise. If
// none does, the promise is empty.
func (m mutant) search(t *testing.T, binary string, from, n uint64) (seed uint64, promise string) {
	// The exit status says nothing, since a short run also fails for the faults that it never drew.
	out, err := exec.Command(binary, "-test.run=^TestSeeds$", "-test.v", "-breaches=1", "-blow="+m.blow, fmt.Sprint("-first=", from), fmt.Sprint("-seeds=", n)).CombinedOutput()
	require.Contains(t, string(out), " runs:", "the seeds did not run: %v", err)
	found := firstBreach.FindSubmatch(out)
	if found == nil {
		return 0, ""
	}
	seed, err = strconv.ParseUint(string(found[1]), 10, 64)
	require.NoError(t, err)
	return seed, string(found[2])
}

// TestEachWeakenedRuleIsCaught builds the simulation once for each mutant, and prints a seed that
// breaks a promise. A change to the product can move the draws, so where the recorded seed misses,
// it searches from the first. Run it with: go test -tags mutants -v -timeout 2h -run Weakened
func TestEachWeakenedRuleIsCaught(t *testing.T) {
	for _, m := range readMutants(t) {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			binary := filepath.Join(t.TempDir(), "seeded.test")
			out, err := exec.Command("go", "test", "-c", "-o", binary, m.overlay(t), "-vet=off", "-ldflags=-s -w", ".").CombinedOutput()
			require.NoError(t, err, "%s", out)
			caught, promise := uint64(0), ""
			if m.seed != 0 {
				caught, promise = m.search(t, binary, m.seed, 1)
			}
			if promise == "" {
				fmt.Printf("searching for a seed to record for %q\n", m.name)
				caught, promise = m.search(t, binary, 1, *mutantSeeds)
			}
			require.NotEmpty(t, promise, "%d seeds did not catch it", *mutantSeeds)
			require.Nil(t, runWith(m.blow, caught, nil).Breach, "seed %d fails with no rule weakened", caught)
			fmt.Printf("| %s | %d | %s |\n", m.name, caught, promise)
		})
	}
}

// TestEachMutantFitsTheCode takes a moment, and finds a weakened rule that a change has left behind.
func TestEachMutantFitsTheCode(t *testing.T) {
	for _, m := range readMutants(t) {
		t.Run(m.name, func(t *testing.T) { m.overlay(t) })
	}
}
