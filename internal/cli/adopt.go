package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/node/pace"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/fleetfile"
	"requorum/internal/wire/rpc"
)

func init() { register(adoptCommand) }

const adoptPoll, ordersAtOnce, usualMembers = 100 * time.Millisecond, 8, 3

func adoptCommand(g *globals) *cobra.Command {
	cmd := &cobra.Command{
		Use: "adopt", Short: "Move a running etcd cluster into the fleet, with a pause of under a second",
		Long: "Move a running etcd 3.5 to 3.7 into the fleet, with its revisions, leases and users.\n" +
			"The operators do the work, and go on with it if a command is interrupted.",
		Example: "  requorum adopt start shop --from http://10.0.0.1:2379\n  requorum adopt cutover shop",
	}
	cmd.AddCommand(adoptStartCommand(g), adoptCutoverCommand(g), adoptAbortCommand(g), adoptStatusCommand(g), adoptExportCommand(g))
	return cmd
}

// adoptOrder is one kind of order about adoptions, for one cluster or for those of a file.
type adoptOrder struct {
	// single has the flags of a cluster that is named as an argument.
	single fleetfile.Adoption
	give   adoptStep
	// done reports whether the order has been carried out, or why it never will be.
	done func(api.Adoption) (bool, error)
	// check, if set, says what part of an order was left undone.
	check adoptStep
	tell  func(io.Writer, api.Adoption)
	file  string
	wait  time.Duration
}

func (o *adoptOrder) command(g *globals, cmd *cobra.Command) *cobra.Command {
	cmd.Args = cobra.MaximumNArgs(1)
	cmd.Flags().StringVarP(&o.file, "file", "f", "", "a `FILE` that lists many clusters")
	cmd.Flags().DurationVar(&o.wait, "wait", 6*time.Hour, "how long to wait for the operators; 0 only gives the order")
	cmd.RunE = g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
		clusters, err := o.clusters(args)
		if err != nil {
			return err
		}
		names, refused := stepAll(cmd.Context(), client, o.give, clusters)
		done, failed := o.await(cmd, client, names)
		if o.check != nil {
			_, undone := stepAll(cmd.Context(), client, o.check, slices.DeleteFunc(clusters, func(c fleetfile.Adoption) bool {
				return !slices.ContainsFunc(done, func(a api.Adoption) bool { return a.Name == c.Spec.Name })
			}))
			refused = errors.Join(refused, undone)
		}
		if len(done) > 0 {
			err = g.print(cmd, done, func(w io.Writer) {
				if o.wait == 0 {
					printAdoptions(w, done)
					return
				}
				for _, a := range done {
					o.tell(w, a)
				}
			})
		}
		if failed != nil {
			return advisedError{errors.Join(refused, failed, err), g.command("adopt status")}
		}
		return errors.Join(refused, err)
	})
	return cmd
}

func (o *adoptOrder) clusters(args []string) ([]fleetfile.Adoption, error) {
	if (len(args) == 0) == (o.file == "") {
		return nil, fleet.Refuse(fleet.Invalid, "name one cluster, or give a file with -f")
	} else if o.file == "" {
		o.single.Spec.Name = fleet.ClusterName(args[0])
		return []fleetfile.Adoption{o.single}, nil
	}
	text, err := fleetfile.ReadFile(o.file)
	if err != nil {
		return nil, err
	}
	return fleetfile.ParseAdoptions(o.file, text)
}

type adoptStep func(context.Context, *access.Client, fleetfile.Adoption) error

// stepAll returns the clusters for which a step succeeded. One that is refused holds up no other.
func stepAll(ctx context.Context, client *access.Client, step adoptStep, clusters []fleetfile.Adoption) (names []fleet.ClusterName, failures error) {
	var mu sync.Mutex
	var orders errgroup.Group
	orders.SetLimit(ordersAtOnce)
	for _, c := range clusters {
		orders.Go(func() error {
			err := step(ctx, client, c)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				names = append(names, c.Spec.Name)
			} else {
				failures = errors.Join(failures, fmt.Errorf("%.80s: %w", c.Spec.Name, err))
			}
			return nil
		})
	}
	_ = orders.Wait() // none fails
	return names, failures
}

// await outlasts the operators, since their work does.
func (o *adoptOrder) await(cmd *cobra.Command, client *access.Client, names []fleet.ClusterName) (done []api.Adoption, failures error) {
	ctx, shown := cmd.Context(), map[fleet.ClusterName]adoption.Action{}
	for end := time.Now().Add(o.wait); len(names) > 0; {
		all, err := access.Read(ctx, client, api.ListAdoptions, names)
		if fleet.ReasonOf(err) != "" {
			return done, errors.Join(failures, err)
		}
		for _, a := range all {
			switch finished, err := o.done(a); {
			case err != nil:
				failures = errors.Join(failures, fmt.Errorf("%s: %w", a.Name, err))
			case finished || o.wait == 0:
				done = append(done, a)
			default:
				if a.Doing != shown[a.Name] && a.Doing != adoption.Follow && onTerminal(cmd.ErrOrStderr()) {
					fmt.Fprintf(cmd.ErrOrStderr(), "%s: %s\n", a.Name, a.Doing)
				}
				shown[a.Name] = a.Doing
				continue
			}
			names = slices.DeleteFunc(names, func(name fleet.ClusterName) bool { return name == a.Name })
		}
		if len(names) > 0 && (time.Now().After(end) || !pace.Sleep(ctx, adoptPoll+time.Duration(len(names))*time.Millisecond)) {
			return done, errors.Join(failures, fmt.Errorf("the operators go on with %s: see `requorum adopt status`", firstFew(names, 5)))
		}
	}
	return done, failures
}

func giveByName(m rpc.Method[fleet.ClusterName, rpc.None]) adoptStep {
	return func(ctx context.Context, client *access.Client, a fleetfile.Adoption) error {
		_, err := access.Change(ctx, client, m, a.Spec.Name)
		return err
	}
}

// givenUp is a refusal for safety, whatever the cause was.
func givenUp(a api.Adoption) error {
	if a.Stage != adoption.Aborted {
		return nil
	}
	return fleet.Refuse(fleet.Mismatch, "the adoption was given up, and the old cluster serves as before: %s", a.Cause.Detail)
}

func adoptStartCommand(g *globals) *cobra.Command {
	var quota string
	o := &adoptOrder{
		done: func(a api.Adoption) (bool, error) {
			return a.Stage != adoption.Copying && !a.Stage.GivenUp(), givenUp(a)
		},
		tell: func(w io.Writer, a api.Adoption) {
			if a.Stage != adoption.Following {
				fmt.Fprintf(w, "%s has been cut over already.\n", a.Name)
				return
			}
			fmt.Fprintf(w, "%s follows etcd %s at %s, and passes its clients' calls there.\nMove the clients to: %s\nThen: %s\n",
				a.Name, a.Version, a.From[0], g.command("env %s", a.Name), g.command("adopt cutover %s", a.Name))
		},
	}
	specOf := func(a fleetfile.Adoption) (fleet.Spec, error) {
		if quota != "" {
			size, err := humanize.ParseBytes(quota)
			if err != nil || size == 0 || size > 128<<30 {
				return a.Spec, fleet.Refuse(fleet.Invalid, "--quota must be a size such as 32GiB, up to 128GiB, not %q", quota)
			}
			a.Spec.Tuning.QuotaBytes = int64(size)
		}
		return a.Spec, nil
	}
	o.give = func(ctx context.Context, client *access.Client, a fleetfile.Adoption) error {
		spec, err := specOf(a)
		if err != nil {
			return err
		}
		source, err := readSource(a.Source, filepath.Dir(o.file))
		if err != nil {
			return err
		}
		return startAdoption(ctx, client, api.AdoptRequest{Spec: spec, Source: source})
	}
	cmd := o.command(g, &cobra.Command{
		Use: "start (CLUSTER --from URL[,URL] | -f FILE)", Short: "Copy a running etcd, and follow its writes",
		Long: "Create a cluster that follows a running etcd, and return once it has caught up. It takes no write of its own\n" +
			"until the cutover, and passes its clients' calls to the old cluster. Stop whatever manages that one's members first.",
		Example: "  requorum adopt start shop --from http://10.0.0.1:2379\n" +
			"  requorum adopt start shop --from https://10.0.0.1:2379 --cacert ca.crt --cert root.crt --key root.key \\\n    --peer-cert ca.crt --peer-key ca.key\n" +
			"  requorum adopt start -f old-clusters.yaml",
	})
	f, s := cmd.Flags(), &o.single.Source
	o.check = func(ctx context.Context, client *access.Client, a fleetfile.Adoption) error {
		asked, _ := specOf(a) // give has passed it
		if asked.Members == usualMembers && !f.Changed("members") {
			asked.Members = 0
		}
		if hasSettings(fleet.Spec{Name: asked.Name}, asked) { // none is given
			return nil
		}
		record, err := access.Read(ctx, client, api.GetRecord, asked.Name)
		if fleet.ReasonOf(err) == fleet.NotFound { // the copy has yet to be made
			return nil
		} else if err != nil {
			return err
		}
		if hasSettings(record.Spec, asked) {
			return nil
		}
		return fleet.Refuse(fleet.Mismatch, "its adoption goes on with other settings than these, since a repeat changes only addresses and credentials. "+
			"Change the settings with `%s`", g.command("apply -f FILE"))
	}
	f.StringSliceVar(&s.Endpoints, "from", nil, "the old cluster's client `URL`s")
	f.StringVar(&s.Client.CA, "cacert", "", "the `FILE` of the authority that signed its servers' certificates")
	f.StringVar(&s.Client.Cert, "cert", "", "the `FILE` of a client certificate")
	f.StringVar(&s.Client.Key, "key", "", "the `FILE` of its key")
	f.StringVar(&s.Peer.CA, "peer-cacert", "", "the `FILE` of the peers' authority (default --cacert)")
	f.StringVar(&s.Peer.Cert, "peer-cert", "", "the `FILE` of a peer certificate for every operator's IP address, or of that authority itself (default --cert)")
	f.StringVar(&s.Peer.Key, "peer-key", "", "the `FILE` of its key (default --key)")
	f.StringVar(&s.User, "user", "", "the `NAME` of a user with root's rights, if auth is on and --cert is not one's")
	f.StringVar(&s.Password, "password-file", "", "the `FILE` that has that user's password")
	f.StringSliceVar(&s.Logins, "logins", nil, "`FILE`s for clients that log in by certificate, each with a certificate and its key: a user's, or the clients' authority's")
	f.IntVar(&o.single.Spec.Members, "members", usualMembers, "3 or 5")
	f.IntVar(&o.single.Spec.Priority, "priority", 0, "higher is copied and recovered first")
	f.StringVar(&quota, "quota", "", "the `SIZE` that the database may grow to (default 16GiB)")
	f.DurationVar(&o.single.Spec.Tuning.Compaction, "compaction", 0, "how long history is kept after the cutover (default: until the tenant compacts it)")
	for _, name := range []string{"from", "cacert", "cert", "key", "peer-cacert", "peer-cert", "peer-key", "user", "password-file", "logins", "members", "priority", "quota", "compaction"} {
		cmd.MarkFlagsMutuallyExclusive("file", name)
	}
	return cmd
}

// startAdoption refuses a start that comes after the cutover. An etcd that has been restored at the old address
// and is down looks like the one that the cutover stopped, so success would say that its data was copied.
func startAdoption(ctx context.Context, client *access.Client, req api.AdoptRequest) error {
	adoptionNow := func() (api.Adoption, error) {
		all, err := access.Read(ctx, client, api.ListAdoptions, []fleet.ClusterName{req.Spec.Name})
		if fleet.ReasonOf(err) == fleet.NotFound {
			err = nil
		}
		return append(all, api.Adoption{})[0], err
	}
	was, err := adoptionNow()
	if err != nil {
		return err
	} else if _, err := access.Change(ctx, client, api.StartAdoption, req); err != nil || !was.Stage.Decided() {
		return err
	}
	now, err := adoptionNow()
	if err != nil || now.UID != was.UID { // that cluster was deleted, and this is a new adoption
		return err
	}
	return fleet.Refuse(fleet.Mismatch, "it was %s, so this has copied nothing. If an etcd has been restored at %s since, adopt that under a new name",
		describeCutover(now), req.Source.Endpoints[0])
}

// hasSettings reports whether a spec has every setting that is given in another. A layout is only for the first members.
func hasSettings(spec, given fleet.Spec) bool {
	given.Layout, given.Members = nil, cmp.Or(given.Members, spec.Members)
	before, _ := json.Marshal(spec) // a spec always encodes, and leaves out what is not given
	changes, _ := json.Marshal(given)
	var changed fleet.Spec
	_, _ = json.Unmarshal(before, &changed), json.Unmarshal(changes, &changed)
	after, _ := json.Marshal(changed)
	return bytes.Equal(before, after)
}

// readSource replaces a source's paths, which may be relative to dir, with their contents.
func readSource(s adoption.Source, dir string) (adoption.Source, error) {
	paths := []*string{&s.Client.CA, &s.Client.Cert, &s.Client.Key, &s.Peer.CA, &s.Peer.Cert, &s.Peer.Key, &s.Password}
	for i := range s.Logins {
		paths = append(paths, &s.Logins[i])
	}
	for _, path := range paths {
		if *path == "" {
			continue
		} else if !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
		text, err := os.ReadFile(*path)
		if err != nil {
			return s, fleet.Refuse(fleet.Invalid, "%v", err)
		}
		*path = string(text)
	}
	s.Password = strings.TrimRight(s.Password, "\r\n")
	return s, nil
}

func adoptCutoverCommand(g *globals) *cobra.Command {
	var stopped bool
	o := &adoptOrder{
		give: func(ctx context.Context, client *access.Client, a fleetfile.Adoption) error {
			if stopped {
				return giveByName(api.ConfirmOldStopped)(ctx, client, a)
			}
			return giveByName(api.CutOver)(ctx, client, a)
		},
		done: func(a api.Adoption) (bool, error) {
			if a.Stage.Undecided() && a.Cause != nil {
				return false, fleet.Refuse(a.Cause.Reason, "the cutover was put off, and the old cluster serves as before: %s", a.Cause.Detail)
			}
			if a.Stage == adoption.Opening && !a.Stranded && len(a.Unstopped) > 0 {
				return false, fleet.Refuse(fleet.Unsealed, "NEITHER CLUSTER TAKES WRITES, since the old members at %s have not been seen to stop. "+
					"The new cluster opens by itself once an operator reaches them. Or make sure that they are off, and run `%s`",
					strings.Join(a.Unstopped, ", "), g.command("adopt cutover %s --confirm-stopped", a.Name))
			}
			return a.Stage == adoption.Adopted, givenUp(a)
		},
		tell: func(w io.Writer, a api.Adoption) {
			fmt.Fprintf(w, "%s takes writes: %s.\nStop any old member that still runs, and never force a new cluster from them.\n", a.Name, describeCutover(a))
			if a.Stranded {
				fmt.Fprintln(w, "Some old members have not been seen to stop. The operators go on trying for a day.")
			}
		},
	}
	cmd := o.command(g, &cobra.Command{
		Use: "cutover (CLUSTER | -f FILE)", Short: "Stop the old cluster's writes, and open the new one",
		Long: "Compare the two clusters, take the old one's quorum away for good, compare them again, and open the new one.\n" +
			"If they differ it exits 3, and the old cluster serves on. It also exits 3 if an old member is not seen to stop,\n" +
			"and the new cluster then stays shut until that member is reached, or you confirm that it is off.",
		Example: "  requorum adopt cutover shop",
	})
	cmd.Flags().BoolVar(&stopped, "confirm-stopped", false, "you know that the old members for which the cutover waits are off, and not just cut off or paused")
	return cmd
}

func describeCutover(a api.Adoption) string {
	if a.Revision == 0 {
		return "cut over before the ledger was rebuilt"
	} else if a.PauseSeconds == 0 {
		return fmt.Sprintf("cut over at revision %d", a.Revision)
	}
	return fmt.Sprintf("cut over at revision %d, with a pause of %.2f s", a.Revision, a.PauseSeconds)
}

func adoptAbortCommand(g *globals) *cobra.Command {
	o := &adoptOrder{
		give: giveByName(api.AbortAdoption),
		done: func(a api.Adoption) (bool, error) {
			if a.Stage == adoption.Adopted {
				return false, fleet.Refuse(fleet.Mismatch, "it was %s, and may have writes that the old cluster lacks", describeCutover(a))
			}
			return a.Stage == adoption.Aborted && (a.Operator == "" || a.Relaying), nil
		},
		tell: func(w io.Writer, a api.Adoption) {
			if a.Stranded {
				fmt.Fprintf(w, "The old cluster at %s does not answer. If it lists a learner whose name begins with %s, remove that.\n", a.From[0], adoption.SeatPrefix)
			} else {
				fmt.Fprintf(w, "The old cluster at %s is as it was.\n", a.From[0])
			}
			if a.Relaying {
				fmt.Fprintf(w, "Clients reach it through %s, which is deleted 10 minutes after the last has moved back.\n", a.Name)
			}
		},
	}
	return o.command(g, &cobra.Command{
		Use: "abort (CLUSTER | -f FILE)", Short: "Leave the old cluster as it was",
		Long:    "Remove the fleet's seats from the old cluster, and delete the copy. It exits 3 once the new cluster has opened.",
		Example: "  requorum adopt abort shop",
	})
}

func adoptStatusCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "status [CLUSTER...]", Short: "Show each adoption's stage and lag", Example: "  requorum adopt status",
		// A viewer may run it too, and is shown less.
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			var names []fleet.ClusterName
			for _, name := range args {
				names = append(names, fleet.ClusterName(name))
			}
			all, err := access.Read(cmd.Context(), client, api.ListAdoptions, names)
			if err != nil {
				return err
			}
			return g.print(cmd, all, func(w io.Writer) { printAdoptions(w, all) })
		}),
	}
}

func printAdoptions(w io.Writer, all []api.Adoption) {
	if len(all) == 0 {
		fmt.Fprintln(w, "No cluster has been adopted.")
		return
	}
	table := newColumns(w, "CLUSTER", "STAGE", "LAG", "FROM", "ETCD", "NOW")
	for _, a := range all {
		now := []string{string(a.Doing), a.Problem}
		if a.Cause != nil {
			now = append(now, a.Cause.Detail)
		} else if a.Stage == adoption.Adopted {
			now = append(now, describeCutover(a))
		}
		table.row(a.Name, a.Stage, a.Lag, a.From[0], a.Version, cmp.Or(strings.Join(slices.DeleteFunc(now, func(s string) bool { return s == "" }), ": "), "-"))
	}
	table.flush()
}
