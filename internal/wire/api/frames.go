package api

import (
	"slices"

	"requorum/internal/core/fleet"
)

// The reports on a line are a series of frames. From each full one on, every whole hint gets the next
// number, from 1. One that has changed only in its figures is sent as that number and the differences,
// in about a fifth of the bytes.
const (
	echoField, fullField, goneField, hintField = 1, 2, 3, 4
	// maxNumbered bounds the whole hints from one full report to the next. A writer asks for that one
	// much sooner, once it has numbered spareNumbers more than twice its volumes.
	maxNumbered, spareNumbers = 1 << 14, 32
)

// ReportWriter makes the frames of one line.
type ReportWriter struct {
	frame, hint fields
	numbered    []VolumeHint
	numbers     map[fleet.VolumeID]uint64
}

// WantsFull reports whether the reader is keeping many hints that have since been replaced.
func (w *ReportWriter) WantsFull(volumes int) bool { return len(w.numbered) > 2*volumes+spareNumbers }

// Frame returns bytes that last until the next call.
func (w *ReportWriter) Frame(r Report) []byte {
	if w.numbers == nil || r.Full {
		w.numbers, w.numbered = map[fleet.VolumeID]uint64{}, w.numbered[:0]
	}
	w.frame.data = w.frame.data[:0]
	numberField(&w.frame, echoField, &r.Echo)
	flagField(&w.frame, fullField, &r.Full)
	for _, v := range r.Gone {
		w.frame.add(goneField, []byte(v))
	}
	for _, h := range r.Volumes {
		w.hint.data = w.hint.data[:0]
		if n := w.numbers[h.Volume]; n != 0 && w.numbered[n-1].Gist() == h.Gist() {
			numberField(&w.hint, earlierField, &n)
			figures(&w.hint, &h, &w.numbered[n-1])
			w.numbered[n-1] = h
		} else {
			whole(&w.hint, &h)
			w.numbered = append(w.numbered, h)
			w.numbers[h.Volume] = uint64(len(w.numbered))
		}
		w.frame.add(hintField, w.hint.data)
	}
	r.machineFields(&w.frame)
	return w.frame.data
}

// machineFields follow the hints.
func (r *Report) machineFields(f *fields) {
	numberField(f, 10, &r.Room.Disk.Size)
	numberField(f, 11, &r.Room.Disk.Free)
	numberField(f, 12, &r.Room.Memory.Size)
	numberField(f, 13, &r.Room.Memory.Free)
	flagField(f, 14, &r.Measured)
	numberField(f, 15, &r.Strain.Sync)
	numberField(f, 16, &r.Strain.Delay)
	numberField(f, 17, &r.Strain.Withheld)
	numberField(f, 18, &r.Strain.CPU)
	numberField(f, 19, &r.Strain.Disk)
	numberField(f, 20, &r.Strain.Trouble)
}

// ReportReader reads the frames of one line, in order.
type ReportReader struct{ numbered VolumeHints }

// Read returns a report whose hints are appended to room. An operator has a reader for each machine,
// and needs room only for the reports that it is reading.
func (f *ReportReader) Read(data []byte, room VolumeHints) (r Report, _ error) {
	frame := fields{data: data, reading: true}
	numberField(&frame, echoField, &r.Echo)
	flagField(&frame, fullField, &r.Full)
	if r.Full {
		f.numbered = f.numbered[:0]
	}
	for v, found := frame.next(goneField); found; v, found = frame.next(goneField) {
		r.Gone = append(r.Gone, fleet.VolumeID(v))
	}
	r.Volumes = room
	for packed, found := frame.next(hintField); found; packed, found = frame.next(hintField) {
		hint := fields{data: packed, reading: true}
		h, err := f.takeHint(&hint)
		if err != nil {
			return r, err
		}
		r.Volumes = append(r.Volumes, *h)
	}
	if r.Full {
		f.numbered = slices.Clone(f.numbered) // without the room that growing left
	}
	r.machineFields(&frame)
	return r, frame.end()
}

func (f *ReportReader) takeHint(hint *fields) (*VolumeHint, error) {
	var n uint64
	numberField(hint, earlierField, &n)
	if n > uint64(len(f.numbered)) || len(f.numbered) == maxNumbered {
		return nil, fleet.Refuse(fleet.Invalid, "a report names hint %d of a line that has had %d, of %d at most", n, len(f.numbered), maxNumbered)
	}
	if n == 0 {
		f.numbered = append(f.numbered, VolumeHint{})
		n = uint64(len(f.numbered))
		whole(hint, &f.numbered[n-1])
	} else {
		figures(hint, &f.numbered[n-1], &f.numbered[n-1])
	}
	return &f.numbered[n-1], hint.end()
}
