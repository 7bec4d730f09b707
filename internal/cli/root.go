// Package cli is the requorum command line. Each file adds its commands with register.
package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/version"

	"requorum/internal/core/fleet"
	"requorum/internal/node/member"
	"requorum/internal/wire/api"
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

func defaultDir() string { return cmp.Or(os.Getenv("REQUORUM_DIR"), ".requorum") }

var commands []func(*globals) *cobra.Command

func register(c ...func(*globals) *cobra.Command) { commands = append(commands, c...) }

// sections is the order of the help page. A command that is not listed comes last.
var sections = []struct {
	title string
	names []string
}{
	{"Start here:", []string{"demo", "up", "down", "env"}},
	{"Run a fleet on your own hosts:", []string{"init", "token", "join", "serve", "stop-members", "machines", "operators", "exercise"}},
	{"See what is happening:", []string{"status", "list", "top", "explain", "plan", "console", "whatif"}},
	{"Act in an incident:", []string{"override", "diff", "keep", "prioritize", "pause", "resume", "ledger"}},
	{"Check afterwards:", []string{"verify", "report", "usage", "events", "audit", "overrides", "salvage"}},
	{"Change the fleet:", []string{"apply", "export", "adopt", "standby", "import", "backup", "backups", "restore", "delete", "erase", "store", "upgrade", "rollout", "replace", "maintenance", "drain", "undrain", "credentials", "revoke", "authority"}},
	{"Any stopped etcd, with no fleet:", []string{"inspect", "rescue", "unseal"}},
	{"Break a local fleet:", []string{"sim", "drill"}},
	{"Run one part:", []string{"operator", "agent", "member", "gateway"}},
}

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
	slowMonitor(os.Args[1:])
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return execute(ctx, os.Args[1:], os.Stdout, os.Stderr)
}

func execute(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	g, began := &globals{}, false
	root := newRoot(g)
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		switch g.output {
		case "text":
			setLogger(slog.NewTextHandler)
		case "json":
			setLogger(slog.NewJSONHandler)
		default:
			return fmt.Errorf("-o takes text or json, not %q", g.output)
		}
		err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		began = err == nil
		return err
	}
	root.SetArgs(args)
	out := &checkedWriter{to: stdout}
	root.SetOut(out)
	root.SetErr(stderr)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil && out.failure == nil {
		return 0
	} else if err == nil {
		g.complain(stderr, fmt.Errorf("the command was carried out, and its output is incomplete: %w", out.failure), "")
		return exitFailed
	}
	g.complain(stderr, err, g.nextAfter(cmd, err, began))
	switch reason := fleet.ReasonOf(err); {
	case errors.Is(err, member.ErrRemoved):
		return member.ExitRemoved
	case !began, reason == fleet.Invalid, reason == fleet.NotFound:
		return exitUsage
	case reason != "":
		return exitRefused
	}
	return exitFailed
}

// complain writes an error, and the command to try next if there is one.
func (g *globals) complain(w io.Writer, err error, next string) {
	if g.output == "json" {
		_ = json.NewEncoder(w).Encode(struct { // there is nowhere left to report a failure
			Error  string       `json:"error"`
			Reason fleet.Reason `json:"reason,omitempty"`
			Try    string       `json:"try,omitempty"`
		}{err.Error(), fleet.ReasonOf(err), next})
		return
	}
	if fmt.Fprintln(w, "requorum:", err); next != "" {
		fmt.Fprintln(w, "Try:", next)
	}
}

func newRoot(g *globals) *cobra.Command {
	root := &cobra.Command{
		Use: "requorum", Short: "Bring etcd clusters back from quorum loss without losing a write",
		Long: "Requorum brings etcd clusters back from quorum loss without losing an acknowledged write.\n\n" +
			"Exit codes: 0 done, 1 failed, 2 wrong usage or input, 3 refused or blocked for safety.",
		Example: "  requorum demo\n  requorum up --detach && requorum status",
		Version: buildVersion(), SilenceUsage: true, SilenceErrors: true,
	}
	root.PersistentFlags().StringVar(&g.dir, "dir", defaultDir(), "the fleet's directory (or REQUORUM_DIR)")
	root.PersistentFlags().StringVarP(&g.output, "output", "o", "text", "text or json")
	_ = root.MarkPersistentFlagDirname("dir") // both fail only for a flag that does not exist
	_ = root.RegisterFlagCompletionFunc("output", cobra.FixedCompletions([]string{"text", "json"}, cobra.ShellCompDirectiveNoFileComp))

	var all []*cobra.Command
	for _, command := range commands {
		all = append(all, refuseUnknownSubcommands(command(g)))
	}
	for _, section := range sections {
		root.AddGroup(&cobra.Group{ID: section.title, Title: section.title})
		for _, name := range section.names {
			if i := slices.IndexFunc(all, func(c *cobra.Command) bool { return c.Name() == name }); i >= 0 {
				all[i].GroupID = section.title
				root.AddCommand(all[i])
				all = slices.Delete(all, i, i+1)
			}
		}
	}
	root.AddCommand(all...)
	readNumbersAsDecimal(root)
	return root
}

func init() { cobra.EnableCommandSorting = false }

// refuseUnknownSubcommands makes a mistyped subcommand an error. Below the root, cobra prints help
// and exits 0.
func refuseUnknownSubcommands(c *cobra.Command) *cobra.Command {
	if c.HasSubCommands() && !c.Runnable() {
		c.Args = cobra.NoArgs
		c.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	}
	return c
}

func buildVersion() string {
	return fmt.Sprintf("%s (etcd %s, %s)", api.Release(), version.Version, runtime.Version())
}
