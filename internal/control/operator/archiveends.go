package operator

import (
	"maps"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
)

// archiveEnds has the furthest that any agent has said each archive reaches. A recovery needs that just when the
// leader has stopped reporting. It is kept by generation, since an override may use an index again.
type archiveEnds struct {
	mu        sync.Mutex
	byCluster map[fleet.ClusterUID]map[fleet.Generation]fleet.Index
}

func (e *archiveEnds) raise(by fleet.Identity, to fleet.Index) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.byCluster == nil {
		e.byCluster = map[fleet.ClusterUID]map[fleet.Generation]fleet.Index{}
	}
	if e.byCluster[by.UID] == nil {
		e.byCluster[by.UID] = map[fleet.Generation]fleet.Index{}
	}
	ends, in := e.byCluster[by.UID], by.Generation()
	maps.DeleteFunc(ends, func(g fleet.Generation, end fleet.Index) bool { return g < in && end <= to })
	ends[in] = max(ends[in], to)
}

func (e *archiveEnds) of(c *fleet.Cluster) (furthest fleet.Index) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for g, end := range e.byCluster[c.UID] {
		if g > c.FenceThrough {
			furthest = max(furthest, end)
		}
	}
	return furthest
}

func (e *archiveEnds) forget(uid fleet.ClusterUID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.byCluster, uid)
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
