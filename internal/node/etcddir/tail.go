package etcddir

import (
	"bufio"
	"io"
	"slices"

	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/wire/saves"
)

// A batch of a tail is written once it has this many entries or bytes.
const tailBatchEntries, tailBatchBytes = 1024, 1 << 20

// ReadTail writes a stopped member's entries that follow after, up to last, as saves.WriteTail does. It
// reads no more of the log than it must. A refusal comes before the first byte.
func ReadTail(dataDir string, after, last fleet.Position, w io.Writer) error {
	c, err := readFrom(dataDir, after.Index)
	if c.disk == nil {
		return err
	}
	log := c.disk.Log
	if !log.Has(after) || !log.Has(last) || after.Index > last.Index {
		if err != nil {
			return err
		}
		return fleet.Refuse(fleet.Mismatch, "its log has %s to %s, and not %s to %s", log.Base, log.Last, after, last)
	}
	batch, size := mirror.Save{After: after}, 0
	return c.dir.entries(log.Through(last.Index).After(after.Index), func(e entry, _ []byte) error {
		batch.Entries = append(batch.Entries, mirror.Entry{Term: e.Term, Kind: uint8(e.kind), Data: slices.Clone(e.payload)})
		size += len(e.payload)
		if size < tailBatchBytes && len(batch.Entries) < tailBatchEntries && e.Position != last {
			return nil
		}
		err := saves.WriteTail(w, batch.After, batch.Entries)
		batch, size = mirror.Save{After: e.Position}, 0
		return err
	})
}

// eachOfTail visits the entries of a tail, which must lead from after exactly to last.
func eachOfTail(r io.Reader, after, last fleet.Position, visit func(entry) error) error {
	for save, err := range saves.ReadTail(bufio.NewReader(r), after, last) {
		if err != nil {
			return err
		}
		for i, e := range save.Entries {
			at := fleet.Position{Term: e.Term, Index: save.After.Index + fleet.Index(i) + 1}
			if err := visit(entry{at, raftpb.EntryType(e.Kind), e.Data}); err != nil {
				return err
			}
		}
	}
	return nil
}

// tailFile is a stored tail. The zero value is none.
type tailFile struct {
	Path        string
	After, Last fleet.Position
}

func (t tailFile) each(visit func(entry) error) error {
	f, _, err := openRegular(t.Path)
	if err != nil {
		return err
	}
	defer release(f)
	return eachOfTail(f, t.After, t.Last, visit)
}

// logSource is where a new log's entries come from: a directory's log, and after that a tail (rule 14).
type logSource struct {
	Dir  memberDir
	Tail tailFile
}

// entries is as for a directory.
func (s logSource) entries(l fleet.Log, visit func(e entry, raw []byte) error) error {
	if s.Tail.Path == "" {
		return s.Dir.entries(l, visit)
	}
	if err := s.Dir.entries(l.Through(s.Tail.After.Index), visit); err != nil {
		return err
	}
	return s.Tail.each(func(e entry) error {
		if e.Index <= l.Base.Index {
			return nil
		}
		return visit(e, pbutil.MustMarshalMessage(&raftpb.Entry{
			Term: new(uint64(e.Term)), Index: new(uint64(e.Index)), Type: e.kind.Enum(), Data: e.payload,
		}))
	})
}

// withTail returns what the directory would hold if its log went on with the tail, in place of
// whatever follows the tail's start there.
func (c contents) withTail(t tailFile) (contents, error) {
	d := *c.disk
	if !d.Log.Has(t.After) {
		return c, fleet.Refuse(fleet.Mismatch, "the tail follows %s, and the log has %s to %s", t.After, d.Log.Base, d.Log.Last)
	}
	d.Log = d.Log.Through(t.After.Index)
	d.Changes = slices.DeleteFunc(slices.Clone(d.Changes), func(c fleet.LoggedChange) bool { return c.Index > t.After.Index })
	err := t.each(func(e entry) error {
		d.Log = d.Log.Append(e.Term)
		if e.kind == raftpb.EntryNormal || e.Index <= d.Applied.Index {
			return nil
		}
		change, err := parseChange(e)
		d.Changes = append(d.Changes, change)
		return err
	})
	if err != nil {
		// Whatever is wrong with the tail says nothing against the volume.
		return c, fleet.Refuse(fleet.Mismatch, "the stored tail can't be used: %v", err)
	}
	if !d.Log.Has(d.Commit) {
		return c, fleet.Refuse(fleet.Diverged, "it committed %s, which the tail to %s does not hold", d.Commit, t.Last)
	}
	c.disk, c.tail = &d, t
	return c, nil
}

func (c contents) log() logSource { return logSource{c.dir, c.tail} }
