package admin

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/fleetfile"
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
	e, err := s.estateOf(ctx, name)
	if err != nil {
		return nil, err
	}
	record, exists := s.Store.Cached(name)
	vacant := !exists || record.Inherited
	for _, left := range e.all {
		row := rowOf(left)
		switch isOpen := vacant && slices.Contains(e.choices(), left.UID); {
		case isOpen && e.contested():
			row.State = api.StoredContested
		case isOpen:
			row.State = api.StoredMissing
		case !vacant && left.UID == record.UID:
			row.State = api.StoredLive
		case !left.Deleted.IsZero():
			row.State = api.StoredDeleted
		}
		if exists && row.State != api.StoredNamesake && row.State != api.StoredDeleted {
			row.Spec = record.Spec
		}
		last := left.Account.Last()
		isLost := last != nil && last.Record.Opened != 0 && left.Deleted.IsZero() && !left.Erased && left.Successor == ""
		if left.HasData() || isLost || row.State == api.StoredLive {
			all = append(all, row)
		}
	}
	_, unused, err := s.Backups.Seeds(ctx, name)
	if slices.ContainsFunc(unused, func(key string) bool { return !backup.NamesSeed(record.Cluster, key) }) {
		all = append(all, api.Stored{Name: name, UID: backup.Imported, State: api.StoredUnused})
	}
	return all, err
}

func (s *Server) listPredecessors(ctx context.Context, ref message.ClusterRef) (withData []fleet.ClusterUID, _ error) {
	if _, err := inStore(ref); err != nil {
		return nil, err
	}
	all, err := s.Backups.Remains(ctx, ref.Cluster)
	for uid := ref.UID; ; {
		i := slices.IndexFunc(all, func(left backup.Remains) bool { return left.Successor == uid })
		if i < 0 {
			return withData, err
		} else if uid = all[i].UID; all[i].HasData() {
			withData = append(withData, uid)
		}
		all = slices.Delete(all, i, i+1)
	}
}

func rowOf(left backup.Remains) api.Stored {
	reached := left.Chain.Reaches()
	row := api.Stored{
		Name: left.Name, UID: left.UID, State: api.StoredNamesake, Spec: specLike(specIn(left.Account), left.Name),
		NewestRevision: reached.Revision, NewestTime: reached.Time, Successor: left.Successor,
	}
	if last := left.Account.Last(); last != nil {
		row.Fleet = last.Fleet
	}
	if left.FallsShort() {
		row.Missing = left.Missing()
	}
	return row
}

// specIn has the defaults for a cluster that left no record in the store.
func specIn(a backup.Account) fleet.Spec {
	if last := a.Last(); last != nil {
		return last.Record.Spec
	}
	return fleet.Spec{Members: 3}
}

// specLike leaves out what says only how the old cluster began.
func specLike(old fleet.Spec, name fleet.ClusterName) fleet.Spec {
	old = fleetfile.Nearest(old)
	return fleet.Spec{Name: name, Members: old.Members, Priority: old.Priority, Tuning: old.Tuning, Limits: old.Limits, ClientCA: old.ClientCA, Mirror: old.Mirror, Retention: old.Retention, Labels: old.Labels, Pool: old.Pool}
}

func (d Deps) unrestorable() []fleet.ClusterName {
	if d.Unrestorable == nil {
		return nil
	}
	return d.Unrestorable()
}
