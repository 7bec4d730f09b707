package cli

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/bubble"
)

func TestOutputThatCannotBeWrittenFailsTheCommand(t *testing.T) {
	bubble.Run(t, testOutputThatCannotBeWrittenFailsTheCommand)
}

func testOutputThatCannotBeWrittenFailsTheCommand(t *testing.T) {
	o := newOnCall(t)
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer full.Close()
	for _, args := range [][]string{{"plan", "--blocked"}, {"list"}, {"overrides"}} {
		var said bytes.Buffer
		require.Equal(t, exitFailed, execute(t.Context(), append(args, "--dir", o.Dir), full, &said), args)
		require.Contains(t, said.String(), "no space left")
	}
}
