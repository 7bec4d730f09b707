package drilltest

import (
	"fmt"
	"os/exec"
	"path/filepath"
)

// BuildRelease builds an earlier release's program from this clone's history, and returns its path.
func BuildRelease(commit string) (string, error) {
	const script = `mkdir "$2" && git -C "$(go list -m -f '{{.Dir}}')" archive "$1" | tar -x -C "$2" && cd "$2" && go build -buildvcs=false ./cmd/requorum`
	dir := filepath.Join(scratch, commit)
	if out, err := exec.Command("bash", "-o", "pipefail", "-c", script, "build", commit, dir).CombinedOutput(); err != nil {
		return "", fmt.Errorf("building release %s, for which a shallow clone needs git fetch --unshallow: %w: %s", commit, err, out)
	}
	return filepath.Join(dir, "requorum"), nil
}
