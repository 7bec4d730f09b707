package index

import (
	"context"
	"slices"
)

// growth is how many times larger a run must be than all the newer ones together, or else it is merged with them. A lookup asks
// at most six runs of 8 million keys, and an entry is written about a dozen times in its life.
const growth = 4

// Checkpoint makes a run of the entries that have been cut, and merges runs where that is due. It fails only with ErrDamaged,
// or because ctx has ended.
func (x *Index) Checkpoint(ctx context.Context) error {
	if err := x.flush(); err != nil {
		return err
	}
	return x.merge(ctx)
}

// flush makes one run of all the entries that have been cut.
func (x *Index) flush() error {
	v := x.View()
	defer v.Close()
	cut := v.recents[:len(v.recents)-1]
	if len(cut) == 0 {
		return nil
	}
	w, next := newRunWriter(x.dir), v.state
	keys, err := w.writeNew(mergedOf(nil, nil, cut), slices.Values(slices.Concat(v.recentRows[:len(cut)]...)), &View{runs: v.runs})
	if err != nil {
		w.out.close()
		return err
	}
	next.keys, next.rows = next.keys+keys, next.rows+w.rows.items
	for _, r := range cut {
		next.through, next.largest = max(next.through, r.through), max(next.largest, r.largest)
	}
	number := v.runs[len(v.runs)-1].last + 1
	made := w.end(span{number, number}, v.state.through, next)
	x.mu.Lock()
	defer x.mu.Unlock()
	x.replace(len(x.runs), len(x.runs), made)
	x.state, x.recents = next, slices.Clone(x.recents[len(cut):])
	return nil
}

// dueToMerge returns the first of the runs that should now become one, or their count if none should.
func dueToMerge(runs []*run, s state) (first int) {
	first = len(runs)
	var newer, listed int64
	for i, r := range slices.Backward(runs) {
		if newer > 0 && r.entries <= growth*newer {
			first = i
		}
		newer, listed = newer+r.entries+1, listed+r.listed
	}
	if swept := listed - s.rows; swept > s.rows/growth { // as after a large deletion, whose entries would slow every listing
		return 0
	}
	return first
}

func (x *Index) merge(ctx context.Context) error {
	v := x.View()
	defer v.Close()
	first := dueToMerge(v.runs, v.state)
	if first == len(v.runs) {
		return nil
	}
	m := merge{newRunWriter(x.dir), v.runs[first:], v.state.swept}
	if err := m.write(ctx); err != nil {
		m.out.close()
		return err
	}
	x.swap(first, len(v.runs), m.end(span{m.runs[0].first, m.runs[len(m.runs)-1].last}, m.runs[0].after, v.state))
	return nil
}

// swap is replace, for a caller without the lock.
func (x *Index) swap(first, end int, with *run) {
	x.mu.Lock()
	old := x.replace(first, end, with)
	x.mu.Unlock()
	release(old)
}
