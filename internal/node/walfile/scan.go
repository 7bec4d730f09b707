package walfile

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/wal"

	"requorum/internal/core/fleet"
)

// Scan reads the whole log. Where it is damaged, scan returns the first damage together with the
// part that can be used: it goes past damage to entries that the database has applied already.
func (m Dir) Scan(names []SegmentName, applied fleet.Index) (*History, error) {
	h, buffer := &History{}, borrowBuffer()
	defer returnBuffer(buffer)
	var previous *segment
	var damage error
	// goOn notes damage, and reports whether what follows could still be of use.
	goOn := func(err error) bool {
		damage = cmp.Or(damage, err)
		if h.Log.Last.Index > applied {
			return false
		}
		h, previous = &History{Metadata: h.Metadata}, nil
		return true
	}
	for i := 0; i < len(names); i++ {
		s, err := m.OpenSegment(names[i], buffer)
		if err != nil {
			return nil, err
		}
		err = s.follows(previous)
		again := err != nil && previous != nil // the fault may lie in the segment before
		last := i == len(names)-1
		for more := err == nil; more; {
			if err = s.Each(h.add); err != nil {
				break
			}
			at, crc := s.Offset, s.crc
			var state bool
			if more, state, err = s.skipBad(); !more {
				break
			}
			switch bad := fleet.Damage("log segment %s has a bad record at offset %d", s.name, at); {
			case last && !s.damagedAt(at, crc):
				more = false
			case state:
				damage = cmp.Or(damage, bad)
			default:
				more = goOn(bad)
			}
			if !more {
				s.Offset, s.crc = at, crc
			}
		}
		if err == nil && last {
			err = s.checkEnd()
		}
		Release(s.File)
		switch {
		case err == nil:
			previous = s
		case !fleet.IsDamage(err):
			return nil, err
		case last && !again, !goOn(err):
			return h, cmp.Or(damage, err)
		case again:
			i--
		}
	}
	if h.Member == 0 {
		damage = cmp.Or(damage, fleet.Damage("the log has no metadata"))
	}
	return h, damage
}

// From leaves out the files that end before an entry.
func From(names []SegmentName, entry fleet.Index) []SegmentName {
	for i, name := range slices.Backward(names) {
		if name.First <= entry {
			return names[i:]
		}
	}
	return names
}

// ErrEnough ends a visit early.
var ErrEnough = errors.New("enough")

// Entries visits the entries of a log that Read found, from after its base, leaving out those that
// were overwritten. raw is the entry as stored.
func (m Dir) Entries(l fleet.Log, visit func(e Entry, raw []byte) error) error {
	next := l.Base.Index + 1
	if next > l.Last.Index {
		return nil
	}
	names, err := m.Segments()
	if err != nil {
		return err
	}
	names = From(names, next)
	buffer := borrowBuffer()
	defer returnBuffer(buffer)
	for _, name := range names {
		s, err := m.OpenSegment(name, buffer)
		if err != nil {
			return err
		}
		each := func(r Record) error {
			if r.Kind != wal.EntryType {
				return nil
			}
			// Two entries with one term and index are the same entry.
			e, err := ParseEntry(r.Data)
			if err != nil || e.Index != next || !l.Holds(e.Position) {
				return nil //nolint:nilerr // Read has judged the damage, and l does not include it.
			}
			if err := visit(e, r.Data); err != nil {
				return err
			}
			next++
			if next > l.Last.Index {
				return ErrEnough
			}
			return nil
		}
		for more := true; more; {
			if err = s.Each(each); err != nil {
				break
			}
			more, _, err = s.skipBad()
		}
		Release(s.File)
		if errors.Is(err, ErrEnough) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("entry %d left the log in %s while it was being read", next, m)
}

// Checksum covers the entries of a directory's log l from after one index up to another.
func Checksum(dataDir string, l fleet.Log, above, through fleet.Index) (sum uint32, err error) {
	base, _ := l.At(above)
	part := After(l, base)
	part.Last, _ = l.At(through)
	err = Locate(dataDir).Entries(part, func(e Entry, _ []byte) error {
		sum = crc32.Update(sum, Castagnoli, e.Payload)
		return nil
	})
	return sum, err
}

// Owner returns the IDs in the log's metadata, which a rewrite changes atomically with all the rest.
// It refuses with Empty if there is no log, and with Damaged if no segment's metadata can be read.
func Owner(dataDir string) (IDs, error) {
	m := Locate(dataDir)
	names, err := m.Segments()
	if err != nil {
		return IDs{}, err
	}
	if len(names) == 0 {
		return IDs{}, fleet.Refuse(fleet.Empty, "there is no log")
	}
	// The newest segment is the one that a running member won't purge.
	for _, name := range slices.Backward(names) {
		s, err := m.OpenSegment(name, make([]byte, 0, SectorBytes))
		if err != nil {
			return IDs{}, err
		}
		var h History
		err = s.Each(func(r Record) error {
			if r.Kind == wal.CrcType {
				return nil
			}
			return cmp.Or(h.add(r), ErrEnough)
		})
		Release(s.File)
		if h.Member != 0 {
			return h.IDs, nil
		}
		if err != nil && !errors.Is(err, ErrEnough) && !fleet.IsDamage(err) {
			return IDs{}, err
		}
	}
	return IDs{}, fleet.Damage("the log has no metadata")
}
