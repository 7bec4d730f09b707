package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/access"
	"requorum/internal/wire/rpc"
)

func init() { register(ledgerCommand) }

func ledgerCommand(g *globals) *cobra.Command {
	cmd := &cobra.Command{
		Use: "ledger", Short: "Look at the operators' own ledger, and bring it back",
		Long: "The operators act only while their ledger has a quorum. An operator with a lost or old disk rejoins by\n" +
			"itself, and one can take it over if at most one zone or the store is away. If none can, rescue loses\n" +
			"nothing, given the disks of a majority. With fewer, rebuild.",
		Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(ledgerStatusCommand(g), ledgerRescueCommand(g), ledgerRebuildCommand(g))
	return cmd
}

func replicasOf(ctx context.Context, client *access.Client) (r ledger.Remote) {
	client.Locate(ctx)
	r.Client, r.Operators = client.Direct()
	return r
}

func ledgerStatusCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "status", Short: "Show each operator's part in the ledger, with or without a quorum",
		Long:    "Show each operator's part in the ledger. It exits 1 if none of them has a leader.",
		Example: "  requorum ledger status", Args: cobra.NoArgs,
		RunE: g.asViewer(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			all := replicasOf(cmd.Context(), client).Status(cmd.Context())
			for i, s := range all {
				all[i].Address = client.Moves().Follow(s.Address)
			}
			err := g.print(cmd, all, func(w io.Writer) {
				table := newColumns(w, "OPERATOR", "ADDRESS", "ROLE", "MEMBER", "LAST ENTRY", "WHY")
				for _, s := range all {
					table.row(orDash(s.Operator), s.Address, s.Role, orDash(s.Member), orDash(s.Last), orDash(s.Why))
				}
				table.flush()
				if slices.ContainsFunc(all, func(s ledger.Status) bool { return s.Waits != nil }) {
					showExpired(cmd.Context(), w, client)
				}
			})
			if !slices.ContainsFunc(all, func(s ledger.Status) bool { return s.Role == "leader" || s.Role == "follower" }) {
				if i := slices.IndexFunc(all, func(s ledger.Status) bool { return s.Denied }); i >= 0 {
					return fleet.Refuse(fleet.Denied, "the ledger's state is unknown, since %s and your credentials don't accept each other: %s", all[i].Address, all[i].Why)
				}
				return advisedError{errors.New("the ledger has no quorum"), g.command("ledger --help")}
			}
			return err
		}),
	}
}

// showExpired names the machines that the ledger would wait for in vain.
func showExpired(ctx context.Context, w io.Writer, client *access.Client) {
	if expired, _ := access.Read(ctx, client, hosts.ListExpired, rpc.None{}); len(expired) > 0 { // not every fleet has the call
		fmt.Fprintf(w, "\nThe last known certificate has run out on %s. Run `requorum join` there again, which keeps the volumes.\n", firstFew(expired, namesShown))
	}
}

func ledgerRescueCommand(g *globals) *cobra.Command {
	var address string
	cmd := &cobra.Command{
		Use: "rescue DIR...", Short: "Bring the ledger back from a majority of its disks, with nothing lost",
		Long: "Each DIR is the ledger directory of a stopped operator (STATE/ledger). All are sealed, and the\n" +
			"first becomes the ledger's only voter, with the freshest log. Start its operator next. The\n" +
			"other operators join it by themselves when they run, whatever their disks hold.",
		Example: "  requorum ledger rescue /var/lib/requorum/ledger /mnt/op1-disk/ledger",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			rescued, err := ledger.Rescue(dirs, address)
			if rescued.Why == "" {
				return err
			}
			return errors.Join(err, g.print(cmd, rescued, func(w io.Writer) {
				table := newColumns(w, "DIRECTORY", "OPERATOR", "LAST ENTRY", "PROBLEM")
				for _, d := range rescued.Disks {
					table.row(d.Path, orDash(d.Operator), orDash(d.Last), orDash(d.Problem))
				}
				table.flush()
				if err == nil {
					fmt.Fprintf(w, "\nRescued: %s.\nStart %s. It runs the ledger alone until the other operators join it.\n", oneLine(rescued.Why), rescued.Operator)
				}
			}))
		},
	}
	cmd.Flags().StringVar(&address, "address", "", "a new `HOST:PORT` for the first directory's operator, as in its --peers")
	return cmd
}

// rebuildShownEvery is often enough to show that a rebuild goes on, and seldom enough for a log.
const rebuildShownEvery = 5 * time.Second

// followRebuild prints how far a rebuild has come, until stop is called.
func followRebuild(ctx context.Context, replicas ledger.Remote, w io.Writer) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var following sync.WaitGroup
	following.Go(func() {
		for tick := time.Tick(rebuildShownEvery); ; {
			select {
			case <-ctx.Done():
				return
			case <-tick:
			}
			if progress := replicas.Progress(ctx); progress != "" {
				fmt.Fprintf(w, "%s.\n", oneLine(progress))
			}
		}
	})
	return func() {
		cancel()
		following.Wait()
	}
}

func ledgerRebuildCommand(g *globals) *cobra.Command {
	var (
		req      ledger.RebuildRequest
		accepted bool
	)
	cmd := &cobra.Command{
		Use: "rebuild --accept-data-loss --reason TEXT", Short: "Rebuild the ledger from what is left of it and from the volumes",
		Long: "For a ledger that has lost most of its disks, or is an old copy. The operators must be running,\n" +
			"on empty disks if need be. They wait about a minute, read the backup store and every volume, and\n" +
			"record the override in the name on your certificate.\n\n" +
			"The ledger's newest settings, evidence and overrides may be lost. Tenants' data is not touched,\n" +
			"and a cluster whose volumes don't prove its state stays blocked.",
		Example: "  requorum ledger rebuild --accept-data-loss --reason 'the disks of op1 and op2 were destroyed'",
		Args:    cobra.NoArgs,
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			if !accepted {
				return fleet.Refuse(fleet.Invalid, "a rebuild can lose the ledger's newest records, so it needs --accept-data-loss")
			}
			if err := message.CheckReason(req.Reason); err != nil {
				return err
			}
			fmt.Fprintln(cmd.ErrOrStderr(), "A rebuild first waits out the permissions to serve that the old ledger granted (a minute by default).")
			replicas := replicasOf(cmd.Context(), client)
			stop := followRebuild(cmd.Context(), replicas, cmd.ErrOrStderr())
			rebuilt, err := replicas.Rebuild(cmd.Context(), req)
			if stop(); err != nil {
				return g.try(err, "ledger status")
			}
			return g.print(cmd, rebuilt, func(w io.Writer) {
				fmt.Fprintf(w, "Rebuilt the ledger on %s, with %s.\n", rebuilt.Operator, counted(rebuilt.Clusters, "cluster"))
				if len(rebuilt.Unjoined) > 0 {
					fmt.Fprintf(w, "These operators don't have it yet, and join by themselves when they can: %s.\n", firstFew(rebuilt.Unjoined, namesShown))
				}
				if len(rebuilt.WithoutSpec) > 0 {
					fmt.Fprintf(w, "Known only from their volumes or backups: %s.\n", firstFew(rebuilt.WithoutSpec, namesShown))
				}
				if len(rebuilt.Unproved) > 0 {
					fmt.Fprintf(w, "Blocked until more of their volumes can be read, or an override: %s.\n", firstFew(rebuilt.Unproved, namesShown))
				}
				if rebuilt.StoreUnread {
					fmt.Fprintln(w, "The backup store could not be read, or took no note of the rebuild. Every cluster stays blocked until it is back.")
				}
				fmt.Fprintf(w, "Put back any specs that were lost with: %s\n", g.command("apply -f FLEET"))
			})
		}),
	}
	flags := cmd.Flags()
	flags.BoolVar(&accepted, "accept-data-loss", false, "accept that the ledger's newest records may be lost")
	flags.StringVar(&req.Reason, "reason", "", "the `TEXT` that is kept with the override for good")
	flags.BoolVar(&req.ConfirmedStopped, "confirm-stopped", false, "you know that the operators which don't answer can't run")
	_ = cmd.MarkFlagRequired("reason")
	return cmd
}
