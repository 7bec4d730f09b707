package operator

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
)

const (
	// A cluster whose archive is late is compared with the store at once, and then every storeCheckAgain.
	storeCheckEvery, storeCheckAgain = time.Second, 15 * time.Second
	storeChecksAtOnce                = 16
	claimCheckTimeout                = 20 * time.Second
)

// compareWithStore blocks the owned clusters that lack what the backup store has, and frees those that no longer do.
func (o *Operator) compareWithStore(ctx context.Context) {
	compared := map[fleet.ClusterUID]time.Time{}
	every(ctx, storeCheckEvery, func() {
		var due []fleet.ClusterName
		late := map[fleet.ClusterUID]time.Time{}
		for r := range o.store.Each {
			if !o.crew.mayWork(r.Cluster) || !r.BehindStore() && !o.hints.survey(r.Cluster).Unarchived {
				continue
			}
			if late[r.UID] = compared[r.UID]; time.Since(late[r.UID]) > storeCheckAgain {
				due, late[r.UID] = append(due, r.Spec.Name), time.Now()
			}
		}
		// While the store is down or another's, every archive is late.
		if len(due) > 0 && !o.ownsStore(ctx) {
			return
		}
		compared = late
		o.compareEachWithStore(ctx, due)
	})
}

// compareAllWithStore is for a store that was just claimed. A cluster that it misses is compared once its archive is late.
func (o *Operator) compareAllWithStore(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, claimCheckTimeout)
	defer cancel()
	var names []fleet.ClusterName
	for r := range o.store.Each {
		names = append(names, r.Spec.Name)
	}
	o.compareEachWithStore(ctx, names)
}

func (o *Operator) compareEachWithStore(ctx context.Context, names []fleet.ClusterName) {
	var all errgroup.Group
	all.SetLimit(storeChecksAtOnce)
	for _, name := range names {
		all.Go(func() error { return o.compareOneWithStore(ctx, name) })
	}
	if err := all.Wait(); err != nil {
		slog.Debug("a cluster could not be compared with the backup store", "error", err)
	}
}

func (o *Operator) ownsStore(ctx context.Context) bool {
	owns, _ := within(ctx, archiveTimeout, o.backups.Owns) // keepStore says what is wrong
	return owns
}

func (o *Operator) compareOneWithStore(ctx context.Context, name fleet.ClusterName) error {
	ctx, cancel := context.WithTimeout(ctx, 4*archiveTimeout)
	defer cancel()
	r, _ := o.store.Cached(name)
	serves := r.Phase == fleet.Open && r.Unproved == nil && r.Dispute == ""
	if r.Deleting || r.Override != nil || o.pauseOf(r.Cluster) != nil || !serves && !r.BehindStore() {
		return nil
	}
	end, err := o.backups.End(ctx, backup.Cluster{Name: name, UID: r.UID})
	if err != nil {
		return err
	}
	if serves && o.lacks(ctx, r.Cluster, end) {
		r.BlockBehindStore(end)
	} else if lifted := r.LiftIfStoreEnds(end); !lifted {
		return nil
	}
	if !o.ownsStore(ctx) { // a copy that has claimed it meanwhile must not stop the original
		return nil
	}
	if _, err = o.store.Put(ctx, r, nil); err == nil {
		slog.Warn("a cluster was compared with the backup store", "cluster", name, "stored", end, "blocked", r.BehindStore())
	}
	return err
}

// lacks reports whether a cluster's leader does not go on from an entry that the store had before this call.
func (o *Operator) lacks(ctx context.Context, c fleet.Cluster, end fleet.Position) bool {
	if end.Index == 0 || end.Term.Generation() > plan.LastStoredGeneration {
		return false
	}
	// The reports say only whom to ask first, since they may be from before an election.
	var likeliest []fleet.Member
	for _, m := range c.Members {
		if o.hints.sighting(m.Machine, m.Volume).Leads {
			likeliest = slices.Insert(likeliest, 0, m)
		} else {
			likeliest = append(likeliest, m)
		}
	}
	for _, m := range likeliest {
		// One that commits an entry now has all that were committed before, so it does not merely lag.
		s, _ := ask(ctx, archiveTimeout, api.LookMember, o.Members, m.Address.Control, api.LookRequest{Identity: c.Identity(m), Prove: archiveTimeout / 2})
		if !s.Proved || s.Leader != m.ID {
			continue
		} else if end.Compare(fleet.Position{Term: s.Term, Index: max(s.Commit, s.Applied)}) > 0 {
			return true
		}
		_, err := ask(ctx, archiveTimeout, api.FlushArchive, o.Agents, o.hints.machine(m.Machine).Agent, c.Identity(m))
		return fleet.ReasonOf(err) == fleet.Diverged || fleet.ReasonOf(err) == fleet.RolledBack && !o.followerAgrees(ctx, c, m)
	}
	return false
}
