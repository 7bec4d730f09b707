package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func init() { register(backupCommand, deleteCommand, eraseCommand) }

func backupCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "backup CLUSTER", Short: "Back a cluster up now",
		Long:    "Return when the backup store holds every write that was acknowledged before this command began.",
		Example: "  requorum backup billing",
		Args:    cobra.ExactArgs(1), ValidArgsFunction: g.completeClusters(),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			history, err := access.Read(cmd.Context(), client, api.GetHistory, fleet.ClusterName(args[0]))
			if err != nil {
				return err
			}
			taken, err := access.Await(cmd.Context(), client, api.BackUp, api.BackUpRequest{ClusterRef: refOf(history.Record)})
			if err != nil {
				return g.try(err, "explain %s", args[0])
			}
			return g.print(cmd, taken, func(w io.Writer) {
				fmt.Fprintf(w, "Backed %s up at revision %d, as %s\n", args[0], taken.Revision, taken.Key)
			})
		}),
	}
}

func refOf(c fleet.Cluster) message.ClusterRef {
	return message.ClusterRef{Cluster: c.Spec.Name, UID: c.UID}
}

// deletion is what delete did, and what it leaves in the backup store.
type deletion struct {
	message.ClusterRef
	// LastBackup is nil if none was taken, and NoLastBackup then says why.
	LastBackup   *fleet.Backup  `json:"lastBackup,omitempty"`
	NoLastBackup string         `json:"noLastBackup,omitempty"`
	Backups      []fleet.Backup `json:"backups"`
	// Eras are what can be restored from those and from its archived log.
	Eras []fleet.Era `json:"eras"`
	// Encrypted is set if the store has a key.
	Encrypted bool `json:"encrypted,omitempty"`
	// Unlisted is why Backups is not known.
	Unlisted string `json:"unlisted,omitempty"`
	// Spared are the volumes and mirrors that could not be read, and so are not destroyed.
	Spared []fleet.Copy `json:"spared,omitempty"`
	// Erase has the commands that remove what is left.
	Erase []string `json:"erase"`
	// Resume has the commands that end the pauses for which the deletion waits.
	Resume []string `json:"resume,omitempty"`

	// reached is the cluster's revision when it had the keys of the first of Backups.
	reached fleet.Revision
	// storesLastWrites is set if this order has the deletion wait for that.
	storesLastWrites bool
	// inherited is set if the record only stood for another fleet's cluster.
	inherited bool
	// values says whether they are encrypted, if that is known.
	values string
}

func deleteCommand(g *globals) *cobra.Command {
	var destroy, noBackup, stopped bool
	cmd := &cobra.Command{
		Use: "delete CLUSTER --destroy-data", Short: "Delete a cluster and its volumes",
		Long: "Take a last backup, stop the cluster's members, store their last writes, and destroy its volumes and its records. A cluster\n" +
			"that is blocked has no last backup, and needs --no-backup if the store may lack its last writes. Its backups and its\n" +
			"archived log stay in the store until `requorum erase`.",
		Example: "  requorum delete shop-12 --destroy-data",
		Args:    cobra.ExactArgs(1), ValidArgsFunction: g.completeClusters(),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			ctx, name := cmd.Context(), fleet.ClusterName(args[0])
			history, err := access.Read(ctx, client, api.GetHistory, name)
			if err != nil {
				return err
			}
			record := history.Record
			if !destroy {
				own := slices.DeleteFunc(record.Members, func(m fleet.Member) bool { return record.IsNamesakes(m.Volume) })
				refusal := fleet.Refuse(fleet.Mismatch, "deleting %s destroys its %s for good, so it needs --destroy-data", name, counted(len(own), "volume"))
				return g.try(refusal, "delete %s --destroy-data", name)
			}
			d := deletion{ClusterRef: refOf(record)}
			if d.NoLastBackup, err = whyNoLastBackup(ctx, client, record, noBackup); err != nil {
				return err
			}
			if d.NoLastBackup == "" {
				taken, err := access.Await(ctx, client, api.BackUp, api.BackUpRequest{ClusterRef: d.ClusterRef, KeepAll: true})
				if err != nil {
					return advisedError{fmt.Errorf("%s was not deleted, since its last backup failed: %w", name, err), g.command("delete %s --destroy-data --no-backup", name)}
				}
				d.LastBackup = &taken
			}
			order := api.DeleteRequest{Cluster: name, UID: record.UID, ConfirmedStopped: stopped, NoLastWrites: noBackup}
			d.storesLastWrites = d.LastBackup != nil || !noBackup && record.MayHaveOwedLastWrites()
			if d.LastBackup == nil && !noBackup {
				_, err = access.Change(ctx, client, api.DeleteUnbacked, order)
			} else {
				err = client.Delete(ctx, order, d.LastBackup != nil, func() error { return nil })
			}
			if err != nil {
				return g.try(err, "explain %s", name)
			}
			if stopped {
				now, _ := access.Read(ctx, client, api.GetRecord, name) // the deletion stands, whether or not they can be named
				d.Spared = slices.DeleteFunc(record.Copies(), func(c fleet.Copy) bool { return !now.Partial.Leaves(c) })
			}
			g.findLeftovers(ctx, client, history, &d)
			d.Resume = g.resumeCommands(ctx, client, name, record.Pause)
			return g.print(cmd, d, func(w io.Writer) { g.showDeletion(w, d) })
		}),
	}
	cmd.Flags().BoolVar(&destroy, "destroy-data", false, "confirm that the cluster's data is to be destroyed")
	cmd.Flags().BoolVar(&noBackup, "no-backup", false, "take no last backup, as when the store is down")
	cmd.Flags().BoolVar(&stopped, "confirm-stopped", false, "you know that the members which can't be reached are off, and not just paused")
	return cmd
}

// whyNoLastBackup is empty for a cluster that must have one.
func whyNoLastBackup(ctx context.Context, client *access.Client, c fleet.Cluster, declined bool) (string, error) {
	if declined {
		return "--no-backup was given", nil
	} else if c.Hold == nil || c.Deleting || c.Opened == 0 {
		return c.WhyNoLastBackup(false), nil
	}
	look, err := client.Assess(ctx, c.Spec.Name)
	return c.WhyNoLastBackup(look.Summary.State != message.Blocked), err
}

// findLeftovers can't fail: the deletion is on record by now.
func (g *globals) findLeftovers(ctx context.Context, client *access.Client, h api.History, d *deletion) {
	c := h.Record
	d.Backups, d.Eras, d.Erase = []fleet.Backup{}, []fleet.Era{}, []string{}
	if d.inherited = c.Inherited; d.inherited {
		return
	}
	for _, uid := range []fleet.ClusterUID{c.UID, backup.Imported} {
		found, err := access.Read(ctx, client, api.ListBackups, message.ClusterRef{Cluster: c.Spec.Name, UID: uid})
		if err != nil {
			d.Unlisted = err.Error()
		}
		// The clusters of a name share the folder of imports.
		d.Backups = append(d.Backups, slices.DeleteFunc(found, func(b fleet.Backup) bool { return uid == backup.Imported && !names(h, b) })...)
	}
	// A cluster that has opened may archive its log until its members stop.
	if len(d.Backups) > 0 || c.Opened != 0 || d.Unlisted != "" {
		d.Erase = append(d.Erase, g.command("erase %s --uid %s --destroy-data", c.Spec.Name, c.UID))
	}
	d.putFreshestFirst(h)
	listing, cancel := context.WithTimeout(ctx, api.AdminTimeout)
	defer cancel()
	if stored, err := access.Await(listing, client, api.ListEras, d.ClusterRef); err != nil {
		d.Unlisted = err.Error()
	} else {
		d.Eras = append(d.Eras, stored.Eras...)
	}
	if c.History != 0 { // it may have been restored from a lost fleet's, which has the same tenant's values
		earlier, err := access.Read(ctx, client, api.ListPredecessors, d.ClusterRef)
		if err != nil {
			d.Unlisted = err.Error()
		}
		for _, uid := range earlier {
			d.Erase = append(d.Erase, g.command("erase %s --uid %s --destroy-data", c.Spec.Name, uid))
		}
	}
	if encrypted, err := access.Read(ctx, client, api.IsStoreEncrypted, rpc.None{}); err == nil {
		d.Encrypted, d.values = encrypted, map[bool]string{true: ", with its values encrypted", false: ", with its values unencrypted"}[encrypted]
	}
}

// names reports whether a cluster was, or was about to be, imported or restored from a snapshot.
func names(h api.History, b fleet.Backup) bool {
	return backup.NamesSeed(h.Record, b.Key) ||
		slices.ContainsFunc(h.Certificates, func(c fleet.Certificate) bool { return c.Origin.Backup != nil && c.Origin.Backup.Key == b.Key })
}

// putFreshestFirst is for a cluster that has had no backup since a restore in place. Its own hold what that gave up.
func (d *deletion) putFreshestFirst(h api.History) {
	if len(d.Backups) == 0 {
		return
	}
	d.reached = d.Backups[0].Revision
	var own *fleet.Backup
	if (backup.Cluster{Name: d.Cluster, UID: d.UID}).Holds(d.Backups[0]) {
		own = &d.Backups[0]
	}
	imports := slices.DeleteFunc(slices.Clone(d.Backups), backup.Cluster{Name: d.Cluster, UID: d.UID}.Holds)
	if freshest := evidence.Fallback(h.Record, h.Certificates, own, imports); freshest != nil && freshest != own {
		i := slices.IndexFunc(d.Backups, func(b fleet.Backup) bool { return b.Key == freshest.Key })
		d.Backups, d.reached = slices.Concat(d.Backups[i:i+1], d.Backups[:i], d.Backups[i+1:]), freshest.Revision
	}
}

func (g *globals) showDeletion(w io.Writer, d deletion) {
	fmt.Fprintf(w, "Deleting %s. It is done when it has left: %s\n", d.Cluster, g.command("list"))
	for _, command := range d.Resume {
		fmt.Fprintf(w, "It is paused, so it goes on serving and is destroyed only when that ends: %s\n", command)
	}
	if d.LastBackup != nil {
		fmt.Fprintf(w, "Took a last backup, at revision %d.\n", d.LastBackup.Revision)
	} else {
		fmt.Fprintf(w, "NO LAST BACKUP was taken: %s.\n", d.NoLastBackup)
	}
	if len(d.Spared) > 0 {
		fmt.Fprintf(w, "These could not be read, and may have writes that the store lacks, so they are not destroyed: %v\n", d.Spared)
	}
	switch {
	case d.inherited:
		fmt.Fprintln(w, "What the store has under that name is another fleet's, and is left alone.")
	case d.Unlisted != "":
		fmt.Fprintf(w, "Its backups stay in the store, which could not be listed: %s\n", oneLine(d.Unlisted))
	case len(d.Erase) == 0:
		fmt.Fprintln(w, "It leaves no backup.")
	case len(d.Backups) == 0:
		fmt.Fprintf(w, "It leaves no snapshot, but what was archived of its log stays in the store%s.\n", d.values)
	default:
		fmt.Fprintf(w, "It leaves %s in the store%s. The freshest is of revision %d, at %s:\n  %s\n",
			counted(len(d.Backups), "backup"), d.values, d.Backups[0].Revision, timestamp(d.Backups[0].At), oneLine(d.Backups[0].Key))
		fmt.Fprintf(w, "To undo the deletion, fetch that file and: %s\n", g.command("import %s FILE", d.Cluster))
	}
	if d.storesLastWrites {
		unless := ""
		if d.LastBackup == nil {
			unless = ", unless the store shows that an earlier deletion has finished"
		}
		fmt.Fprintf(w, "Any later write is stored too%s. To get back all of them, once it has left: %s\n", unless, g.command("restore %s --uid %s --latest --as NEW", d.Cluster, d.UID))
	} else if n := len(d.Eras); n > 0 && d.Eras[n-1].To.Revision > d.reached {
		fmt.Fprintf(w, "To get back all that is archived: %s\n", g.command("restore %s --uid %s --to-revision %d --as NEW", d.Cluster, d.UID, d.Eras[n-1].To.Revision))
	}
	for _, command := range d.Erase {
		fmt.Fprintf(w, "To erase what is left: %s\n", command)
	}
}

func eraseCommand(g *globals) *cobra.Command {
	var destroy, stopped bool
	var uid string
	cmd := &cobra.Command{
		Use: "erase CLUSTER --uid UID --destroy-data", Short: "Remove a deleted cluster's backups",
		Long: "Remove everything under CLUSTER/UID/ in the backup store, and the snapshots that it began from. `requorum delete` prints the UID.\n" +
			"It refuses the backups of a cluster that may still run, in whichever fleet. This can't be undone.",
		Example: "  requorum erase shop-12 --uid 5vkq3n6d2xw7 --destroy-data",
		Args:    cobra.ExactArgs(1), ValidArgsFunction: cobra.NoFileCompletions,
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) error {
			ref := message.ClusterRef{Cluster: fleet.ClusterName(args[0]), UID: fleet.ClusterUID(uid)}
			if !destroy {
				return fleet.Refuse(fleet.Mismatch, "erasing destroys the last copies of the cluster's data, so it needs --destroy-data")
			}
			objects, err := access.Await(cmd.Context(), client, api.Erase, api.EraseRequest{ClusterRef: ref, ConfirmedStopped: stopped})
			if err != nil {
				return err
			}
			return g.print(cmd, map[string]any{"cluster": ref.Cluster, "uid": ref.UID, "objects": objects}, func(w io.Writer) {
				fmt.Fprintf(w, "Erased %s under %s/%s/.\n", counted(objects, "object"), ref.Cluster, ref.UID)
			})
		}),
	}
	cmd.Flags().StringVar(&uid, "uid", "", "the deleted cluster's `UID`, which is its folder in the store")
	cmd.Flags().BoolVar(&destroy, "destroy-data", false, "confirm that the backups are to be destroyed")
	cmd.Flags().BoolVar(&stopped, "confirm-stopped", false, "you know that the cluster is off for good, though the store does not show its deletion")
	_ = cmd.MarkFlagRequired("uid")
	return cmd
}
