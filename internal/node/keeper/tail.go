package keeper

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/wire/saves"
)

// tailBatch is how many entries of small saves are gathered into one frame of a tail.
const tailBatch = 256

// ReadTail writes a sealed mirror's entries that follow after, up to last, as saves.WriteTail does.
// A refusal for any reason but damage comes before the first byte.
func (k *Keeper) ReadTail(id fleet.MirrorID, after, last fleet.Position, w io.Writer) error {
	return k.readTail(id, after, last, w, false)
}

// Salvage is ReadTail for a person, of a mirror that need not be sealed. A seal would stop its member for good.
func (k *Keeper) Salvage(id fleet.MirrorID, after, last fleet.Position, w io.Writer) error {
	return k.readTail(id, after, last, w, true)
}

// ReadOwn is Salvage for the mirror's member, which is starting on a volume that has less.
func (k *Keeper) ReadOwn(ref mirror.Ref, after, last fleet.Position, w io.Writer) error {
	if t := k.Testify(ref.ID, false); t.Fault != nil {
		return t.Fault
	} else if t.Of != ref.Of {
		return fleet.Refuse(fleet.Foreign, "mirror %s is of another member", ref.ID)
	}
	return k.readTail(ref.ID, after, last, w, true)
}

func (k *Keeper) readTail(id fleet.MirrorID, after, last fleet.Position, w io.Writer, unsealed bool) error {
	m := k.find(id)
	if m == nil {
		return fleet.Refuse(fleet.Empty, "%s holds no mirror %s", k.config.Machine, id)
	}
	spans, err := m.spansOf(after, last, unsealed)
	if err != nil {
		return err
	}
	batch := mirror.Save{After: after}
	for i, s := range spans {
		entries, err := m.entriesOf(s)
		if err != nil {
			return err
		}
		batch.Entries = append(batch.Entries, entries[max(after.Index, s.after)-s.after:min(last.Index, s.last)-s.after]...)
		if len(batch.Entries) >= tailBatch || i == len(spans)-1 {
			if err := saves.WriteTail(w, batch.After, batch.Entries); err != nil {
				return err
			}
			batch = mirror.Save{After: batch.Last()}
		}
	}
	return nil
}

func (m *kept) spansOf(after, last fleet.Position, unsealed bool) ([]span, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.recheck()
	switch {
	case m.fault != nil:
		return nil, m.fault
	case !m.ended && !unsealed:
		return nil, fleet.Refuse(fleet.Unsealed, "mirror %s could still change", m.ref.ID)
	case !m.state.Has(after, last):
		return nil, fleet.Refuse(fleet.Mismatch, "mirror %s lacks the entries from %v to %v", m.ref.ID, after, last)
	}
	return slices.DeleteFunc(slices.Clone(m.spans), func(s span) bool { return s.last <= after.Index || s.after >= last.Index }), nil
}

// entriesOf reads a span. While that fails the mirror counts for nothing, so that it is not chosen again.
func (m *kept) entriesOf(s span) ([]mirror.Entry, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.segments) == 0 || s.segment < m.segments[0].number {
		return nil, fleet.Refuse(fleet.Mismatch, "mirror %s was trimmed or deleted while it was being read", m.ref.ID)
	}
	var read []mirror.Entry // a recheck sets it again
	if m.fault == nil {
		m.must(func() (err error) {
			read, err = m.read(s)
			return err
		})
	}
	if m.fault != nil {
		return nil, m.fault
	}
	return read, nil
}

func (f *files) read(s span) ([]mirror.Entry, error) {
	data := make([]byte, s.bytes)
	file, err := os.Open(f.segmentPath(s.segment))
	if err == nil {
		defer file.Close()
		_, err = file.ReadAt(data, s.offset)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if frame, ok := f.salt.Cut(data); ok && err == nil {
		if save, err := frame.Save(); err == nil && save.After.Index == s.after && save.Last().Index >= s.last {
			return save.Entries, nil
		}
	}
	return nil, fleet.Refuse(fleet.Damaged, "the record at byte %d of %s can't be read back", s.offset, f.segmentPath(s.segment))
}
