package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/drill"
)

func TestDrillRefusesWrongInputBeforeItStartsAnything(t *testing.T) {
	const storm, wiped = "../../scenarios/storm.yaml", "../../scenarios/heal-members.yaml"
	for args, want := range map[string]string{
		"missing.yaml":                        "no such file",
		storm + " --contender magic":          `not "magic"`,
		wiped + " --contender force":          "handles only targets that are killed",
		storm + " --shard two":                "must look like 0/4",
		storm + " --shard 0/2":                "common --seed",
		storm + " --shard 2/2 --seed 1":       "no shard 2/2",
		storm + " --shard 0/2 --seed 1":       "need a running fleet",
		storm + " --start 5":                  "within the next day",
		storm + " --json missing/report.json": "can't be written",
		"merge " + storm:                      "not a drill's JSON",
	} {
		var out strings.Builder
		require.Equal(t, exitUsage, execute(t.Context(), strings.Fields("drill "+args), &out, &out), args)
		require.Contains(t, out.String(), want)
	}
}

func TestDrillReadsItsStartTimeWhenAsked(t *testing.T) {
	var o drill.Options
	input, typed := io.Pipe()
	require.NoError(t, chooseStart("-", input, &o))
	want := time.Now().Add(time.Hour).Truncate(time.Second)
	go fmt.Fprintln(typed, want.Unix())
	start, err := o.AskStart(t.Context())
	require.NoError(t, err)
	require.WithinDuration(t, want, start, 0)

	ended, end := context.WithCancel(t.Context())
	end()
	_, err = o.AskStart(ended)
	require.ErrorIs(t, err, context.Canceled, "an interrupt must end the wait")

	require.NoError(t, typed.Close())
	_, err = o.AskStart(t.Context())
	require.ErrorContains(t, err, "must be Unix seconds")
}
