package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/restoring"
)

// reconstruct checks all that a restore rests on before any cluster is touched. Its result is an
// ordinary snapshot, so the rest is an import or an override.
func (a *agent) reconstruct(ctx context.Context, req message.ReconstructRequest) (fleet.Backup, error) {
	made, err := a.reconstructHere(ctx, req)
	if failed, ok := errors.AsType[*fs.PathError](err); ok && strings.HasPrefix(failed.Path, a.spoolPath()) {
		return made, fleet.Refuse(fleet.NotPlaced, "the disk of %s failed the restore: %v", a.machine, err) // so another machine is asked
	}
	return made, err
}

func (a *agent) reconstructHere(ctx context.Context, req message.ReconstructRequest) (none fleet.Backup, _ error) {
	store, err := a.archiveStore()
	if err != nil {
		return none, err
	}
	cluster, least := backup.Cluster{Name: req.Cluster, UID: req.UID}, req.To.Revision
	if req.Through != (fleet.Position{}) {
		req.To = fleet.Moment{}
	}
	chain, err := chainFor(ctx, store, cluster, req, nil)
	if err != nil {
		return none, err
	}
	scratch, release, err := a.takeSpool()
	if err != nil {
		return none, err
	}
	defer release()
	result, err := replayChain(ctx, store, cluster, chain, req.To, scratch)
	for unread := []string{}; errors.Is(err, backup.ErrUnreadable); {
		unread = append(unread, chain.Base.Key)
		var noOther error
		if chain, noOther = chainFor(ctx, store, cluster, req, unread); noOther != nil || os.RemoveAll(scratch) != nil {
			break
		}
		result, err = replayChain(ctx, store, cluster, chain, req.To, scratch)
	}
	if err == nil {
		err = checkRestoredCopy(req, result)
	}
	if err != nil {
		return none, err
	}
	made, err := store.Put(ctx, backup.Cluster{Name: req.As, UID: backup.Imported}, result, 0)
	if err == nil && (made.Revision < least || req.To.Revision != 0 && made.Revision != least) {
		return none, errors.Join(fmt.Errorf("the archive led to revision %d, and not to %d", made.Revision, least), store.Delete(ctx, made))
	}
	if err == nil && req.BeginsHere {
		a.keepRestored(made, result)
	}
	return made, err
}

// chainFor returns the shortest chain for a request, among those whose base has not failed to be read.
func chainFor(ctx context.Context, store *backup.Store, c backup.Cluster, req message.ReconstructRequest, unread []string) (backup.Chain, error) {
	if req.Through == (fleet.Position{}) && len(unread) == 0 {
		return store.ChainTo(ctx, c, req.Began, req.To)
	}
	history, err := store.History(ctx, c, req.Began)
	if err != nil && !errors.Is(err, backup.ErrSomeUnread) {
		return backup.Chain{}, err
	}
	history = slices.DeleteFunc(history, func(chain backup.Chain) bool { return slices.Contains(unread, chain.Base.Key) })
	if req.Through == (fleet.Position{}) {
		return history.To(req.To)
	}
	return history.Through(req.Through)
}

// replayChain makes a snapshot of a moment, or of the chain's end, in a new directory. It returns the file's path.
func replayChain(ctx context.Context, store *backup.Store, cluster backup.Cluster, chain backup.Chain, to fleet.Moment, scratch string) (string, error) {
	result := filepath.Join(scratch, "result.db")
	replay, err := restoring.Begin(ctx, store, cluster, chain.Base, scratch)
	if err != nil {
		return "", err
	}
	defer replay.Close()
	if err := addSegments(ctx, store, cluster, chain, to, chain.End().Index, replay); err != nil {
		return "", err
	}
	return result, replay.Finish(result, to.Revision, chain.Newest)
}

// fetchOrigin downloads all that a source takes from the store into a scratch directory, for its target.
func (a *agent) fetchOrigin(ctx context.Context, id fleet.Identity, scratch string, t *etcddir.Target) error {
	if err := errors.Join(os.RemoveAll(scratch), os.Mkdir(scratch, 0o700)); err != nil {
		return err
	}
	base := *t.Origin.Backup
	if base.Key != "" {
		t.Snapshot, t.Spend = filepath.Join(scratch, "base.db"), true
	}
	if base.Key != "" && !a.takeRestored(base, t.Snapshot) {
		ended := a.activities.fetching(id.Volume, t.Snapshot, base.Bytes)
		err := a.fetchBackup(ctx, base, t.Snapshot)
		if ended(); err != nil {
			return err
		}
	}
	cluster := backup.Cluster{Name: id.Volume.Cluster(), UID: id.UID}
	if !t.Origin.FromArchive() && !cluster.Holds(base) {
		return nil
	}
	store, err := a.archiveStore()
	if err != nil {
		return err
	} else if !t.Origin.FromArchive() {
		return store.CheckRivals(ctx, cluster, backup.Chain{Base: base})
	}
	chain, err := store.ChainFrom(ctx, cluster, base)
	if err != nil {
		return err
	}
	if t.Replay, err = etcddir.NewReplay(id.UID, t.Snapshot, scratch); err != nil {
		return err
	}
	return addSegments(ctx, store, cluster, chain, fleet.Moment{}, t.Origin.Archived.Index, t.Replay)
}

// addSegments gives a replay the chain's entries up to a moment, if that is set, and no further than last.
func addSegments(ctx context.Context, store *backup.Store, c backup.Cluster, chain backup.Chain, to fleet.Moment, last fleet.Index, replay *etcddir.Replay) error {
	var known backup.Mark
	if chain.Base.Key != "" {
		known = backup.Mark{Index: chain.Base.Applied.Index, At: chain.Base.At}
	}
	err := restoring.AddSegments(ctx, store, c, chain, func(g backup.Segment, contents backup.Contents) (_ fleet.Index, err error) {
		if to.Time.IsZero() {
			return last, nil
		}
		known, err = cutAt(to.Time, g, contents, known)
		return min(known.Index, last), err
	}, replay)
	if err != nil {
		return err
	}
	if !to.Time.IsZero() && known.At.IsZero() {
		return fleet.Refuse(fleet.Empty, "the store has nothing of %s from that early", c.Name)
	}
	return nil
}
