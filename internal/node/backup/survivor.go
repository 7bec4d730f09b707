package backup

import (
	"context"
	"slices"

	"requorum/internal/core/fleet"
)

// Names returns every name that has a folder. With an error it returns what it last read, or nil if it never has.
func (s *Store) Names(ctx context.Context) (map[fleet.ClusterName]bool, error) {
	found, err := s.folders(ctx, "")
	if err == nil {
		var archived []string
		archived, err = s.folders(ctx, archiveTop)
		found = slices.DeleteFunc(append(found, archived...), func(name string) bool { return name == "lost+found" || name[0] == '~' })
	}
	if err == nil && len(found) == 0 {
		err = s.marked(ctx)
	}
	if err != nil {
		last, _ := s.names.Load().(map[fleet.ClusterName]bool)
		return last, err
	}
	names := map[fleet.ClusterName]bool{}
	for _, name := range found {
		names[fleet.ClusterName(name)] = true
	}
	s.names.Store(names)
	return names, nil
}

// Survivor is a cluster that has data in the store, and was not deleted.
type Survivor struct {
	Holding
	// Reached is its newest snapshot, or the end of its archive if it has none.
	Reached fleet.Moment
}

// Survivor returns the latest of a name, or nil if it has none.
func (s *Store) Survivor(ctx context.Context, name fleet.ClusterName) (latest *Survivor, _ error) {
	holdings, err := s.Holdings(ctx, name)
	if err != nil {
		return nil, err
	}
	for _, h := range holdings {
		if h.Copy != nil && h.Copy.Record.Deleting {
			continue
		}
		found := Survivor{Holding: h}
		if h.Newest != nil {
			found.Reached = fleet.Moment{Revision: h.Newest.Revision, Time: h.Newest.At}
		} else if segments, err := s.Segments(ctx, h.Cluster); err != nil {
			return nil, err
		} else if n := len(segments); n > 0 {
			found.Reached = fleet.Moment{Revision: segments[n-1].Revision, Time: segments[n-1].At}
		}
		if !found.Reached.Time.IsZero() && (latest == nil || found.Reached.Time.After(latest.Reached.Time)) {
			latest = &found
		}
	}
	return latest, nil
}
