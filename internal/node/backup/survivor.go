package backup

import (
	"context"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// Names returns every name that has a folder. With an error it returns what it last read, or nil if it never has.
func (s *Store) Names(ctx context.Context) (map[fleet.ClusterName]bool, error) {
	found, err := s.folders(ctx, "")
	if err == nil {
		var archived []string
		archived, err = s.folders(ctx, archiveTop)
		found = slices.DeleteFunc(append(found, archived...), func(name string) bool { return !isPlain(name) })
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

// Remains is what is left of one cluster.
type Remains struct {
	Account
	Ending
	LeaseBound fleet.LeaseBound
	// Successor is the cluster that was restored in its place, if it has not been written since.
	Successor fleet.ClusterUID
	// PossibleSuccessor is a namesake that an earlier release restored, without saying from which.
	PossibleSuccessor fleet.ClusterUID
}

// HasData reports whether the store shows any of its history, sound or not.
func (r Remains) HasData() bool { return r.Ending.Last.Index != 0 }

// Highest is the highest revision that it is known to have reached.
func (r Remains) Highest() fleet.Revision {
	if last := r.Account.Last(); last != nil {
		return max(r.Revision, last.Record.LeastReached())
	}
	return r.Revision
}

// Survives reports whether it may have taken writes, and nobody has deleted it or put another in its place. Release
// ddde32ba left no note of an erasure, so a bare record counts for nothing beside a likely successor.
func (r Remains) Survives() bool {
	last := r.Account.Last()
	opened := last != nil && last.Record.Opened != 0 && !r.Erased && r.PossibleSuccessor == ""
	return (r.HasData() || opened) && r.Deleted.IsZero() && r.Successor == ""
}

// firstOpened is the earliest opening that a record shows, or zero.
func (a Account) firstOpened() (never time.Time) {
	for _, held := range a.Records {
		if len(held.Record.Openings) > 0 {
			return held.Record.Openings[0].At
		}
	}
	return never
}

// Remains returns those of each cluster that has had a name.
func (s *Store) Remains(ctx context.Context, name fleet.ClusterName) (all []Remains, _ error) {
	accounts, objects, err := s.accounts(ctx, name)
	if err != nil {
		return nil, err
	}
	for _, a := range accounts {
		r := Remains{Account: a, LeaseBound: fleet.LeaseBound{Longest: objects.leaseBound(a.Cluster)}}
		if r.Ending, err = s.Ending(ctx, a); err != nil && a.Deleted.IsZero() {
			return nil, err
		}
		if last := a.Last(); last != nil {
			r.LeaseBound = fleet.LeaseBound{Longest: max(r.LeaseBound.Longest, last.Record.LeaseBound.Longest), Known: last.Record.LeaseBound.Known}
		}
		for _, other := range accounts {
			r.compareWith(other)
		}
		all = append(all, r)
	}
	return all, nil
}

func (r *Remains) compareWith(other Account) {
	// An inherited cluster's first generation stands for the one in the store, and never opens.
	last := other.Last()
	if other.UID == r.UID || last == nil || len(last.Record.Openings) == 0 || last.Record.Openings[0].Generation == 1 {
		return
	}
	own := r.Account.Last()
	if end, noted := other.succeeds[r.UID]; noted {
		if r.Ending.Last.Compare(end) <= 0 {
			r.Successor = other.UID
		}
	} else if !other.KnowsFirstOpening && last.Record.History != 0 && (own == nil || own.Fleet != last.Fleet && !r.firstOpened().After(other.firstOpened())) {
		r.PossibleSuccessor = other.UID
	}
}
