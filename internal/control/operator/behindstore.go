package operator

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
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
)

// Why a cluster was not compared, or not blocked.
var (
	errLeaderless = errors.New("no member answers as its leader")
	errUncompared = errors.New("its leader's agent has not compared it, and may need an upgrade")
	errUndoubted  = errors.New("the store has no last entry that may be another installation's")
	errUnowned    = errors.New("the store does not show this installation as its owner")
)

// compareWithStore blocks the owned clusters that lack what the backup store has, and frees those that no longer do.
func (o *Operator) compareWithStore(ctx context.Context) {
	compared := map[fleet.ClusterUID]time.Time{}
	every(ctx, storeCheckEvery, func() {
		var due []fleet.ClusterName
		late := map[fleet.ClusterUID]time.Time{}
		for r := range o.store.Each {
			if !r.BehindStore() && !o.hints.archiveSurvey(&r.Cluster).Unarchived || !o.crew.mayWork(r.Cluster) {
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
		for name, err := range compareEachWithStore(ctx, due, o.compareOneWithStore) {
			slog.Info("a cluster could not be compared with the backup store", "cluster", name, "error", err)
		}
	})
}

// compareEachWithStore returns why each cluster that it could not compare was not.
func compareEachWithStore(ctx context.Context, names []fleet.ClusterName, compare func(context.Context, fleet.ClusterName) error) map[fleet.ClusterName]error {
	var all errgroup.Group
	var mu sync.Mutex
	missed := map[fleet.ClusterName]error{}
	all.SetLimit(storeChecksAtOnce)
	for _, name := range names {
		all.Go(func() error {
			if err := compare(ctx, name); err != nil {
				mu.Lock()
				defer mu.Unlock()
				missed[name] = err
			}
			return nil
		})
	}
	_ = all.Wait() // none fails
	return missed
}

func (o *Operator) ownsStore(ctx context.Context) bool {
	owns, _ := within(ctx, archiveTimeout, o.backups.Owns) // keepStore says what is wrong
	return owns
}

// compareOneWithStore fails unless the cluster goes on from what the store has, or is blocked for not doing so.
func (o *Operator) compareOneWithStore(ctx context.Context, name fleet.ClusterName) error {
	ctx, cancel := context.WithTimeout(ctx, 4*archiveTimeout)
	defer cancel()
	r, exists := o.store.Cached(name)
	if !exists || r.Deleting || r.Inherited {
		return nil
	}
	end, err := o.backups.End(ctx, backup.Cluster{Name: name, UID: r.UID})
	switch {
	case err != nil:
		return err
	case r.BehindStore():
		if !plan.MayLiftHold(&r.Cluster, o.pauseOf(r.Cluster) != nil) || !o.hasStoresEnd(ctx, r.Cluster, end) {
			return o.noteBehind(ctx, r.Cluster)
		} else if !o.ownsStore(ctx) {
			return errUnowned
		}
		return o.reportOn(ctx, r, plan.HasStoresEnd{})
	case end.Index == 0 || end.Term.Generation() > plan.LastStoredGeneration:
		return nil
	case !r.ServesOwnHistory():
		return plan.ErrNotServing
	}
	if lacks, err := o.lacks(ctx, r.Cluster, end); !lacks {
		return err
	}
	return o.reportBehind(ctx, name, plan.LacksStoresEnd{UID: r.UID, Generation: r.Generation, End: end})
}

// reportBehind reports a finding that may block a cluster, and keeps any such block in the store too.
func (o *Operator) reportBehind(ctx context.Context, name fleet.ClusterName, f plan.Finding) error {
	if !o.ownsStore(ctx) { // a copy that has claimed it meanwhile must not stop the original
		return errUnowned
	}
	if err := o.report(ctx, name, f); err != nil {
		return err
	}
	r, err := o.store.Get(ctx, name)
	if err != nil {
		return err
	}
	return o.noteBehind(ctx, r.Cluster)
}

// hasStoresEnd reports whether the store has lost what a blocked cluster lacked, or the cluster turns out to lack nothing.
func (o *Operator) hasStoresEnd(ctx context.Context, c fleet.Cluster, end fleet.Position) bool {
	if end.Compare(c.Hold.Reach) < 0 {
		return o.goesOnFromWhatIsLeft(ctx, c)
	}
	return o.sealedLogAgrees(ctx, c, end)
}

// goesOnFromWhatIsLeft reports whether a blocked cluster has all that the store still shows, in damaged objects too.
// A sealed copy proves that by taking the archive on from there.
func (o *Operator) goesOnFromWhatIsLeft(ctx context.Context, c fleet.Cluster) bool {
	stored, b := backup.Cluster{Name: c.Spec.Name, UID: c.UID}, c.Blocked
	left, err := o.backups.Ending(ctx, backup.Account{Cluster: stored})
	switch {
	case err != nil:
		return false
	case left.Last.Index == 0:
		return true
	case b == nil || b.Source == "" || !o.backups.NeverDoubted(ctx, stored):
		return false
	case left.Last == b.Guaranteed:
		return true
	}
	ways, _ := o.backups.Tails(ctx, stored, b.Guaranteed, fleet.Moment{Revision: b.GuaranteedRevision, Time: time.Now()}) // with none, it stays blocked
	return o.fillTail(ctx, c, slices.DeleteFunc(ways, func(way fleet.ArchiveGap) bool { return way.After != left.Last })) == nil
}

// noteBehind keeps a block in the store too, for a ledger that has to be rebuilt.
func (o *Operator) noteBehind(ctx context.Context, c fleet.Cluster) error {
	if !c.BehindStore() {
		return nil
	}
	return o.backups.NoteBehind(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID}, c.Opened, c.Hold.Reach)
}

// lacks reports whether a cluster's leader does not go on from an entry that the store had before this call. It fails if it can't tell.
func (o *Operator) lacks(ctx context.Context, c fleet.Cluster, end fleet.Position) (bool, error) {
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
			return true, nil
		}
		_, err := ask(ctx, archiveTimeout, api.FlushArchive, o.Agents, o.hints.machine(m.Machine).Agent, c.Identity(m))
		switch fleet.ReasonOf(err) {
		case fleet.Diverged:
			return true, nil
		case fleet.RolledBack:
			return !o.followerAgrees(ctx, c, m), nil
		}
		return false, err
	}
	return false, errLeaderless
}
