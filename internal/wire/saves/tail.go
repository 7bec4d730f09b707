package saves

import (
	"errors"
	"io"
	"iter"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
)

// A tail is a row of saves, each of which follows the last, with nothing set but After and Entries.
// The tails of neighbouring stretches are joined by putting one after the other.

const tailSalt Salt = 0x7461696c

// batchBytes is about the most that one frame of a tail carries, as in one of Raft's own messages.
const batchBytes = 1 << 20

// WriteTail adds to a tail the entries that follow after.
func WriteTail(w io.Writer, after fleet.Position, entries []mirror.Entry) error {
	for len(entries) > 0 {
		n := 0
		for size := 0; n < len(entries) && size < batchBytes; n++ {
			size += len(entries[n].Data)
		}
		save := mirror.Save{After: after, Entries: entries[:n]}
		if _, err := w.Write(tailSalt.Encode(save)); err != nil {
			return err
		}
		after, entries = save.Last(), entries[n:]
	}
	return nil
}

// ReadTail yields a tail's saves. It ends with an error unless they lead from after exactly to last.
func ReadTail(r io.Reader, after, last fleet.Position) iter.Seq2[mirror.Save, error] {
	return func(yield func(mirror.Save, error) bool) {
		for at := after; at != last; {
			save, err := nextOfTail(r, at, last)
			if !yield(save, err) || err != nil {
				return
			}
			at = save.Last()
		}
	}
}

func nextOfTail(r io.Reader, at, last fleet.Position) (mirror.Save, error) {
	frame, err := tailSalt.Read(r)
	if errors.Is(err, io.EOF) {
		return mirror.Save{}, fleet.Refuse(fleet.Mismatch, "the tail ends at %v, not at %v", at, last)
	} else if err != nil {
		return mirror.Save{}, err
	}
	save, err := frame.Save()
	if end := save.Last(); err == nil && (save.After != at || end.Index >= last.Index && end != last) {
		return mirror.Save{}, fleet.Refuse(fleet.Mismatch, "the tail has %v to %v, and should go on from %v to %v", save.After, end, at, last)
	}
	return save, err
}
