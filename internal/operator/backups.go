package operator

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/api"
	"requorum/internal/backup"
	"requorum/internal/fleet"
)

const (
	backupsAtOnce = 8
	// backupCheckEvery is how often due backups are looked for, and so how soon a failed one is retried.
	backupCheckEvery = time.Second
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

// keepBackups backs each owned cluster up once in every period, at a time of its own. Backups wait
// while any cluster is down.
func (o *Operator) keepBackups(ctx context.Context) {
	if o.Backups.Every == 0 {
		return
	}
	done := map[fleet.ClusterUID]time.Time{}
	every(ctx, backupCheckEvery, func() {
		var group errgroup.Group
		group.SetLimit(backupsAtOnce)
		records := o.store.All()
		periods := make([]time.Time, len(records))
		for i, r := range records {
			periods[i] = time.Now().Add(stagger(r.Spec.Name, o.Backups.Every)).Truncate(o.Backups.Every)
			last, known := done[r.UID]
			if !known || periods[i].Equal(last) || o.peers.owner(r.Spec.Name) != o.id {
				continue
			}
			group.Go(func() error {
				if !o.crew.calm.Load() || !o.backUp(ctx, r.Cluster) {
					periods[i] = last
				}
				return nil
			})
		}
		_ = group.Wait() // none returns an error
		clear(done)
		for i, r := range records {
			done[r.UID] = periods[i]
		}
	})
}

// backUp asks the serving members in turn, the leader last.
func (o *Operator) backUp(ctx context.Context, c fleet.Cluster) bool {
	for _, leader := range []bool{false, true} {
		for _, m := range c.Members {
			if seen := o.hints.sighting(m.Machine, m.Volume); !seen.Known || !seen.Serving || seen.Leads != leader || m.Evict != nil {
				continue
			}
			request := api.BackupRequest{Identity: c.Identity(m), Keep: o.Backups.Keep}
			call, stop := o.untilSilent(ctx, m.Machine)
			_, err := ask(call, longTimeout, api.TakeBackup, o.Agents, o.hints.machine(m.Machine).Agent, request)
			if stop(); err == nil {
				return true
			}
			if fleet.ReasonOf(err) != fleet.Busy {
				slog.Warn("a backup failed", "volume", m.Volume, "error", err)
			}
		}
	}
	return false
}

// newestBackup returns what an override could fall back on. If the store can't be asked, the last
// answer stands.
func (w *worker) newestBackup(ctx context.Context, c fleet.Cluster) *fleet.Backup {
	w.mu.Lock()
	newest, at := w.backup, w.backupAt
	w.mu.Unlock()
	if time.Since(at) < relistAfter {
		return newest
	}
	found, err := within(ctx, relistTimeout, func(ctx context.Context) (*fleet.Backup, error) {
		return w.o.backups.Newest(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID})
	})
	if err != nil {
		w.log.Warn("the backup store could not be listed", "error", err)
		found = newest
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.backup, w.backupAt = found, time.Now()
	return found
}
