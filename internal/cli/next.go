package cli

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// command returns a command line for this fleet that a person can paste.
func (g *globals) command(format string, args ...any) string {
	line := "requorum " + fmt.Sprintf(format, args...)
	if g.dir != defaultDir() {
		line += " --dir " + shellWord(g.dir)
	}
	return line
}

// resumeCommands end the pauses that hold a cluster: the fleet's, if that can be learned, and its own.
func (g *globals) resumeCommands(ctx context.Context, client *access.Client, name fleet.ClusterName, own *fleet.Pause) (commands []string) {
	if status, err := client.Status(ctx, api.StatusRequest{}); err == nil && status.Pause != nil {
		commands = append(commands, g.command("resume --fleet"))
	}
	if own.Active(time.Now()) {
		commands = append(commands, g.command("resume %s", name))
	}
	return commands
}

var plainWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// shellWord quotes s so that a POSIX shell reads it as one word, and expands nothing in it.
func shellWord(s string) string {
	if plainWord.MatchString(s) {
		return s
	}
	return "'" + strings.ReplaceAll(s, "'", `'\''`) + "'"
}

// advisedError is an error with the next command to try.
type advisedError struct {
	error
	next string
}

func (a advisedError) Unwrap() error { return a.error }

// try attaches the next command to a refusal for safety. Other errors have better advice of their own.
func (g *globals) try(err error, format string, args ...any) error {
	switch fleet.ReasonOf(err) {
	case "", fleet.Invalid, fleet.NotFound, fleet.Denied:
		return err
	}
	return advisedError{err, g.command(format, args...)}
}

// nextAfter returns the command to try after err, or "" if the error says it or there is none.
func (g *globals) nextAfter(cmd *cobra.Command, err error, began bool) string {
	if advised, ok := errors.AsType[advisedError](err); ok {
		return advised.next
	}
	switch reason := fleet.ReasonOf(err); {
	case strings.Contains(err.Error(), "`requorum "):
		return ""
	case errors.Is(err, access.ErrNoOperator):
		if _, unread := keptPart(g.dir).Read(); unread == nil {
			return "systemctl status requorum@operator, on those hosts"
		}
		return g.command("sim ps") + " to see what runs, or " + g.command("up --detach") + " if the fleet is down"
	case errors.Is(err, access.ErrAllFailed):
		return g.command("ledger status")
	case reason == fleet.Denied:
		return "requorum credentials --help"
	case reason == fleet.NotFound && strings.Contains(cmd.Use, "CLUSTER"):
		return g.command("list")
	case !began, reason != "":
		return cmd.CommandPath() + " --help"
	}
	return ""
}
