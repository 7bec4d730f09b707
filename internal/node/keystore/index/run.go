package index

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sync/atomic"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
)

// A run's file has the blocks of its sections, and then a footer with its heading and a fence for each block. It ends with
// the footer's length, the footer's checksum, and the magic. A program that finds another magic rebuilds the index.
const (
	magic        = "rqkeys01"
	trailerBytes = 8 + len(magic)
)

// fence leads to a block. No entry of the block is before its key and place, and every entry of an earlier block is.
type fence struct {
	key   []byte
	place rows.Place
	at    int64
	size  uint32
	// sum covers the block, and the key and place too. Since it is kept apart from the block, an old or misplaced block fails it.
	sum uint32
}

func (f *fence) sumWith(block []byte) uint32 {
	return crc32.Update(checksum(f.key, uint64(f.place.Revision), uint64(f.place.Part)), castagnoli, block)
}

// span numbers the checkpoints that a run is made of, from 1.
type span struct{ first, last uint64 }

// heading is what a run's footer holds.
type heading struct {
	span
	// after is the last revision of the runs before it.
	after fleet.Revision
	state state
	// entries and listed are the lengths of keys and of rows.
	entries, listed            int64
	keys, leased, rows, deaths []fence
}

func (h *heading) sections() []*[]fence { return []*[]fence{&h.keys, &h.leased, &h.rows, &h.deaths} }

func (h *heading) numbers() []*int64 {
	s := &h.state
	return []*int64{
		(*int64)(&h.after), (*int64)(&s.through), (*int64)(&s.swept), (*int64)(&s.sweeping), &s.rows, &s.keys, &s.largest, &h.entries, &h.listed,
	}
}

func (h *heading) footer() []byte {
	b := appendNumbers(nil, h.first, h.last)
	for _, n := range h.numbers() {
		b = appendNumbers(b, uint64(*n))
	}
	for _, section := range h.sections() {
		b = appendNumbers(b, uint64(len(*section)))
		for _, f := range *section {
			b = appendNumbers(appendBytes(b, f.key), uint64(f.place.Revision), uint64(f.place.Part), uint64(f.at), uint64(f.size), uint64(f.sum))
		}
	}
	trailer := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(b))), crc32.Checksum(b, castagnoli))
	return slices.Concat(b, trailer, []byte(magic))
}

func readHeading(from *content) (h heading, _ error) {
	end := from.size() - int64(trailerBytes)
	trailer, err := from.read(end, trailerBytes, new([]byte))
	if err != nil {
		return h, err
	} else if string(trailer[8:]) != magic {
		return h, fmt.Errorf("%w: a file is cut short, or of another format", ErrDamaged)
	}
	size := int(binary.BigEndian.Uint32(trailer))
	footer, err := from.read(end-int64(size), size, new([]byte))
	if err != nil {
		return h, err
	} else if size == 0 || crc32.Checksum(footer, castagnoli) != binary.BigEndian.Uint32(trailer[4:]) {
		return h, fmt.Errorf("%w: a file's footer does not match its checksum", ErrDamaged)
	}
	d := decoder(footer)
	h.span = span{d.number(), d.number()}
	for _, n := range h.numbers() {
		*n = int64(d.number())
	}
	for _, section := range h.sections() {
		*section = make([]fence, d.number())
		for i := range *section {
			(*section)[i] = fence{
				d.bytes(), rows.Place{Revision: fleet.Revision(d.number()), Part: uint32(d.number())},
				int64(d.number()), uint32(d.number()), uint32(d.number()),
			}
		}
	}
	return h, nil
}

// run covers the revisions after one and through another. It never changes.
type run struct {
	heading
	content *content
	// saved is set if the index's directory has its file.
	saved bool
	// views counts those that use it besides the index.
	views atomic.Int32
}

func (r *run) hold() { r.views.Add(1) }

func release(runs []*run) {
	for _, r := range runs {
		if r.views.Add(-1) < 0 {
			r.content.close()
		}
	}
}

// block reads and checks one. It may use the buffer, and grow it.
func (c *content) block(f *fence, buffer *[]byte) ([]byte, error) {
	block, err := c.read(f.at, int(f.size), buffer)
	if err == nil && f.sumWith(block) != f.sum {
		return nil, fmt.Errorf("%w: the block at byte %d of a file does not match its checksum", ErrDamaged, f.at)
	}
	return block, err
}

// check reads every block, and tells pass of its size.
func (r *run) check(pass func(bytes int) error) error {
	var buffer []byte
	for _, section := range r.sections() {
		for i := range *section {
			block, err := r.content.block(&(*section)[i], &buffer)
			if err == nil {
				err = pass(len(block))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
