package index

import (
	"iter"
	"slices"

	"requorum/internal/core/rows"
)

// A builder sorts up to batchEntries entries, or batchKeyBytes of keys, at a time. That takes about 4 MB.
const batchEntries, batchKeyBytes = 32 << 10, 2 << 20

// Builder makes the index of a database from its rows, which may come in any order. It sorts them in batches, which it
// keeps in a scratch file and merges at the end.
type Builder struct {
	dir   string
	state state
	// batch has the entries that have yet to be sorted, whose keys are parts of keys.
	batch []Entry
	keys  []byte
	// sorted has a section of scratch for each earlier batch.
	scratch *content
	sorted  []*run
}

// NewBuilder leaves any index in the directory as it is until the new one is saved.
func NewBuilder(dir string) *Builder { return &Builder{dir: dir, scratch: newContent(dir)} }

// Add takes a row of the database's key bucket. It keeps neither slice.
func (b *Builder) Add(name, value []byte) {
	e := Parse(name, value)
	b.keys = append(b.keys, e.Key...)
	e.Key = b.keys[len(b.keys)-len(e.Key):]
	b.batch = append(b.batch, e)
	b.state.through, b.state.largest = max(b.state.through, e.Revision), max(b.state.largest, int64(len(value)))
	if len(b.batch) == batchEntries || len(b.keys) >= batchKeyBytes {
		b.sort()
	}
}

func (b *Builder) sort() {
	sorted := make([]*Entry, len(b.batch))
	for i := range sorted {
		sorted[i] = &b.batch[i]
	}
	slices.SortFunc(sorted, func(e, f *Entry) int { return e.compare(f.Key, f.Place) })
	w := keyWriter{out: b.scratch, blockBytes: listBlockBytes}
	for _, e := range sorted {
		w.add(e)
	}
	b.sorted = append(b.sorted, &run{heading: heading{keys: w.end()}, content: b.scratch})
	b.batch, b.keys = b.batch[:0], b.keys[:0]
}

// Finish returns the index. It is given the same rows again, as checksums and in the database's order.
// The index has not been saved, and a small database's has cost no I/O.
func (b *Builder) Finish(list iter.Seq[rows.Row]) (*Index, error) {
	defer b.Close()
	b.sort()
	w := newRunWriter(b.dir)
	keys, err := w.writeNew(mergedOf(b.sorted, allKeys, nil), list, new(View))
	if err != nil {
		w.out.close()
		return nil, err
	}
	b.state.keys, b.state.rows = keys, w.rows.items
	return &Index{dir: b.dir, built: true, runs: []*run{w.end(span{1, 1}, 0, b.state)}, recents: []*recent{new(recent)}, state: b.state}, nil
}

// Close gives up the scratch file. It may follow Finish.
func (b *Builder) Close() { b.scratch.close() }
