package index

import (
	"math"
	"slices"

	"requorum/internal/core/rows"
)

// batchItems take 1.3 MB. The merge takes a block for each batch, which is 4 MB for 8 million rows.
const batchItems = 32 << 10

// sorter puts the items of a list into the database's order. It sorts them in batches, which it keeps in a scratch file.
type sorter struct {
	deaths  bool
	batch   []item
	scratch *content
	sorted  [][]fence
}

func newSorter(dir string, deaths bool) *sorter {
	s := &sorter{deaths: deaths, scratch: newContent(dir)}
	if dir == "" {
		s.scratch.spillAt = math.MaxInt
	}
	return s
}

func (s *sorter) add(it item) {
	if s.batch = append(s.batch, it); len(s.batch) == batchItems {
		s.endBatch()
	}
}

func (s *sorter) endBatch() {
	slices.SortFunc(s.batch, func(a, b item) int { return order(a.Place, b.Place) })
	w := listWriter{out: s.scratch, deaths: s.deaths}
	for _, it := range s.batch {
		w.add(it)
	}
	s.sorted, s.batch = append(s.sorted, w.end()), s.batch[:0]
}

// each may be called once, after the last item has been added.
func (s *sorter) each(visit func(item)) error {
	s.endBatch()
	var all lists
	for _, fences := range s.sorted {
		if err := all.add(&listCursor{from: s.scratch, fences: fences, deaths: s.deaths}); err != nil {
			return err
		}
	}
	for {
		it, err := all.next()
		if it == nil {
			return err
		}
		visit(*it)
	}
}

func (s *sorter) close() { s.scratch.close() }

// RowSorter puts rows that come in any order into the database's, in memory that hardly grows with their number.
type RowSorter struct{ s *sorter }

// NewRowSorter has its scratch file in an index's directory. If dir is empty, it keeps about seven bytes a row in memory instead.
func NewRowSorter(dir string) RowSorter { return RowSorter{newSorter(dir, false)} }

// Add takes a row.
func (r RowSorter) Add(row rows.Row) { r.s.add(item{Row: row}) }

// Each visits the rows in order. It may be called once.
func (r RowSorter) Each(visit func(rows.Row)) error { return r.s.each(func(it item) { visit(it.Row) }) }

// Close removes the scratch file.
func (r RowSorter) Close() { r.s.close() }
