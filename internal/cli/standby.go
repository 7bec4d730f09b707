package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/core/standby"
	"requorum/internal/node/pace"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/fleetfile"
	"requorum/internal/wire/rpc"
)

func init() { register(standbyCommand) }

const standbyPoll = 250 * time.Millisecond

// A standby has caught up when it is within caughtUpWithin. A refusal is believed once it has stood for declinedFor,
// since it may be from before the order.
const caughtUpWithin, declinedFor = 3 * time.Second, 12 * time.Second

func standbyCommand(g *globals) *cobra.Command {
	cmd := &cobra.Command{
		Use: "standby", Short: "Keep a copy of another fleet's cluster, to take its place if its region is lost",
		Long: "A standby cluster follows the backups of a cluster in another fleet, its source, and serves no client until it is promoted.\n" +
			"The operators do the work, and go on with it if a command is interrupted.",
		Example: "  requorum standby add shop --from 's3://eu-backups?region=eu-west-1'\n" +
			"  requorum standby promote shop --accept-data-loss --confirm-stopped --reason 'eu is lost'",
	}
	cmd.AddCommand(standbyAddCommand(g), standbyPromoteCommand(g), standbyRemoveCommand(g), standbyStatusCommand(g), standbyExpectCommand(g), standbyForgetCommand(g))
	return cmd
}

// standbyOrder is one kind of order, for the clusters that are named, in a fleet file or labelled.
type standbyOrder struct {
	give func(context.Context, *access.Client, fleet.ClusterName) error
	// labelled, if set, finds the clusters. Otherwise they are among this fleet's standbys.
	labelled func(context.Context, *access.Client) ([]fleet.ClusterName, error)
	// done reports whether the order has been carried out, or why it won't be.
	done func(api.Standby) (bool, error)
	tell func(io.Writer, api.Standby)

	file   string
	labels []string
	wait   time.Duration
}

func (o *standbyOrder) command(g *globals, cmd *cobra.Command) *cobra.Command {
	cmd.Flags().StringVarP(&o.file, "file", "f", "", "a fleet `FILE` whose clusters are meant")
	cmd.Flags().StringSliceVarP(&o.labels, "label", "l", nil, "the clusters with all these `LABELS`, each KEY=VALUE or KEY")
	cmd.Flags().DurationVar(&o.wait, "wait", 6*time.Hour, "how long to wait for the operators; 0 only gives the order")
	cmd.RunE = g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
		clusters, err := o.clusters(cmd.Context(), client, args)
		if err != nil {
			return err
		}
		names, refused := stepAll(cmd.Context(), client, func(ctx context.Context, client *access.Client, a fleetfile.Adoption) error {
			return o.give(ctx, client, a.Spec.Name)
		}, clusters)
		done, failed := o.await(cmd.Context(), client, names)
		if len(done) > 0 {
			err = g.print(cmd, done, func(w io.Writer) {
				if o.wait == 0 {
					printStandbys(w, done)
					return
				}
				for _, s := range done {
					o.tell(w, s)
				}
			})
		}
		if failed != nil {
			return advisedError{errors.Join(refused, failed, err), g.command("standby status")}
		}
		return errors.Join(refused, err)
	})
	return cmd
}

// clusters have only their names.
func (o *standbyOrder) clusters(ctx context.Context, client *access.Client, args []string) (all []fleetfile.Adoption, err error) {
	var names []fleet.ClusterName
	switch named, filed, labelled := len(args) > 0, o.file != "", len(o.labels) > 0; {
	case named && !filed && !labelled:
		for _, arg := range args {
			names = append(names, fleet.ClusterName(arg))
		}
	case filed && !named && !labelled:
		names, err = namesInFile(o.file)
	case labelled && !named && !filed && o.labelled != nil:
		names, err = o.labelled(ctx, client)
	case labelled && !named && !filed:
		names, err = labelledStandbys(ctx, client, o.labels)
	default:
		return nil, fleet.Refuse(fleet.Invalid, "name some clusters, or give a fleet file with -f, or labels with -l")
	}
	if err == nil && len(names) == 0 {
		err = fleet.Refuse(fleet.NotFound, "that selects no cluster")
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		all = append(all, fleetfile.Adoption{Spec: fleet.Spec{Name: name}})
	}
	return all, err
}

func namesInFile(path string) (names []fleet.ClusterName, _ error) {
	text, err := fleetfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, _, err := fleetfile.ParseChange(path, text)
	if err != nil {
		return nil, err
	}
	for _, spec := range file.Clusters {
		names = append(names, spec.Name)
	}
	return names, nil
}

func labelledStandbys(ctx context.Context, client *access.Client, labels []string) (names []fleet.ClusterName, _ error) {
	all, err := access.Read(ctx, client, api.ListStandbys, rpc.None{})
	for _, s := range all {
		if !s.IsSource && s.Stage != standby.Removed && s.Labels.Match(labels) {
			names = append(names, s.Name)
		}
	}
	return names, cmp.Or(fleet.CheckSelectors(labels), err)
}

// await outlasts the operators, since their work does.
func (o *standbyOrder) await(ctx context.Context, client *access.Client, names []fleet.ClusterName) (done []api.Standby, failures error) {
	accepted, waitsFor := map[fleet.ClusterName]time.Time{}, ""
	for end := time.Now().Add(o.wait); len(names) > 0; {
		all, err := access.Read(ctx, client, api.ListStandbys, rpc.None{})
		if fleet.ReasonOf(err) != "" {
			return done, errors.Join(failures, err)
		}
		for _, s := range all {
			if s.IsSource || !slices.Contains(names, s.Name) {
				continue
			} else if !s.Declined || accepted[s.Name].IsZero() {
				accepted[s.Name] = time.Now()
			}
			switch finished, err := o.done(s); {
			case err != nil:
				failures = errors.Join(failures, fmt.Errorf("%s: %w", s.Name, err))
			case finished || o.wait == 0:
				done = append(done, s)
			case s.Stage == standby.Following && time.Since(accepted[s.Name]) >= declinedFor:
				failures = errors.Join(failures, fleet.Refuse(fleet.Mismatch, "%s: %s. The operators keep trying until you remove the standby", s.Name, s.Problem))
			default:
				waitsFor = fmt.Sprintf(" (%s: %s)", s.Name, cmp.Or(s.Problem, string(s.Doing)))
				continue
			}
			names = slices.DeleteFunc(names, func(name fleet.ClusterName) bool { return name == s.Name })
		}
		if len(names) > 0 && (time.Now().After(end) || !pace.Sleep(ctx, standbyPoll+time.Duration(len(names))*time.Millisecond)) {
			return done, errors.Join(failures, fmt.Errorf("the operators go on with %s%s", firstFew(names, 5), waitsFor))
		}
	}
	return done, failures
}

func standbyAddCommand(g *globals) *cobra.Command {
	var req api.AddStandbyRequest
	o := &standbyOrder{
		give: func(ctx context.Context, client *access.Client, name fleet.ClusterName) error {
			_, err := access.Change(ctx, client, api.AddStandby, api.AddStandbyRequest{Cluster: name, From: req.From, Home: req.Home})
			return err
		},
		done: func(s api.Standby) (bool, error) {
			if s.Stage != standby.Following {
				return false, fleet.Refuse(fleet.Mismatch, "it has been removed or promoted meanwhile")
			}
			return s.CaughtUp && s.Problem == "" && s.Lag <= caughtUpWithin, nil
		},
		tell: func(w io.Writer, s api.Standby) {
			fmt.Fprintf(w, "%s follows its source, and has revision %d. The source knows of it.\n", s.Name, s.Revision)
		},
	}
	o.labelled = func(ctx context.Context, client *access.Client) ([]fleet.ClusterName, error) {
		return access.Read(ctx, client, api.FindSources, api.FindSourcesRequest{From: req.From, Labels: o.labels})
	}
	cmd := o.command(g, &cobra.Command{
		Use: "add CLUSTER... --from STORE-URL", Short: "Follow another fleet's cluster, and wait until the copy has caught up",
		Long: "Make a cluster in this fleet that follows the backups of one in another fleet. That fleet is told, by a note in its store.\n" +
			"From then on, a source that has been down reads this fleet's store before it serves again.",
		Example: "  requorum standby add shop --from 's3://eu-backups?region=eu-west-1'\n  requorum standby add -l tier=gold --from file:///mnt/eu-backups",
	})
	cmd.Flags().StringVar(&req.From, "from", "", "the `URL` of the source's backup store, as this fleet's operators reach it")
	cmd.Flags().StringVar(&req.Home, "store", "", "the `URL` by which the source's operators reach this fleet's store, if that is not the one that this fleet uses")
	_ = cmd.MarkFlagRequired("from")
	return cmd
}

func standbyPromoteCommand(g *globals) *cobra.Command {
	var req api.PromoteRequest
	o := &standbyOrder{
		give: func(ctx context.Context, client *access.Client, name fleet.ClusterName) error {
			one := req
			one.Cluster = name
			_, err := access.Change(ctx, client, api.PromoteStandby, one)
			return err
		},
		done: func(s api.Standby) (bool, error) {
			if s.Stage == standby.Removed || s.Stage == standby.Following {
				return false, fleet.Refuse(fleet.Mismatch, "it has been deleted, or the ledger has been rebuilt meanwhile")
			}
			return s.Stage == standby.Promoted, nil
		},
		tell: func(w io.Writer, s api.Standby) {
			fmt.Fprintf(w, "%s takes writes. It has every write of its source up to revision %d, and any later one may be lost.\n", s.Name, s.Guaranteed)
			if s.LeaseWait > 0 {
				fmt.Fprintf(w, "Every lease ends, with its keys. Leases, locks and leased puts are refused for %s from the promotion.\n", s.LeaseWait)
			}
		},
	}
	cmd := o.command(g, &cobra.Command{
		Use: "promote CLUSTER... --accept-data-loss --confirm-stopped --reason TEXT", Short: "Have a standby take the place of a source that is gone",
		Long: "Open a standby to clients. This is an override: it is on record, the revision jumps forward, and every lease ends.\n" +
			"It needs nothing from the source's region, and can't be taken back. A source that returns stays shut.",
		Example: "  requorum standby promote shop --accept-data-loss --confirm-stopped --reason 'eu is lost'",
	})
	cmd.Flags().StringVar(&req.Reason, "reason", "", "the `TEXT` that is kept with the override")
	cmd.Flags().BoolVar(&req.AcceptDataLoss, "accept-data-loss", false, "give up the writes that the standby lacks")
	cmd.Flags().BoolVar(&req.ConfirmedStopped, "confirm-stopped", false, "your word that the source is off, and not just paused or cut off, until this command returns")
	addRevokeFlag(cmd, &req.RevokeLeases)
	_ = cmd.MarkFlagRequired("reason")
	return cmd
}

func standbyRemoveCommand(g *globals) *cobra.Command {
	o := &standbyOrder{
		give: func(ctx context.Context, client *access.Client, name fleet.ClusterName) error {
			_, err := access.Change(ctx, client, api.RemoveStandby, name)
			return err
		},
		done: func(s api.Standby) (bool, error) { return s.Doing == standby.Rest, nil },
		tell: func(w io.Writer, s api.Standby) {
			fmt.Fprintf(w, "%s is no longer a standby, and its copy is being deleted. Its source hears of that from this fleet's store.\n", s.Name)
		},
	}
	return o.command(g, &cobra.Command{Use: "remove CLUSTER...", Short: "Stop following, delete the copy, and set the source free", Example: "  requorum standby remove shop"})
}

func standbyStatusCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "status", Short: "List this fleet's standbys, and its clusters that have one elsewhere", Example: "  requorum standby status", Args: cobra.NoArgs,
		RunE: g.asViewer(func(cmd *cobra.Command, client *access.Client, _ []string) error {
			all, err := access.Read(cmd.Context(), client, api.ListStandbys, rpc.None{})
			if err != nil {
				return err
			}
			all = slices.DeleteFunc(all, func(s api.Standby) bool { return s.Stage == standby.Removed && s.Problem == "" })
			return g.print(cmd, all, func(w io.Writer) { printStandbys(w, all) })
		}),
	}
}

func printStandbys(w io.Writer, all []api.Standby) {
	table := newColumns(w, "NAME", "ROLE", "STAGE", "REVISION", "LAG", "OTHER STORE", "NOW")
	for _, s := range all {
		role, revision, lag, now := "standby", fmt.Sprint(cmp.Or(s.Guaranteed, s.Revision)), "-", cmp.Or(s.Problem, string(s.Doing))
		switch {
		case s.IsSource && s.Stage == standby.Promoted:
			role, revision, now = "source", "-", "replaced, and shut for good"
		case s.IsSource && s.Shut:
			role, revision, now = "source", "-", "shut until it hears of its standby. "+s.Problem
		case s.IsSource:
			role, revision = "source", "-"
		case s.Stage == standby.Promoted:
			now = ""
		case s.CaughtUp:
			lag = rounded(s.Lag)
		}
		table.row(s.Name, role, s.Stage, revision, lag, s.Store, orDash(now))
	}
	table.flush()
}

func standbyExpectCommand(g *globals) *cobra.Command {
	var req api.ExpectStandbyRequest
	cmd := &cobra.Command{
		Use: "expect CLUSTER --id ID --store URL", Short: "In the source's fleet: tell it of a standby that may only read its store",
		Long:    "`standby add` prints this command if it can't leave its note in the source's store.",
		Example: "  requorum standby expect shop --id 4fh2kq7x --store 's3://us-backups?region=us-east-1'", Args: cobra.ExactArgs(1),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			req.Cluster = fleet.ClusterName(args[0])
			if _, err := access.Change(cmd.Context(), client, api.ExpectStandby, req); err != nil {
				return err
			}
			return g.print(cmd, req, func(w io.Writer) {
				fmt.Fprintf(w, "%s expects that standby. Repeat `standby add` in the other fleet, to wait until it has caught up.\n", req.Cluster)
			})
		}),
	}
	cmd.Flags().StringVar((*string)(&req.ID), "id", "", "the standby's `ID`")
	cmd.Flags().StringVar(&req.Home, "store", "", "the `URL` of the standby's backup store, as this fleet's operators reach it")
	_, _ = cmd.MarkFlagRequired("id"), cmd.MarkFlagRequired("store")
	return cmd
}

func standbyForgetCommand(g *globals) *cobra.Command {
	var confirmed bool
	cmd := &cobra.Command{
		Use: "forget CLUSTER... --confirm-stopped", Short: "In the source's fleet: serve without asking a standby whose region is lost",
		Example: "  requorum standby forget shop --confirm-stopped", Args: cobra.MinimumNArgs(1),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			if !confirmed {
				return fleet.Refuse(fleet.Unsealed, "if the standby has been promoted, both would take writes. Once you know that it has not, and never will be, add --confirm-stopped")
			}
			clusters, _ := new(standbyOrder).clusters(cmd.Context(), client, args) // names need no call
			names, refused := stepAll(cmd.Context(), client, giveByName(api.ForgetStandby), clusters)
			return errors.Join(refused, g.print(cmd, names, func(w io.Writer) {
				for _, name := range names {
					fmt.Fprintf(w, "%s no longer has a standby.\n", name)
				}
			}))
		}),
	}
	cmd.Flags().BoolVar(&confirmed, "confirm-stopped", false, "your word that the standby has not been promoted, and never will be")
	return cmd
}
