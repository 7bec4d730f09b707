package operator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"math"
	"slices"
	"time"

	"requorum/internal/control/admin"
	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
)

const (
	// backupPatience is how long a person's backup waits for a member that can give it.
	backupPatience = 30 * time.Second
	// tidyTimeout bounds the deletions that follow a backup.
	tidyTimeout = 20 * time.Second
	undoFor     = admin.UndoFor
)

// Backups says where and how often clusters are backed up.
type Backups struct {
	URL string
	// Every is zero for never.
	Every time.Duration
	Keep  int
	// VerifyEvery is how often each replica tries a restore. It is zero for never.
	VerifyEvery time.Duration
}

// request has the retention of a cluster: its own time, or else the fleet's count and the time that those span.
func (b Backups) request(c fleet.Cluster) api.BackupRequest {
	if c.Spec.Retention != 0 {
		return api.BackupRequest{Keep: 1, Retain: c.Spec.Retention}
	}
	request := api.BackupRequest{Keep: b.Keep, Retain: time.Duration(b.Keep-1) * b.Every}
	if request.Retain < undoFor {
		request.Spare = c.GivenUpSince(time.Now().Add(-undoFor))
	}
	return request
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

// baseDue returns when a cluster needs a snapshot for its archive to go on from: soon after a generation
// that began from one.
func (o *Operator) baseDue(c fleet.Cluster, now time.Time) (_ time.Time, needed bool) {
	const settled = 15 * time.Second
	if len(c.Openings) == 0 || !beganFromSnapshot(c.Origin) {
		return time.Time{}, false
	}
	return c.Openings[len(c.Openings)-1].At.Add(settled), true
}

// backupOrder returns the members that can give a backup: followers, the leader, and then those that wait to be replaced.
func backupOrder(c fleet.Cluster, seen func(fleet.Member) (serves, leads bool)) []fleet.Member {
	var followers, leaders, leaving []fleet.Member
	for _, m := range c.Members {
		switch serves, leads := seen(m); {
		case !serves, m.Evict != nil && m.Evict.Unsound:
		case m.Evict != nil:
			leaving = append(leaving, m)
		case leads:
			leaders = append(leaders, m)
		default:
			followers = append(followers, m)
		}
	}
	return slices.Concat(followers, leaders, leaving)
}

// servingOrder is backupOrder by the agents' reports.
func (o *Operator) servingOrder(c fleet.Cluster) []fleet.Member {
	return backupOrder(c, func(m fleet.Member) (serves, leads bool) {
		seen := o.hints.sighting(m.Machine, m.Volume)
		// A machine's report may come before its address, as just after a rebuild of the ledger.
		return seen.Known && seen.Serving && !seen.Barred && o.hints.machine(m.Machine).Agent != "", seen.Leads
	})
}

// backUp asks the serving members in turn.
func (o *Operator) backUp(ctx context.Context, c fleet.Cluster, request api.BackupRequest) (fleet.Backup, error) {
	var failure error
	for _, m := range o.servingOrder(c) {
		request.Identity = c.Identity(m)
		call, stop := o.untilSilent(ctx, m.Machine)
		taken, err := ask(call, longTimeout, api.TakeBackup, o.Agents, o.hints.machine(m.Machine).Agent, request)
		stop()
		if err == nil {
			err = o.expectStored(ctx, c, m.Machine, taken)
		}
		if err == nil {
			o.copyRecord(ctx, c)
			o.dropSeed(ctx, c)
			return taken, nil
		}
		if fleet.ReasonOf(err) != fleet.Busy {
			slog.Warn("a backup failed", "volume", m.Volume, "error", err)
			failure = err
		}
	}
	if reason := fleet.ReasonOf(failure); reason == fleet.Behind || reason == fleet.Diverged || reason == fleet.RolledBack {
		_ = o.compareOneWithStore(ctx, c.Spec.Name) // or once its archive is late
	}
	return fleet.Backup{}, cmp.Or[error](failure, fleet.Refuse(fleet.Busy, "no member of %s both serves and is free to be backed up", c.Spec.Name))
}

// backUpNow is for a person, so it does not wait for the cluster's turn or for calm.
func (o *Operator) backUpNow(ctx context.Context, req api.BackUpRequest) (fleet.Backup, error) {
	if len(o.store.CachedSettings().MarkedStores) == 0 { // a local fleet's clusters can open before its store is marked
		_ = o.ownStore(ctx) // the backup then says what is wrong
	}
	for giveUp := time.Now().Add(backupPatience); ; time.Sleep(backupCheckEvery) {
		record, err := o.store.Get(ctx, req.Cluster)
		if err != nil {
			return fleet.Backup{}, err
		}
		if record.UID != req.UID {
			return fleet.Backup{}, fleet.Refuse(fleet.Mismatch, "%s is now another cluster of the same name", req.Cluster)
		}
		if record.BehindStore() {
			return fleet.Backup{}, fleet.Refuse(fleet.Behind, "%s is blocked: %s", req.Cluster, record.Hold.Why)
		}
		request := o.Backups.request(record.Cluster)
		if req.KeepAll {
			request.Keep = math.MaxInt32
		}
		// A refusal may pass with an election or a recovery. Any other error is the store's, or a disk's.
		if taken, err := o.backUp(ctx, record.Cluster, request); fleet.ReasonOf(err) == "" || time.Now().After(giveUp) {
			return taken, err
		}
	}
}

// copyRecord leaves the cluster's record beside its backups, as it is now. A store that is down holds nothing up.
func (o *Operator) copyRecord(ctx context.Context, c fleet.Cluster) {
	r, exists := o.store.Cached(c.Spec.Name)
	if !exists || r.UID != c.UID || r.AwaitsOverride() && !r.Deleting { // the store may have been told that it opens
		return
	}
	ctx, cancel := context.WithTimeout(ctx, tidyTimeout)
	defer cancel()
	if err := o.backups.PutRecordCopy(ctx, o.store.CopyOf(r)); err != nil {
		slog.Warn("the cluster's record could not be copied to the backup store", "cluster", c.Spec.Name, "error", err)
	}
}

// dropSeed deletes the snapshots that a cluster was imported or restored from, once its retention no longer needs them.
func (o *Operator) dropSeed(ctx context.Context, c fleet.Cluster) {
	ctx, cancel := context.WithTimeout(ctx, tidyTimeout)
	defer cancel()
	var certificates []fleet.Certificate
	var err error
	if len(c.Losses) > 0 {
		certificates, err = o.store.Certificates(ctx, c.Spec.Name)
	}
	if seeds, kept := seedsOf(c, certificates), o.Backups.request(c); len(seeds) > 0 || c.History != 0 { // a rebuilt ledger has no certificates
		err = errors.Join(err, o.backups.RetainSeeds(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID}, seeds, time.Now().Add(-kept.Retain), kept.Spare...))
	}
	if err != nil {
		slog.Warn("the imported snapshot could not be deleted", "cluster", c.Spec.Name, "error", err)
	}
}

// seedsOf returns the imported snapshots that the cluster has opened on. Once a recovery has followed a
// restore, only the certificates name its snapshot.
func seedsOf(c fleet.Cluster, certificates []fleet.Certificate) (seeds []fleet.Backup) {
	if c.Spec.Seed != nil {
		seeds = append(seeds, *c.Spec.Seed)
	}
	origins := []fleet.Origin{c.Origin}
	for _, certificate := range certificates {
		if certificate.Case.UID == c.UID && certificate.Generation <= c.Opened {
			origins = append(origins, certificate.Origin)
		}
	}
	for _, origin := range origins {
		if from := origin.Backup; from != nil && (backup.Cluster{Name: c.Spec.Name, UID: backup.Imported}).Holds(*from) {
			seeds = append(seeds, *from)
		}
	}
	return seeds
}
