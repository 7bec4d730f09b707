//go:build mutants

package keystore

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const randomCalls, powerCuts = "RandomCalls", "APowerCut"

// planted are bugs that the other tests must catch. Each replaces some text of a file, and has a part of its test's name.
var planted = map[string]struct{ file, right, wrong, test string }{
	"a compaction deletes rows of its own revision":   {"index/rowlist.go", "max(replaced, e.Revision+1)", "replaced", randomCalls},
	"a merge of new runs drops a deletion":            {"index/write.go", "(!e.Deleted || !m.whole())", "!e.Deleted", randomCalls},
	"a merge drops what the first revision reads":     {"index/write.go", "newer.Revision > m.swept)", "newer.Revision > m.swept+1)", randomCalls},
	"a merge forgets the deaths of older rows":        {"index/write.go", " || it.Revision <= m.runs[0].after", "", randomCalls},
	"a key that lost its lease gets it back":          {"index/write.go", "newest.Lease != 0 || was.Lease != 0", "newest.Lease != 0", randomCalls},
	"a row that a later run replaces is never swept":  {"index/write.go", "if existed {", "if existed && newest.Deleted {", randomCalls},
	"a resumed sweep begins again":                    {"index/sweep.go", "skip := x.deleted", "skip := 0", powerCuts},
	"an index may have a compaction of its own":       {"index/open.go", " s.sweeping > db.Compacted,", "", "UsedOnlyWithTheRows"},
	"a block is not checked":                          {"index/run.go", "f.sumWith(block) != f.sum", "false", "ADamagedBlock"},
	"a search does not check the entry before":        {"index/recent.go", "before.entry(); err != nil", "before.entry(); false", "ChangesInMemory"},
	"the index is not compared with the digest":       {"../sums/indexed.go", "found != want", "found.Rows != want.Rows", "UsedOnlyWithTheRows"},
	"the index is saved ahead of the database":        {"upkeep.go", "u.db.ForceCommit()", "", "JustAfterACheckpoint"},
	"a sweep does not wait for readers":               {"compact.go", "u.store.awaitReaders()", "", "AReadOutlasts"},
	"a write does not see its own changes":            {"write.go", "t.get(key, t.latest())", "t.get(key, t.revision)", randomCalls},
	"a window ends inside a revision":                 {"history.go", " && e.Revision > reading", "", "FromFarBack"},
	"a commit's rows are read twice":                  {"history.go", "bytes.Compare(names[i], last) > 0", "bytes.Compare(names[i], last) > -2", randomCalls},
	"a watch of a few keys misses its first revision": {"index/view.go", "case e.Revision < from:", "case e.Revision <= from:", randomCalls},
	"a watch of a few keys passes over a run":         {"index/view.go", "r.state.through < from ||", "r.state.through <= from+1 ||", randomCalls},
	"a hash counts a key that was deleted and put":    {"hash.go", " && !deleted[string(e.Key)]", "", randomCalls},
	"a slow watch skips a revision":                   {"watch/hub.go", "w.next = revision\n", "w.next = revision + 1\n", "AReaderThatStops"},
	"a watch misses a snapshot's changes":             {"watch/hub.go", "max(w.next, h.revision+1)", "max(w.next, revision+1)", randomCalls},
	"a watch misses the writes during its last read":  {"watch/catchup.go", "if joined {", "if joined && false {", "Overtakes"},
	"a watch that is behind is told of progress":      {"watch/stream.go", "w.standing == current &&", "w.standing != ended &&", randomCalls},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for name, bug := range planted {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, err := filepath.Abs(bug.file)
			require.NoError(t, err)
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), bug.right), "the file has changed")
			changed, overlay := filepath.Join(t.TempDir(), "changed.go"), filepath.Join(t.TempDir(), "overlay.json")
			require.NoError(t, os.WriteFile(changed, []byte(strings.Replace(string(source), bug.right, bug.wrong, 1)), 0o600))
			text, err := json.Marshal(map[string]any{"Replace": map[string]string{path: changed}})
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(overlay, text, 0o600))
			// Some bugs show only if a checkpoint falls at the right moment, so the tests have several tries.
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-vet", "off", "-overlay", overlay, "-failfast", "-count", "5", "-run", bug.test, "./...").CombinedOutput()
			require.NotContains(t, string(out), "[build failed]")
			require.Regexp(t, "--- FAIL|panic: ", string(out), "no test caught it")
		})
	}
}
