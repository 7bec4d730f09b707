package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/control/review"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// generationsShown keeps the text of a cluster with a long history to one screen.
const generationsShown = 8

func init() { register(explainCommand) }

func explainCommand(g *globals) *cobra.Command {
	var timeline bool
	cmd := &cobra.Command{
		Use: "explain CLUSTER", Short: "Show a cluster's evidence, the verdict and its past generations",
		Long: "Take a fresh look at a cluster's volumes, and show the evidence, the verdict and the records\n" +
			"of its generations. Nothing changes. An entry is written index@generation.term.",
		Example: "  requorum explain billing\n  requorum explain billing -o json   # with all the evidence for each generation\n" +
			"  requorum explain billing --timeline   # where the time of each recovery went",
		Args: cobra.ExactArgs(1), ValidArgsFunction: g.completeClusters(),
		RunE: g.asViewer(func(cmd *cobra.Command, client *access.Client, args []string) error {
			if timeline {
				history, err := access.Read(cmd.Context(), client, api.GetTimelines, fleet.ClusterName(args[0]))
				if err != nil {
					return err
				}
				all := timelinesOf(history)
				return g.print(cmd, all, all.show)
			}
			e, err := client.Explain(cmd.Context(), fleet.ClusterName(args[0]))
			if err != nil {
				return err
			}
			return g.print(cmd, e, func(w io.Writer) { g.showExplanation(w, e) })
		}),
	}
	cmd.Flags().BoolVar(&timeline, "timeline", false, "show only when each stage of each recovery ended")
	return cmd
}

func (g *globals) showExplanation(w io.Writer, e access.Explanation) {
	s := e.Summary
	fmt.Fprintf(w, "%s is %s: generation %d (%s), %d of %d voters, priority %d\n\n",
		s.Name, s.State, s.Generation, e.Record.Phase, s.Voters, s.Members, e.Record.Spec.Priority)
	showVolumes(w, e.Assessment)
	fmt.Fprintln(w)
	showMirrors(w, e.Assessment)
	if len(e.Copies) > 0 {
		showCopies(w, e.Copies, len(e.Copies))
		fmt.Fprintln(w)
	}
	showWill(w, e.Record)
	g.showConclusion(w, e.Assessment)
	g.showSalvage(w, e)
	if len(e.Certificates) > 0 {
		fmt.Fprintln(w)
		showCertificates(w, e.Certificates)
	}
	if e.Block != nil && e.Record.Override == nil {
		fmt.Fprintf(w, "\nNext: %s\n", g.command("plan %s", s.Name))
	}
}

func (g *globals) showSalvage(w io.Writer, e access.Explanation) {
	var kept []fleet.VolumeID
	c := e.Record
	for _, r := range c.Retired {
		if slices.Contains(e.Destroyed, r.Volume) {
			continue
		}
		if _, givenUp := c.Losses.OfGiven(r.Volume, e.Certificates); r.Keep && givenUp {
			kept = append(kept, r.Volume)
		} else if r.Keep {
			fmt.Fprintf(w, "%s is kept: %s.\n", r.Volume, oneLine(r.Why))
		} else if !r.Until.IsZero() && !r.Deleting {
			fmt.Fprintf(w, "%s stays until %s, unless its room is needed: the tenant has compacted too far to compare all of it.\n", r.Volume, timestamp(r.Until))
		}
	}
	for _, loss := range c.Losses {
		for _, uploaded := range loss.Uploaded {
			kept = append(kept, fleet.VolumeID(uploaded.String()+" in the backup store"))
		}
	}
	if len(kept) > 0 {
		fmt.Fprintf(w, "The writes that an override gave up may be on %s. To export them: %s\n", firstFew(kept, namesShown), g.command("salvage %s", c.Spec.Name))
	}
}

func showVolumes(w io.Writer, a message.Assessment) {
	table := newColumns(w, "VOLUME", "MEMBER", "ROLE", "MACHINE", "SEALED", "LAST ENTRY", "COMMIT", "VERDICT")
	for _, v := range a.Volumes {
		role, sealed := string(v.Role), "no"
		if v.Leads {
			role = "leader"
		}
		if v.Sealed {
			sealed = "yes"
		}
		table.row(v.Volume, orDash(v.Member), orDash(role), orDash(v.Machine), sealed, orDash(v.Last), orDash(v.Commit), volumeVerdict(a, v))
	}
	table.flush()
}

func showMirrors(w io.Writer, a message.Assessment) {
	if len(a.Mirrors) == 0 {
		return
	}
	table := newColumns(w, "MIRROR OF", "GENERATION", "STATE", "MACHINE", "SEALED", "LAST ENTRY", "COMMIT", "VERDICT")
	for _, m := range a.Mirrors {
		sealed := "no"
		if m.Sealed {
			sealed = "yes"
		}
		table.row(m.Of.Volume, m.Of.Generation(), m.State, m.Keeper, sealed, orDash(m.Last), orDash(m.Commit), mirrorVerdict(a, m))
	}
	table.flush()
	fmt.Fprintln(w)
}

func mirrorVerdict(a message.Assessment, m message.MirrorLine) string {
	switch {
	case m.Keep:
		return "kept for salvage"
	case m.State == fleet.Discarded:
		return "being deleted"
	case m.Problem != nil:
		return strings.TrimSuffix(m.Problem.Error(), ": ")
	case m.Of.Generation() < a.Record.Opened:
		return "kept until it is read, and the cluster is at full size"
	case m.State != fleet.InForce:
		return "no evidence"
	case a.Verdict == "blocked" || a.Verdict == "recover":
		return "counts for its member"
	}
	return "sound"
}

func volumeVerdict(a message.Assessment, v message.VolumeLine) string {
	switch {
	case v.Problem != nil:
		return strings.TrimSuffix(v.Problem.Error(), ": ")
	case a.Block != nil && a.Block.Source == v.Volume:
		return "counts; the freshest survivor"
	case a.Verdict == "blocked" || a.Verdict == "recover":
		return "counts"
	}
	return "sound"
}

// showConclusion prints the verdict, and what the cluster does or waits for next.
func (g *globals) showConclusion(w io.Writer, a message.Assessment) {
	fmt.Fprintln(w, oneLine(a.Conclusion))
	if a.Record.Inherited && !a.Record.Deleting {
		fmt.Fprintf(w, "Once that fleet is off for good:\n  %s\n", g.command("%s", a.Record.RestoreArguments()))
	}
	if a.Record.Hold != nil && a.Summary.State == message.Degraded {
		fmt.Fprintln(w, "It still serves, but only while all of its voters are in touch to renew its permission to serve.")
	}
	if a.LeaseWait > 0 {
		fmt.Fprintf(w, "Leases and locks are refused for up to %s more, until every lease from before the override has ended.\n", a.LeaseWait)
	}
	if len(a.Steps) > 0 {
		fmt.Fprintf(w, "Next steps: %s\n", oneLine(strings.Join(a.Steps, "; ")))
	}
	if a.Place > 0 {
		fmt.Fprintf(w, "It is number %d in its queue.\n", a.Place)
	}
	if a.Place > 1 {
		fmt.Fprintf(w, "To move it up: %s\n", g.command("prioritize %s %d", a.Summary.Name, a.Record.Spec.Priority+100))
	}
	if p := a.Record.Pause; p.Active(time.Now()) {
		fmt.Fprintf(w, "The pause ends at %s, or with: %s\n", timestamp(p.Until), g.command("resume %s", a.Summary.Name))
	}
	if a.Record.Dispute != "" && a.Block != nil && a.Block.Cause != fleet.Diverged {
		fmt.Fprintf(w, "Besides, %s. An override may keep a wrong one.\n", oneLine(a.Record.Dispute))
	}
	if a.Record.Dispute != "" && a.Record.Phase == fleet.Open && a.Block == nil {
		fmt.Fprintf(w, "To see how the copies differ: %s\nThen name the one to go on from: %s\n",
			g.command("diff %s", a.Summary.Name), g.command("keep VOLUME --reason 'WHY'"))
	}
	if o := a.Record.Override; o != nil {
		fmt.Fprintf(w, "%s gave an override at %s, which is being carried out: %s\n", oneLine(o.By), timestamp(o.At), oneLine(o.Reason))
		if !o.ConfirmedStopped {
			fmt.Fprintf(w, "Only if you know that the missing members are off, and not just paused, say so with:\n  %s\n",
				g.command("override %s --plan %s --accept-data-loss --confirm-stopped --reason 'HOW YOU KNOW'", o.Cluster, shellWord(o.Plan)))
		}
	}
}

func showCertificates(w io.Writer, certificates []fleet.Certificate) {
	table := newColumns(w, "GENERATION", "DECIDED", "BY", "PATH", "SOURCE", "LAST ENTRY", "EVIDENCE", "WHY")
	for _, c := range slices.Backward(certificates[max(0, len(certificates)-generationsShown):]) {
		why := c.Why
		if o := c.Override; o != nil {
			why += fmt.Sprintf(" (%s)", o.Reason)
		}
		table.row(c.Generation, timestamp(c.At), c.By, c.Path(), sourceOf(c.Origin), orDash(c.Origin.Log.Last), orDash(strings.Join(review.Testified(c), ", ")), why)
	}
	table.flush()
	if hidden := len(certificates) - generationsShown; hidden > 0 {
		fmt.Fprintf(w, "%d earlier ones are shown by -o json.\n", hidden)
	}
}

func sourceOf(o fleet.Origin) string {
	if o.Backup != nil && o.Backup.Key == "" {
		return "the archive"
	} else if o.Backup != nil {
		return "backup " + o.Backup.Key
	}
	return string(o.Source)
}
