package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"requorum/client"
	"requorum/internal/core/fleet"
	"requorum/internal/core/rollout"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func init() { register(rolloutCommand) }

// keepWait is how long a start waits for the machines to copy their program. Each hears of it when it next renews its lease.
const keepWait, keepPoll = 2 * time.Minute, time.Second

func rolloutCommand(g *globals) *cobra.Command {
	cmd := &cobra.Command{Use: "rollout", Short: "Move chosen clusters to a new release before the others", Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() }}
	cmd.AddCommand(rolloutStartCommand(g), &cobra.Command{
		Use: "status", Short: "Show how far the rollout has come", Args: cobra.NoArgs, Example: "  requorum rollout status",
		RunE: g.asViewer(func(cmd *cobra.Command, c *access.Client, _ []string) error {
			r, err := access.Await(cmd.Context(), c, api.GetRollout, rpc.None{})
			if err != nil {
				return operatorsFirst(err)
			}
			return g.print(cmd, r, func(w io.Writer) { g.showRollout(w, r) })
		}),
	})
	for _, each := range []struct {
		verb        api.RolloutVerb
		short, done string
	}{
		{api.PauseRollout, "Restart no more members for the new release", "No more members are restarted for the new release."},
		{api.ResumeRollout, "Go on after a pause or a stop", "The rollout goes on."},
		{api.UndoRollout, "Take every cluster back to the last release", "Every cluster goes back to the last release, one member at a time."},
		{api.EndRollout, "Forget the rollout, and have the machines drop the last release", "No rollout is under way. Members follow their machines' programs."},
	} {
		cmd.AddCommand(&cobra.Command{
			Use: string(each.verb), Short: each.short, Args: cobra.NoArgs, Example: "  requorum rollout " + string(each.verb),
			RunE: g.asAdmin(func(cmd *cobra.Command, c *access.Client, _ []string) error {
				r, err := access.Change(cmd.Context(), c, api.OrderRollout, api.RolloutOrder{Verb: each.verb})
				if err != nil {
					return g.try(operatorsFirst(err), "rollout status")
				}
				return g.print(cmd, r, func(w io.Writer) { fmt.Fprintln(w, each.done) })
			}),
		})
	}
	return cmd
}

func rolloutStartCommand(g *globals) *cobra.Command {
	req := api.RolloutOrder{Verb: api.StartRollout}
	var from []string
	cmd := &cobra.Command{
		Use: "start -l LABELS | --all", Short: "Choose the clusters that move to the new release", Args: cobra.NoArgs,
		Long: "Choose the clusters that move to the new release, and hold all others on the one that they run. Do so before you\n" +
			"upgrade the machines. Run it again to choose more. The clusters move in waves, and the rollout stops by itself\n" +
			"if a wave crashes, fails more calls or gets slower.",
		Example: "  requorum rollout start -l ring=canary\n  requorum rollout start --all --watch 5m",
		RunE: g.asAdmin(func(cmd *cobra.Command, c *access.Client, _ []string) error {
			if req.All == (len(req.Labels) > 0) {
				return fleet.Refuse(fleet.Invalid, "choose the clusters to move, either with -l LABELS or with --all")
			}
			for _, name := range from {
				req.From = append(req.From, fleet.Program(name))
			}
			if _, err := access.Change(cmd.Context(), c, api.OrderRollout, req); err != nil {
				return g.try(operatorsFirst(err), "rollout status")
			}
			r, err := awaitKept(cmd.Context(), c)
			if err != nil {
				return g.try(err, "rollout status")
			}
			return g.print(cmd, r, func(w io.Writer) { g.showRollout(w, r) })
		}),
	}
	f := cmd.Flags()
	f.StringSliceVarP(&req.Labels, "label", "l", nil, "move the clusters with all these `LABELS`, each KEY=VALUE or KEY")
	f.BoolVar(&req.All, "all", false, "move every cluster")
	f.DurationVar(&req.Watch, "watch", 0, "how long each wave is watched before the next moves (default 1m, or as last given)")
	f.StringSliceVar(&from, "from", nil, "the `RELEASES` to stay on, as `list` names them; needed only if members run several builds")
	return cmd
}

// copying reports whether a machine runs the last release, and has yet to keep it. An agent of 0.1 keeps nothing: its successor does.
func copying(r client.Rollout, m client.RolloutMachine) bool {
	return !m.KeepsLast && slices.Contains(r.From, m.Installed) && m.Installed != fleet.Version01.String()
}

// awaitKept returns once the machines' programs may be replaced.
func awaitKept(ctx context.Context, c *access.Client) (client.Rollout, error) {
	for until := time.Now().Add(keepWait); ; {
		r, err := access.Await(ctx, c, api.GetRollout, rpc.None{})
		i := slices.IndexFunc(r.Machines, func(m client.RolloutMachine) bool { return copying(r, m) })
		if err != nil || i < 0 {
			return r, err
		} else if time.Now().After(until) {
			return r, fleet.Refuse(fleet.Mismatch, "the rollout has started, but %s has not kept a copy of its program, and its log says why: don't upgrade it yet", r.Machines[i].Name)
		}
		select {
		case <-time.After(keepPoll):
		case <-ctx.Done():
			return r, ctx.Err()
		}
	}
}

// describeRollout is its line in the fleet's status.
func describeRollout(r client.Rollout) string {
	from := strings.Join(r.From, ",")
	switch {
	case r.State == string(rollout.Undone):
		return "undone, so every cluster stays on " + from
	case r.Why != "":
		return fmt.Sprintf("%s (%s); clusters that have not moved stay on %s", r.State, oneLine(r.Why), from)
	case len(r.Chosen) == 0:
		return "under way from " + from + ", with no more clusters chosen"
	}
	return fmt.Sprintf("under way from %s, for %s", from, oneLine(strings.Join(r.Chosen, " and ")))
}

func (g *globals) showRollout(w io.Writer, r client.Rollout) {
	if len(r.From) == 0 {
		fmt.Fprintln(w, "No rollout is under way, so a machine's members all follow its program.")
		return
	}
	if r.State == string(rollout.Stopped) {
		fmt.Fprintf(w, "THE ROLLOUT HAS STOPPED at %s.\n\n", oneLine(r.Why))
	} else {
		fmt.Fprintf(w, "The rollout is %s.\n\n", describeRollout(r))
	}
	stages := map[rollout.Stage][]string{}
	for _, c := range r.Clusters {
		stages[rollout.Stage(c.Stage)] = append(stages[rollout.Stage(c.Stage)], c.Name)
	}
	table := newColumns(w, "STAGE", "CLUSTERS", "NAMES")
	for _, stage := range rollout.Stages {
		if names := stages[stage]; len(names) > 0 {
			table.row(stage, len(names), firstFew(names, namesShown))
		}
	}
	table.flush()
	fmt.Fprintln(w)
	var kinds []string
	machines, upgraded := map[string][]string{}, 0
	for _, m := range r.Machines {
		kind := describePrograms(r, m)
		if machines[kind] = append(machines[kind], m.Name); len(machines[kind]) == 1 {
			kinds = append(kinds, kind)
		}
		if m.Installed != "" && !slices.Contains(r.From, m.Installed) {
			upgraded++
		}
	}
	table = newColumns(w, "PROGRAMS", "MACHINES", "NAMES")
	for _, kind := range kinds {
		table.row(kind, len(machines[kind]), oneLine(firstFew(machines[kind], namesShown)))
	}
	table.flush()
	switch moved := len(stages[rollout.Moved]); {
	case r.State == string(rollout.Stopped):
		fmt.Fprintf(w, "\nTo go back: %s\nTo accept that and go on: %s\n", g.command("rollout undo"), g.command("rollout resume"))
	case r.State == string(rollout.Paused):
		fmt.Fprintf(w, "\nTo go on: %s\n", g.command("rollout resume"))
	case r.State == string(rollout.Undone) && upgraded > 0:
		fmt.Fprintln(w, "\nNext: install a mended release and start again, or put the last one back on the machines.")
	case r.State == string(rollout.Undone):
		fmt.Fprintf(w, "\nNext: %s\n", g.command("rollout end"))
	case len(stages[rollout.ForMachines]) > 0:
		fmt.Fprintln(w, "\nNext: upgrade the machines. A cluster moves once all of its machines have the new release.")
	case moved == len(r.Clusters):
		fmt.Fprintf(w, "\nEvery cluster has moved. To end the way back: %s\n", g.command("upgrade finish"))
	case moved+len(stages[rollout.Held])+len(stages[rollout.Astray]) == len(r.Clusters):
		fmt.Fprintf(w, "\nThe chosen clusters have moved. To move the rest: %s\n", g.command("rollout start --all"))
	}
}

func describePrograms(r client.Rollout, m client.RolloutMachine) string {
	switch {
	case m.Installed == "":
		return "no answer"
	case copying(r, m):
		return m.Installed + ", not yet copied"
	case slices.Contains(r.From, m.Installed):
		return m.Installed
	case m.KeepsLast:
		return m.Installed + " and the last"
	}
	return m.Installed + " WITHOUT the last"
}

func rolloutStopped(s api.Status) bool {
	return s.Rollout != nil && s.Rollout.State == string(rollout.Stopped)
}
