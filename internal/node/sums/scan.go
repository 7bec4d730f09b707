package sums

import (
	"context"
	"errors"
	"maps"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/keystore/index"
)

// scan builds a table from a file, and checks it against the file's digest. It reads the key bucket
// last, in a step of its own, since that is nearly all of the work.
type scan struct {
	file    *boltfile.File
	buckets map[string]boltfile.Bucket
	table   *Table
	// stored is nil if the file has no digest of its present state.
	stored *digest
	// show, if set, is given each row of the key bucket.
	show func(key, value []byte)
	// inKeyOrder has the key bucket read by a walk of its tree, and not in the file's order.
	inKeyOrder bool
	// scratchDir, if set, is where the rows' checksums may be sorted.
	scratchDir string
}

// demand is what a scan asks of a file's digest.
type demand int

const (
	// ifCurrent passes over a digest that is missing, or that another etcd has left behind.
	ifCurrent demand = iota
	// ifPresent passes over one that is missing.
	ifPresent
	required
	ignored
)

// beginScan reads every bucket but the keys. Its order is part of a copy's format.
func beginScan(f *boltfile.File, want demand) (*scan, error) {
	buckets, err := f.Buckets()
	if err != nil {
		return nil, err
	}
	s := &scan{file: f, buckets: buckets, table: newTable()}
	err = s.read(metaName)
	if err == nil {
		s.stored, err = readDigest(f, buckets, s.table.digest.Applied, want)
	}
	if err != nil {
		return nil, err
	}
	names := maps.Clone(buckets)
	if s.stored != nil {
		for name := range s.stored.Buckets {
			names[name] = buckets[name] // the whole bucket may be missing
		}
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if name == keyName || name == ownName {
			continue
		}
		if name != metaName {
			err = s.read(name)
		}
		if err == nil {
			err = s.stored.expect(name, s.table.digest.Buckets[name])
		}
		if err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *scan) read(bucket string) error {
	return s.file.Ascend(s.buckets[bucket], nil, func(key, value []byte) error {
		s.table.load(bucket, key, value)
		return nil
	})
}

// readDigest returns the file's digest, if it is of the state with that consistent index.
func readDigest(f *boltfile.File, buckets map[string]boltfile.Bucket, applied fleet.Index, want demand) (d *digest, _ error) {
	if want == ignored {
		return nil, nil
	}
	err := f.Ascend(buckets[ownName], nil, func(key, value []byte) (err error) {
		d, err = parseDigest(key, value)
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case d != nil && d.Applied == applied:
		return d, nil
	case want == ifCurrent, want == ifPresent && d == nil:
		return nil, nil
	case d == nil:
		return nil, damaged("the database has lost its digest")
	}
	return nil, damaged("the database says that it applied entry %d, and its digest says %d", applied, d.Applied)
}

// expect refuses a bucket whose rows are not those that were written. With no digest, any will do.
func (d *digest) expect(bucket string, found total) error {
	switch {
	case d == nil || d.Buckets[bucket] == found:
		return nil
	case d.Buckets[bucket].Rows != found.Rows:
		return damaged("the database's %q bucket has %d rows, and its digest says %d", bucket, found.Rows, d.Buckets[bucket].Rows)
	}
	return damaged("a row in the database's %q bucket does not match its checksum", bucket)
}

// keys reads and checks the key bucket. keep, if set, is given each row, in no order.
func (s *scan) keys(ctx context.Context, keep func(keyRow)) error {
	const rowsPerLook = 1024
	var found total
	var last keyRow
	err := s.eachKeyRow(func(key, value []byte) (err error) {
		if s.stored == nil { // all that can be checked is that it makes sense
			_, _, err = ParseRow(key, value)
		}
		if found.Rows%rowsPerLook == 0 {
			err = errors.Join(err, ctx.Err())
		}
		row := keyRowOf(key, value)
		found.add(row.checksum)
		if last.before(row) {
			last = row
		}
		if keep != nil {
			keep(row)
			s.table.noteSize(value)
		}
		if s.show != nil {
			s.show(key, value)
		}
		return err
	})
	if err != nil {
		return err
	}
	t := s.table
	t.digest.Buckets[keyName], t.end, t.digest.Revision = found, last.next(), max(t.digest.Revision, last.revision)
	return s.stored.expect(keyName, found)
}

func (s *scan) eachKeyRow(visit boltfile.Visitor) error {
	if s.inKeyOrder {
		return s.file.Ascend(s.buckets[keyName], nil, visit)
	}
	return s.file.Scan(s.buckets[keyName], visit)
}

// finish returns the whole table.
func (s *scan) finish() (*Table, error) {
	t := s.table
	sorter := index.NewRowSorter(s.scratchDir)
	defer sorter.Close()
	if err := s.keys(context.Background(), func(r keyRow) { sorter.Add(rows.Row{Place: r.place(), Sum: uint32(r.checksum)}) }); err != nil {
		return nil, err
	}
	if err := sorter.Each(func(r rows.Row) { t.keys.append(keyRow{r.Revision, r.Part, checksum(r.Sum)}) }); err != nil {
		return nil, err
	}
	t.noteAccounts()
	if s.file.Bytes() >= QuickStartAbove {
		t.digest.Free = s.file.Unused().Count() * s.file.PageSize
	}
	t.digest.History = (History{Since: t.digest.Applied})
	if s.stored != nil {
		t.digest.History, t.digest.Swept = s.stored.History, s.stored.Swept
	}
	return t, nil
}

// Scrub reads all of a database or snapshot file. It is refused as Damaged only for a definite
// finding. In a file with no digest, such as stock etcd's, it can't see a changed byte inside a value.
func Scrub(path string) error { return ScrubUntil(context.Background(), path) }

// ScrubUntil is Scrub, and gives up if ctx ends.
func ScrubUntil(ctx context.Context, path string) error { return scrub(ctx, path, demandOf(path)) }

// CanResum reports whether a file is well formed, so that Resum would make it pass.
func CanResum(path string) bool { return scrub(context.Background(), path, ignored) == nil }

func scrub(ctx context.Context, path string, want demand) error {
	return boltfile.View(path, func(f *boltfile.File) error {
		s, err := beginScan(f, want)
		if err == nil {
			err = s.keys(ctx, nil)
		}
		return err
	})
}

// Glance checks the few rows from which a recovery learns a database's place in the log and its
// members, without reading the rest.
type Glance struct {
	want  demand
	table *Table
}

// NewGlance must be called before the file at the path is opened.
func NewGlance(path string) *Glance { return &Glance{demandOf(path), newTable()} }

// Visit returns a visitor that notes each row for Check, and then calls another. Use it on all the
// rows of a bucket, and always on those of the meta bucket.
func (g *Glance) Visit(bucket string, visit boltfile.Visitor) boltfile.Visitor {
	g.table.digest.Buckets[bucket] = total{}
	return func(key, value []byte) error {
		g.table.load(bucket, key, value)
		return visit(key, value)
	}
}

// Check refuses the file unless the buckets that were visited, and its revision, are as they were written.
func (g *Glance) Check(f *boltfile.File, buckets map[string]boltfile.Bucket, revision fleet.Revision) error {
	d, err := readDigest(f, buckets, g.table.digest.Applied, g.want)
	if d == nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(g.table.digest.Buckets)) {
		if err := d.expect(name, g.table.digest.Buckets[name]); err != nil {
			return err
		}
	}
	if revision != d.Revision {
		return damaged("the database's newest row is of revision %d, and its digest says %d", revision, d.Revision)
	}
	return nil
}
