package operator

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/fleet"
)

const (
	backupsAtOnce = 8
	// backupCheckEvery is how often due backups are looked for. One that failed also waits
	// backupRetryShare times as long as it took, so that a store that is down costs the members little.
	backupCheckEvery, backupRetryShare = time.Second, 10
	// lateAfter is how long a backup may be failing, or a period late, before people are told.
	lateAfter = 20 * time.Second
	// While nothing new can be restored, a snapshot is tried again within pressingRetry. One that succeeds is not followed
	// by another for gapRest, in which the leader reports that the gap is closed.
	pressingRetry, gapRest = 30 * time.Second, 10 * time.Second
)

// backupTurns says which of a replica's clusters to back up when. It does no I/O.
type backupTurns struct {
	Backups
	mu    sync.Mutex
	turns map[fleet.ClusterUID]*backupTurn
	// running also counts those of clusters that have since gone to another replica.
	running map[fleet.ClusterUID]bool
}

type backupTurn struct {
	cluster fleet.Cluster
	// due is when the backup was or will be, and retry is when it may next be tried.
	due, retry time.Time
	// inherited is set until the store has said whether another replica took that one.
	inherited, failed bool
	// gapSince is set while its archive has a gap that only a snapshot can close.
	gapSince time.Time
}

func (t backupTurn) hasGap() bool { return !t.gapSince.IsZero() }

// presses reports whether the cluster's newest writes can't be restored until it has a snapshot.
func (t backupTurn) presses() bool { return t.wantsBase() || t.hasGap() }

// rank puts those first.
func (t backupTurn) rank() int {
	if t.presses() {
		return 0
	}
	return 1
}

// wantsBase reports whether a base comes before the backup that is due. It takes a turn of its own.
func (t backupTurn) wantsBase() bool { return t.cluster.Baseless != 0 && !t.cluster.Deleting }

// awaitsBase reports whether a cluster's history has begun again, and has yet to get the snapshot that it will.
func (b *backupTurns) awaitsBase(c fleet.Cluster) bool { return b.Every != 0 && c.WantsSnapshot() }

// own sets the replica's clusters. baseDue is when one needs a snapshot out of turn.
func (b *backupTurns) own(clusters []fleet.Cluster, now time.Time, baseDue func(fleet.Cluster, time.Time) (time.Time, bool)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	turns := make(map[fleet.ClusterUID]*backupTurn, len(clusters))
	for _, c := range clusters {
		t := b.turns[c.UID]
		base, needed := baseDue(c, now)
		if t == nil {
			t = &backupTurn{due: b.nextSlot(c.Spec.Name, now)}
			last := t.due.Add(-b.Every)
			if needed && base.After(last) && !base.After(now) {
				last = base
			}
			if c.Opened != 0 && (len(c.Openings) == 0 || c.Openings[0].At.Before(last)) {
				t.due, t.inherited = last, true
			}
		}
		if needed && base.After(now) && base.Before(t.due) {
			t.due = base
		}
		if c.Baseless > t.cluster.Baseless {
			t.retry = time.Time{}
		}
		t.cluster, turns[c.UID] = c, t
	}
	b.turns = turns
}

// noteGaps sets the clusters whose archives have gaps.
func (b *backupTurns) noteGaps(clusters []fleet.Cluster, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for uid, t := range b.turns {
		if !slices.ContainsFunc(clusters, func(c fleet.Cluster) bool { return c.UID == uid }) {
			t.gapSince = time.Time{}
		} else if !t.hasGap() {
			t.gapSince, t.retry = now, time.Time{}
		}
	}
}

// begin returns the backups to take now, those that have waited longest first. While any cluster is
// down they wait, but not for long: outages may overlap without end, so then they go one at a time. One that presses does not wait, and goes first.
func (b *backupTurns) begin(now time.Time, calm bool) (begun []backupTurn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	limit, wait := backupsAtOnce, time.Duration(0)
	if !calm {
		limit, wait = 1, min(incidentLimit, b.Every/2)
	}
	for uid, t := range b.turns {
		if t.cluster.Phase == fleet.Open && !b.running[uid] && (t.presses() || now.Sub(t.due) > wait) && !now.Before(t.retry) {
			begun = append(begun, *t)
		}
	}
	slices.SortFunc(begun, func(x, y backupTurn) int {
		return cmp.Or(cmp.Compare(x.rank(), y.rank()), x.due.Compare(y.due))
	})
	begun = begun[:min(len(begun), max(0, limit-len(b.running)))]
	for _, t := range begun {
		b.running[t.cluster.UID] = true
	}
	return begun
}

// end records the result of a turn. The store has a backup from taken, unless there is an error.
func (b *backupTurns) end(begun backupTurn, taken, now time.Time, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.running, begun.cluster.UID)
	switch t := b.turns[begun.cluster.UID]; {
	case t == nil:
	case err == nil && begun.wantsBase():
		if t.cluster.Baseless == begun.cluster.Baseless {
			t.cluster.Baseless, t.failed = 0, false
		}
	case err == nil:
		*t = backupTurn{cluster: t.cluster, due: b.nextSlot(t.cluster.Spec.Name, taken), gapSince: t.gapSince}
		if t.hasGap() {
			t.retry = now.Add(gapRest)
		}
	default:
		longest := b.Every
		if t.presses() {
			longest = min(longest, pressingRetry)
		}
		t.retry = now.Add(backupCheckEvery + min(longest, backupRetryShare*now.Sub(taken)))
		t.failed = t.failed || fleet.ReasonOf(err) != fleet.Busy && fleet.ReasonOf(err) != fleet.Behind
	}
}

// late returns by how much, for each open cluster whose backup keeps failing or has missed a whole period, or whose archive has a gap.
func (b *backupTurns) late(now time.Time) map[fleet.ClusterUID]time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	late := map[fleet.ClusterUID]time.Duration{}
	for uid, t := range b.turns {
		by := now.Sub(t.due)
		if t.cluster.Phase == fleet.Open && t.cluster.Blocked == nil && !t.cluster.Deleting && (t.failed && by > lateAfter || by > b.Every+lateAfter) {
			late[uid] = by
		} else if t.hasGap() {
			late[uid] = now.Sub(t.gapSince)
		}
	}
	return late
}
