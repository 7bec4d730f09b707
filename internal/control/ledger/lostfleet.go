package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"requorum/internal/control/ledger/restate"
	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/wire/pki"
)

// What lets a lost fleet's clients keep their certificates is in no record, where it would stop the operators of release 0.1.
const (
	lostPrefix = "lost/"
	// lostFleetKey has the last whose authority was given to a restore.
	lostFleetKey = "lost/fleet"
	// predecessorPrefix and a cluster's UID have the UID that it had there.
	predecessorPrefix = "lost/predecessor/"
)

// predecessorsAtOnce gets through thousands of clusters in seconds.
const predecessorsAtOnce = 32

type acceptedFleet struct {
	fleet.LostFleet
	Ticket fleet.Ticket `json:"ticket"`
}

// AcceptLostFleet keeps one, unless a later order has named another. Its revocations must be in the settings by then.
func (s *Store) AcceptLostFleet(ctx context.Context, ticket fleet.Ticket, lost fleet.LostFleet) error {
	return update(ctx, s, lostFleetKey, func(last *acceptedFleet) {
		if last.Ticket <= ticket {
			*last = acceptedFleet{lost, ticket}
		}
	})
}

// NotePredecessor says whose clients a cluster that is about to be restored takes over, if a lost fleet has been accepted.
func (s *Store) NotePredecessor(ctx context.Context, of backup.Cluster, was fleet.ClusterUID) error {
	if _, version, err := get[acceptedFleet](ctx, s, lostFleetKey); version == 0 {
		return err
	} else if err := s.surveyor.Backups.NoteAccepted(ctx, of, was); err != nil {
		return err
	}
	return update(ctx, s, predecessorPrefix+string(of.UID), func(uid *fleet.ClusterUID) { *uid = was })
}

// Predecessor returns nothing for a cluster that accepts no other's clients. It needs no quorum, and is as fresh as a cached record.
func (s *Store) Predecessor(of fleet.ClusterUID) (*fleet.LostFleet, fleet.ClusterUID, error) {
	s.cache.mu.RLock()
	noted, last := s.cache.lost[predecessorPrefix+string(of)], s.cache.lost[lostFleetKey]
	s.cache.mu.RUnlock()
	if noted == nil || last == nil {
		return nil, "", nil
	}
	was, err := valueOf[fleet.ClusterUID](noted)
	accepted, failed := valueOf[acceptedFleet](last)
	return &accepted.LostFleet, was, cmp.Or(err, failed)
}

// noteLost needs c.mu.
func (c *cache) noteLost(events []*mvccpb.Event) {
	for _, event := range events {
		switch {
		case !bytes.HasPrefix(event.Kv.Key, []byte(lostPrefix)):
		case event.Type == mvccpb.Event_DELETE:
			delete(c.lost, string(event.Kv.Key))
		case c.lost == nil:
			c.lost = map[string]*mvccpb.KeyValue{string(event.Kv.Key): event.Kv}
		default:
			c.lost[string(event.Kv.Key)] = event.Kv
		}
	}
}

// RevokedOf returns a lost fleet's ID, and the clients that it had revoked.
func RevokedOf(ctx context.Context, own *pki.Authority, store *backup.Store, lost fleet.LostFleet) (fleet.ID, []string, error) {
	id, err := own.Succeeds(lost)
	if err != nil {
		return "", nil, fleet.Refuse(fleet.Invalid, "the lost fleet's authority does not vouch for this one's: %v", err)
	}
	if listed, err := store.ListsRevoked(ctx, id); err != nil {
		return "", nil, err
	} else if !listed {
		return "", nil, fleet.Refuse(fleet.Mismatch, "the store does not say which clients the lost fleet had revoked, so all would be let in. Leave out --authority, or if you know that it revoked none, write the file %s in the store anew", backup.RevokedKey(id))
	}
	revoked, err := store.RevokedClients(ctx, id)
	if err != nil {
		return "", nil, fmt.Errorf("reading which certificates the lost fleet had revoked: %w", err)
	} else if pki.Revoked(revoked).Retired(lost) {
		return "", nil, fleet.Refuse(fleet.Mismatch, "the lost fleet had retired the authority in that directory: give a copy from after its last rotation, or leave out --authority")
	}
	return id, revoked, nil
}

// ShareLostFleet gives the backup store the one that the ledger has, or gives it back to a ledger whose rebuild could not read it.
func (s *Store) ShareLostFleet(ctx context.Context) error {
	known, version, err := get[acceptedFleet](ctx, s, lostFleetKey)
	if err != nil || s.authority == nil {
		return err
	} else if version == 0 {
		return s.recallLate(ctx, nil)
	}
	stored, err := s.storedLostFleet(ctx)
	if err != nil || bytes.Equal(stored.Voucher, known.Voucher) {
		return err
	}
	text, err := s.authority.Keep(known.LostFleet)
	if err := errors.Join(err, s.sharePredecessors(ctx)); err != nil {
		return err
	}
	return s.surveyor.Backups.PutLostFleet(ctx, s.surveyor.Fleet, text)
}

// sharePredecessors stores all that a recall needs beside the lost fleet itself. That fleet's revocations are this one's by now.
func (s *Store) sharePredecessors(ctx context.Context) error {
	if err := s.Sync(ctx); err != nil {
		return err
	} else if err := s.surveyor.Backups.NoteRevokedClients(ctx, s.surveyor.Fleet, s.CachedSettings().Revoked); err != nil {
		return err
	}
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(predecessorsAtOnce)
	for _, r := range s.All() {
		if _, was, _ := s.Predecessor(r.UID); was != "" { // one that can't be read lets nobody in
			writes.Go(func() error {
				return s.surveyor.Backups.NoteAccepted(ctx, backup.Cluster{Name: r.Spec.Name, UID: r.UID}, was)
			})
		}
	}
	return writes.Wait()
}

// storedLostFleet is zero unless the backup store has one that this fleet has signed.
func (s *Store) storedLostFleet(ctx context.Context) (none fleet.LostFleet, _ error) {
	if s.authority == nil || s.surveyor.Backups == nil {
		return none, nil
	}
	text, err := s.surveyor.Backups.LostFleet(ctx, s.surveyor.Fleet)
	stored, _ := s.authority.Recall(text)
	return stored, err
}

// recallBeforeProof is for a survey that may let clusters go on. A member that joined first would refuse the lost fleet's clients.
func (s *Store) recallBeforeProof(ctx context.Context, survey restate.Survey) error {
	if _, version, err := get[acceptedFleet](ctx, s, lostFleetKey); err != nil || version != 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return s.recallLate(ctx, storedClusters(survey))
}

func (s *Store) recallLate(ctx context.Context, clusters []backup.Cluster) error {
	if rebuilt, err := s.WasRebuilt(ctx); !rebuilt {
		return err
	}
	for r := range s.Each {
		clusters = append(clusters, backup.Cluster{Name: r.Spec.Name, UID: r.UID})
	}
	clusters = slices.Compact(slices.SortedFunc(slices.Values(clusters), func(a, b backup.Cluster) int { return cmp.Compare(a.UID, b.UID) }))
	writes, revoked, err := s.recallLostFleet(ctx, clusters)
	if len(writes) == 0 {
		return err
	}
	err = s.UpdateSettings(ctx, func(settings *fleet.Settings) { settings.AlsoRevoke(revoked) })
	for batch := range slices.Chunk(writes, recordsPerBatch) {
		if err == nil {
			_, _, err = s.write(ctx, &pb.TxnRequest{Success: batch})
		}
	}
	return err
}

func storedClusters(survey restate.Survey) (clusters []backup.Cluster) {
	for name, found := range survey.Clusters {
		for _, stored := range found.Stored {
			clusters = append(clusters, backup.Cluster{Name: name, UID: stored.UID})
		}
	}
	return clusters
}

// recallLostFleet returns the writes that put back what the ledger lacks, and the revocations that must come with them.
func (s *Store) recallLostFleet(ctx context.Context, clusters []backup.Cluster) (writes []*pb.RequestOp, revoked []string, _ error) {
	if len(clusters) == 0 {
		return nil, nil, nil
	}
	lost, err := s.storedLostFleet(ctx)
	if lost.Voucher == nil {
		return nil, nil, err
	}
	if revoked, err = s.surveyor.Backups.RevokedClients(ctx, s.surveyor.Fleet); err != nil {
		return nil, nil, err
	}
	var mu sync.Mutex
	add := func(key string, data any) error {
		value, err := encode(data, "")
		mu.Lock()
		defer mu.Unlock()
		writes = append(writes, putIfAt(key, 0, value))
		return err
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(predecessorsAtOnce)
	for _, c := range clusters {
		reads.Go(func() error {
			was, err := s.surveyor.Backups.Accepted(ctx, c)
			if was == "" {
				return err
			}
			return add(predecessorPrefix+string(c.UID), was)
		})
	}
	// That key comes last, since it ends the tries.
	if err := errors.Join(reads.Wait(), add(lostFleetKey, acceptedFleet{LostFleet: lost})); err != nil {
		return nil, nil, err
	}
	return writes, revoked, nil
}
