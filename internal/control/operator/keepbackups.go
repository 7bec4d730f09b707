package operator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// lateEvery is how often a replica asks the others whose backups are late.
const lateEvery = 2 * time.Second

// keepBackups backs each owned cluster up once in every period, at a time of its own.
func (o *Operator) keepBackups(ctx context.Context) {
	if o.Backups.Every == 0 {
		return
	}
	ended := make(chan struct{}, backupsAtOnce)
	for tick := time.Tick(backupCheckEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ended:
		case <-tick:
			var owned []fleet.Cluster
			for r := range o.store.Each {
				if o.peers.owner(r.Spec.Name) == o.id && !r.Inherited {
					owned = append(owned, r.Cluster)
				}
			}
			o.backupTurns.own(owned, time.Now(), o.baseDue)
			o.backupTurns.noteGaps(slices.DeleteFunc(owned, func(c fleet.Cluster) bool { return !o.hasGap(c) }), time.Now())
		}
		for _, t := range o.backupTurns.begin(time.Now(), o.crew.calm.Load()) {
			go func() {
				taken, err := o.takeTurn(ctx, t)
				o.backupTurns.end(t, taken, time.Now(), err)
				select {
				case ended <- struct{}{}:
				default:
				}
			}()
		}
	}
}

// takeTurn returns when the backup began, which may have been under another replica.
func (o *Operator) takeTurn(ctx context.Context, t backupTurn) (time.Time, error) {
	c, began := t.cluster, time.Now()
	if t.hasGap() {
		defer o.flushArchive(ctx, c) // the leader then sees that it is closed
	}
	if t.wantsBase() {
		return began, o.takeBase(ctx, c)
	}
	if t.inherited && !t.hasGap() {
		// A store that can't be listed is tried with a backup.
		newest, _ := within(ctx, tidyTimeout, func(ctx context.Context) (*fleet.Backup, error) {
			return o.backups.Newest(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID})
		})
		if newest != nil && newest.At.After(t.due) && !newest.At.After(time.Now()) {
			return newest.At, nil
		}
	}
	request := o.Backups.request(c)
	request.Routine = !o.hints.survey(c).ArchiveGap // only a new snapshot ends a gap
	_, err := o.backUp(ctx, c, request)
	if err == nil {
		o.flushArchive(ctx, c) // or an idle cluster would have nothing between its snapshots
		o.dropStraySeeds(ctx, c)
	}
	return began, err
}

func (o *Operator) tellLateBackups(context.Context, rpc.None) (map[fleet.ClusterUID]time.Duration, error) {
	return o.behind(time.Now()), nil
}

// gatherLateBackups lets every replica show what only a cluster's owner knows.
func (o *Operator) gatherLateBackups(ctx context.Context) {
	every(ctx, lateEvery, func() {
		late := o.behind(time.Now())
		var mu sync.Mutex
		var asking sync.WaitGroup
		for _, id := range o.peers.living() {
			if id == o.id {
				continue
			}
			asking.Go(func() {
				theirs, _ := ask(ctx, lateEvery, api.AskLateBackups, o.peers.client, o.Peers[id], rpc.None{}) // a silent one soon loses its share
				mu.Lock()
				defer mu.Unlock()
				maps.Copy(late, theirs)
			})
		}
		asking.Wait()
		o.lateBackups.Store(&late)
	})
}

// backupLateBy is zero for a cluster whose backups go on.
func (o *Operator) backupLateBy(uid fleet.ClusterUID) time.Duration {
	if late := o.lateBackups.Load(); late != nil {
		return (*late)[uid]
	}
	return 0
}
