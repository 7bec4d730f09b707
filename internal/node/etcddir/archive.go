package etcddir

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/walfile"
)

// Excerpt is the committed entries after one position, up to another, as the log stores them.
type Excerpt struct {
	After, Last fleet.Position
	Entries     [][]byte
	// Idle is set if none of them changes what a client can see.
	Idle bool

	// rest is the part of the log in dir that ReadExcerpt was asked for.
	dir  walfile.Dir
	rest fleet.Log
}

// ReadExcerpt reads a running member's entries up to one that is known to be committed, or about
// maxBytes of them. It holds no file open afterwards. It refuses with Behind if the log does not have after.
func ReadExcerpt(dataDir string, from, committed fleet.Position, maxBytes int) (Excerpt, error) {
	return LogIn(dataDir).Excerpt(from, committed, maxBytes)
}

// LogDir is a member's log on disk, whether or not the member runs on it.
type LogDir struct{ dir walfile.Dir }

// LogIn returns the log that a data directory's member runs on.
func LogIn(dataDir string) LogDir { return LogDir{walfile.Locate(dataDir)} }

// Log returns the one that was set aside.
func (a Aside) Log() LogDir { return LogDir{a.dir} }

// Excerpt is ReadExcerpt for this log.
func (l LogDir) Excerpt(from, committed fleet.Position, maxBytes int) (Excerpt, error) {
	m, x := l.dir, Excerpt{After: from, Last: from, Idle: true}
	// A write in progress can look like damage, but not before a committed entry.
	h, err := scanFrom(m, from.Index)
	if at, ok := logOf(h).At(committed.Index); !ok || at != committed {
		return x, errors.Join(errors.New("the log does not show the committed entry yet"), ignoreDamage(err))
	}
	if at, ok := h.Log.At(from.Index); !ok || at != from {
		return x, fleet.Refuse(fleet.Behind, "the log no longer has entry %s", from)
	}
	x.dir, x.rest = m, walfile.After(h.Log, from)
	x.rest.Last = committed
	return x.Next(maxBytes)
}

// LogFrom describes a member's log from an index on, or from where it begins. The member may be running.
func LogFrom(dataDir string, index fleet.Index) (fleet.Log, error) {
	return LogIn(dataDir).From(index)
}

// From is LogFrom for this log.
func (l LogDir) From(index fleet.Index) (fleet.Log, error) {
	h, err := scanFrom(l.dir, index)
	log := logOf(h).After(index)
	if log.Base.Term == 0 && log.Base.Index != 0 { // its term went with a file that was purged
		log = log.After(log.Base.Index + 1)
	}
	return log, ignoreDamage(err) // a write in progress can look like damage
}

// EachExcerpt visits a tail in parts of about so many bytes.
func EachExcerpt(tail io.Reader, after, last fleet.Position, maxBytes int, visit func(Excerpt) error) error {
	x, bytes := Excerpt{After: after}, 0
	return walfile.EachOfTail(tail, after, last, func(e walfile.Entry) error {
		raw := e.Marshal()
		x.Last, x.Entries, bytes = e.Position, append(x.Entries, raw), bytes+len(raw)
		if bytes < maxBytes && x.Last != last {
			return nil
		}
		part := x
		x, bytes = Excerpt{After: part.Last}, 0
		return visit(part)
	})
}

// scanFrom passes over the files that end before an index.
func scanFrom(m walfile.Dir, index fleet.Index) (*walfile.History, error) {
	names, err := m.Segments()
	if err != nil {
		return nil, err
	}
	return m.Scan(walfile.From(names, index), 0)
}

// Next reads on towards the same committed entry. ReadExcerpt would check all of a backlog again for each part.
func (x Excerpt) Next(maxBytes int) (Excerpt, error) {
	x.After, x.Entries, x.Idle = x.Last, nil, true
	bytes := 0
	err := x.dir.Entries(walfile.After(x.rest, x.After), func(e walfile.Entry, raw []byte) error {
		x.Idle = x.Idle && idle(e)
		x.Last, x.Entries = e.Position, append(x.Entries, slices.Clone(raw))
		bytes += len(raw)
		if bytes >= maxBytes {
			return walfile.ErrEnough
		}
		return nil
	})
	return x, err
}

// idle reports whether an entry changes nothing that a client can see. The gate proves its quorum by asking for the alarms.
func idle(e walfile.Entry) bool {
	r := etcddb.Request(e)
	return r == nil || r.Alarm != nil && r.Alarm.Action == pb.AlarmRequest_GET
}

// IdleBetween is Idle for the entries after one index, up to another.
func (x Excerpt) IdleBetween(above, through fleet.Index) bool {
	return !slices.ContainsFunc(x.Entries, func(raw []byte) bool {
		e, err := walfile.ParseEntry(raw)
		return err != nil || e.Index > above && e.Index <= through && !idle(e)
	})
}

// Ends reports whether the excerpt's entries are the last of some others.
func (x Excerpt) Ends(others [][]byte) bool {
	return slices.EqualFunc(x.Entries, others[max(0, len(others)-len(x.Entries)):], func(raw, other []byte) bool {
		a, err1 := walfile.ParseEntry(raw)
		b, err2 := walfile.ParseEntry(other)
		return err1 == nil && err2 == nil && a.Position == b.Position && slices.Equal(a.Payload, b.Payload)
	})
}

func logOf(h *walfile.History) fleet.Log {
	if h == nil {
		return fleet.Log{}
	}
	return h.Log
}

// Replay makes a snapshot from an earlier one, or from nothing, and the excerpts that follow it.
type Replay struct {
	// Reaches is a revision that the cluster had reached by the last entry. A replay that gets less is refused.
	Reaches fleet.Revision

	copy    *Copy
	file    *os.File
	out     *logWriter
	history walfile.History
}

// NewReplay begins at a snapshot file, or at an empty cluster if the path is empty. It works in scratch.
func NewReplay(of fleet.ClusterUID, snapshot, scratch string) (*Replay, error) {
	r := &Replay{copy: &Copy{UID: of, view: scratch, replays: true, Disk: &fleet.Disk{}}}
	if snapshot != "" {
		db, err := etcddb.Read(snapshot)
		if err != nil {
			return nil, err
		}
		r.copy.db, r.copy.Disk.Applied = db, db.Applied
	}
	r.history.Restart(r.copy.Disk.Applied)
	r.history.Anchored = true
	m := walfile.Locate(scratch)
	err := os.MkdirAll(m.WAL(), 0o700)
	if err == nil {
		r.file, err = os.Create(filepath.Join(m.WAL(), walfile.SegmentName{}.String()))
	}
	if err != nil {
		return nil, err
	}
	r.out = newLogWriter(r.file)
	r.out.write(wal.CrcType, nil)
	return r, nil
}

// Add takes an excerpt's entries up to an index. It may overlap what is there. One that leaves a gap,
// or is of another history, is refused.
func (r *Replay) Add(x Excerpt, through fleet.Index) error {
	previous := x.After
	for _, raw := range x.Entries {
		e, err := walfile.ParseEntry(raw)
		switch last := r.history.Log.Last; {
		case err != nil:
			return err
		case e.Index > through:
			return nil
		case e.Index <= last.Index:
		case previous != last:
			return fleet.Damage("the archive goes on from entry %s, and not from %s", previous, last)
		default:
			if err := r.history.AddEntry(e); err != nil {
				return err
			}
			r.out.write(wal.EntryType, raw)
		}
		previous = e.Position
	}
	return nil
}

// Finish applies the entries with etcd's own code, and makes the first snapshot into the new one. It stops at a revision, unless that is zero.
// With andRest it goes on from there with whatever changes no key.
func (r *Replay) Finish(path string, until fleet.Revision, andRest bool) error {
	return r.finish(path, etcddb.Settlement{Shrink: true, Disarm: true, Until: until, AndRest: andRest, Reaches: min(r.Reaches, cmp.Or(until, r.Reaches))})
}

// FinishWithAlarms applies all the entries, and leaves any alarm up.
func (r *Replay) FinishWithAlarms(path string) error {
	return r.finish(path, etcddb.Settlement{Shrink: true, Reaches: r.Reaches})
}

func (r *Replay) finish(path string, job etcddb.Settlement) error {
	if err := r.out.out.Flush(); err != nil {
		return err
	}
	r.copy.Disk.Log = r.history.Log
	return r.copy.writeSnapshot(path, job, os.Rename)
}

// contents returns the entries that were added, all of which are committed.
func (r *Replay) contents() (contents, error) {
	log := r.history.Log
	return contents{dir: walfile.Locate(r.copy.view), disk: &fleet.Disk{Log: log, Commit: log.Last, Applied: log.Base}}, r.out.out.Flush()
}

// Close releases the replay's file.
func (r *Replay) Close() { walfile.Release(r.file) }
