package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/access"
	"requorum/internal/api"
	"requorum/internal/fleet"
)

func init() { register(planCommand) }

// shownPlan is what `requorum plan` reports.
type shownPlan struct {
	ID                 string            `json:"id"`
	Cluster            fleet.ClusterName `json:"cluster"`
	Verdict            string            `json:"verdict"`
	GuaranteedIndex    fleet.Index       `json:"guaranteedIndex"`
	GuaranteedRevision fleet.Revision    `json:"guaranteedRevision"`
	Conclusion         string            `json:"conclusion"`
	Steps              []string          `json:"steps,omitempty"`
	Block              *fleet.Block      `json:"block,omitempty"`
	Options            []planOption      `json:"options,omitempty"`

	look api.Assessment
}

// planOption is one way out of a block.
type planOption struct {
	Name  string `json:"name"`
	From  string `json:"from"`
	Keeps string `json:"keeps"`
	Loses string `json:"loses"`
	// Override marks the one that an override would take.
	Override bool `json:"override"`
}

func planCommand(g *globals) *cobra.Command {
	var blocked bool
	cmd := &cobra.Command{
		Use: "plan {CLUSTER | --blocked}", Short: "Show what would happen next, and what an override would lose",
		Long: "Show what would happen next. Nothing changes. For a blocked cluster, compare waiting, the freshest\n" +
			"survivor and the backup. --blocked writes every such plan as a file to review for `requorum override -f`.",
		Example:           "  requorum plan billing\n  requorum plan --blocked > plans.yaml",
		ValidArgsFunction: g.completeClusters(),
		Args:              oneClusterUnless("blocked"),
		RunE: g.asViewer(func(cmd *cobra.Command, client *access.Client, args []string) error {
			names, err := choose(cmd.Context(), client, args, func(c api.Summary) bool { return c.State == api.Blocked })
			if err != nil {
				return err
			}
			plans, err := forEach(cmd, names, func(ctx context.Context, name fleet.ClusterName) (shownPlan, error) {
				look, err := client.Assess(ctx, name)
				return planOf(look, time.Now()), err
			})
			if err != nil {
				return err
			}
			if !blocked {
				return g.print(cmd, plans[0], func(w io.Writer) { g.showPlan(w, plans[0]) })
			}
			plans = slices.DeleteFunc(plans, func(p shownPlan) bool { return p.Block == nil })
			return g.print(cmd, plans, func(w io.Writer) { g.writePlanFile(w, plans) })
		}),
	}
	cmd.Flags().BoolVar(&blocked, "blocked", false, "write the plan of every blocked cluster, as a file to review")
	return cmd
}

// oneClusterUnless accepts a cluster's name or the flag, and not both.
func oneClusterUnless(flag string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		f := cmd.Flags().Lookup(flag)
		if given := f.Value.String() != f.DefValue; given && len(args) > 0 || !given && len(args) != 1 {
			return fmt.Errorf("name one cluster, or give --%s", flag)
		}
		return nil
	}
}

func planOf(a api.Assessment, now time.Time) shownPlan {
	p := shownPlan{
		ID: fmt.Sprintf("%s-%d", a.Verdict, a.Summary.Generation), Cluster: a.Summary.Name, Verdict: a.Verdict,
		GuaranteedIndex: a.GuaranteedIndex, GuaranteedRevision: a.GuaranteedRevision,
		Conclusion: a.Conclusion, Steps: a.Steps, Block: a.Block, look: a,
	}
	if a.Block != nil {
		p.ID, p.Options = a.Block.Plan, optionsOf(a, now)
	}
	return p
}

func optionsOf(a api.Assessment, now time.Time) []planOption {
	b := a.Block
	wait := planOption{Name: "wait", From: "no missing volume would be enough", Keeps: "-", Loses: "-"}
	if b.Need > 0 && b.Need <= len(b.Missing) {
		wait.From = fmt.Sprintf("%d of %s, once back", b.Need, firstFew(b.Missing, len(b.Missing)))
		wait.Keeps, wait.Loses = "every acknowledged write", "nothing; it stays down until then"
	}
	survivor := planOption{Name: "survivor", From: "none in reach", Keeps: "-", Loses: "-"}
	backup := planOption{Name: "backup", From: "none", Keeps: "-", Loses: "-"}
	if a.BackupsUnchecked {
		backup.From = "unknown: the store could not be listed"
	}
	if newest := a.Backup; b.Backup != nil || newest != nil {
		if b.Backup != nil {
			newest = b.Backup
		}
		backup.From = fmt.Sprintf("taken %s ago", rounded(now.Sub(newest.At)))
		backup.Keeps = keeps(newest.Applied.Index, newest.Revision)
		backup.Loses = "no less than the survivor"
		if more := b.GuaranteedRevision - newest.Revision; more > 0 {
			backup.Loses = counted(more, "revision") + " more than the survivor"
		}
	}
	chosen := &survivor
	switch {
	case b.Backup != nil:
		chosen = &backup
		if v := slices.MaxFunc(append([]api.VolumeLine{{}}, a.Volumes...), func(a, b api.VolumeLine) int { return a.Last.Compare(b.Last) }); v.Last.Index > 0 {
			survivor.From, survivor.Keeps, survivor.Loses = string(v.Volume), fmt.Sprintf("up to index %d at best", v.Last.Index), "no less than the backup"
		}
	case b.Source != "":
		survivor.From = string(b.Source)
	default:
		return []planOption{wait, survivor, backup}
	}
	chosen.Override, chosen.Keeps, chosen.Loses = true, keeps(b.Guaranteed.Index, b.GuaranteedRevision), describeLoss(*b)
	return []planOption{wait, survivor, backup}
}

func keeps(index fleet.Index, revision fleet.Revision) string {
	return fmt.Sprintf("up to index %d, revision %d", index, revision)
}

// describeLoss never says "nothing": the volumes that are missing may hold writes that nobody reported.
func describeLoss(b fleet.Block) string {
	if b.LostEntries == 0 && b.LostRevisions == 0 {
		return "any later writes; none is known"
	}
	return fmt.Sprintf("at least %s (%s)", counted(b.LostRevisions, "revision"), counted(b.LostEntries, "entry"))
}

func (p shownPlan) overridable() bool {
	return slices.ContainsFunc(p.Options, func(o planOption) bool { return o.Override })
}

func (g *globals) showPlan(w io.Writer, p shownPlan) {
	fmt.Fprintf(w, "Plan %s for %s: %s\n", p.ID, p.Cluster, p.Verdict)
	g.showConclusion(w, p.look)
	if p.Block == nil {
		return
	}
	fmt.Fprintln(w)
	table := newColumns(w, "OPTION", "FROM", "KEEPS", "LOSES")
	for _, o := range p.Options {
		if o.Override {
			o.Name += " *"
		}
		table.row(o.Name, o.From, o.Keeps, o.Loses)
	}
	table.flush()
	switch {
	case !p.overridable():
		fmt.Fprintf(w, "\nAn override has nothing to rebuild from. To see each volume: %s\n", g.command("explain %s", p.Cluster))
	case p.look.Record.Override == nil:
		fmt.Fprintf(w, "\nWaiting needs no command: the cluster recovers by itself when enough volumes return.\nTo accept the loss marked *:\n  %s\n",
			g.command("override %s --plan %s --accept-data-loss --reason 'WHY'", p.Cluster, shellWord(p.ID)))
	}
}
