package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"requorum/internal/cli/rescue"
	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func init() { register(importCommand) }

const (
	importPoll = 200 * time.Millisecond
)

// importer brings data into a fleet as the seed of a new cluster.
type importer struct {
	client    *access.Client
	spec      fleet.Spec
	backupURL string
	// scratch is a directory for the snapshot on its way to the store.
	scratch    string
	unverified bool
	// report has the alarms that were dropped, and what was sealed.
	report rescue.Report
}

// imported is the new cluster's spec, and what became of the old cluster.
type imported struct {
	fleet.Spec
	Alarms    []rescue.Alarm `json:"alarms,omitempty"`
	Sealed    []string       `json:"sealed,omitempty"`
	NotSealed []string       `json:"notSealed,omitempty"`
}

func importCommand(g *globals) *cobra.Command {
	var im importer
	var wait time.Duration
	var wals walFlag
	var quota string
	cmd := &cobra.Command{
		Use: "import NAME (DIR... | SNAPSHOT)", Short: "Create a cluster from stopped etcd data directories or a snapshot file",
		Long: "Create a cluster with the keys, revisions, leases, users and roles of an etcd 3.5 to 3.7 cluster.\n" +
			"Directories must pass inspect, and are sealed as by rescue, so that the old cluster can't take writes\n" +
			"beside the new one. A snapshot may be compressed. The data goes through a file in TMPDIR and then the fleet's backup store.",
		Example: "  requorum import billing /mnt/etcd-0 /mnt/etcd-1 /mnt/etcd-2\n  requorum import shop snapshot.db --members 5",
		Args:    cobra.MinimumNArgs(2),
		RunE: g.asAdmin(func(cmd *cobra.Command, client *access.Client, args []string) (err error) {
			ctx, name, paths := cmd.Context(), fleet.ClusterName(args[0]), args[1:]
			im.client, im.spec.Name, im.spec.Seed = client, name, &fleet.Backup{}
			if quota != "" {
				size, err := humanize.ParseBytes(quota)
				if im.spec.Tuning.QuotaBytes = int64(size); err != nil || size == 0 || size > 128<<30 {
					return fleet.Refuse(fleet.Invalid, "--quota must be a size such as 32GiB, up to 128GiB, not %q", quota)
				}
			}
			in, err := wals.input(paths)
			if err != nil {
				return err
			}
			// A wrong name or size is refused before anything is read or copied.
			if _, err := client.Apply(ctx, api.ApplyRequest{Specs: []fleet.Spec{im.spec}, DryRun: true}); err != nil {
				return err
			}
			if im.scratch, err = os.MkdirTemp("", "requorum-import"); err != nil {
				return err
			}
			switch alone := len(paths) == 1 && len(wals) == 0; {
			case alone && isPipe(paths[0]):
				err = im.fromPipe(ctx, paths[0])
			case alone && rescue.IsSnapshot(paths[0]):
				err = im.fromSnapshot(ctx, paths[0])
			default:
				err = im.fromDirs(ctx, in, g.dir)
			}
			_ = os.RemoveAll(im.scratch)
			if err != nil {
				return err
			}
			if err := im.await(ctx, wait); err != nil {
				return advisedError{err, g.command("explain %s", name)}
			}
			return g.print(cmd, imported{im.spec, im.report.Alarms, im.report.Sealed, im.report.NotSealed}, func(w io.Writer) {
				fmt.Fprintf(w, "Imported %s at revision %d. Reach it with: %s\n", name, im.spec.Seed.Revision, g.command("env %s", name))
				printAlarms(w, im.report.Alarms)
				printSeals(w, im.report)
				if im.report.Verdict == "" {
					fmt.Fprintln(w, "Writes that the old cluster took after this snapshot are not here. Stop it, if it still runs.")
				}
			})
		}),
	}
	wals.bind(cmd)
	f := cmd.Flags()
	f.StringVar(&quota, "quota", "", "the `SIZE` that the database may grow to (default 16GiB)")
	f.BoolVar(&im.unverified, "unverified", false, "take a bare db file, or a snapshot with a CORRUPT alarm")
	f.IntVar(&im.spec.Members, "members", 3, "3 or 5")
	f.IntVar(&im.spec.Priority, "priority", 0, "higher recovers first")
	f.StringVar(&im.backupURL, "backup-url", "", "the fleet's backup store, if this host reaches it by another `URL` than the operators do")
	f.DurationVar(&wait, "wait", 30*time.Minute, "how long to wait for the cluster to take writes; 0 does not wait")
	return cmd
}

func isPipe(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode()&os.ModeNamedPipe != 0
}

// fromPipe saves a snapshot first, since it is read several times.
func (im *importer) fromPipe(ctx context.Context, path string) error {
	pipe, err := os.Open(path)
	if err != nil {
		return err
	}
	defer pipe.Close()
	defer context.AfterFunc(ctx, func() { _ = pipe.Close() })()
	saved, err := os.Create(filepath.Join(im.scratch, "piped"))
	if err != nil {
		return err
	}
	_, err = io.Copy(saved, pipe)
	if err := errors.Join(err, saved.Close()); err != nil {
		return err
	}
	return im.fromSnapshot(ctx, saved.Name())
}

func (im *importer) fromSnapshot(ctx context.Context, path string) error {
	if backup.IsEncrypted(path) {
		store, err := im.openStore(ctx)
		if err != nil {
			return err
		}
		plain := filepath.Join(im.scratch, "decrypted.db")
		if err := errors.Join(store.Decrypt(ctx, path, plain), store.Close()); err != nil {
			return err
		}
		path = plain
	}
	snapshot, alarms, err := rescue.PrepareSnapshot(path, im.scratch, im.unverified)
	if im.report.Alarms = alarms; err != nil {
		return err
	}
	if err := im.upload(ctx, snapshot); err != nil {
		return err
	}
	return im.create(ctx)
}

func (im *importer) fromDirs(ctx context.Context, in rescue.Input, fleetDir string) error {
	fleetDir, err := filepath.Abs(fleetDir)
	if err != nil {
		return err
	}
	successor := rescue.Successor{Name: fmt.Sprintf("cluster %s of the fleet in %s", im.spec.Name, fleetDir), Attempt: string(im.client.Fleet())}
	held, err := rescue.Hold(in, successor)
	if err != nil {
		return err
	}
	defer held.Release()
	snapshot := filepath.Join(im.scratch, "snapshot.db")
	if err := held.WriteSnapshot(snapshot); err != nil {
		return adviseBlocked(err, held.Report, rescue.Request{Input: in})
	}
	if err := im.upload(ctx, snapshot); err != nil {
		return err
	}
	if err := held.Seal(""); err != nil {
		im.discard(ctx)
		return err
	}
	im.report = held.Report
	// After any error but a refusal the cluster may exist, so the seals stay.
	if err = im.create(ctx); fleet.ReasonOf(err) != "" {
		return errors.Join(err, held.UndoSeal())
	} else if err != nil {
		return err
	}
	if err := held.Finish(); err != nil {
		return fmt.Errorf("%s is created, but the seals could not be made to say so: %w", im.spec.Name, err)
	}
	return nil
}

func (im *importer) upload(ctx context.Context, snapshot string) (err error) {
	info, err := os.Stat(snapshot)
	if err != nil {
		return err
	}
	// Over its quota, the cluster would open and refuse every write.
	if quota := cmp.Or(im.spec.Tuning.QuotaBytes, fleet.DefaultQuotaBytes); info.Size() >= quota {
		return fleet.Refuse(fleet.Invalid, "the database has %s, and the quota is %s: give a larger --quota", humanize.IBytes(uint64(info.Size())), humanize.IBytes(uint64(quota)))
	}
	store, err := im.openStore(ctx)
	if err != nil {
		return err
	}
	*im.spec.Seed, err = store.Put(ctx, backup.Cluster{Name: im.spec.Name, UID: backup.Imported}, snapshot, 0)
	return errors.Join(err, store.Close())
}

func (im *importer) openStore(ctx context.Context) (*backup.Store, error) {
	fleets, err := access.Read(ctx, im.client, api.GetBackupURL, rpc.None{})
	if err != nil {
		return nil, err
	}
	location := cmp.Or(im.backupURL, fleets)
	if backup.Encrypts(fleets) && !backup.Encrypts(location) {
		return nil, fleet.Refuse(fleet.Invalid, "the fleet's backups are encrypted, so --backup-url must be a URL with key=FILE")
	}
	return backup.Open(ctx, location)
}

func (im *importer) create(ctx context.Context) error {
	_, err := im.client.Apply(ctx, api.ApplyRequest{Specs: []fleet.Spec{im.spec}})
	if fleet.ReasonOf(err) != "" {
		im.discard(ctx)
	}
	return err
}

// discard deletes an upload that no cluster will begin from. If that fails, `backups --all` lists it.
func (im *importer) discard(ctx context.Context) {
	history, err := access.Read(ctx, im.client, api.GetHistory, im.spec.Name)
	if err != nil && fleet.ReasonOf(err) != fleet.NotFound || backup.NamesSeed(history.Record, im.spec.Seed.Key) {
		return
	}
	if store, err := im.openStore(ctx); err == nil {
		defer store.Close()
		_ = store.Delete(ctx, *im.spec.Seed)
	}
}

// await returns once the cluster's first generation has opened.
func (im *importer) await(ctx context.Context, limit time.Duration) error {
	for end := time.Now().Add(limit); limit > 0; time.Sleep(importPoll) {
		history, err := access.Read(ctx, im.client, api.GetHistory, im.spec.Name)
		if err != nil {
			return err
		}
		if done, err := openedOnSeed(history.Record, *im.spec.Seed); done || err != nil {
			return err
		}
		if time.Now().After(end) {
			return fmt.Errorf("%s is recorded, but did not take writes within %v; the operator goes on with it", im.spec.Name, limit)
		}
	}
	return nil
}
