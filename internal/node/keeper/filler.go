package keeper

import (
	"bytes"
	"encoding/binary"

	"requorum/internal/durable"
	"requorum/internal/wire/saves"
)

// A mirror's newest segment is written ahead of its last frame, so that a small save's sync is one request (durable.Ahead).
// What goes there is a filler, and not zeros. A sector that a power cut kept a save from reaching then still has the filler,
// and can be told from an answered one that the disk has lost, which reads as zeros or as noise.

const sectorBytes = 512

// fillerFor returns the filler from one offset of a segment up to another. It repeats a word that is the mirror's own.
func fillerFor(salt saves.Salt, from, to int64) []byte {
	const noZeros = 0x01010101
	word := binary.LittleEndian.AppendUint32(nil, uint32(salt)|noZeros)
	skip := from % int64(len(word))
	return bytes.Repeat(word, int(to-from)/len(word)+2)[skip:][:to-from]
}

// fillerAfter returns what to write behind a frame that goes at the end of the last segment. It stays within the
// segment's size, which only the segment's last frame crosses. So a finished segment has no filler left.
func (f *files) fillerAfter(frame saves.Frame) []byte {
	end := f.segments[len(f.segments)-1].bytes + int64(len(frame))
	if !f.ahead.Pays(int64(len(frame))) || end <= f.size || end >= f.segmentBytes || !f.mayFill() {
		return nil
	}
	return fillerFor(f.salt, end, min(end+durable.AheadBytes, f.segmentBytes))
}

// unanswered reports whether what follows a segment's last whole frame is only filler, or a save that was cut short.
func (f *files) unanswered(data []byte, sound int) bool {
	rest := data[sound:]
	filler := fillerFor(f.salt, int64(sound), int64(len(data)))
	if f.salt.Unfinished(rest) || bytes.Equal(rest, filler) {
		return true
	}
	// The disk writes whole sectors, in any order. So some sector of a torn frame is all filler from the frame's start on.
	for at, span := 0, f.salt.Span(rest); at < span; {
		next := min(at+sectorBytes-(sound+at)%sectorBytes, len(rest))
		if bytes.Equal(rest[at:next], filler[at:next]) {
			return true
		}
		at = next
	}
	return false
}
