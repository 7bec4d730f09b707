package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/control/ledger/restate"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// deletedPrefix has a key for each cluster that was deleted, for good. Its value is the highest
// revision that the cluster is known to have reached.
const deletedPrefix = "deleted/"

func deletedOf(name fleet.ClusterName) string { return deletedPrefix + string(name) + "/" }

// partialPrefix has a key for each of those whose deletion left some copies, until a person erases its backups.
const partialPrefix = "partial/"

func partialKey(name fleet.ClusterName, uid fleet.ClusterUID) string {
	return partialPrefix + string(name) + "/" + string(uid)
}

// untoldPrefix has the last record of each deleted cluster, until the backup store has that.
const untoldPrefix = "untold/"

func untoldKey(c fleet.Cluster) string {
	return untoldPrefix + string(c.Spec.Name) + "/" + string(c.UID)
}

// noteDeleted returns the writes that go with the removal of a record.
func (s *Store) noteDeleted(ctx context.Context, r Record) ([]*pb.RequestOp, error) {
	c := r.Cluster
	floors, err := s.Floors(ctx, c.UID)
	if err != nil {
		return nil, err
	}
	highest := c.LeastReached()
	if highest != 0 {
		for _, floor := range floors {
			highest = max(highest, floor.Revision)
		}
	}
	value, err := encode(highest, "")
	writes := []*pb.RequestOp{putOp(deletedOf(c.Spec.Name)+string(c.UID), value), deleteOp(oneKey(inferredOf(c.Spec.Name) + string(c.UID)))}
	if c.Partial != nil {
		writes = append(writes, putOp(partialKey(c.Spec.Name, c.UID), value))
	}
	if err == nil && c.Deleting && c.KnowsUID() {
		value, err = encode(s.CopyOf(r), "")
		writes = append(writes, putOp(untoldKey(c), value))
	}
	return writes, err
}

// TellMachinesOfDeletion has those that hold the ledger's floor remember a deletion. It fails unless two do, which a rebuild needs.
func (s *Store) TellMachinesOfDeletion(ctx context.Context, c fleet.Cluster) error {
	return tellMachines(ctx, s, api.NoteDeletion, c.Spec.Name, fleet.DeletedCluster{Name: c.Spec.Name, UID: c.UID})
}

// TellMachinesOfDeletionOrder is that for one which has only begun.
func (s *Store) TellMachinesOfDeletionOrder(ctx context.Context, r Record) error {
	order := fleet.DeletionOrder{DeletedCluster: fleet.DeletedCluster{Name: r.Spec.Name, UID: r.UID}, Version: int64(r.Version)}
	return tellMachines(ctx, s, api.NoteDeletionOrder, r.Spec.Name, order)
}

func tellMachines[Note any](ctx context.Context, s *Store, tell rpc.Method[Note, rpc.None], name fleet.ClusterName, note Note) error {
	p, _, err := get[places](ctx, s, placesKey)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.holderTimeout)
	defer cancel()
	var told atomic.Int64
	var calls sync.WaitGroup
	for id, agent := range p.Agents {
		calls.Go(func() {
			if _, err := tell.Call(ctx, rpc.To(s.surveyor.Agents, string(id)), agent, note); err == nil {
				told.Add(1)
			}
		})
	}
	calls.Wait()
	if int(told.Load()) < min(restate.Witnesses, len(p.Agents)) {
		return fmt.Errorf("the deletion of %s waits for the backup store or %d machines to take note of it", name, restate.Witnesses)
	}
	return nil
}

// recallDeletions returns the writes that put back the deletions which only machines remember, and adds them to deleted.
func recallDeletions(survey restate.Survey, deleted map[fleet.ClusterName][]fleet.ClusterUID) (writes []*pb.RequestOp, err error) {
	add := func(key string, data any) {
		value, failed := encode(data, "")
		writes, err = append(writes, putOp(key, value)), errors.Join(err, failed)
	}
	for _, d := range survey.Deletions {
		if slices.Contains(deleted[d.Name], d.UID) {
			continue
		}
		deleted[d.Name] = append(deleted[d.Name], d.UID)
		add(deletedOf(d.Name)+string(d.UID), fleet.Revision(0))
		for _, stored := range survey.Clusters[d.Name].Stored {
			if stored.UID == d.UID && stored.Copy != nil && !stored.Copy.Record.Deleting {
				last := *stored.Copy
				last.Record.Deleting = true
				add(untoldKey(last.Record), last)
			}
		}
	}
	return writes, err
}

// UntoldDeletions returns the last records that the backup store may lack.
func (s *Store) UntoldDeletions(ctx context.Context) ([]fleet.RecordCopy, error) {
	return list[fleet.RecordCopy](ctx, s, untoldPrefix)
}

// NoteTold takes a deleted cluster off that list.
func (s *Store) NoteTold(ctx context.Context, c fleet.Cluster) error {
	_, _, err := s.write(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{deleteOp(oneKey(untoldKey(c)))}})
	return err
}

// FormerRevision returns the highest revision known of the deleted clusters of a name, or zero if none opened.
func (s *Store) FormerRevision(ctx context.Context, name fleet.ClusterName) (highest fleet.Revision, _ error) {
	revisions, err := list[fleet.Revision](ctx, s, deletedOf(name))
	for _, revision := range revisions {
		highest = max(highest, revision)
	}
	return highest, err
}

// WasDeleted reports whether the ledger has a person's order to destroy a cluster's data. That a cluster is on no record is no such order.
func (s *Store) WasDeleted(ctx context.Context, name fleet.ClusterName, uid fleet.ClusterUID) (bool, error) {
	if r, exists := s.Peek(name); exists && (r.UID == uid || r.MayOwn(uid)) {
		return !r.MayOwn(uid), nil
	}
	kvs, err := s.read(ctx, oneKey(deletedOf(name)+string(uid)))
	return len(kvs) > 0, err
}

// MayDestroyStrays reports whether a cluster WasDeleted by an order that covers any copy which turns up, read or not.
func (s *Store) MayDestroyStrays(ctx context.Context, name fleet.ClusterName, uid fleet.ClusterUID) (bool, error) {
	if r, exists := s.Peek(name); exists && r.UID == uid {
		return r.Deleting && r.Partial == nil, nil
	}
	if deleted, err := s.WasDeleted(ctx, name, uid); !deleted || err != nil {
		return false, err
	}
	partial, err := s.read(ctx, oneKey(partialKey(name, uid)))
	return len(partial) == 0 && err == nil, err
}

// GiveUpStrays extends a partial deletion to the copies that it left. It changes nothing for any other.
func (s *Store) GiveUpStrays(ctx context.Context, name fleet.ClusterName, uid fleet.ClusterUID) error {
	_, _, err := s.write(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{deleteOp(oneKey(partialKey(name, uid)))}})
	return err
}

// FindDeleted returns the cluster that a log is of, if its record is gone and MayDestroyStrays holds for it.
func (s *Store) FindDeleted(ctx context.Context, log fleet.LogOwner) (fleet.ClusterUID, error) {
	kvs, err := s.read(ctx, under(deletedPrefix))
	if err != nil {
		return "", err
	}
	for _, kv := range kvs {
		parts := strings.Split(string(kv.Key), "/")
		name, uid := fleet.ClusterName(parts[len(parts)-2]), fleet.ClusterUID(parts[len(parts)-1])
		if !log.IsOf(uid, fleet.ShortReach) {
			continue
		}
		if deleted, err := s.MayDestroyStrays(ctx, name, uid); !deleted || err != nil {
			return "", err
		}
		return uid, nil
	}
	return "", nil
}
