package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

func init() { register(backupsCommand, restoreCommand) }

// refTo names the cluster that has the name now, or with a UID one that was deleted.
func refTo(ctx context.Context, client *access.Client, name, uid string) (message.ClusterRef, error) {
	if uid != "" {
		return message.ClusterRef{Cluster: fleet.ClusterName(name), UID: fleet.ClusterUID(uid)}, nil
	}
	history, err := access.Read(ctx, client, api.GetHistory, fleet.ClusterName(name))
	return refOf(history.Record), err
}

// oneOrAll wants a cluster's name, unless --all is given.
func oneOrAll(all *bool) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if *all {
			return cobra.ExactArgs(0)(cmd, args)
		}
		return cobra.ExactArgs(1)(cmd, args)
	}
}

const uidHelp = "the `UID` of a deleted or lost cluster, as backups --all lists it"

type restorable struct {
	OldestRevision fleet.Revision `json:"oldestRevision"`
	NewestRevision fleet.Revision `json:"newestRevision"`
	OldestTime     time.Time      `json:"oldestTime,omitzero"`
	NewestTime     time.Time      `json:"newestTime,omitzero"`
	message.Restorable
}

func backupsCommand(g *globals) *cobra.Command {
	var uid string
	var all, verify bool
	cmd := &cobra.Command{
		Use: "backups (CLUSTER [--verify] | --all)", Short: "Show what can be restored of a cluster",
		Long:    "Show each unbroken stretch of a cluster's history that the store has. An override begins a new one.",
		Example: "  requorum backups billing\n  requorum backups billing --verify\n  requorum backups --all",
		Args:    oneOrAll(&all), ValidArgsFunction: g.completeClusters(),
		RunE: g.asViewer(func(cmd *cobra.Command, client *access.Client, args []string) error {
			switch {
			case all && verify, uid != "" && (all || verify):
				return fleet.Refuse(fleet.Invalid, "give only one of --all, --verify and --uid")
			case all:
				return g.showAllBackups(cmd, client)
			case verify:
				return g.asAdmin(g.verifyBackups)(cmd, args)
			}
			ref, err := refTo(cmd.Context(), client, args[0], uid)
			if err != nil {
				return err
			}
			stored, err := access.Await(cmd.Context(), client, api.ListEras, ref)
			if err != nil {
				return err
			}
			eras, r := stored.Eras, restorable{Restorable: stored}
			if n := len(eras); n > 0 {
				r = restorable{eras[0].From.Revision, eras[n-1].To.Revision, eras[0].From.Time, eras[n-1].To.Time, stored}
			}
			return g.print(cmd, r, func(w io.Writer) {
				if len(stored.Choices) > 0 {
					defer fmt.Fprintf(w, "The store has more than one %s. See: %s\n", args[0], g.command("backups --all"))
				}
				if stored.Missing != "" {
					defer fmt.Fprintf(w, "Its latest can't be restored: %s.\n", oneLine(stored.Missing))
				}
				if len(eras) == 0 {
					fmt.Fprintf(w, "The store has nothing of %s yet. Next: %s\n", args[0], g.command("backup %s", args[0]))
					return
				}
				table := newColumns(w, "FROM REVISION", "TO REVISION", "FROM", "TO")
				for _, s := range eras {
					table.row(s.From.Revision, s.To.Revision, s.From.Time.Format(time.RFC3339Nano), s.To.Time.Format(time.RFC3339Nano))
				}
				table.flush()
				for _, s := range eras {
					for _, span := range s.Untimed {
						fmt.Fprintf(w, "Writes between %s and %s were not timed: restore to those by revision.\n", span.From.Format(time.RFC3339Nano), span.To.Format(time.RFC3339Nano))
					}
				}
				if stored.Unread != "" {
					fmt.Fprintf(w, "The store may have more: %s\n", oneLine(stored.Unread))
				}
			})
		}),
	}
	cmd.Flags().BoolVar(&all, "all", false, "list every cluster in the store, also those of a fleet that is gone")
	cmd.Flags().BoolVar(&verify, "verify", false, "restore it in scratch space, and compare the result with the running cluster")
	cmd.Flags().StringVar(&uid, "uid", "", uidHelp)
	return cmd
}

func restoreCommand(g *globals) *cobra.Command {
	var req message.RestoreRequest
	var uid, at, authority string
	var accept, latest, all bool
	var wait time.Duration
	cmd := &cobra.Command{
		Use: "restore (CLUSTER | --all) (--to-revision N | --to-time T | --latest) (--as NEW | --accept-data-loss --reason TEXT)", Short: "Bring back a cluster's keys as they were",
		Long: "Make a new cluster with the keys as they were at a revision or a time, or take the cluster itself back. That is an\n" +
			"override: it is on record, the revision jumps forward, and every lease ends, with its keys.\n" +
			"With --revoke-leases 0s every lease and key stays. A gap or a bad checksum is refused.\n" +
			"With --all it restores, by priority, each cluster that a lost fleet left in the store. That needs --confirm-stopped: make sure first that the fleet is off for good.",
		Example: "  requorum restore billing --to-time 2027-01-06T09:30:00Z --as billing-before\n  requorum restore billing --to-revision 5120 --accept-data-loss --reason 'a mistaken delete'",
		Args:    oneOrAll(&all), ValidArgsFunction: g.completeClusters(),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) (err error) {
			if at != "" {
				if req.To.Time, err = time.Parse(time.RFC3339, at); err != nil {
					return fleet.Refuse(fleet.Invalid, "--to-time must be like 2027-01-06T09:30:00Z, with its zone, not %.60q", at)
				}
			}
			switch {
			case all && (!latest || at != "" || req.To.Revision != 0 || req.As != "" || uid != ""):
				return fleet.Refuse(fleet.Invalid, "--all needs --latest, and takes no --to-revision, --to-time, --as or --uid")
			case all && !accept:
				return fleet.Refuse(fleet.Mismatch, "the store lacks a lost fleet's last writes, so --all needs --accept-data-loss and --reason")
			case all:
				return g.restoreAll(cmd, client, req, authority, wait)
			case req.As != "" && authority != "":
				return fleet.Refuse(fleet.Invalid, "a certificate names its cluster, so --as takes no --authority")
			case req.As != "" && req.RevokeLeases != nil:
				return fleet.Refuse(fleet.Invalid, "--as revokes no lease, so it takes no --%s", revokeFlag)
			case at != "" && req.To.Revision != 0, latest == (at != "" || req.To.Revision != 0):
				return fleet.Refuse(fleet.Invalid, "give one of --to-revision, from 1, --to-time and --latest")
			case req.As != "" && accept && req.Reason == "":
				return fleet.Refuse(fleet.Invalid, "--as loses nothing, so it takes --accept-data-loss only with --reason, for a history that an override of a copy gave up")
			case req.As == "" && !accept:
				return fleet.Refuse(fleet.Mismatch, "restoring %s in place gives up its later writes, so it needs --accept-data-loss and --reason. --as NEW leaves it as it is", args[0])
			case !accept:
				req.Reason = "" // or the operator would take it for acceptance
			}
			ctx := cmd.Context()
			if req.ClusterRef, err = refTo(ctx, client, args[0], uid); err != nil {
				return err
			}
			if latest {
				err = aimAtLatest(ctx, client, &req, uid != "")
			} else if uid == "" {
				err = checkChosen(ctx, client, req.ClusterRef)
			}
			if err != nil {
				return err
			}
			if uid != "" && req.As == "" && req.ConfirmedStopped {
				if err := holdChosen(cmd, client, req.ClusterRef); err != nil {
					return err
				}
			}
			if err := succeedFleet(ctx, client, authority); err != nil {
				return err
			}
			made, err := access.Await(ctx, client, api.Restore, req)
			if err != nil {
				return g.try(err, "backups %s", args[0])
			}
			name := req.As
			if name == "" {
				name = req.Cluster
			}
			if err := awaitRestored(ctx, client, name, req.As != "", made, wait); err != nil {
				return advisedError{err, g.command("explain %s", name)}
			}
			if latest && req.As != "" {
				warnIfBlocked(cmd, client, req.ClusterRef)
			}
			// An inherited cluster has got a new UID, and had no volume to give up.
			if now, _ := refTo(ctx, client, args[0], ""); req.As == "" && wait > 0 && (now == req.ClusterRef || now.UID == "") {
				if _, err := access.Await(ctx, client, api.StoreGivenUp, req.ClusterRef); err != nil {
					fmt.Fprintf(cmd.ErrOrStderr(), "The last writes that were given up may not be in the store (%s). To export them: %s\n", oneLine(err.Error()), g.command("salvage %s", name))
				}
			}
			return g.print(cmd, map[string]any{"cluster": name, "revision": made.Revision}, func(w io.Writer) {
				if wait <= 0 {
					fmt.Fprintf(w, "The restore to revision %d is on record, and not yet done. Follow it with: %s\n", made.Revision, g.command("explain %s", name))
					return
				}
				fmt.Fprintf(w, "%s has the keys of %s as of revision %d. Reach it with: %s\n", name, req.Cluster, made.Revision, g.command("env %s", name))
				if req.As == "" {
					showRestoredLeases(ctx, w, client, name)
				}
			})
		}),
	}
	f := cmd.Flags()
	f.Int64Var((*int64)(&req.To.Revision), "to-revision", 0, "the revision to go back to")
	f.StringVar(&at, "to-time", "", "the `TIME` to go back to, in RFC 3339")
	f.BoolVar(&all, "all", false, "restore each cluster that the store has and the fleet lacks")
	f.StringVar(&authority, "authority", "", "the `DIR` of a lost fleet's authority, so that its clusters' clients keep their certificates")
	f.BoolVar(&latest, "latest", false, "go to the last write that the store shows, or refuse")
	f.StringVar((*string)(&req.As), "as", "", "the `NEW` cluster's name")
	f.BoolVar(&accept, "accept-data-loss", false, "restore in place, and give up every later write")
	f.StringVar(&req.Reason, "reason", "", "the `TEXT` that is kept with the override")
	f.BoolVar(&req.ConfirmedStopped, "confirm-stopped", false, "confirm that the members which can't be sealed are off")
	addRevokeFlag(cmd, &req.RevokeLeases)
	f.StringVar(&uid, "uid", "", uidHelp)
	f.DurationVar(&wait, "wait", 30*time.Minute, "how long to wait for the cluster to take writes; 0 does not wait")
	return cmd
}

// aimAtLatest refuses if the store may have more than it can show. chosen is set if the person has named the UID.
func aimAtLatest(ctx context.Context, client *access.Client, req *message.RestoreRequest, chosen bool) error {
	stored, err := access.Await(ctx, client, api.ListEras, req.ClusterRef)
	switch {
	case err != nil:
		return err
	case len(stored.Choices) > 0 && !chosen:
		return mustChoose(req.Cluster, stored.Choices)
	case stored.Unread != "":
		return fleet.Refuse(fleet.OutOfReach, "the store may have more of %s than it shows, so name a revision: %s", req.Cluster, oneLine(stored.Unread))
	case len(stored.Eras) == 0 && stored.Missing != "":
		return fleet.Refuse(fleet.Empty, "the store has nothing of %s that can be restored: %s", req.Cluster, oneLine(stored.Missing))
	case len(stored.Eras) == 0:
		return fleet.Refuse(fleet.Empty, "the store has nothing of %s that can be restored. If it is a lost fleet's, and an empty one will do, delete it and apply it again", req.Cluster)
	}
	req.To.Revision, req.Latest = stored.Eras[len(stored.Eras)-1].To.Revision, true
	return nil
}

// warnIfBlocked says that nobody knows a blocked cluster's last write.
func warnIfBlocked(cmd *cobra.Command, client *access.Client, ref message.ClusterRef) {
	history, _ := access.Read(cmd.Context(), client, api.GetHistory, ref.Cluster) // a deleted one has no record
	if c := history.Record; c.UID == ref.UID && c.Blocked != nil && !c.Inherited {
		fmt.Fprintf(cmd.ErrOrStderr(), "%s is blocked, so its volumes may have later writes than the store.\n", ref.Cluster)
	}
}

// checkChosen refuses to take an inherited cluster for one of several that it may stand for.
func checkChosen(ctx context.Context, client *access.Client, ref message.ClusterRef) error {
	if history, err := access.Read(ctx, client, api.GetHistory, ref.Cluster); !history.Record.Inherited {
		return err
	}
	stored, err := access.Await(ctx, client, api.ListEras, ref)
	if len(stored.Choices) > 0 {
		return mustChoose(ref.Cluster, stored.Choices)
	}
	return err
}

func mustChoose(name fleet.ClusterName, among []fleet.ClusterUID) error {
	return fleet.Refuse(fleet.Mismatch, "the store does not show which %s is the one to bring back, if any: it has %s. Compare them with `requorum backups --all`, and run "+
		"`requorum restore %s --uid UID --latest --accept-data-loss --confirm-stopped --reason TEXT`", name, firstFew(among, len(among)), name)
}

// showRestoredLeases says what a restore in place does to the tenant's leases, if its certificate can be read.
func showRestoredLeases(ctx context.Context, w io.Writer, client *access.Client, name fleet.ClusterName) {
	history, _ := access.Read(ctx, client, api.GetHistory, name) // the restore is done either way
	for _, c := range slices.Backward(history.Certificates) {
		if c.Override != nil {
			fmt.Fprintln(w, describeLeaseWait(*c.Override))
			return
		}
	}
}

// awaitRestored returns once a generation has opened that began at the snapshot.
func awaitRestored(ctx context.Context, client *access.Client, name fleet.ClusterName, isNew bool, snapshot fleet.Backup, limit time.Duration) error {
	// It asks ever less often, since hundreds may be waited for at once.
	for began := time.Now(); limit > 0; time.Sleep(min(importPoll+time.Since(began)/20, 3*time.Second)) {
		history, err := access.Read(ctx, client, api.GetHistory, name)
		if err != nil {
			return err
		}
		var done bool
		if isNew {
			done, err = openedOnSeed(history.Record, snapshot)
		} else {
			done, err = openedInPlace(history, snapshot)
		}
		if done || err != nil {
			return err
		}
		if time.Since(began) > limit {
			return fmt.Errorf("the restore is recorded, but %s did not take writes within %v; the operator goes on with it", name, limit)
		}
	}
	return nil
}

// openedOnSeed reports whether a new cluster has opened. It fails if the name has gone to one with other data.
func openedOnSeed(c fleet.Cluster, seed fleet.Backup) (bool, error) {
	if c.Spec.Seed == nil || c.Spec.Seed.SHA256 != seed.SHA256 {
		return false, fmt.Errorf("%s is no longer the cluster that was made from this data", c.Spec.Name)
	}
	return c.Opened != 0, nil
}

// openedInPlace reports whether a restore in place has opened. It fails once that can no longer happen.
func openedInPlace(h api.History, snapshot fleet.Backup) (bool, error) {
	r, chose := h.Record, func(o *fleet.Override) bool {
		return o != nil && o.Block.Backup != nil && o.Block.Backup.Key == snapshot.Key
	}
	i := slices.IndexFunc(h.Certificates, func(c fleet.Certificate) bool { return chose(c.Override) })
	if i < 0 {
		if !chose(r.Override) {
			return false, fmt.Errorf("the restore of %s was withdrawn before it was carried out", r.Spec.Name)
		}
		return false, nil
	}
	givenUp := h.Certificates[i].Case.Opened
	for _, c := range h.Certificates[i+1:] {
		if o := c.Override; o != nil && !chose(o) && c.Case.Opened == givenUp {
			return false, fmt.Errorf("the restore of %s to revision %d never took writes: %s replaced it with plan %s", r.Spec.Name, snapshot.Revision, o.By, o.Plan)
		}
	}
	return r.Opened > givenUp, nil
}
