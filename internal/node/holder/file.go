package holder

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/durable"
)

const (
	format = 2
	// fullAt is when the file is begun again. The one before is kept, so a survivor may be some thousands of writes behind.
	fullAt = 4 << 20
)

// file only grows, so that a write costs one sync. Each line has a checksum, and one that fails it is passed over.
type file struct {
	path     string
	envelope durable.Envelope
}

// line has one of its fields set.
type line struct {
	Kept  *place.Kept  `json:"kept,omitzero"`
	Batch *place.Batch `json:"batch,omitzero"`
}

func fileAt(path, owner string) file {
	return file{path, durable.Envelope{Version: format, Owner: owner}}
}

func (f file) before() string { return f.path + ".1" }

// kept returns the last that was written. It fails only for a file that may well be sound.
func (f file) kept() (place.Kept, error) {
	text, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.EIO) {
		return place.Kept{}, nil
	} else if err != nil {
		return place.Kept{}, err
	}
	for _, raw := range slices.Backward(bytes.Split(text, []byte{'\n'})) {
		var l line
		switch err := f.envelope.Open(raw, &l); {
		case errors.Is(err, durable.ErrDamaged), errors.Is(err, durable.ErrUnwrapped):
		case err != nil:
			return place.Kept{}, fmt.Errorf("%s: %w", f.path, err)
		case l.Kept != nil:
			return *l.Kept, nil
		}
	}
	return place.Kept{}, nil
}

// batches returns those that can be read, and end at or after an entry.
func (f file) batches(from fleet.Index) (found []place.Batch) {
	for _, path := range []string{f.before(), f.path} {
		text, _ := os.ReadFile(path) // other holders have them too
		for raw := range bytes.Lines(text) {
			var l line
			if f.envelope.Open(raw, &l) == nil && l.Batch != nil && l.Batch.Last.Index >= from {
				found = append(found, *l.Batch)
			}
		}
	}
	return found
}

// encode writes kept twice. Damage to a last line looks like a torn write, and would otherwise take the holder back in time.
func (f file) encode(batches []place.Batch, kept place.Kept) (text []byte, _ error) {
	kept.Restarted = ""
	var lines []line
	for _, b := range batches {
		lines = append(lines, line{Batch: &b})
	}
	for _, l := range append(lines, line{Kept: &kept}, line{Kept: &kept}) {
		raw, err := f.envelope.Wrap(l)
		if err != nil {
			return nil, err
		}
		text = fmt.Appendf(text, "\n%s\n\n", raw) // so that neither a torn line nor a damaged end of one spoils the next
	}
	return text, nil
}

// shrink leaves only what safety rests on, which fits in one block.
func (f file) shrink(kept place.Kept) error {
	kept.Note = nil
	text, err := f.encode(nil, kept)
	if err != nil {
		return err
	}
	_ = os.Remove(f.before()) // which makes room, if it is there
	return durable.WriteFile(f.path, text, 0o600)
}

func (f file) append(batches []place.Batch, kept place.Kept) error {
	text, err := f.encode(batches, kept)
	if err != nil {
		return err
	}
	switch info, err := os.Stat(f.path); {
	case errors.Is(err, fs.ErrNotExist):
		return durable.WriteFile(f.path, text, 0o600)
	case err != nil:
		return err
	case info.Size() >= fullAt:
		_ = os.Remove(f.before())
		_ = os.Link(f.path, f.before()) // it has only batches that the next file lacks
		return durable.WriteFile(f.path, text, 0o600)
	}
	out, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = out.Write(text)
	return errors.Join(err, out.Sync(), out.Close())
}
