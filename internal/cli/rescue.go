package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"requorum/internal/fleet"
	"requorum/internal/rescue"
)

func init() { register(inspectCommand, rescueCommand, unsealCommand) }

const rescueFlags = "--out NEW --name NAME --peer-url URL"

func inspectCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "inspect DIR...", Short: "Say whether stopped etcd data directories can be recovered without loss",
		Long: "Read the data directories of one etcd 3.5 to 3.7 cluster, and change no byte.\n" +
			"Exits 0 if they prove that a rescue keeps every acknowledged write, and 3 if not.",
		Example: "  requorum inspect /mnt/etcd-0 /mnt/etcd-1 /mnt/etcd-2",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			report, err := rescue.Inspect(dirs)
			if err != nil {
				return err
			}
			err = g.print(cmd, report, func(w io.Writer) {
				if printRescueReport(w, report); report.Verdict == rescue.Safe {
					fmt.Fprintf(w, "\nRecover with: requorum rescue %s %s\n", shellWords(dirs), rescueFlags)
				}
			})
			return cmp.Or(err, adviseBlocked(report.Refusal(), report, dirs))
		},
	}
}

func rescueCommand(g *globals) *cobra.Command {
	var req rescue.Request
	var accept bool
	cmd := &cobra.Command{
		Use: "rescue DIR... " + rescueFlags, Short: "Rebuild a one-member etcd from stopped data directories",
		Long: "Seal the data directories of one etcd 3.5 to 3.7 cluster, so that etcd refuses to start on them, and\n" +
			"write a new one with every acknowledged write, for the same version of etcd to start as the only member.\n" +
			"Exits 3 and changes nothing if a directory is in use, or if inspect says blocked.",
		Example: "  requorum rescue /mnt/etcd-0 /mnt/etcd-1 --out /var/lib/etcd --name etcd-0 --peer-url https://10.0.0.1:2380",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			if accept && strings.TrimSpace(req.LossAccepted) == "" {
				return fleet.Refuse(fleet.Invalid, "--accept-data-loss needs a --reason, which is recorded")
			}
			if req.Dirs = dirs; !accept {
				req.LossAccepted = ""
			}
			report, err := rescue.Rescue(req)
			if report.Verdict == "" {
				return err
			}
			printing := g.print(cmd, report, func(w io.Writer) {
				if printRescueReport(w, report); err == nil {
					peer := shellWord(req.PeerURL)
					fmt.Fprintf(w, "\nThe old directories are sealed. Start the new one, with your usual client and TLS flags:\n"+
						"  etcd --data-dir %s --name %s --initial-advertise-peer-urls %s --listen-peer-urls %s\n"+
						"Then add the others on empty directories with `etcdctl member add --learner`.\n", shellWord(req.Out), shellWord(req.Name), peer, peer)
				}
			})
			return cmp.Or(adviseBlocked(err, report, dirs), printing)
		},
	}
	f := cmd.Flags()
	f.StringVar(&req.Out, "out", "", "the `NEW` data directory, which must not exist or be empty")
	f.StringVar(&req.Name, "name", "", "the new member's `NAME`")
	f.StringVar(&req.PeerURL, "peer-url", "", "the new member's peer `URL`")
	f.BoolVar(&accept, "accept-data-loss", false, "go on even if blocked, from the freshest directory")
	f.StringVar(&req.LossAccepted, "reason", "", "why loss is accepted; `TEXT` is recorded in NEW/rescue.json")
	for _, name := range []string{"out", "name", "peer-url"} {
		_ = cmd.MarkFlagRequired(name)
	}
	return cmd
}

func unsealCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "unseal DIR...", Short: "Let etcd start again on directories that rescue or import sealed",
		Long: "Put sealed directories back exactly as they were. Stop their successor for good first: the old\n" +
			"cluster lacks its writes, and if both run, both take writes.",
		Example: "  requorum unseal /mnt/etcd-0 /mnt/etcd-1",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			done, err := rescue.Unseal(dirs)
			if err != nil {
				return err
			}
			return g.print(cmd, done, func(w io.Writer) {
				table := newColumns(w)
				for _, d := range done {
					if d.Successor == "" {
						table.row(d.Path, "was not sealed")
					} else {
						table.row(d.Path, "is unsealed, and must never run beside "+d.Successor)
					}
				}
				table.flush()
			})
		},
	}
}

func printRescueReport(w io.Writer, r rescue.Report) {
	table := newColumns(w, "DIRECTORY", "MEMBER", "LAST", "COMMIT", "COUNTS", "REASON")
	for _, v := range r.Volumes {
		table.row(v.Path, orDash(v.Member), orDash(v.Last), orDash(v.Commit), map[bool]string{true: "yes", false: "no"}[v.Counts], v.Reason)
	}
	table.flush()
	if r.Verdict == rescue.Safe {
		fmt.Fprintf(w, "\nSafe: %s.\n", oneLine(r.Why))
	} else {
		fmt.Fprintf(w, "\nBlocked: %s.\n", oneLine(r.Why))
	}
	if r.Verdict != rescue.Safe && r.Source != "" {
		fmt.Fprintf(w, "Accepting loss uses %s. It keeps every write up to entry %d and revision %d, and loses %s or more.\n",
			oneLine(r.Source), r.GuaranteedIndex, r.GuaranteedRevision, counted(r.LostEntries, "committed entry"))
	}
	fmt.Fprintf(w, "\nNot checked:\n  - %s\n", strings.Join(r.NotChecked, "\n  - "))
}

// adviseBlocked adds the next command to a refusal for want of evidence.
func adviseBlocked(err error, r rescue.Report, dirs []string) error {
	if fleet.ReasonOf(err) != fleet.OutOfReach {
		return err
	}
	next := "requorum inspect with every stopped member's directory"
	if r.Source != "" {
		next += fmt.Sprintf(", or requorum rescue %s %s --accept-data-loss --reason TEXT", shellWords(dirs), rescueFlags)
	}
	return advisedError{err, next}
}

func shellWords(words []string) string {
	quoted := make([]string, len(words))
	for i, word := range words {
		quoted[i] = shellWord(word)
	}
	return strings.Join(quoted, " ")
}
