package etcddir

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"go.etcd.io/etcd/server/v3/storage/wal"

	"requorum/internal/core/fleet"
)

// A log is used only up to its first hole, since an override loses a suffix. The entries past that are
// its remnants: nothing may be built on them, but they may be the only copy of acknowledged writes.

// gapsNamed bounds the holes that a salvage lists.
const gapsNamed = 10

// remnants are the entries of a log that pass their checksums and were not overwritten, holes or not.
type remnants struct {
	dir     memberDir
	entries []fleet.Position
	// commits has each term's commit index. It vouches only for entries of that term, since a hole may hide an overwrite.
	commits map[fleet.Term]fleet.Index
}

// remnants finds those that come after an entry.
func (m memberDir) remnants(after fleet.Position) (remnants, error) {
	r := remnants{dir: m, commits: map[fleet.Term]fleet.Index{}}
	err := m.eachIntact(func(rec record) error {
		switch rec.kind {
		case wal.StateType:
			if f, ok := parseFields(rec.data); ok {
				r.commits[fleet.Term(f.number[1])] = fleet.Index(f.number[3])
			}
		case wal.EntryType:
			if e, err := parseEntry(rec.data); err == nil {
				for len(r.entries) > 0 && r.entries[len(r.entries)-1].Index >= e.Index {
					r.entries = r.entries[:len(r.entries)-1]
				}
				r.entries = append(r.entries, e.Position)
			}
		}
		return nil
	})
	r.entries = slices.DeleteFunc(r.entries, func(at fleet.Position) bool { return at.Compare(after) <= 0 })
	return r, err
}

func (r remnants) each(visit func(entry) error) error {
	left := r.entries
	err := r.dir.eachIntact(func(rec record) error {
		if rec.kind != wal.EntryType || len(left) == 0 {
			return nil
		}
		if e, err := parseEntry(rec.data); err == nil && e.Position == left[0] {
			left = left[1:]
			return visit(e)
		}
		return nil
	})
	if err == nil && len(left) > 0 {
		err = fmt.Errorf("entry %s left the log in %s while it was being read", left[0], r.dir)
	}
	return err
}

// LastCommitted returns the last entry that a log shows committed, or zero. It needs no database, and goes past holes,
// so the entry may have been overwritten in one. That is good enough to keep a volume, and for nothing else.
func LastCommitted(dataDir string) (last fleet.Position, _ error) {
	r, err := locate(dataDir).remnants(fleet.Position{})
	var commit fleet.Index
	for _, index := range r.commits {
		commit = max(commit, index)
	}
	for _, at := range r.entries {
		if at.Index <= commit {
			last = at
		}
	}
	return last, err
}

// eachIntact visits every record that passes its checksum.
func (m memberDir) eachIntact(visit func(record) error) error {
	names, err := m.segments()
	if err != nil {
		return err
	}
	buffer := make([]byte, 0, scanBuffer)
	for _, name := range names {
		s, err := m.openSegment(name, buffer)
		if err != nil {
			return err
		}
		for more := true; more && err == nil; {
			if err = s.each(visit); err == nil {
				more, err = s.resume()
			}
		}
		release(s.file)
		if err != nil {
			return err
		}
	}
	return nil
}

// resume moves past damage of any length. Each checksum continues the one before, so the first frame
// after a long hole can't be checked, and only gives the next its start.
func (s *segment) resume() (bool, error) {
	if skipped, _, err := s.skipBad(); skipped || err != nil {
		return skipped, err
	}
	for at := s.offset + wordBytes; ; at += wordBytes {
		if b, err := s.peek(at, wordBytes); err != nil || len(b) < wordBytes {
			return false, err
		} else if allZero(b) {
			continue
		}
		if f, err := s.frameAt(at); err != nil {
			return false, err
		} else if f.framed {
			s.offset, s.crc = at+f.size, f.head.crc
			return true, nil
		}
	}
}

// SalvageRemnants is Salvage for a damaged log: it writes those that come after an entry, and were lost. setAside
// reads the logs that a rewrite left behind, in place of the directory's own. The last line is always a Gap.
func SalvageRemnants(dataDir string, setAside bool, loss fleet.Loss, after fleet.Position, w io.Writer) (err error) {
	dirs := []memberDir{locate(dataDir)}
	if setAside {
		if dirs, err = superseded(dataDir); err != nil {
			return err
		}
	}
	if after.Compare(loss.Kept.Last) < 0 {
		after = loss.Kept.Last
	}
	out := newLines(w)
	var holes []string
	for _, dir := range dirs {
		r, err := dir.remnants(after)
		if err != nil {
			return err
		}
		err = r.each(func(e entry) error {
			if e.Term.Generation() > loss.Opened {
				return errEnough
			}
			if e.Index == after.Index+2 {
				holes = append(holes, fmt.Sprint("entry ", e.Index-1))
			} else if e.Index > after.Index+2 {
				holes = append(holes, fmt.Sprintf("entries %d to %d", after.Index+1, e.Index-1))
			}
			after = e.Position
			return salvageEntry(e, loss, r.commits[e.Term], out)
		})
		if err != nil && !errors.Is(err, errEnough) {
			return err
		}
	}
	if len(holes) > gapsNamed {
		holes = append(holes[:gapsNamed], fmt.Sprint(len(holes)-gapsNamed, " more stretches"))
	}
	holes = append(holes, fmt.Sprint("whatever followed entry ", after))
	return out.Encode(Gap{Gap: "it lacks " + strings.Join(holes, ", and "), Last: after})
}
