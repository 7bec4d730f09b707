package index

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
)

// ErrStale says that an index is not of the rows that its database has.
var ErrStale = errors.New("the index of keys is not of this database")

// Open reads the footers of the index in a directory. Before it is used, the caller must Add the database's rows
// after Newest, and compare what Fit gives with the database's digest. It fails with fs.ErrNotExist if there is none.
func Open(dir string) (*Index, error) {
	spans, err := chain(dir)
	if err != nil {
		return nil, err
	}
	// They only take up room, so they may stay if the disk refuses.
	_ = remove(dir, func(name string) bool { is, _ := filepath.Match(scratchPattern, name); return is })
	if len(spans) == 0 {
		return nil, fs.ErrNotExist
	}
	x := &Index{dir: dir, recents: []*recent{new(recent)}}
	for _, of := range spans {
		r, err := openRun(dir, of)
		if err == nil {
			if x.runs = append(x.runs, r); r.after != x.state.through {
				err = fmt.Errorf("%w: its files do not follow one another", ErrStale)
			}
		}
		if err != nil {
			x.Close()
			return nil, err
		}
		x.state = r.state
	}
	return x, nil
}

// Database is what a database's digest says of its key rows.
type Database struct {
	Rows     int64
	Revision fleet.Revision
	// Compacted is the last compaction that it began, and Swept the last whose rows are all gone.
	Compacted, Swept fleet.Revision
}

// Fit works out how far the last sweep had come, and visits the rows that the database must then have, in its order.
// The index is of that database if their checksums add up to its digest.
func (x *Index) Fit(db Database, visit func(rows.Row)) error {
	v := x.View()
	defer v.Close()
	s, later := v.state, v.recentRows[0]
	x.deleted = s.rows + int64(len(later)) - db.Rows
	switch {
	case s.through > db.Revision, s.sweeping > db.Compacted, x.deleted < 0:
		return fmt.Errorf("%w: it is ahead of the database", ErrStale)
	case db.Swept > s.through:
		return fmt.Errorf("%w: the database has been compacted without it", ErrStale)
	}
	left := x.deleted
	err := survivors(v.runs, func(it *item) bool {
		if it.dies > s.swept && it.dies <= s.sweeping && left > 0 {
			left--
			return true
		}
		return it.dies <= s.swept
	}, visit)
	if err == nil && left > 0 {
		return fmt.Errorf("%w: it has %d rows that the database lacks", ErrStale, left)
	}
	for _, row := range later {
		visit(row)
	}
	return err
}
