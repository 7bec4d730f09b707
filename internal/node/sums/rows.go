package sums

import (
	"encoding/binary"
	"errors"
	"hash/maphash"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
	"requorum/internal/node/boltfile"
)

// rowsPerHold keeps a listing from holding up a write for more than some microseconds.
const rowsPerHold = 4096

// Heading describes the table as it is now.
func (t *Table) Heading() rows.Heading {
	t.mu.RLock()
	defer t.mu.RUnlock()
	mark, _ := t.markAt(t.digest.Applied)
	return rows.Heading{
		Applied: fleet.Position{Term: t.term, Index: t.digest.Applied}, Revision: t.digest.Revision, End: t.end.place(),
		Compacted: t.compacted, Swept: t.digest.Swept, Accounts: t.accounts, AccountsVersion: t.accountsVersion, Mark: mark,
	}
}

// KeyRows counts the rows of the key bucket.
func (t *Table) KeyRows() int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return int(t.digest.Buckets[keyName].Rows)
}

// noteAccounts is called between entries, so that a heading never has half of a change of users or roles.
func (t *Table) noteAccounts() {
	sum := func(b backend.Bucket) uint64 { return t.digest.Buckets[b.String()].Sum }
	t.accounts, t.accountsVersion = mix(sum(schema.AuthUsers))+t.rights.sum, sum(schema.Auth)+rightsFormat
}

func (r keyRow) place() rows.Place { return rows.Place{Revision: r.revision, Part: r.part} }

// Rows lists the key rows before a place, while the table may go on changing.
func (t *Table) Rows(before rows.Place) (h rows.Heading, all []rows.Row) {
	h = t.Heading()
	for from, more := (keyRow{}), true; more; {
		t.mu.RLock()
		more = false
		for r := range t.keys.from(from) {
			if r.place().Compare(before) >= 0 {
				break
			}
			all, from = append(all, rows.Row{Place: r.place(), Sum: uint32(r.checksum)}), r.next()
			more = len(all)%rowsPerHold == 0
			if more {
				break
			}
		}
		h.Compacted = t.compacted // one that began meanwhile may have taken some
		t.mu.RUnlock()
	}
	return h, all
}

// RowsFor lists what an old copy is compared with.
func (t *Table) RowsFor(old rows.Heading) (rows.Heading, []rows.Row) {
	h, all := t.Rows(old.End)
	h.Mark, _ = t.MarkAt(old.Applied.Index)
	return h, all
}

// DiffersFrom compares the table with a newer one.
func (t *Table) DiffersFrom(newer *Table) *fleet.Difference {
	end := t.Heading().End
	h, all := t.Rows(end)
	h.End = end
	return rows.Compare(rows.Of(h, all), rows.Of(newer.RowsFor(h)))
}

// Read proves a database that is not in use, and returns its table. It changes no byte.
func Read(path string) (t *Table, err error) {
	err = boltfile.View(path, func(f *boltfile.File) error {
		s, err := beginScan(f, demandOf(path))
		if err == nil {
			t, err = s.finish()
		}
		// Another etcd, or one that has only begun, may have left its small buckets otherwise.
		if err == nil && s.stored != nil && t.digest.Revision > 1 {
			t.mark(t.digest.Applied)
		}
		return err
	})
	return t, err
}

// Current keeps, of the rows of a database that is not in use, those that hold a key's current value.
func Current(path string, all []rows.Row) ([]rows.Row, error) {
	// Two keys with one hash only leave a row out.
	met, seed, current := map[uint64]struct{}{}, maphash.MakeSeed(), map[rows.Place]struct{}{}
	err := boltfile.View(path, func(f *boltfile.File) error {
		buckets, err := f.Buckets()
		if err != nil {
			return err
		}
		return f.Descend(buckets[keyName], func(key, value []byte) error {
			kv, deleted, err := ParseRow(key, value)
			if kv == nil {
				return err
			}
			hash := maphash.Bytes(seed, kv.Key)
			if _, later := met[hash]; !later && !deleted {
				current[place(key).place()] = struct{}{}
			}
			met[hash] = struct{}{}
			return nil
		})
	})
	return slices.DeleteFunc(all, func(r rows.Row) bool { _, is := current[r.Place]; return !is }), err
}

var errPassed = errors.New("the revision has been passed")

// Writes visits the rows of one revision in a database that is not in use, once it has proved them.
func Writes(path string, revision fleet.Revision, visit func(kv *mvccpb.KeyValue, deleted bool)) error {
	if err := Scrub(path); err != nil {
		return err
	}
	err := boltfile.View(path, func(f *boltfile.File) error {
		buckets, err := f.Buckets()
		if err != nil {
			return err
		}
		return f.Ascend(buckets[keyName], binary.BigEndian.AppendUint64(nil, uint64(revision)), func(key, value []byte) error {
			kv, deleted, err := ParseRow(key, value)
			switch at := place(key).revision; {
			case at > revision:
				return errPassed
			case at == revision && kv != nil:
				visit(kv, deleted)
			}
			return err
		})
	})
	if errors.Is(err, errPassed) {
		return nil
	}
	return err
}
