package operator

import (
	"slices"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
)

// archiveEnds has the furthest that any agent has said each archive reaches. A recovery needs that just when the
// leader has stopped reporting. It is kept by generation, since an override may use an index again.
type archiveEnds struct {
	// mu guards only the map. Every busy member reports a new end twice a second, and in a fleet of 40,000
	// clusters one lock for them all would hold every report up for seconds.
	mu        sync.Mutex
	byCluster map[fleet.ClusterUID]*archiveEnd
}

// archiveEnd is one cluster's.
type archiveEnd struct {
	mu   sync.Mutex
	ends []generationEnd
	// dropped is set once it is no longer in byCluster.
	dropped bool
}

type generationEnd struct {
	in fleet.Generation
	at fleet.Index
}

// raise returns where the cluster's ends are kept. Passing that in the next time, for the same cluster, saves looking it up.
func (e *archiveEnds) raise(kept *archiveEnd, by fleet.Identity, to fleet.Index) *archiveEnd {
	for kept == nil || !kept.raise(generationEnd{by.Generation(), to}) {
		kept = e.find(by.UID)
	}
	return kept
}

func (e *archiveEnds) find(uid fleet.ClusterUID) *archiveEnd {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.byCluster == nil {
		e.byCluster = map[fleet.ClusterUID]*archiveEnd{}
	}
	if e.byCluster[uid] == nil {
		e.byCluster[uid] = new(archiveEnd)
	}
	return e.byCluster[uid]
}

func (a *archiveEnd) raise(to generationEnd) (kept bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !slices.ContainsFunc(a.ends, func(e generationEnd) bool { return e.in >= to.in && e.at >= to.at }) {
		a.ends = append(slices.DeleteFunc(a.ends, func(e generationEnd) bool { return e.in <= to.in && e.at <= to.at }), to)
	}
	return !a.dropped
}

func (e *archiveEnds) of(c *fleet.Cluster) (furthest fleet.Index) {
	e.mu.Lock()
	a := e.byCluster[c.UID]
	e.mu.Unlock()
	if a == nil {
		return 0
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, end := range a.ends {
		if end.in > c.FenceThrough {
			furthest = max(furthest, end.at)
		}
	}
	return furthest
}

func (e *archiveEnds) forget(uid fleet.ClusterUID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if a := e.byCluster[uid]; a != nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.dropped = true
		delete(e.byCluster, uid)
	}
}

// archiving sums up what this replica knows of a cluster's archive.
func (o *Operator) archiving(c *fleet.Cluster) plan.Archiving {
	if o.Backups.URL == "" {
		return plan.Archiving{}
	}
	s, work := o.hints.survey(*c), o.mendings.of(c.UID)
	switch {
	case s.ArchiveOff:
		return plan.Archiving{}
	case work.unlisted || len(o.unasked(c, work)) > 0:
		return plan.Archiving{On: true, Late: true}
	case s.ArchiveGap: // with no snapshots, one that could not be filled stays open, and nothing is kept for it
		return plan.Archiving{On: o.Backups.Every != 0 || work.tried.IsZero(), Late: true}
	}
	return plan.Archiving{On: true, Through: o.hints.archived.of(c), Late: s.Unarchived}
}

// hasGap reports whether an owned cluster's archive has a gap that only a snapshot can close. A history that has just
// begun has one by its nature, and gets its snapshot in its own turn.
func (o *Operator) hasGap(c fleet.Cluster) bool {
	work := o.mendings.of(c.UID)
	if work.since == 0 {
		return false
	}
	s := o.hints.survey(c)
	young := c.Baseless != 0 || beganFromSnapshot(c.Origin) && len(c.Openings) > 0 && time.Since(c.Openings[len(c.Openings)-1].At) < lateAfter
	unfilled := !work.tried.IsZero() && time.Since(work.tried) > backupCheckEvery // the leader has reported since
	return s.ArchiveGap && (s.Unarchived || unfilled && !young)
}
