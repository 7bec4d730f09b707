package ledger

import (
	"maps"

	"requorum/internal/core/fleet"
	"requorum/internal/core/warden"
)

// List returns the list that leases carry, and the wardens, as the replica last applied them (rule 11).
// It is nil while the cache is empty.
func (s *Store) List() (*warden.List, fleet.WardenSets) {
	c := s.cache
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.list.current, c.settings.Wardens
}

// listing keeps the list in step with the cache. It is no value of its own in the ledger, so a fence
// is in it from the very write that records it.
type listing struct {
	fences  map[fleet.ClusterUID]warden.Fence
	current *warden.List
	stale   bool
}

// replace notes a record's change. Either may be nil.
func (l *listing) replace(old, r *Record) {
	was, is := fenceOf(old), fenceOf(r)
	if was == is && (is == warden.Fence{} || old.UID == r.UID) {
		return
	}
	l.stale = true
	if old != nil {
		delete(l.fences, old.UID)
	}
	if is != (warden.Fence{}) {
		l.fences[r.UID] = is
	}
}

func fenceOf(r *Record) warden.Fence {
	if r == nil {
		return warden.Fence{}
	}
	return warden.FenceOf(r.Cluster)
}

// finish ends a batch of changes. The revision is zero if the cache has been emptied.
func (l *listing) finish(revision int64, settings fleet.Settings) {
	if revision == 0 {
		l.current = nil
	} else if l.stale {
		l.current, l.stale = warden.NewList(revision, settings, maps.Clone(l.fences)), false
	}
}
