package restate

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
)

const listingsAtOnce = 32

// StoredNames returns every name that has backups. It is false if the store can't be read.
func (s Surveyor) StoredNames(ctx context.Context) (names []fleet.ClusterName, read bool) {
	if s.Backups == nil {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	clusters, err := s.Backups.Clusters(ctx)
	if err != nil {
		slog.Warn("the backup store could not be read", "error", err)
	}
	for _, c := range clusters {
		names = append(names, c.Name)
	}
	return names, err == nil
}

// readStore adds what the store has to the findings that have StoreUnread. It stops after a round of failures, since
// a store that is down would take a time-out for each. One name that can't be read must not block the others.
func (s Surveyor) readStore(ctx context.Context, all map[fleet.ClusterName]Findings) {
	var unread []Findings
	for _, found := range all {
		if found.StoreUnread && s.Backups != nil {
			unread = append(unread, found)
		}
	}
	var mu sync.Mutex
	var reads errgroup.Group
	var failures atomic.Int64
	reads.SetLimit(listingsAtOnce)
	oneRead := s.counting("clusters' backups", len(unread))
	for _, found := range unread {
		reads.Go(func() error {
			defer oneRead()
			if failures.Load() >= listingsAtOnce {
				return nil
			}
			ctx, cancel := context.WithTimeout(ctx, lookTimeout)
			defer cancel()
			holdings, err := s.Backups.Holdings(ctx, found.Name)
			found.LeaseBounds = map[fleet.ClusterUID]time.Duration{}
			for _, h := range holdings {
				stored, failed := s.readStored(ctx, h)
				found.Stored, err = append(found.Stored, stored), errors.Join(err, failed)
				found.LeaseBounds[h.UID] = h.LeaseBound
			}
			if err != nil {
				failures.Add(1)
			}
			mu.Lock()
			defer mu.Unlock()
			found.StoreUnread = err != nil
			all[found.Name] = found
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		slog.Warn("the backup store could not be read", "error", err)
	}
}

// readStored adds the archive to what a listing found.
func (s Surveyor) readStored(ctx context.Context, h backup.Holding) (stored Stored, err error) {
	stored = Stored{UID: h.UID, Copy: h.Copy, Newest: h.Newest, History: h.History, Deleting: h.Deleting, Behind: h.Behind}
	// The snapshots of a deleted cluster, or of another fleet's, need not be readable.
	if stored.Archived, err = s.Backups.ArchivedBeyond(ctx, h); err != nil || h.Copy != nil && (h.Copy.Record.Deleting || h.Copy.Fleet != s.Fleet) {
		return stored, err
	}
	end, err := s.Backups.End(ctx, h.Cluster)
	if err != nil {
		return stored, err
	} else if end.Index == 0 { // another owner may yet store something
		stored.Unowned = errors.Is(s.Backups.MayWrite(ctx), backup.ErrNotOwner)
		return stored, nil
	}
	stored.EndDoubted, err = s.Backups.MayEndOtherHistory(ctx, h.Cluster, end)
	if stored.Unowned = errors.Is(err, backup.ErrNotOwner); stored.Unowned {
		return stored, nil // a copy is compared only once it claims the store
	}
	stored.End = end
	return stored, err
}

// ownsStore is false while the store can't be read, so that an outage takes back no earlier reading.
func (s Surveyor) ownsStore(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	owns, _ := s.Backups.Owns(ctx)
	return owns
}
