package keeper

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/durable"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/saves"
)

// A mirror is a row of segments, ID.N.log, and once it is sealed an empty file, ID.sealed. A segment
// is a heading and then saves, each in a frame, and each synced before the next is written.

const formatVersion = 3

// heading begins a segment with the state before it, so that earlier segments can be deleted.
type heading struct {
	Version int `json:"version"`
	mirror.Ref
	State mirror.State `json:"state"`
	// Standby is set if the mirror was made with this heading alone, before any save (rule 23).
	Standby bool `json:"standby,omitzero"`
}

type segment struct {
	number int
	bytes  int64
}

// span is where the entries after one index, up to another, are: at the start of the save in one frame.
type span struct {
	after, last   fleet.Index
	segment       int
	offset, bytes int64
}

// files is one mirror on disk. Its owner lets one call run at a time.
type files struct {
	dir          string
	ref          mirror.Ref
	salt         saves.Salt
	segmentBytes int64

	state    mirror.State
	segments []segment
	spans    []span
	sealed   bool
	// standby is as in the first segment's heading.
	standby bool
	// served is as in fleet.MirrorTestimony.
	served bool
	// fault is why the files count for nothing.
	fault *fleet.Refusal
	// again is what failed, if that was for an error that may pass.
	again func() error
	// open is the last segment, once it has been appended to.
	open *os.File
	// size is that of the open file, which is more than its segment's bytes if it has filler.
	size  int64
	ahead durable.Ahead
	// mayFill is as in Config.
	mayFill func() bool
}

func (f *files) segmentPath(n int) string {
	return filepath.Join(f.dir, fmt.Sprintf("%s.%d.log", f.ref.ID, n))
}
func (f *files) sealPath() string { return filepath.Join(f.dir, string(f.ref.ID)+".sealed") }

func (f *files) bytes() (sum int64) {
	for _, s := range f.segments {
		sum += s.bytes
	}
	return sum
}

// must does something that the files count for nothing without. Only a refusal is a finding. Any other error may pass.
func (f *files) must(do func() error) {
	err := do()
	if f.fault != nil && f.again == nil {
		return // an earlier finding stands
	}
	f.fault, _ = errors.AsType[*fleet.Refusal](err)
	f.again = nil
	if err != nil && f.fault == nil {
		f.fault, f.again = fleet.Refuse(fleet.Unchecked, "%v", err), do
	}
}

// recheck clears a fault whose cause has passed.
func (f *files) recheck() {
	if f.again != nil {
		f.must(f.again)
	}
}

func (f *files) atSegmentEnd() bool {
	return len(f.segments) == 0 || f.segments[len(f.segments)-1].bytes >= f.segmentBytes
}

// append returns when the save is synced. After an error the mirror is as it was, or has a fault.
func (f *files) append(frame saves.Frame, save mirror.Save) error {
	if f.atSegmentEnd() {
		err := f.beginSegment(frame, false)
		if err == nil {
			f.note(save, len(frame))
		}
		return err
	}
	last := &f.segments[len(f.segments)-1]
	if f.open == nil {
		file, err := os.OpenFile(f.segmentPath(last.number), os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		f.open, f.size = file, last.bytes // a load cuts off all that follows
	}
	data := []byte(frame)
	if filler := f.fillerAfter(frame); filler != nil {
		data = slices.Concat(data, filler)
	}
	size := max(f.size, last.bytes+int64(len(data)))
	if err := writeSynced(f.open, data, last.bytes, size); err != nil {
		f.size = last.bytes
		return f.undo(err, func() error { return os.Truncate(f.segmentPath(last.number), last.bytes) })
	}
	f.size = size
	f.note(save, len(frame))
	return nil
}

// unused reports whether the mirror is an intact standby that has taken no save.
func (f *files) unused() bool { return f.standby && f.fault == nil && f.state.Config == nil }

// beginStandby syncs a heading with no save.
func (f *files) beginStandby() error {
	err := f.beginSegment(nil, true)
	f.standby = err == nil
	return err
}

// beginSegment syncs a heading, a save and the file's name at once. If any is lost, none was answered.
func (f *files) beginSegment(frame saves.Frame, standby bool) error {
	number := 1
	if len(f.segments) > 0 {
		number = f.segments[len(f.segments)-1].number + 1
	}
	text, _ := json.Marshal(heading{formatVersion, f.ref, f.state, standby}) // strings and numbers always encode
	head := f.salt.Wrap(text)
	file, err := os.OpenFile(f.segmentPath(number), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	var group errgroup.Group
	size := int64(len(head) + len(frame))
	group.Go(func() error { return writeSynced(file, slices.Concat(head, frame), 0, size) })
	group.Go(func() error { return durable.Sync(f.dir) })
	if err := group.Wait(); err != nil {
		file.Close()
		return f.undo(err, func() error { return os.RemoveAll(file.Name()) })
	}
	f.close()
	f.open, f.size, f.segments = file, size, append(f.segments, segment{number, int64(len(head))})
	return nil
}

// writeSynced also fails if the file was deleted, since a write to it would then be on no disk, or if it has not the size that it should.
func writeSynced(file *os.File, data []byte, offset, size int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	var stat unix.Stat_t
	if err := errors.Join(unix.Fdatasync(int(file.Fd())), unix.Fstat(int(file.Fd()), &stat)); err != nil {
		return fmt.Errorf("syncing %s: %w", file.Name(), err)
	}
	if stat.Nlink == 0 || stat.Size != size {
		return fleet.Refuse(fleet.Damaged, "%s was deleted or cut while it was in use", file.Name())
	}
	return nil
}

// undo ends an append that failed. What it left must go, since the page cache may show what the disk lacks.
func (f *files) undo(failure error, takeBack func() error) error {
	f.must(takeBack)
	if fleet.ReasonOf(failure) == fleet.Damaged {
		f.must(func() error { return failure })
	}
	return failure
}

// note takes account of a save at the end of the last segment.
func (f *files) note(save mirror.Save, size int) {
	for len(f.spans) > 0 && f.spans[len(f.spans)-1].after >= save.After.Index {
		f.spans = f.spans[:len(f.spans)-1]
	}
	if n := len(f.spans); n > 0 {
		f.spans[n-1].last = min(f.spans[n-1].last, save.After.Index)
	}
	last := &f.segments[len(f.segments)-1]
	if len(save.Entries) > 0 {
		f.spans = append(f.spans, span{save.After.Index, save.Last().Index, last.number, last.bytes, int64(size)})
	}
	last.bytes += int64(size)
	f.state = f.state.Apply(save)
	f.served = f.served || slices.ContainsFunc(save.Entries, func(e mirror.Entry) bool {
		return e.Term.Generation() == f.ref.Of.Generation() && etcddir.IsClientsWrite(walfile.Entry{Kind: raftpb.EntryType(e.Kind), Payload: e.Data})
	})
}

// trim deletes the oldest segments while they have no entry after spare, and the rest are reserve enough.
func (f *files) trim(spare fleet.Index, reserveBytes int64) error {
	for len(f.segments) > 1 {
		first, n := f.segments[0].number, 0
		for n < len(f.spans) && f.spans[n].segment == first {
			n++
		}
		if n > 0 && f.spans[n-1].last > spare {
			return nil
		}
		if n > 0 && f.spans[n-1].last+reserveEntries > f.state.Log.Last.Index && f.bytes()-f.segments[0].bytes < reserveBytes {
			return nil
		}
		// One at a time, or a loss of power could leave a gap between segments.
		if err := errors.Join(os.Remove(f.segmentPath(first)), durable.Sync(f.dir)); err != nil {
			return err
		}
		if n > 0 {
			f.state = f.state.Trim(f.spans[n-1].last)
		}
		f.segments, f.spans = f.segments[1:], slices.Clone(f.spans[n:])
	}
	return nil
}

// seal makes the durable mark. It needs no block, so it works on a full disk.
func (f *files) seal() error {
	if f.sealed {
		return nil
	}
	f.close()
	err := os.WriteFile(f.sealPath(), nil, 0o600)
	if err == nil {
		err = durable.Sync(f.dir)
	}
	f.sealed = err == nil
	return err
}

// remove deletes the segments, and then the seal.
func (f *files) remove() error {
	f.close()
	paths, err := filepath.Glob(filepath.Join(f.dir, string(f.ref.ID)+".*.log"))
	for _, path := range append(paths, f.sealPath()) {
		if err == nil {
			err = os.RemoveAll(path)
		}
	}
	if err != nil {
		f.fault, f.again = fleet.Refuse(fleet.Damaged, "it is half deleted: %v", err), nil
		return err
	}
	*f = files{dir: f.dir, ref: f.ref, salt: f.salt, segmentBytes: f.segmentBytes, mayFill: f.mayFill}
	return nil
}

func (f *files) close() {
	if f.open != nil {
		f.open.Close() // all that it holds is synced
		f.open = nil
	}
}
