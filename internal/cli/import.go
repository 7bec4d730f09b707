package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"requorum/internal/access"
	"requorum/internal/api"
	"requorum/internal/backup"
	"requorum/internal/fleet"
	"requorum/internal/rescue"
	"requorum/internal/rpc"
)

func init() { register(importCommand) }

const (
	// importedUID stands in the backup store for the UID of a cluster that does not exist yet.
	importedUID = "imported"
	importPoll  = 200 * time.Millisecond
)

// importer brings data into a fleet as the seed of a new cluster.
type importer struct {
	client    *access.Client
	spec      fleet.Spec
	backupURL string
}

func importCommand(g *globals) *cobra.Command {
	var im importer
	var wait time.Duration
	cmd := &cobra.Command{
		Use: "import NAME (DIR... | SNAPSHOT)", Short: "Create a cluster from stopped etcd data directories or a snapshot file",
		Long: "Create a cluster with the keys, revisions, leases, users and roles of an etcd 3.5 to 3.7 cluster.\n" +
			"Directories must pass inspect, and are sealed as by rescue, so that the old cluster can't take writes\n" +
			"beside the new one. The data goes through a file in TMPDIR and then the fleet's backup store.",
		Example: "  requorum import billing /mnt/etcd-0 /mnt/etcd-1 /mnt/etcd-2\n  requorum import shop snapshot.db --members 5",
		Args:    cobra.MinimumNArgs(2),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) (err error) {
			ctx, name, paths := cmd.Context(), fleet.ClusterName(args[0]), args[1:]
			im.client, im.spec.Name, im.spec.Seed = client, name, &fleet.Backup{}
			// A wrong name or size is refused before anything is read or copied.
			if _, err := client.Apply(ctx, api.ApplyRequest{Specs: []fleet.Spec{im.spec}, DryRun: true}); err != nil {
				return err
			}
			if info, statErr := os.Stat(paths[0]); len(paths) == 1 && statErr == nil && info.Mode().IsRegular() {
				err = im.fromSnapshot(ctx, paths[0])
			} else {
				err = im.fromDirs(ctx, paths, g.dir)
			}
			if err != nil {
				return err
			}
			if err := im.await(ctx, wait); err != nil {
				return advisedError{err, g.command("explain %s", name)}
			}
			return g.print(cmd, im.spec, func(w io.Writer) {
				fmt.Fprintf(w, "Imported %s at revision %d. Reach it with: %s\n", name, im.spec.Seed.Revision, g.command("env %s", name))
			})
		}),
	}
	f := cmd.Flags()
	f.IntVar(&im.spec.Members, "members", 3, "3 or 5")
	f.IntVar(&im.spec.Priority, "priority", 0, "higher recovers first")
	f.StringVar(&im.backupURL, "backup-url", "", "the fleet's backup store, if this host reaches it by another `URL` than the operators do")
	f.DurationVar(&wait, "wait", 30*time.Minute, "how long to wait for the cluster to take writes; 0 does not wait")
	return cmd
}

func (im *importer) fromSnapshot(ctx context.Context, path string) error {
	err := im.upload(ctx, path)
	if refusal, ok := errors.AsType[*fleet.Refusal](err); ok && refusal.Reason == fleet.Damaged {
		return fleet.Refuse(fleet.Invalid, "not a sound etcd snapshot: %s", refusal.Detail)
	} else if err != nil {
		return err
	}
	return im.create(ctx)
}

func (im *importer) fromDirs(ctx context.Context, dirs []string, fleetDir string) error {
	fleetDir, err := filepath.Abs(fleetDir)
	if err != nil {
		return err
	}
	successor := fmt.Sprintf("cluster %s of the fleet in %s", im.spec.Name, fleetDir)
	held, err := rescue.Hold(dirs, successor)
	if err != nil {
		return err
	}
	defer held.Release()
	scratch, err := os.MkdirTemp("", "requorum-import")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(scratch) }()
	snapshot := filepath.Join(scratch, "snapshot.db")
	if err := held.WriteSnapshot(snapshot); err != nil {
		return adviseBlocked(err, held.Report, dirs)
	}
	if err := im.upload(ctx, snapshot); err != nil {
		return err
	}
	if err := held.Seal(successor, ""); err != nil {
		return err
	}
	// After any error but a refusal the cluster may exist, so the seals stay.
	if err = im.create(ctx); fleet.ReasonOf(err) != "" {
		return errors.Join(err, held.UndoSeal())
	}
	return err
}

func (im *importer) upload(ctx context.Context, snapshot string) (err error) {
	if im.backupURL == "" {
		if im.backupURL, err = access.Read(ctx, im.client, api.GetBackupURL, rpc.None{}); err != nil {
			return err
		}
	}
	store, err := backup.Open(ctx, im.backupURL)
	if err != nil {
		return err
	}
	*im.spec.Seed, err = store.Put(ctx, backup.Cluster{Name: im.spec.Name, UID: importedUID}, snapshot, 0)
	return errors.Join(err, store.Close())
}

func (im *importer) create(ctx context.Context) error {
	_, err := im.client.Apply(ctx, api.ApplyRequest{Specs: []fleet.Spec{im.spec}})
	return err
}

// await returns once the cluster's first generation has opened.
func (im *importer) await(ctx context.Context, limit time.Duration) error {
	for end := time.Now().Add(limit); limit > 0; time.Sleep(importPoll) {
		history, err := access.Read(ctx, im.client, api.GetHistory, im.spec.Name)
		if err != nil || history.Record.Opened != 0 {
			return err
		}
		if time.Now().After(end) {
			return fmt.Errorf("%s is recorded, but did not take writes within %v; the operator goes on with it", im.spec.Name, limit)
		}
	}
	return nil
}
