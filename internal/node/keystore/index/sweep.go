package index

import (
	"errors"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
)

// A sweep deletes the rows that a compaction has made needless. It must begin with a checkpoint, and delete in the database's
// order. Then the number of rows that the database has is enough to tell a start how far the sweep had come, and no row
// after the checkpoint is missing.

// Sweeps returns the revision of the last sweep that has ended, and of the last that has begun.
func (x *Index) Sweeps() (ended, begun fleet.Revision) {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.state.swept, x.state.sweeping
}

// BeginSweep notes that the rows which die by a revision are about to be deleted. The sweep before must have ended. A cut and
// a checkpoint must follow before Doomed is called. If they are not saved, the sweep may still go on, but a start would rebuild the index.
func (x *Index) BeginSweep(revision fleet.Revision) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.state.sweeping = revision
}

// Doomed visits the names of the rows that the sweep has yet to delete, in order, until visit returns false.
func (x *Index) Doomed(visit func(name []byte) bool) error {
	v := x.View()
	defer v.Close()
	all, err := deathsOf(v.runs)
	for skip := x.deleted; err == nil; {
		var it *item
		switch it, err = all.next(); {
		case it == nil:
			return err
		case it.dies <= v.state.swept || it.dies > v.state.sweeping:
		case skip > 0:
			skip--
		case !visit(Name(it.Place, it.deleted)):
			return nil
		}
	}
	return err
}

// EndSweep notes that the database has committed the deletion of all the rows that Doomed visited, which were so many.
func (x *Index) EndSweep(count int64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.state.swept, x.state.rows, x.deleted = x.state.sweeping, x.state.rows-count-x.deleted, 0
}

// Left visits the rows before a revision that a compaction at it leaves, in the database's order. Those are the rows that
// Each leads to. It reads the lists of rows and deaths, which are many times quicker to go through than the keys.
func (v *View) Left(at fleet.Revision, visit func(rows.Row)) error {
	// The recent entries have no deaths listed yet, so their keys are looked up.
	replaced, current := map[rows.Place]bool{}, map[rows.Place]bool{}
	recent := mergedOf(nil, nil, v.recents)
	defer recent.close()
	e, err := recent.seek(nil, afterAll)
	for ; e != nil; e, err = recent.next() {
		if e.Revision > at {
			continue
		}
		was, existed, errWas := v.Get(e.Key, v.state.through)
		is, exists, errIs := v.Get(e.Key, at)
		if err := errors.Join(errWas, errIs); err != nil {
			return err
		}
		if existed {
			replaced[was.Place] = true
		}
		if exists {
			current[is.Place] = true
		}
	}
	if err != nil {
		return err
	}
	err = survivors(v.runs, func(it *item) bool { return it.dies <= at }, func(r rows.Row) {
		if r.Revision < at && !replaced[r.Place] {
			visit(r)
		}
	})
	for _, list := range v.recentRows {
		for _, r := range list {
			if r.Revision < at && current[r.Place] {
				visit(r)
			}
		}
	}
	return err
}
