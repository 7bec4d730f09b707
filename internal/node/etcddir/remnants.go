package etcddir

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"go.etcd.io/etcd/server/v3/storage/wal"

	"requorum/internal/core/fleet"
	"requorum/internal/node/walfile"
)

// A log is used only up to its first hole, since an override loses a suffix. The entries past that are
// its remnants: nothing may be built on them, but they may be the only copy of acknowledged writes.

// gapsNamed bounds the holes that a salvage lists.
const gapsNamed = 10

// remnants are the entries of a log that pass their checksums and were not overwritten, holes or not.
type remnants struct {
	dir     walfile.Dir
	entries []fleet.Position
	// commits has each term's commit index. It vouches only for entries of that term, since a hole may hide an overwrite.
	commits map[fleet.Term]fleet.Index
}

// findRemnants finds those that come after an entry.
func findRemnants(m walfile.Dir, after fleet.Position) (remnants, error) {
	r := remnants{dir: m, commits: map[fleet.Term]fleet.Index{}}
	err := m.EachIntact(func(rec walfile.Record) error {
		switch rec.Kind {
		case wal.StateType:
			if f, ok := walfile.ParseFields(rec.Data); ok {
				r.commits[fleet.Term(f.Number[1])] = fleet.Index(f.Number[3])
			}
		case wal.EntryType:
			if e, err := walfile.ParseEntry(rec.Data); err == nil {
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

func (r remnants) each(visit func(walfile.Entry) error) error {
	left := r.entries
	err := r.dir.EachIntact(func(rec walfile.Record) error {
		if rec.Kind != wal.EntryType || len(left) == 0 {
			return nil
		}
		if e, err := walfile.ParseEntry(rec.Data); err == nil && e.Position == left[0] {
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

// LastEntries returns the last entry that a log shows committed, and its very last, or zeros. It needs no database, and goes past holes,
// so either may have been overwritten in one. That is good enough to keep a volume, and for nothing else.
func LastEntries(dataDir string) (committed, last fleet.Position, _ error) {
	r, err := findRemnants(walfile.Locate(dataDir), fleet.Position{})
	var commit fleet.Index
	for _, index := range r.commits {
		commit = max(commit, index)
	}
	for _, at := range r.entries {
		if at.Index <= commit {
			committed = at
		}
		last = at
	}
	return committed, last, err
}

// SalvageRemnants is Salvage for a damaged log: it writes those that come after an entry, and were lost. setAside
// reads the logs that a rewrite left behind, in place of the directory's own. The last line is always a Gap.
func SalvageRemnants(dataDir string, setAside bool, loss fleet.Loss, after fleet.Position, w io.Writer) (err error) {
	dirs := []walfile.Dir{walfile.Locate(dataDir)}
	if setAside {
		if dirs, err = superseded(dataDir); err != nil {
			return err
		}
	}
	out := newLines(w)
	lost := newSifter(loss, after, out)
	if after.Compare(loss.Kept.Last) < 0 {
		after = loss.Kept.Last
	}
	var holes []string
	for _, dir := range dirs {
		r, err := findRemnants(dir, after)
		if err != nil {
			return err
		}
		err = r.each(func(e walfile.Entry) error {
			if e.Term.Generation() > loss.Opened {
				return walfile.ErrEnough
			}
			if e.Index == after.Index+2 {
				holes = append(holes, fmt.Sprint("entry ", e.Index-1))
			} else if e.Index > after.Index+2 {
				holes = append(holes, fmt.Sprintf("entries %d to %d", after.Index+1, e.Index-1))
			}
			after = e.Position
			lost.blind = lost.blind || len(holes) > 0
			return lost.sift(e, r.commits[e.Term])
		})
		if err != nil && !errors.Is(err, walfile.ErrEnough) {
			return err
		}
	}
	if len(holes) > gapsNamed {
		holes = append(holes[:gapsNamed], fmt.Sprint(len(holes)-gapsNamed, " more stretches"))
	}
	holes = append(holes, fmt.Sprint("whatever followed entry ", after))
	return out.Encode(Gap{Gap: "it lacks " + strings.Join(holes, ", and "), Last: after})
}
