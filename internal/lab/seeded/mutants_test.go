//go:build mutants

package seeded

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	mutantSeeds = flag.Uint64("mutant-seeds", 100_000, "how many seeds may be tried on a mutant that its own seed misses")
	keepSeeds   = flag.Bool("record", false, "write each seed that a search finds to the mutant's file")
	firstBreach = regexp.MustCompile(`seed (\d+): ([^:]+):`)
)

// mutant is a weakened rule. The files in testdata/mutants have a paragraph for each: its name, perhaps a
// line of "blow: name" to catch it sooner, perhaps a line of "seed: N" that is known to catch it,
// and then for each edit a file under internal/, a line of "- old text" and a line of "+ new text".
type mutant struct {
	file, name, blow string
	seed             uint64
	edits            [][3]string
}

func readMutants(t *testing.T) (mutants []mutant) {
	files, err := filepath.Glob("testdata/mutants/*.txt")
	require.NoError(t, err)
	names := map[string]bool{}
	for _, file := range files {
		for _, paragraph := range paragraphsOf(t, file) {
			m := parseMutant(t, file, paragraph)
			require.False(t, names[m.name], "two mutants are named %q", m.name)
			names[m.name], mutants = true, append(mutants, m)
		}
	}
	require.NotEmpty(t, mutants)
	return mutants
}

func paragraphsOf(t *testing.T, file string) []string {
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	return strings.Split(strings.TrimSpace(string(text)), "\n\n")
}

func parseMutant(t *testing.T, file, paragraph string) mutant {
	lines := strings.Split(paragraph, "\n")
	m := mutant{file: file, name: lines[0]}
	if name, found := strings.CutPrefix(lines[1], "blow: "); found {
		m.blow, lines = name, lines[1:]
	}
	if number, found := strings.CutPrefix(lines[1], "seed: "); found {
		var err error
		m.seed, err = strconv.ParseUint(number, 10, 64)
		require.NoError(t, err, m.name)
		lines = lines[1:]
	}
	for i := 1; i < len(lines); i += 3 {
		m.edits = append(m.edits, [3]string{lines[i], strings.TrimPrefix(lines[i+1], "- "), strings.TrimPrefix(lines[i+2], "+ ")})
	}
	return m
}

var recording sync.Mutex

// recordSeed puts the seed in the mutant's paragraph, in place of any that it had.
func (m mutant) recordSeed(t *testing.T, seed uint64) {
	recording.Lock()
	defer recording.Unlock()
	paragraphs := paragraphsOf(t, m.file)
	for i, paragraph := range paragraphs {
		if lines := strings.Split(paragraph, "\n"); lines[0] == m.name {
			lines = slices.DeleteFunc(lines, func(line string) bool { return strings.HasPrefix(line, "seed: ") })
			paragraphs[i] = strings.Join(slices.Insert(lines, len(lines)-3*len(m.edits), fmt.Sprint("seed: ", seed)), "\n")
		}
	}
	require.NoError(t, os.WriteFile(m.file, []byte(strings.Join(paragraphs, "\n\n")+"\n"), 0o600))
}

// apply returns the files that the mutant edits, as they are and as it leaves them.
func (m mutant) apply() (before, after sources, _ error) {
	before, after = sources{}, sources{}
	for _, edit := range m.edits {
		path, err := filepath.Abs(filepath.Join("../..", edit[0]))
		if err != nil {
			return nil, nil, err
		}
		if before[path] == "" {
			text, err := os.ReadFile(path)
			if err != nil {
				return nil, nil, err
			}
			before[path], after[path] = string(text), string(text)
		}
		if strings.Count(after[path], edit[1]) != 1 {
			return nil, nil, fmt.Errorf("%s must have %q exactly once", edit[0], edit[1])
		}
		after[path] = strings.Replace(after[path], edit[1], edit[2], 1)
	}
	return before, after, nil
}

// builder returns a function that gives each mutant a binary. A mutant that is broken fails only its own test.
func builder(t *testing.T, mutants []mutant) func(*testing.T, mutant) string {
	all, dir := newShared(), t.TempDir()
	for _, m := range mutants {
		if before, after, err := m.apply(); err == nil {
			_ = all.add(m.name, before, after) // its own build will say what is wrong
		}
	}
	once := sync.OnceValues(func() (string, error) {
		binary, err := all.sources().build(dir)
		if err != nil {
			fmt.Println("each mutant needs a build of its own, since the shared one failed:", err)
		}
		return binary, err
	})
	return func(t *testing.T, m mutant) string {
		if all.holds[m.name] {
			if binary, err := once(); err == nil {
				return binary
			}
		}
		_, after, err := m.apply()
		require.NoError(t, err)
		binary, err := after.build(t.TempDir())
		require.NoError(t, err)
		return binary
	}
}

// search runs n seeds on a build of the mutant, and returns the first that breaks a promise. If
// none does, the promise is empty.
func (m mutant) search(t *testing.T, binary string, from, n uint64) (seed uint64, promise string) {
	cmd := exec.Command(binary, "-test.run=^TestSeeds$", "-test.v", "-breaches=1", "-blow="+m.blow, fmt.Sprint("-first=", from), fmt.Sprint("-seeds=", n))
	cmd.Env = append(os.Environ(), mutantVariable+"="+m.name)
	// The exit status says nothing, since a short run also fails for the faults that it never drew.
	out, err := cmd.CombinedOutput()
	require.Contains(t, string(out), " runs:", "the seeds did not run: %v", err)
	found := firstBreach.FindSubmatch(out)
	if found == nil {
		return 0, ""
	}
	seed, err = strconv.ParseUint(string(found[1]), 10, 64)
	require.NoError(t, err)
	return seed, string(found[2])
}

// TestEachWeakenedRuleIsCaught runs the simulation with each mutant, and prints a seed that breaks a promise.
// A change to the product can move the draws, so where the recorded seed misses, it searches from the first.
// To keep what it finds: go test -tags mutants -timeout 2h -parallel 4 -run Weakened ./internal/lab/seeded -record
func TestEachWeakenedRuleIsCaught(t *testing.T) {
	mutants := readMutants(t)
	build := builder(t, mutants)
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			binary := build(t, m)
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
			if *keepSeeds && caught != m.seed {
				m.recordSeed(t, caught)
			}
			fmt.Printf("| %s | %d | %s |\n", m.name, caught, promise)
		})
	}
}

// TestEachMutantFitsTheCode takes a moment, and finds a weakened rule that a change has left behind.
func TestEachMutantFitsTheCode(t *testing.T) {
	for _, m := range readMutants(t) {
		t.Run(m.name, func(t *testing.T) {
			_, _, err := m.apply()
			require.NoError(t, err)
		})
	}
}
