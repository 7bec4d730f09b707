package cli

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"requorum/client"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

func init() { register(usageCommand) }

func usageCommand(g *globals) *cobra.Command {
	var since, until moment
	cmd := &cobra.Command{
		Use: "usage [CLUSTER...] --since TIME", Short: "Show what each tenant has used, and its availability",
		Long: "Show each cluster's byte-hours, calls, bytes written to the backup store, and availability. Clusters that were deleted\n" +
			"in the period are listed too. Its ends are rounded down to whole hours, or to days of UTC if it reaches back more\n" +
			"than 47 hours. The last 75 days are kept.",
		Example: "  requorum usage --since 24h\n  requorum usage --since 2027-01-01 --until 2027-02-01 -o json", ValidArgsFunction: g.completeClusters(),
		RunE: g.asViewer(func(cmd *cobra.Command, operators *access.Client, args []string) error {
			used, err := access.Read(cmd.Context(), operators, api.GetUsage, api.UsageRequest{Since: since.Time, Until: until.Time})
			if err != nil {
				return err
			}
			for _, name := range args {
				if !slices.ContainsFunc(used.Clusters, func(c client.ClusterUsage) bool { return c.Name == name }) {
					return fleet.Refuse(fleet.NotFound, "no cluster named %.80q is on record from %s to %s", name, timestamp(used.Since), timestamp(used.Until))
				}
			}
			used.Clusters = slices.DeleteFunc(used.Clusters, func(c client.ClusterUsage) bool { return len(args) > 0 && !slices.Contains(args, c.Name) })
			return g.print(cmd, used, func(w io.Writer) { showUsage(w, used) })
		}),
	}
	cmd.Flags().Var(&since, "since", "when the period begins: a date, a time in RFC 3339, or how long ago, such as 12h or 30d")
	cmd.Flags().Var(&until, "until", "when it ends (default: now)")
	_ = cmd.MarkFlagRequired("since") // fails only for a flag that does not exist
	return cmd
}

// moment is a flag that takes a date, a time, or how long ago.
type moment struct{ time.Time }

func (*moment) Type() string { return "TIME" }

func (m *moment) String() string {
	if m.IsZero() {
		return ""
	}
	return m.Format(time.RFC3339)
}

func (m *moment) Set(text string) (err error) {
	if count, inDays := strings.CutSuffix(text, "d"); inDays {
		if days, err := strconv.ParseUint(count, 10, 16); err == nil {
			m.Time = time.Now().UTC().AddDate(0, 0, -int(days))
			return nil
		}
	}
	if ago, err := time.ParseDuration(text); err == nil && ago >= 0 {
		m.Time = time.Now().Add(-ago)
		return nil
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if m.Time, err = time.Parse(layout, text); err == nil {
			return nil
		}
	}
	return fleet.Refuse(fleet.Invalid, "it takes a date such as 2027-01-31, a time such as 2027-01-31T12:00:00Z, or how long ago, such as 12h or 30d")
}

func showUsage(w io.Writer, used client.Usage) {
	fmt.Fprintf(w, "From %s to %s:\n\n", timestamp(used.Since), timestamp(used.Until))
	var uncounted, unsure bool
	table := newColumns(w, "CLUSTER", "BYTE-HOURS", "READS", "WRITES", "FAILED", "BACKED UP", "DOWNTIME", "AVAILABILITY", "NOTE")
	for _, c := range used.Clusters {
		more, longer, note := "", "", "-"
		if c.SomeUncounted {
			more, uncounted = "+", true
		}
		if c.DownUnsure {
			longer, unsure = "?", true
		}
		if c.Deleted {
			note = "deleted; its UID was " + c.UID
		}
		// It is rounded down, so that a cluster which was down never shows as 100%.
		availability := fmt.Sprintf("%.4f%%", math.Floor(c.Availability*1e6)/1e4)
		table.row(c.Name, inBytes(int64(c.ByteHours))+"-h", fmt.Sprint(c.Reads, more), fmt.Sprint(c.Writes, more), fmt.Sprint(c.Failed, more), inBytes(c.BackupBytes)+more,
			rounded(time.Duration(c.DownSeconds*float64(time.Second)))+longer, availability+longer, note)
	}
	table.flush()
	if uncounted || unsure || len(used.Unknown) > 0 {
		fmt.Fprintln(w)
	}
	if uncounted {
		fmt.Fprintln(w, "A count with a plus may be too low, since one of that cluster's machines died or was cut off.")
	}
	if unsure {
		fmt.Fprintln(w, "A downtime with a question mark may have been longer, since no operator heard when an outage began or ended.")
	}
	for _, gap := range used.Unknown {
		fmt.Fprintf(w, "There are no accounts from %s to %s, so that time adds no byte-hours.\n", timestamp(gap.From), timestamp(gap.To))
	}
}
