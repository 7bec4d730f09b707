package etcddir

import (
	"io"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/node/walfile"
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
	return c.dir.Entries(log.Through(last.Index).After(after.Index), func(e walfile.Entry, _ []byte) error {
		batch.Entries = append(batch.Entries, mirror.Entry{Term: e.Term, Kind: uint8(e.Kind), Data: slices.Clone(e.Payload)})
		size += len(e.Payload)
		if size < tailBatchBytes && len(batch.Entries) < tailBatchEntries && e.Position != last {
			return nil
		}
		err := saves.WriteTail(w, batch.After, batch.Entries)
		batch, size = mirror.Save{After: e.Position}, 0
		return err
	})
}

// withTail returns what the directory would hold if its log went on with the tail, in place of
// whatever follows the tail's start there.
func (c contents) withTail(t walfile.TailFile) (contents, error) {
	d := *c.disk
	if !d.Log.Has(t.After) {
		return c, fleet.Refuse(fleet.Mismatch, "the tail follows %s, and the log has %s to %s", t.After, d.Log.Base, d.Log.Last)
	}
	d.Log = d.Log.Through(t.After.Index)
	d.Changes = slices.DeleteFunc(slices.Clone(d.Changes), func(c fleet.LoggedChange) bool { return c.Index > t.After.Index })
	err := t.Each(func(e walfile.Entry) error {
		d.Log = d.Log.Append(e.Term)
		if e.Kind == raftpb.EntryNormal || e.Index <= d.Applied.Index {
			return nil
		}
		change, err := walfile.ParseChange(e)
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

func (c contents) log() walfile.Source { return walfile.Source{Dir: c.dir, Tail: c.tail} }
