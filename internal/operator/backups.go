package operator

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"slices"
	"time"

	"requorum/internal/api"
	"requorum/internal/backup"
	"requorum/internal/fleet"
)

const (
	backupsAtOnce = 8
	// backupCheckEvery is how often due backups are looked for. One that failed also waits
	// backupRetryShare times as long as it took, so that a store that is down costs the members little.
	backupCheckEvery, backupRetryShare = time.Second, 10
	// tidyTimeout bounds the deletions that follow a backup, or a cluster's end.
	tidyTimeout = 20 * time.Second
	// The newest backup of a blocked cluster is looked up again after relistAfter.
	relistAfter, relistTimeout = 15 * time.Second, 2 * time.Second
)

// Backups says where and how often clusters are backed up.
type Backups struct {
	URL string
	// Every is zero for never.
	Every time.Duration
	Keep  int
}

// stagger spreads the clusters evenly over a period.
func stagger(name fleet.ClusterName, period time.Duration) time.Duration {
	sum := sha256.Sum256([]byte(name))
	return time.Duration(binary.BigEndian.Uint64(sum[:]) % uint64(period))
}

// nextSlot is the cluster's own time in the period that follows a moment.
func (b Backups) nextSlot(name fleet.ClusterName, after time.Time) time.Time {
	offset := stagger(name, b.Every)
	return after.Add(-offset).Truncate(b.Every).Add(b.Every + offset)
}

// keepBackups backs each owned cluster up once in every period, at a time of its own. Backups wait
// while any cluster is down, and then those that have waited longest go first.
func (o *Operator) keepBackups(ctx context.Context) {
	if o.Backups.Every == 0 {
		return
	}
	type outcome struct {
		uid  fleet.ClusterUID
		next time.Time
	}
	due, running, ended := map[fleet.ClusterUID]time.Time{}, map[fleet.ClusterUID]bool{}, make(chan outcome, backupsAtOnce)
	for tick := time.Tick(backupCheckEvery); ; {
		var waiting []fleet.Cluster
		select {
		case <-ctx.Done():
			return
		case done := <-ended:
			due[done.uid] = done.next
			delete(running, done.uid)
		case <-tick:
		}
		due, waiting = o.dueBackups(due)
		for _, c := range waiting {
			if running[c.UID] || len(running) == backupsAtOnce || !o.crew.calm.Load() {
				continue
			}
			running[c.UID] = true
			o.backingUp.Store(c.UID, true)
			go func() {
				defer o.backingUp.Delete(c.UID)
				if began := time.Now(); o.backUp(ctx, c) {
					ended <- outcome{c.UID, o.Backups.nextSlot(c.Spec.Name, began)}
				} else {
					ended <- outcome{c.UID, time.Now().Add(backupCheckEvery + backupRetryShare*time.Since(began))}
				}
			}()
		}
	}
}

// dueBackups returns when each owned cluster's next backup is due, and those that are due now.
func (o *Operator) dueBackups(before map[fleet.ClusterUID]time.Time) (due map[fleet.ClusterUID]time.Time, waiting []fleet.Cluster) {
	due, now := map[fleet.ClusterUID]time.Time{}, time.Now()
	for r := range o.store.Each {
		if o.peers.owner(r.Spec.Name) != o.id {
			continue
		}
		at, known := before[r.UID]
		if !known {
			at = o.Backups.nextSlot(r.Spec.Name, now)
		}
		if due[r.UID] = at; r.Phase == fleet.Open && now.After(at) {
			waiting = append(waiting, r.Cluster)
		}
	}
	slices.SortFunc(waiting, func(a, b fleet.Cluster) int { return due[a.UID].Compare(due[b.UID]) })
	return due, waiting
}

// backUp asks the serving members in turn, the leader last.
func (o *Operator) backUp(ctx context.Context, c fleet.Cluster) bool {
	for _, leader := range []bool{false, true} {
		for _, m := range c.Members {
			if seen := o.hints.sighting(m.Machine, m.Volume); !seen.Known || !seen.Serving || seen.Barred || seen.Leads != leader || m.Evict != nil {
				continue
			}
			request := api.BackupRequest{Identity: c.Identity(m), Keep: o.Backups.Keep}
			call, stop := o.untilSilent(ctx, m.Machine)
			_, err := ask(call, longTimeout, api.TakeBackup, o.Agents, o.hints.machine(m.Machine).Agent, request)
			if stop(); err == nil {
				o.dropSeed(ctx, c)
				return true
			}
			if fleet.ReasonOf(err) != fleet.Busy {
				slog.Warn("a backup failed", "volume", m.Volume, "error", err)
			}
		}
	}
	return false
}

// dropSeed deletes the snapshot that a cluster was imported from. It must have a backup of its own.
func (o *Operator) dropSeed(ctx context.Context, c fleet.Cluster) {
	if c.Spec.Seed == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, tidyTimeout)
	defer cancel()
	if err := o.backups.Delete(ctx, *c.Spec.Seed); err != nil {
		slog.Warn("the imported snapshot could not be deleted", "cluster", c.Spec.Name, "error", err)
	}
}

// thinBackups leaves a deleted cluster only its freshest backup, from which a mistake can be undone.
// A store that is down does not hold the deletion up.
func (o *Operator) thinBackups(ctx context.Context, c fleet.Cluster) {
	ctx, cancel := context.WithTimeout(ctx, tidyTimeout)
	defer cancel()
	if err := o.backups.Prune(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID}, 1); err != nil {
		slog.Warn("a deleted cluster's older backups are left in the store", "cluster", c.Spec.Name, "error", err)
	}
}

// listed is what the store last said of a cluster's backups. If it could not be asked, the answer
// before that stands.
type listed struct {
	newest *fleet.Backup
	at     time.Time
	err    error
}

// qualify tells a person who may override that "no fresher backup" is not known to be true.
func (l listed) qualify(a *api.Assessment) {
	if l.err != nil && a.Block != nil {
		a.BackupsUnchecked = true
		a.Conclusion += " The backup store could not be listed, and may have a fresher backup: " + l.err.Error()
	}
}

// newestBackup returns what an override could fall back on.
func (w *worker) newestBackup(ctx context.Context, c fleet.Cluster) *fleet.Backup {
	w.mu.Lock()
	last := w.backups
	w.mu.Unlock()
	if time.Since(last.at) < relistAfter {
		return last.newest
	}
	found, err := within(ctx, relistTimeout, func(ctx context.Context) (*fleet.Backup, error) {
		return w.o.backups.Newest(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID})
	})
	if err != nil {
		w.log.Warn("the backup store could not be listed", "error", err)
		found = last.newest
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.backups = listed{found, time.Now(), err}
	return found
}
