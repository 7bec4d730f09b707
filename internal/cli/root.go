// Package cli is the requorum command line. Each file adds its commands with register.
package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"requorum/internal/fleet"
)

// The exit codes that scripts rely on.
const (
	exitFailed  = 1
	exitUsage   = 2
	exitRefused = 3
)

// globals are the flags that every command takes.
type globals struct {
	dir    string
	output string
}

var commands []func(*globals) *cobra.Command

func register(c ...func(*globals) *cobra.Command) { commands = append(commands, c...) }

// print writes v as JSON if that was asked for, and calls text otherwise.
func (g *globals) print(cmd *cobra.Command, v any, text func(io.Writer)) error {
	if g.output != "json" {
		text(cmd.OutOrStdout())
		return nil
	}
	out := json.NewEncoder(cmd.OutOrStdout())
	out.SetIndent("", "  ")
	return out.Encode(v)
}

// Main runs the command line and returns its exit code.
func Main() int {
	g, began := &globals{}, false
	root := &cobra.Command{
		Use: "requorum", Short: "Bring etcd clusters back from quorum loss without losing a write",
		SilenceUsage: true, SilenceErrors: true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			if g.output != "text" && g.output != "json" {
				return fmt.Errorf("-o takes text or json, not %q", g.output)
			}
			err := cmd.ValidateRequiredFlags()
			began = err == nil
			return err
		},
	}
	root.PersistentFlags().StringVar(&g.dir, "dir", cmp.Or(os.Getenv("REQUORUM_DIR"), ".requorum"), "the fleet's directory (or REQUORUM_DIR)")
	root.PersistentFlags().StringVarP(&g.output, "output", "o", "text", "text or json")
	for _, command := range commands {
		root.AddCommand(command(g))
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "requorum:", err)
	refusal, refused := errors.AsType[*fleet.Refusal](err)
	switch {
	case !began, refused && (refusal.Reason == fleet.Invalid || refusal.Reason == fleet.NotFound):
		return exitUsage
	case refused:
		return exitRefused
	}
	return exitFailed
}
