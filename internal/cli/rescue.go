package cli

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"requorum/internal/cli/rescue"
	"requorum/internal/core/fleet"
)

func init() { register(inspectCommand, rescueCommand, unsealCommand) }

// walFlag is --wal-dir.
type walFlag []string

func (w *walFlag) bind(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar((*[]string)(w), "wal-dir", nil, "`DIR=WAL` for each member that ran with --wal-dir WAL; just WAL if there is one DIR")
}

func (w walFlag) input(dirs []string) (rescue.Input, error) {
	in := rescue.Input{Dirs: dirs, WALDirs: map[string]string{}}
	for _, value := range w {
		// A path may have an = of its own, so the directories say where to split.
		i := slices.IndexFunc(dirs, func(dir string) bool {
			return strings.HasPrefix(value, dir+"=") || strings.HasPrefix(value, filepath.Clean(dir)+"=")
		})
		switch {
		case i >= 0 && strings.HasPrefix(value, dirs[i]+"="):
			in.WALDirs[dirs[i]] = value[len(dirs[i])+1:]
		case i >= 0:
			in.WALDirs[dirs[i]] = value[len(filepath.Clean(dirs[i]))+1:]
		case len(dirs) == 1 && len(w) == 1:
			in.WALDirs[dirs[0]] = value
		default:
			return in, fleet.Refuse(fleet.Invalid, "--wal-dir %s must be DIR=WAL, where DIR is one of the directories as you typed it", value)
		}
	}
	return in, nil
}

func inspectCommand(g *globals) *cobra.Command {
	var wals walFlag
	cmd := &cobra.Command{
		Use: "inspect DIR...", Short: "Say whether stopped etcd data directories can be recovered without loss",
		Long: "Read the data directories of one etcd 3.5 to 3.7 cluster, and change no byte.\n" +
			"Exits 0 if they prove that a rescue keeps every acknowledged write, and 3 if not.",
		Example: "  requorum inspect /mnt/etcd-0 /mnt/etcd-1 /mnt/etcd-2",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			in, err := wals.input(dirs)
			if err != nil {
				return err
			}
			report, err := rescue.Inspect(in)
			if err != nil {
				return err
			}
			err = g.print(cmd, report, func(w io.Writer) {
				printRescueReport(w, report)
				if report.Verdict == rescue.Safe {
					fmt.Fprintf(w, "\nRecover with: %s\n", rescueLine(rescue.Request{Input: in}, report))
				}
			})
			return cmp.Or(err, adviseBlocked(report.Refusal(), report, rescue.Request{Input: in}))
		},
	}
	wals.bind(cmd)
	return cmd
}

func rescueCommand(g *globals) *cobra.Command {
	var req rescue.Request
	var wals walFlag
	var accept bool
	cmd := &cobra.Command{
		Use: "rescue DIR... --out NEW --name NAME --peer-url URL", Short: "Recover a one-member etcd from stopped data directories",
		Long: "Seal the data directories of one etcd 3.5 to 3.7 cluster, so that etcd refuses to start on them, and\n" +
			"write a new one with every acknowledged write, for the same version of etcd to start as the only member.\n" +
			"Exits 3 and changes nothing if a directory is in use, or if inspect says blocked.",
		Example: "  requorum rescue /mnt/etcd-0 /mnt/etcd-1 --out /var/lib/etcd --name etcd-0 --peer-url https://10.0.0.1:2380",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) (err error) {
			if accept && strings.TrimSpace(req.LossAccepted) == "" {
				return fleet.Refuse(fleet.Invalid, "--accept-data-loss needs a --reason, which is recorded")
			}
			if req.Input, err = wals.input(dirs); err != nil {
				return err
			}
			if !accept {
				req.LossAccepted = ""
			}
			report, err := rescue.Rescue(req)
			if report.Verdict == "" {
				return err
			}
			printing := g.print(cmd, report, func(w io.Writer) {
				printRescueReport(w, report)
				if err == nil {
					printSeals(w, report)
					fmt.Fprintf(w, "\nStart the new one, with your usual client flags:\n  %s\n"+
						"Then add the others on empty directories with `etcdctl member add --learner`.\n", etcdLine(req, report))
				}
			})
			return cmp.Or(adviseBlocked(err, report, req), printing)
		},
	}
	wals.bind(cmd)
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
