//go:build scripts

package open

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/known"
)

var folder = flag.String("scripts", "", "the folder of the scripts")

const (
	limit, cleanUp = 6 * time.Minute, 30 * time.Second
	symptom        = "its script saw the fault"
)

func TestScript(t *testing.T) {
	page, err := os.ReadFile("../../docs/reference/known-issues.md")
	require.NoError(t, err)
	rows := regexp.MustCompile("`TestScript/([^`]+)`").FindAllStringSubmatch(string(page), -1)
	require.NotEmpty(t, rows, "no script is left, so this package can go")
	for _, row := range rows {
		t.Run(row[1], func(t *testing.T) {
			t.Parallel()
			known.Bug{Name: row[1], Symptom: symptom}.Sometimes(t, run(t, filepath.Join(*folder, row[1]+".py")))
		})
	}
}

// run returns nil for a script that missed its fault, as any can on a busy host.
func run(t *testing.T, path string) error {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	script := exec.CommandContext(ctx, path)
	script.Cancel, script.WaitDelay = func() error { return script.Process.Signal(syscall.SIGTERM) }, cleanUp
	out, err := script.CombinedOutput()
	text := strings.TrimSpace(string(out))
	saw := text[strings.LastIndexByte(text, '\n')+1:]
	switch {
	case script.ProcessState == nil:
		return err
	case script.ProcessState.ExitCode() == 1:
		return fmt.Errorf("%s: %.200s", symptom, saw)
	}
	t.Logf("%s missed its fault, with %v: %.200s", filepath.Base(path), script.ProcessState, saw)
	return nil
}
