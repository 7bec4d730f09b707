// Package drilltest runs scenarios from Go tests, on real processes.
//
//	func TestMain(m *testing.M) { drilltest.Main(m) }
//
//	func TestLeaderDies(t *testing.T) {
//		sc := drilltest.Scenario(t, `fleet: {clusters: [{name: a}]}`)
//		sc.Faults = []drill.Step{{At: time.Second, Do: drill.Kill, Members: drill.Leader}}
//		drilltest.Pass(t, sc)
//	}
package drilltest

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/report"
)

// A test judges safety, and not speed, so it needs less calm and more scrutiny than a benchmark.
const (
	steady           = 2 * time.Second
	spyEvery         = 250 * time.Millisecond
	writesPerCluster = 40
)

var (
	scratch string
	build   = sync.OnceValues(func() (string, error) {
		if scratch == "" {
			return "", fmt.Errorf("the package's TestMain must call drilltest.Main")
		}
		binary := filepath.Join(scratch, "requorum")
		if out, err := exec.Command("go", "build", "-o", binary, "requorum/cmd/requorum").CombinedOutput(); err != nil {
			return "", fmt.Errorf("%w: %s", err, out)
		}
		return binary, nil
	})
)

// Main runs a package's tests, and then removes the binary that they shared.
func Main(m *testing.M) {
	var err error
	if scratch, err = os.MkdirTemp("", "requorum-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(scratch)
	m.Run()
}

// skipIfShort keeps fleets out of `go test -short`. A small machine can't carry one beside other tests.
func skipIfShort(t testing.TB) {
	if testing.Short() {
		t.Skip("needs a fleet")
	}
}

// Binary builds requorum, once, and returns its path. With -short it skips the test.
func Binary(t testing.TB) string {
	skipIfShort(t)
	binary, err := build()
	require.NoError(t, err)
	return binary
}

// Scenario parses a scenario file's text, and fills in the defaults that suit a test.
func Scenario(t testing.TB, text string) drill.Scenario {
	sc, err := drill.Parse(t.Name(), []byte(text))
	require.NoError(t, err)
	sc.Name, sc.Steady, sc.SpyEvery = t.Name(), cmp.Or(sc.Steady, steady), cmp.Or(sc.SpyEvery, spyEvery)
	sc.Writes = cmp.Or(sc.Writes, float64(writesPerCluster*len(sc.Fleet.Clusters)))
	return *sc
}

// Dir makes a directory for a fleet, which is kept if the test fails.
func Dir(t testing.TB) string {
	dir, err := os.MkdirTemp("", "requorum-drill-")
	require.NoError(t, err)
	dirs.Store(dir, t)
	t.Cleanup(func() {
		dirs.Delete(dir)
		if t.Failed() {
			t.Log("the fleet's logs are in", dir)
		} else {
			require.NoError(t, os.RemoveAll(dir))
		}
	})
	return dir
}

// Run runs a scenario with a new seed, or with that in REQUORUM_SEED, and returns its report.
func Run(t testing.TB, sc drill.Scenario, o drill.Options) *report.Report {
	t.Helper()
	seed, _ := strconv.ParseUint(os.Getenv("REQUORUM_SEED"), 10, 64) // unset is zero
	o.Seed, o.Log = cmp.Or(o.Seed, seed, rand.Uint64N(1e9)), func(line string) { t.Log(line) }
	if o.Binary == "" {
		o.Binary = Binary(t)
	}
	if !o.Attach {
		AwaitRoom(t)
		o.Dir, o.Keep = Dir(t), true
	}
	r, err := drill.Run(t.Context(), sc, o)
	require.NoError(t, err, "seed %d", o.Seed)
	var text strings.Builder
	r.Text(&text)
	t.Log(text.String())
	if len(r.Failures()) > 0 && o.Dir != "" {
		t.Log("the operators' last words about the clusters:\n" + lastConclusions(o.Dir))
	}
	return r
}

// lastConclusions says what the operators were waiting for, to a reader who has the test's output and not the fleet's logs.
func lastConclusions(dir string) string {
	const most = 25
	var lines []string
	logs, _ := filepath.Glob(filepath.Join(dir, "logs", "operator-*.log")) // the pattern is valid
	for _, log := range logs {
		text, _ := os.ReadFile(log) // one that can't be read adds nothing
		for line := range strings.Lines(string(text)) {
			if strings.Contains(line, " cluster=") {
				lines = append(lines, line)
			}
		}
	}
	slices.Sort(lines) // each begins with its time
	return strings.Join(lines[max(0, len(lines)-most):], "")
}

// Pass runs a scenario on Requorum, and requires that every check passes.
func Pass(t testing.TB, sc drill.Scenario) *report.Report {
	t.Helper()
	r := Run(t, sc, drill.Options{})
	require.Empty(t, r.Failures(), "seed %d", r.Seed)
	return r
}
