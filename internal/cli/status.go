package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

const (
	watchEvery  = time.Second
	clearScreen = "\x1b[H\x1b[2J"
	// namesShown keeps each list of names to one line.
	namesShown = 4
	barWidth   = 30
)

func init() { register(statusCommand) }

func statusCommand(g *globals) *cobra.Command {
	var watch bool
	cmd := &cobra.Command{
		Use: "status", Short: "Show the fleet on one screen",
		Long:    "Show the fleet on one screen. It exits 1 if no operator is working, as when the ledger has no quorum.",
		Example: "  requorum status --watch\n  requorum status -o json",
		Args:    cobra.NoArgs,
		RunE: g.asViewer(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			client.Steady()
			redraw := ""
			if watch && g.output == "text" && onTerminal(cmd.OutOrStdout()) {
				redraw = clearScreen
			}
			for tick := time.Tick(watchEvery); ; {
				status, err := client.Status(cmd.Context(), api.StatusRequest{})
				if err == nil {
					err = g.print(cmd, status, func(w io.Writer) {
						screen := bytes.NewBufferString(redraw) // one write, so that it does not flicker
						g.showStatus(screen, status)
						if watch {
							screen.WriteString("\n")
						}
						_, _ = screen.WriteTo(w)
					})
				} else if watch && cmd.Context().Err() == nil {
					fmt.Fprintf(cmd.ErrOrStderr(), "%s%s  %v\nStill trying.\n", redraw, timestamp(time.Now()), err)
				}
				if !watch {
					if err == nil && len(status.Operators) == 0 {
						return errors.New("no operator is working, so this status may be out of date")
					}
					return err
				}
				select {
				case <-cmd.Context().Done():
					return nil
				case <-tick:
				}
			}
		}),
	}
	cmd.Flags().BoolVarP(&watch, "watch", "w", false, "refresh every second until interrupted")
	return cmd
}

// showBanner prints what a person must not miss.
func (g *globals) showBanner(w io.Writer, s api.Status) {
	n := s.Counts
	switch {
	case s.Incident != nil:
		fmt.Fprintf(w, "INCIDENT for %s: %s\n", rounded(s.At.Sub(s.Incident.Since)), s.Incident.Cause)
	case len(s.Operators) == 0: // the records may be old, so it is no time to say that all is well
	case n.Full+n.Disputed+len(s.Missed)+len(s.FailedUpgrades) > 0 || rolloutStopped(s): // the lines below say what is wrong
	case n.Clusters == 0:
		fmt.Fprintf(w, "The fleet has no clusters. Create some with: %s\n", g.command("apply -f FLEET"))
	case s.Maintenance != nil && n.Writable == n.Clusters:
		fmt.Fprintf(w, "%s is in maintenance, and every cluster is writable. At full size: %d of %d.\n", s.Maintenance.Place, n.Healthy, n.Clusters)
	case n.Unknown == 0 && len(s.Away) > 0:
		fmt.Fprintf(w, "Parts of the fleet are away. At full size: %d of %s.\n", n.Healthy, counted(n.Clusters, "cluster"))
	case n.Healthy == n.Clusters:
		fmt.Fprintln(w, "Every cluster is writable and at full size.")
	case n.Unknown > 0:
		fmt.Fprintf(w, "Reports are late, so the state of %s is unknown. At full size: %d of %d.\n", counted(n.Unknown, "cluster"), n.Healthy, n.Clusters)
	default:
		fmt.Fprintf(w, "No incident. At full size: %d of %s.\n", n.Healthy, counted(n.Clusters, "cluster"))
	}
	if len(s.Operators) == 0 {
		fmt.Fprintf(w, "NO OPERATOR IS WORKING that %s knows of: it lacks a quorum of the ledger, the scheduler or the agents.\nNext: %s\n", s.Operator, g.command("ledger status"))
	}
	g.showAway(w, s)
	warnOfConcentration(w, s.Concentration)
	warnOfWardens(w, s)
	if s.Pause != nil {
		fmt.Fprintf(w, "PAUSED %s\nNothing is recovered until then, or: %s\n", oneLine(describePause(*s.Pause)), g.command("resume --fleet"))
	}
	if len(s.Missed) > 0 {
		fmt.Fprintf(w, "INCIDENT: WRITES WERE MISSED by a recovery of %s. A mirror that was out of reach has them. Next: %s\n",
			firstFew(s.Missed, namesShown), g.command("salvage %s", s.Missed[0]))
	}
	if len(s.Disputed) > 0 {
		fmt.Fprintf(w, "COPIES DIFFER in %s. No client is answered there. Next: %s\n", firstFew(s.Disputed, namesShown), g.command("explain %s", s.Disputed[0]))
	}
	if rolloutStopped(s) {
		fmt.Fprintf(w, "THE ROLLOUT HAS STOPPED at %s. Next: %s\n", oneLine(s.Rollout.Why), g.command("rollout status"))
	} else if len(s.FailedUpgrades) > 0 {
		fmt.Fprintf(w, "THE UPGRADE HAS STOPPED: a member of %s did not come back on the new release. Next: %s\n", firstFew(s.FailedUpgrades, namesShown), g.command("explain %s", s.FailedUpgrades[0]))
	}
	if len(s.Unproved) > 0 {
		fmt.Fprintf(w, "UNPROVED, so serving only while all of their voters are in touch: %s. Next: %s\n", firstFew(s.Unproved, namesShown), g.command("plan %s", s.Unproved[0]))
	}
	if len(s.NoSpace) > 0 {
		fmt.Fprintf(w, "OVER QUOTA or out of disk, and refusing puts: %s. Next: %s\n", firstFew(s.NoSpace, namesShown), g.command("explain %s", s.NoSpace[0]))
	}
	if len(s.Short) > 0 {
		fmt.Fprintf(w, "SHORT OF DISK OR MEMORY: %s. Next: make room there, or add machines\n", firstFew(s.Short, namesShown))
	}
	if len(s.Unarchived) > 0 {
		fmt.Fprintf(w, "BACKUPS ARE BEHIND for %s, by up to %s: its log or its snapshots are not reaching the store. Next: %s\n",
			firstFew(s.Unarchived, namesShown), rounded(s.BackupAge), g.command("backup %s", s.Unarchived[0]))
	}
	if len(s.Unrestorable) > 0 {
		fmt.Fprintf(w, "A TRIAL RESTORE FAILED for %s. Next: %s\n", firstFew(s.Unrestorable, namesShown), g.command("backups %s --verify", s.Unrestorable[0]))
	}
	if len(s.CertificatesEnd) > 0 {
		fmt.Fprintf(w, "A CLIENT'S CERTIFICATE ENDS within 14 days in %s. Renew it with: %s\n", firstFew(s.CertificatesEnd, namesShown), g.command("env %s", s.CertificatesEnd[0]))
	}
	if s.StoreBreaksNoTie != "" {
		fmt.Fprintf(w, "THE STORE CAN'T BREAK A TIE: %s.\nSo a loss of half of the zones or more, with most of the operators, waits for a person.\n", oneLine(s.StoreBreaksNoTie))
	}
	if exposed := s.Mirrors.Exposed; len(exposed) > 0 {
		fmt.Fprintf(w, "EXPOSED: losing one place with its disks would block %s. Next: %s\n", firstFew(exposed, namesShown), g.command("list --exposed"))
	}
}

func (g *globals) showAway(w io.Writer, s api.Status) {
	operators := 0
	for _, a := range s.Away {
		subject := a.Kind
		if len(a.Names) > 1 {
			subject = "each of " + counted(len(a.Names), a.Kind) + " (" + firstFew(a.Names, namesShown) + ")"
		} else if len(a.Names) == 1 {
			subject += " " + a.Names[0]
		}
		fmt.Fprintf(w, "AWAY: %s: %s.\n", subject, oneLine(a.Cause))
		if a.Kind == "operator" {
			operators++
		}
	}
	if working := len(s.Operators); operators > 0 && working > 0 && working <= fleet.Majority(working+operators) {
		fmt.Fprintf(w, "If one more operator fails, no cluster may be repaired. Next: %s\n", g.command("ledger status"))
	}
}

func (g *globals) showStatus(w io.Writer, s api.Status) {
	n := s.Counts
	g.showBanner(w, s)
	fmt.Fprintln(w)
	showCounts(w, n)
	fmt.Fprintln(w)

	facts := newColumns(w)
	if i := s.Incident; i != nil {
		if i.Peak > 0 {
			facts.row("Progress", fmt.Sprintf("%d down now, %d at the worst", n.Down(), i.Peak))
		}
		facts.row("Limited by", i.Limit)
		if left := leftToCopy(s); left != "" {
			facts.row("Left to copy", left)
		}
		if left := timeLeft(s); left != "" {
			facts.row("Time left", left)
		}
	}
	if s.Oldest != nil {
		facts.row("Oldest observation", fmt.Sprintf("%s ago (%s)", rounded(s.Oldest.Age), s.Oldest.Name))
	}
	machines := fmt.Sprintf("%d of %d answer", s.Machines-s.SilentMachines, s.Machines)
	if len(s.Silent) > 0 {
		machines += "; silent: " + firstFew(s.Silent, namesShown)
	}
	facts.row("Machines", machines)
	if m := s.Maintenance; m != nil {
		facts.row("Maintenance", fmt.Sprintf("%s until %s, by %s", m.Place, timestamp(m.Until), m.By))
	}
	for _, m := range s.Slow[:min(len(s.Slow), namesShown)] {
		facts.row("Slow", fmt.Sprintf("machine %s: %s", m.Machine, m.Cause))
	}
	if more := len(s.Slow) - namesShown; more > 0 {
		facts.row("Slow", fmt.Sprintf("and %d more, which -o json lists", more))
	}
	for _, u := range s.Unwell {
		facts.row("Avoided", fmt.Sprintf("%s is %s: %s, or lately did", u.Place, u.Health, u.Cause))
	}
	if m := s.Mirrors; m.InForce+m.Due > 0 {
		mirrors := fmt.Sprintf("%d in force, for %s", m.InForce, counted(m.Clusters, "cluster"))
		if m.Due > 0 {
			mirrors += fmt.Sprintf("; being changed for %d", m.Due)
		}
		facts.row("Mirrors", mirrors)
	}
	facts.row("Operators", fmt.Sprintf("%s working; this is %s's view at %s", cmp.Or(firstFew(s.Operators, len(s.Operators)), "none"), s.Operator, timestamp(s.At)))
	if s.Outdated > 0 {
		facts.row("Release", fmt.Sprintf("%s; waiting for a restart on it: %s", s.Release, counted(s.Outdated, "member")))
	} else if s.Release != "" {
		facts.row("Release", s.Release)
	}
	if s.Rollout != nil {
		facts.row("Rollout", describeRollout(*s.Rollout))
	}
	if u := s.Upgrade; u != nil && u.FleetVersion < u.Release {
		facts.row("Fleet version", g.describeUpgrade(*u))
	}
	if len(s.Paused) > 0 {
		facts.row("Paused", firstFew(slices.Sorted(maps.Keys(s.Paused)), namesShown))
	}
	if len(s.Draining) > 0 {
		var drains []string
		for _, machine := range slices.Sorted(maps.Keys(s.Draining)) {
			left := counted(s.Draining[machine], "volume")
			if mirrors := s.DrainingMirrors[machine]; mirrors > 0 && s.Draining[machine] == 0 {
				left = counted(mirrors, "mirror")
			} else if mirrors > 0 {
				left += " and " + counted(mirrors, "mirror")
			}
			drains = append(drains, fmt.Sprintf("%s (%s left)", machine, left))
		}
		facts.row("Drained", firstFew(drains, namesShown))
	}
	facts.flush()
	if len(s.Copies) > 0 {
		fmt.Fprintln(w)
		showCopies(w, s.Copies, copiesShown)
	}
	g.showBlocked(w, s)
}

// showCounts prints a sum: the rows at the margin add up to the last.
func showCounts(w io.Writer, n api.Counts) {
	row := func(label string, count int, note string) {
		fmt.Fprintln(w, strings.TrimRight(fmt.Sprintf("%-18s%6d  %s", label, count, note), " "))
	}
	bar := func(count int) string {
		if count == n.Clusters {
			return ""
		}
		full := barWidth * count / n.Clusters
		return fmt.Sprintf("%s%s %d%%", strings.Repeat("█", full), strings.Repeat("░", barWidth-full), 100*count/n.Clusters)
	}
	row("Writable", n.Writable, bar(n.Writable))
	row("  at full size", n.Healthy, bar(n.Healthy))
	row("  short of voters", n.Degraded, "")
	row("Recovering", n.Recovering, "")
	row("Blocked", n.Blocked, "")
	if n.Full > 0 {
		row("Full", n.Full, "")
	}
	if n.Disputed > 0 {
		row("Disputed", n.Disputed, "")
	}
	if n.Creating > 0 {
		row("Creating", n.Creating, "")
	}
	if n.Deleting > 0 {
		row("Deleting", n.Deleting, "")
	}
	row("Unknown", n.Unknown, "")
	row("All clusters", n.Clusters, "")
}

func timeLeft(s api.Status) string {
	i, n := s.Incident, s.Counts
	if i == nil {
		return ""
	}
	var parts []string
	estimate := func(goal string, d time.Duration) {
		if d == 0 {
			parts = append(parts, goal+": too little progress to judge by")
		} else {
			parts = append(parts, fmt.Sprintf("%s in about %s", goal, d))
		}
	}
	if n.Recovering > 0 {
		estimate("writable", i.WritableIn)
	}
	if n.Recovering == 0 && n.Degraded > 0 || i.FullSizeIn > i.WritableIn {
		estimate("full size", i.FullSizeIn)
	}
	if len(parts) > 0 && n.Blocked > 0 {
		parts = append(parts, "blocked clusters left out")
	}
	if len(parts) > 0 && len(s.Paused) > 0 {
		parts = append(parts, "paused clusters left out")
	}
	return strings.Join(parts, "; ")
}

func (g *globals) showBlocked(w io.Writer, s api.Status) {
	if len(s.Blocked) == 0 {
		return
	}
	fmt.Fprintln(w)
	causes := newColumns(w, "BLOCKED BY VOLUMES THAT ARE", "COUNT", "CLUSTERS")
	for _, group := range s.Blocked {
		causes.row(group.Cause, len(group.Clusters), firstFew(group.Clusters, namesShown))
	}
	if len(s.Unblockers) > 0 {
		causes.flush()
		fmt.Fprintln(w)
		causes.row("BRINGING BACK THE VOLUMES OF", "FREES", "VOLUMES")
		for _, u := range s.Unblockers {
			causes.row(u.Place, u.Unblocks, firstFew(u.Volumes, namesShown))
		}
	}
	causes.flush()
	fmt.Fprintf(w, "\nNext: %s\n", g.command("plan %s", s.Blocked[0].Clusters[0]))
	if s.Counts.Blocked > 1 {
		fmt.Fprintf(w, "  or: %s > plans.yaml\n", g.command("plan --blocked"))
	}
}
