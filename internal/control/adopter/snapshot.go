package adopter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/adoption"
	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/etcddir"
)

// stallAfter ends a download that has brought nothing for so long.
const stallAfter = 30 * time.Second

// mostBatchBytes is what one call to a member can carry.
const mostBatchBytes = 23 << 19

// download saves and checks a snapshot of the old leader's database. It reaches at least as far as where the tap began.
func (t *attempt) download(ctx context.Context, r adoption.Record, old adoption.Membership, path string) (*etcddir.Copy, error) {
	leader, err := t.old.leader(ctx, old.Real)
	if err == nil {
		leader, err = leader.barrier(ctx)
	}
	if err != nil {
		return nil, err
	}
	if err := t.checkSpace(r.Spec, leader.DbSize); err != nil {
		return nil, err // another adoption's snapshot may soon make way
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(stallAfter, cancel)
	defer stalled.Stop()
	stream, err := leader.client.SnapshotWithVersion(ctx)
	if err != nil {
		return nil, err
	}
	defer stream.Snapshot.Close()
	f, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	for out := durable.NewTrickle(f, diskshare.Awaited); err == nil; stalled.Reset(stallAfter) {
		_, err = io.CopyN(out, stream.Snapshot, 1<<20)
	}
	if closing := f.Close(); !errors.Is(err, io.EOF) || closing != nil {
		return nil, fmt.Errorf("saving the old cluster's snapshot: %w", cmp.Or(closing, err))
	}
	snapshot, err := etcddir.OpenSnapshot(path, false)
	if err == nil && len(snapshot.Alarms) > 0 {
		err = fleet.Refuse(fleet.Mismatch, "the old cluster has raised an alarm")
	}
	return snapshot, fatalIfRefused(err)
}

func fatalIfRefused(err error) error {
	if refusal, refused := errors.AsType[*fleet.Refusal](err); refused {
		return fatal{refusal}
	}
	return err
}

// makeCopy creates the new cluster from a snapshot, as an import does.
func (t *attempt) makeCopy(ctx context.Context, r adoption.Record, old adoption.Membership) error {
	switch found, err := t.Store.Get(ctx, t.name); {
	case err == nil && found.UID == r.UID:
		return t.note(ctx, func(r *adoption.Record) { r.Made = true })
	case err == nil && found.Deleting:
		return errors.New("an earlier cluster of that name is still being deleted")
	case err == nil:
		return fatal{fleet.Refuse(fleet.Mismatch, "another cluster named %s has been created", t.name)}
	case fleet.ReasonOf(err) != fleet.NotFound:
		return err
	}
	saved, seed := filepath.Join(t.dir, "old.db"), filepath.Join(t.dir, "seed.db")
	defer os.Remove(saved)
	defer os.Remove(seed)
	snapshot, err := t.download(ctx, r, old, saved)
	if err == nil {
		err = snapshot.MakeFollower(seed, r.UID)
	}
	if err != nil {
		return err
	}
	stored, err := t.Backups.Put(ctx, backup.Cluster{Name: t.name, UID: backup.Imported}, seed, 0)
	if err != nil {
		return err
	}
	r.Spec.Seed = &stored
	err = t.confirm(ctx)
	if err == nil {
		err = t.CreateAdoptee(ctx, r.UID, r.Spec)
	}
	if fleet.ReasonOf(err) == "" {
		return err
	}
	_ = t.Backups.Delete(ctx, stored) // or it only takes up room
	if errors.Is(err, errSuperseded) || t.cluster(t.name).UID == r.UID {
		return err
	}
	return fatalIfRefused(err)
}

// fillGap brings the copy up to a new snapshot, where the old leader no longer has the entries in between.
func (t *attempt) fillGap(ctx context.Context, r adoption.Record, old adoption.Membership) error {
	defer t.tap.wake()
	path := filepath.Join(t.dir, "old.db")
	defer os.Remove(path)
	snapshot, err := t.download(ctx, r, old, path)
	if err != nil {
		return err
	}
	state, err := t.send(ctx, nil)
	if err != nil || state.Copy == nil || state.Copy.At.Index > snapshot.Disk.Applied.Index {
		return cmp.Or(err, errWaiting)
	}
	b, partly := batch{last: state.Copy.Link}, adoption.Mark{At: fleet.Position{Index: state.Copy.At.Index}}
	flush := func() error {
		if b.bytes > mostBatchBytes {
			return fleet.Refuse(fleet.Diverged, "the copy fell behind the old cluster's log, and one revision since then is too large to send it")
		}
		_, err := t.sendWhole(ctx, b)
		b = batch{last: b.last}
		return err
	}
	err = etcddb.ChangesSince(path, etcddb.Since{Revision: state.Revision, Users: state.Users, Leases: state.Leases}, func(r *pb.InternalRaftRequest) error {
		if err := b.add(r, partly); err != nil || b.bytes < batchBytes && len(b.requests) < batchEntries {
			return err
		}
		return flush()
	})
	if fleet.ReasonOf(err) == fleet.Diverged {
		return fatalIfRefused(err)
	} else if err != nil {
		return err
	}
	return errors.Join(b.add(nil, adoption.Mark{At: snapshot.Disk.Applied}), flush())
}
