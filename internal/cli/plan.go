package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/core/fence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/wire/access"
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
	// These are set if an override has something to rebuild from. Fence says what stops the missing members.
	NeedsConfirmStopped bool        `json:"needsConfirmStopped,omitempty"`
	Fence               string      `json:"fence,omitempty"`
	Leases              *planLeases `json:"leases,omitempty"`
	// Unread are the copies that waiting may bring back.
	Unread []fleet.Copy `json:"unread,omitempty"`
	// ArchivedRevision is set if restore would keep more than an override.
	ArchivedRevision fleet.Revision `json:"archivedRevision,omitempty"`

	look message.Assessment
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
	var revoke *time.Duration
	cmd := &cobra.Command{
		Use: "plan {CLUSTER | --blocked}", Short: "Show what would happen next, and what an override would lose",
		Long: "Show what would happen next. Nothing changes. For a blocked cluster, compare waiting, the freshest\n" +
			"survivor and the backup. --blocked writes every such plan as a file to review for `requorum override -f`.\n" +
			"It also says how long the tenant would get no lease or lock after an override.",
		Example:           "  requorum plan billing\n  requorum plan --blocked > plans.yaml",
		ValidArgsFunction: g.completeClusters(),
		Args:              oneClusterUnless("blocked"),
		RunE: g.asViewer(func(cmd *cobra.Command, client *access.Client, args []string) error {
			if revoke != nil {
				if err := message.CheckRevokeLeases(*revoke); err != nil {
					return err
				}
			}
			names, err := choose(cmd.Context(), client, args, func(c message.Summary) bool { return c.State == message.Blocked })
			if err != nil {
				return err
			}
			plans, err := forEach(cmd, names, func(ctx context.Context, name fleet.ClusterName) (shownPlan, error) {
				look, err := client.Assess(ctx, name)
				p := planOf(look, time.Now())
				if p.overridable() && look.Record.Override == nil {
					p.Leases = leasesOf(look.Record.LeaseBound, revoke)
				}
				return p, err
			})
			if err != nil {
				return err
			}
			if !blocked {
				return g.print(cmd, plans[0], func(w io.Writer) { g.showPlan(w, plans[0]) })
			}
			plans = slices.DeleteFunc(plans, func(p shownPlan) bool { return p.Block == nil })
			return g.print(cmd, plans, func(w io.Writer) { g.writePlanFile(w, plans, revoke) })
		}),
	}
	cmd.Flags().BoolVar(&blocked, "blocked", false, "write the plan of every blocked cluster, as a file to review")
	addRevokeFlag(cmd, &revoke)
	return cmd
}

// reachedByOverride is the least revision that an override goes back to. What is from before an earlier
// override guarantees none, and is still no older than the backup.
func reachedByOverride(a message.Assessment) fleet.Revision {
	if a.Block.Superseded && a.Backup != nil {
		return a.Backup.Revision
	}
	return a.Block.GuaranteedRevision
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

func planOf(a message.Assessment, now time.Time) shownPlan {
	p := shownPlan{
		ID: fmt.Sprintf("%s-%d", a.Verdict, a.Summary.Generation), Cluster: a.Summary.Name, Verdict: a.Verdict,
		GuaranteedIndex: a.GuaranteedIndex, GuaranteedRevision: a.GuaranteedRevision,
		Conclusion: a.Conclusion, Steps: a.Steps, Block: a.Block, Unread: a.Unread, look: a,
	}
	if a.Block != nil {
		p.ID, p.Options = a.Block.Plan, optionsOf(a, now)
		if a.ArchivedRevision > max(reachedByOverride(a), 1) {
			p.ArchivedRevision = a.ArchivedRevision
		}
	}
	if p.overridable() {
		p.NeedsConfirmStopped, p.Fence = a.Fence.Kind == fence.NeedsWord, a.Fence.Why
	}
	return p
}

func optionsOf(a message.Assessment, now time.Time) []planOption {
	b := a.Block
	wait := waitOption(a)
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
		if a.BackupsUnchecked {
			backup.From += "; there may be a fresher one"
		}
		backup.Keeps = keeps(newest.Applied.Index, newest.Revision)
		backup.Loses = "no less than the survivor"
		more := b.GuaranteedRevision - newest.Revision
		switch {
		case a.Record.BehindStore():
			backup.Loses = "whatever only the members have: it may be of another history"
		case newest.Revision < a.Record.History:
			backup.Loses += ": it is from before an earlier override" // most revisions between them were never used
		case more > 0:
			backup.Loses = counted(more, "revision") + " more than the survivor"
		}
	}
	if v := b.Passed; v != nil {
		survivor.From, survivor.Keeps, survivor.Loses = string(v.Volume), fmt.Sprintf("up to index %d at best", v.Last.Index), "no less than the backup"
		if v.Unusable != "" {
			survivor.Loses = "it can't be used now: " + oneLine(v.Unusable)
		} else if b.Backup == nil || v.Last.Compare(b.Backup.Applied) > 0 || v.Last.Index > b.Backup.Applied.Index {
			survivor.Loses = "it is not known to hold this history"
		}
	}
	chosen := &survivor
	switch {
	case b.Backup != nil:
		chosen = &backup
	case b.Source != "":
		survivor.From = string(b.Source)
	default:
		return []planOption{wait, survivor, backup}
	}
	chosen.Override, chosen.Keeps, chosen.Loses = true, keeps(b.Guaranteed.Index, b.GuaranteedRevision), describeLoss(*b)
	if loss, _ := a.Record.Losses.Of(b.Source); b.Superseded && loss.Disputed && loss.Chosen != b.Source {
		chosen.Keeps = "nothing for certain: it lost a dispute, so its values may be wrong, and the cluster may stay shut until you `keep` it"
	} else if b.Superseded {
		chosen.Keeps = "nothing for certain: it is from before an earlier override, or of another history"
	} else if b.Disputed {
		chosen.Keeps += ", with values that may be the wrong side's of the dispute"
	}
	return []planOption{wait, survivor, backup}
}

func keeps(index fleet.Index, revision fleet.Revision) string {
	return fmt.Sprintf("up to index %d, revision %d", index, revision)
}

// describeLoss never says "nothing": the volumes that are missing may hold writes that nobody reported.
func describeLoss(b fleet.Block) string {
	if b.Altered {
		b.Altered = false
		return "the rows that are damaged, and " + describeLoss(b)
	}
	if b.Cause == fleet.Behind && b.Backup == nil { // the two histories' revisions can't be subtracted
		return "every write that only the backup store has; nothing shows how many"
	}
	if b.LostEntries == 0 && b.LostRevisions == 0 {
		if len(b.RolledBack) > 0 {
			return "any later writes, such as those that may have been rolled back on " + firstFew(b.RolledBack, len(b.RolledBack))
		}
		return "any later writes; none is known"
	}
	switch { // a count of zero is only one that is not known
	case b.LostRevisions == 0:
		return "at least " + counted(b.LostEntries, "entry") + ", with any writes among them"
	case b.LostEntries == 0:
		return "at least " + counted(b.LostRevisions, "revision")
	}
	return fmt.Sprintf("at least %s (%s)", counted(b.LostRevisions, "revision"), counted(b.LostEntries, "entry"))
}

func (p shownPlan) overridable() bool {
	return slices.ContainsFunc(p.Options, func(o planOption) bool { return o.Override })
}

const lacksMachines = "An override opens on two voters, and too few live machines have room. It waits until you add one, and is withdrawn if the cluster can be recovered first."

func (g *globals) showPlan(w io.Writer, p shownPlan) {
	fmt.Fprintf(w, "Plan %s for %s: %s\n", p.ID, p.Cluster, p.Verdict)
	g.showConclusion(w, p.look)
	if p.Block == nil || p.look.Record.Inherited {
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
	if p.ArchivedRevision != 0 {
		how := "--accept-data-loss --reason 'WHY'"
		if p.look.Record.MayLackDecisions() { // it can't be restored in place
			how = "--as NEW"
		}
		fmt.Fprintf(w, "\nThe archived log goes further than an override would, to revision %d. To restore from it:\n  %s\n",
			p.ArchivedRevision, g.command("restore %s --to-revision %d %s", p.Cluster, p.ArchivedRevision, how))
	}
	switch {
	case !p.overridable():
		fmt.Fprintf(w, "\nAn override has nothing to go on from. To see each volume: %s\n", g.command("explain %s", p.Cluster))
		if slices.ContainsFunc(p.look.Mirrors, func(m message.MirrorLine) bool { return m.Last.Index > 0 }) {
			fmt.Fprintf(w, "A mirror has the latest writes, and no database to put them on. To export them: %s\n", g.command("salvage %s", p.Cluster))
		}
	case p.look.Record.Override == nil:
		fmt.Fprintln(w)
		fmt.Fprintln(w, p.Leases.Caution)
		if fmt.Fprintln(w); len(plan.Awaited(p.look))+len(p.Unread) > 0 {
			fmt.Fprintln(w, "Waiting needs no command: unless it is paused, the cluster recovers by itself when enough volumes return.")
		}
		if p.NeedsConfirmStopped {
			// The flag is left out of the command, so that it is not pasted unread.
			fmt.Fprintf(w, "An override is refused without --confirm-stopped: %s.\nAdd that only once you know that the missing members are off, and not just paused.\n", oneLine(p.Fence))
		}
		if p.look.LacksMachines {
			fmt.Fprintln(w, lacksMachines)
		}
		if p.Block.Altered {
			fmt.Fprintf(w, "An override is refused without --accept-damage: some row in the database of %s is wrong, and would be served.\n", p.Block.Source)
		}
		fmt.Fprintf(w, "To accept the loss marked *:\n  %s\n",
			g.command("override %s --plan %s --accept-data-loss%s --reason 'WHY'", p.Cluster, shellWord(p.ID), revokeArgument(p.Leases.ordered)))
	}
}
