package api

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"

	"requorum/internal/fleet"
)

const (
	frameHeader = 4
	// maxFrameBytes is room for some thousands of volumes.
	maxFrameBytes = 1 << 20
	// usualFrameBytes holds a report on a machine full of busy members.
	usualFrameBytes = 2 << 10
)

// AppendFrame appends a report of changes as StreamReports carries it: its length, and then itself.
func (r Report) AppendFrame(to []byte) []byte {
	p, gone := packer{data: append(to, make([]byte, frameHeader)...)}, uint64(len(r.Gone))
	packNumber(&p, &r.Echo)
	packNumber(&p, &gone)
	for i := range r.Gone {
		packText(&p, &r.Gone[i])
	}
	for _, h := range r.Volumes {
		h.pack(&p)
	}
	binary.BigEndian.PutUint32(p.data[len(to):], uint32(len(p.data)-len(to)-frameHeader))
	return p.data
}

// ReportReader reads the frames of one stream.
type ReportReader struct {
	in      *bufio.Reader
	frame   []byte
	volumes VolumeHints
}

// NewReportReader reads from a stream that AppendFrame wrote.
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
	p, gone := unpacker(f.frame), uint64(0)
	packNumber(&p, &r.Echo)
	for packNumber(&p, &gone); gone > 0 && !p.short; gone-- {
		r.Gone = append(r.Gone, "")
		packText(&p, &r.Gone[len(r.Gone)-1])
	}
	err = f.volumes.unpack(&p)
	r.Volumes = f.volumes
	return r, err
}
