package api

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"

	"requorum/internal/fleet"
)

// A stream of reports is a series of frames: a length, the echo, the volumes that are gone, and then
// the hints. Each whole hint gets the next number, from 1. One that has changed only in its figures
// is sent as that number and the differences, in about a fifth of the bytes.
const (
	frameHeader = 4
	// maxFrameBytes is room for some thousands of volumes.
	maxFrameBytes = 1 << 20
	// usualFrameBytes holds the figures of a machine full of busy members.
	usualFrameBytes = 512
	// maxNumbered bounds the whole hints of one stream, which lasts some seconds.
	maxNumbered = 1 << 14
)

// packFigures writes or reads how h differs from an earlier hint with the same gist.
func (h *VolumeHint) packFigures(p *packer, was *VolumeHint) {
	packChange(p, &h.Floor.Starts, was.Floor.Starts)
	packChange(p, &h.Floor.Commit.Term, was.Floor.Commit.Term)
	packChange(p, &h.Floor.Commit.Index, was.Floor.Commit.Index)
	packChange(p, &h.Floor.Revision, was.Floor.Revision)
	packChange(p, &h.Bytes, was.Bytes)
	packNumber(p, &h.Latency)
}

// packChange wraps around for a figure that falls, which is rare.
func packChange[T ~uint64 | ~int64](p *packer, v *T, was T) {
	change := *v - was
	packNumber(p, &change)
	*v = was + change
}

// ReportWriter makes the frames of one stream. None of its reports is Full.
type ReportWriter struct {
	frame    []byte
	numbered []VolumeHint
	numbers  map[fleet.VolumeID]uint64
}

// Frame returns bytes that last until the next call.
func (w *ReportWriter) Frame(r Report) []byte {
	if w.numbers == nil {
		w.numbers = map[fleet.VolumeID]uint64{}
	}
	p, gone := packer{data: append(w.frame[:0], make([]byte, frameHeader)...)}, uint64(len(r.Gone))
	packNumber(&p, &r.Echo)
	packNumber(&p, &gone)
	for i := range r.Gone {
		packText(&p, &r.Gone[i])
	}
	for _, h := range r.Volumes {
		n := w.numbers[h.Volume]
		if n != 0 && w.numbered[n-1].Gist() != h.Gist() {
			n = 0
		}
		if packNumber(&p, &n); n != 0 {
			h.packFigures(&p, &w.numbered[n-1])
			w.numbered[n-1] = h
			continue
		}
		h.pack(&p)
		w.numbered = append(w.numbered, h)
		w.numbers[h.Volume] = uint64(len(w.numbered))
	}
	w.frame = p.data
	binary.BigEndian.PutUint32(w.frame, uint32(len(w.frame)-frameHeader))
	return w.frame
}

// ReportReader reads the frames of one stream.
type ReportReader struct {
	in                *bufio.Reader
	frame             []byte
	volumes, numbered VolumeHints
}

// NewReportReader reads what a ReportWriter made.
func NewReportReader(stream io.Reader) *ReportReader {
	return &ReportReader{in: bufio.NewReaderSize(stream, usualFrameBytes), frame: make([]byte, frameHeader)}
}

// Next returns a report whose slices last until the next call, or io.EOF after the last one.
func (f *ReportReader) Next() (r Report, err error) {
	if _, err := io.ReadFull(f.in, f.frame[:frameHeader]); err != nil {
		return r, err
	}
	size := int(binary.BigEndian.Uint32(f.frame[:frameHeader]))
	if size > maxFrameBytes {
		return r, fleet.Refuse(fleet.Invalid, "a report is limited to %d bytes, not %d", maxFrameBytes, size)
	}
	f.frame = slices.Grow(f.frame[:0], size)[:size]
	if _, err := io.ReadFull(f.in, f.frame); err != nil {
		return r, errCutShort
	}
	p, gone := packer{data: f.frame, reading: true}, uint64(0)
	packNumber(&p, &r.Echo)
	for packNumber(&p, &gone); gone > 0 && !p.short; gone-- {
		r.Gone = append(r.Gone, "")
		packText(&p, &r.Gone[len(r.Gone)-1])
	}
	for f.volumes = f.volumes[:0]; len(p.data) > 0 && !p.short; {
		var n uint64
		if packNumber(&p, &n); n > uint64(len(f.numbered)) || len(f.numbered) == maxNumbered {
			return r, fleet.Refuse(fleet.Invalid, "a report names hint %d of a stream that has had %d, of %d at most", n, len(f.numbered), maxNumbered)
		}
		if n == 0 {
			f.numbered = append(f.numbered, VolumeHint{})
			n = uint64(len(f.numbered))
			f.numbered[n-1].pack(&p)
		} else {
			f.numbered[n-1].packFigures(&p, &f.numbered[n-1])
		}
		f.volumes = append(f.volumes, f.numbered[n-1])
	}
	if r.Volumes = f.volumes; p.short {
		return r, errCutShort
	}
	return r, nil
}
