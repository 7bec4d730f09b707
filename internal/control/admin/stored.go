package admin

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// listStored gives a name that can't be read a row that says so, since one bad object must not hide 4,000 clusters.
func (s *Server) listStored(ctx context.Context, _ rpc.None) ([]api.Stored, error) {
	if err := s.Store.Sync(ctx); err != nil {
		return nil, err
	}
	stored, err := s.Backups.Names(ctx)
	if err != nil {
		return nil, err
	}
	found := make([][]api.Stored, len(stored))
	var reads errgroup.Group
	reads.SetLimit(applyFanOut)
	for i, name := range slices.Sorted(maps.Keys(stored)) {
		reads.Go(func() (err error) {
			if found[i], err = s.storedUnder(ctx, name); err != nil {
				found[i] = []api.Stored{{Name: name, State: api.StoredUnknown, Unread: err.Error()}}
			}
			return ctx.Err()
		})
	}
	err = reads.Wait()
	return slices.Concat(found...), err
}

func (s *Server) storedUnder(ctx context.Context, name fleet.ClusterName) (all []api.Stored, _ error) {
	holdings, err := s.Backups.Holdings(ctx, name)
	if err != nil {
		return nil, err
	}
	record, exists := s.Store.Cached(name)
	if !exists {
		if heir, err := s.inherit(ctx, fleet.Spec{Name: name}); err != nil {
			return nil, err
		} else if heir != nil {
			record.Cluster = *heir
		}
	}
	for _, h := range holdings {
		row := api.Stored{Name: name, UID: h.UID, State: api.StoredNamesake, Spec: fleet.Spec{Name: name, Members: 3}}
		if h.Copy != nil {
			row.Spec = specLike(h.Copy.Record.Spec, name)
		}
		if exists && h.UID == record.UID {
			row.Spec = record.Spec
		}
		switch {
		case h.UID == record.UID && record.Inherited:
			row.State = api.StoredMissing
		case h.UID == record.UID:
			row.State = api.StoredLive
		case h.Copy != nil && h.Copy.Record.Deleting:
			row.State = api.StoredDeleted
		}
		reached, err := s.reachOf(ctx, h)
		if err != nil {
			return nil, err
		}
		row.NewestRevision, row.NewestTime = reached.Revision, reached.Time
		if !reached.Time.IsZero() || h.UID == record.UID {
			all = append(all, row)
		}
	}
	return all, nil
}

func (s *Server) reachOf(ctx context.Context, h backup.Holding) (fleet.Moment, error) {
	var base fleet.Backup
	if h.Newest != nil {
		base = *h.Newest
	}
	chain, err := s.Backups.ChainFrom(ctx, h.Cluster, base)
	return chain.Reaches(), err
}

// specLike leaves out what says only how the old cluster began.
func specLike(old fleet.Spec, name fleet.ClusterName) fleet.Spec {
	return fleet.Spec{Name: name, Members: old.Members, Priority: old.Priority, Tuning: old.Tuning, Mirror: old.Mirror, Retention: old.Retention, Labels: old.Labels}
}

func (d Deps) unrestorable() []fleet.ClusterName {
	if d.Unrestorable == nil {
		return nil
	}
	return d.Unrestorable()
}
