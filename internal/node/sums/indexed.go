package sums

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"

	"requorum/internal/core/rows"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/keystore/index"
	"requorum/internal/node/threads"
)

// A table may come with the index of its database's keys, which also keeps the key rows' checksums from one start to the next.
// If those add up to the digest, with the checksums of the rows that came later, then both the table and the index are
// of this very database, and no other row need be read. Otherwise one scan makes both.

// longestBacklog bounds the rows after a saved index that are taken into memory. Past it, a scan is the better way.
const longestBacklog = 1 << 20

// Checksum is that of a row.
func Checksum(key, value []byte) uint32 { return uint32(checksumOf(key, value)) }

// OpenIndexed is Open for a table with an index, which is saved in dir. It may leave most rows unread, for a scrub to check.
func OpenIndexed(path, dir string) (*Table, error) {
	if t := resume(path, demandOf(path), dir); t != nil {
		return t, nil
	}
	return ScanIndexed(path, dir)
}

// ScanIndexed is OpenIndexed for a database that has just arrived. It reads every row, and leaves dir to the store that is using it.
func ScanIndexed(path, dir string) (*Table, error) {
	p, err := prove(path, demandOf(path), dir)
	return p.table, err
}

// TakeIndex gives the table's index to its one user, once that has been made. No key row may be written before.
func (t *Table) TakeIndex() (*index.Index, error) {
	take := t.index
	if t.index = nil; take == nil {
		return nil, errors.New("the database was opened without its index of keys")
	}
	return take()
}

// Scanned reports whether every row was read and checked when the table was made.
func (t *Table) Scanned() bool { return !t.resumed }

// finishIndexed is finish, and makes an index for dir too, unless that is empty.
func (s *scan) finishIndexed(dir string) (*Table, error) {
	if dir == "" {
		return s.finish()
	}
	b := index.NewBuilder(dir)
	s.show, s.scratchDir = b.Add, dir
	t, err := s.finish()
	if err != nil {
		b.Close()
		return nil, err
	}
	t.index = sync.OnceValues(func() (*index.Index, error) {
		defer threads.Toil(1)()
		return b.Finish(t.keyRows)
	})
	go t.index() //nolint:errcheck // TakeIndex gets the result. Meanwhile a copy can be synced, and its source let go.
	return t, nil
}

func (t *Table) keyRows(yield func(rows.Row) bool) {
	for r := range t.keys.from(keyRow{}) {
		if !yield(rows.Row{Place: r.place(), Sum: uint32(r.checksum)}) {
			return
		}
	}
}

// resume makes a table from the index in dir. It returns nil if there is none that fits, and then leaves none.
// It does not judge the database: if that is what is wrong, the scan will say so.
func resume(path string, want demand, dir string) (t *Table) {
	x, err := index.Open(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = boltfile.View(path, func(f *boltfile.File) error {
			s, err := beginScan(f, want)
			if err == nil {
				t, err = s.table, s.resume(x)
			}
			return err
		})
		if err == nil {
			return t
		}
		x.Close()
	}
	slog.Warn("the index of keys is being rebuilt, from the whole database", "why", errors.Join(err, index.Discard(dir)))
	return nil
}

func (s *scan) resume(x *index.Index) error {
	if s.stored == nil {
		return fmt.Errorf("%w: another etcd has run on the database", index.ErrStale)
	}
	s.file.ReadAhead = true
	backlog, after := 0, x.Newest()
	err := s.file.Ascend(s.buckets[keyName], revisionBytes(after+1), func(key, value []byte) error {
		if place(key).revision <= after { // it shares a page with a later one
			return nil
		} else if backlog++; backlog > longestBacklog {
			return fmt.Errorf("%w: it is more than %d rows behind", index.ErrStale, longestBacklog)
		}
		x.Add(index.Parse(key, value), Checksum(key, value), len(value))
		return nil
	})
	if err != nil {
		return err
	}
	t, want := s.table, s.stored.Buckets[keyName]
	var found total
	var last keyRow
	err = x.Fit(index.Database{Rows: want.Rows, Revision: s.stored.Revision, Compacted: t.compacted, Swept: s.stored.Swept}, func(r rows.Row) {
		last = keyRow{r.Revision, r.Part, checksum(r.Sum)}
		found.add(last.checksum)
		t.keys.append(last)
	})
	if err != nil {
		return err
	} else if found != want {
		return fmt.Errorf("%w: its checksums do not add up to the digest", index.ErrStale)
	}
	t.digest.Buckets[keyName], t.end, t.digest.Revision = found, last.next(), max(t.digest.Revision, last.revision)
	t.digest.History, t.digest.Swept, t.digest.Free, t.resumed = s.stored.History, s.stored.Swept, s.stored.Free, true
	t.noteAccounts()
	t.largest.Store(x.Largest())
	t.index = func() (*index.Index, error) { return x, nil }
	return nil
}

// QuickStartAbove is the size from which a database keeps what spares a start its scan. A smaller one is read in a moment.
const QuickStartAbove = 16 << 20

// StartsQuickly reports whether a start will probably read only a little of a database, whose index is in dir.
func StartsQuickly(path, dir string) bool { return index.Exists(dir) && isLarge(path) }
