package index

import (
	"bytes"
	"encoding/binary"
	"sort"
	"sync"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
)

// A block of entries gives each key as the length that it shares with the one before, and the rest. Every few entries one
// shares nothing. The block ends with the offsets of those, and their count, so that a lookup can search among them.
const (
	restartEvery = 16
	// A lookup reads one block of the keys. The leased keys are only ever read from end to end.
	keyBlockBytes, leasedBlockBytes = 2 << 10, 48 << 10
)

// The flags of an entry say which of its numbers follow.
const (
	isDeleted = 1 << iota
	hasPart
	hasPast
	hasLease
)

// keyWriter makes a section from entries in their order.
type keyWriter struct {
	out        *content
	blockBytes int

	fences  []fence
	entries int64
	// The rest is of the block that is being filled, whose fence is the last one.
	block, restarts, lastKey []byte
	inBlock                  int
}

func (w *keyWriter) add(e *Entry) {
	shared := 0
	for shared < min(len(w.lastKey), len(e.Key)) && w.lastKey[shared] == e.Key[shared] {
		shared++
	}
	if w.inBlock == 0 {
		if shared < len(e.Key) { // as little of the key as tells it from the one before, since fences stay in memory
			w.fences = append(w.fences, fence{key: bytes.Clone(e.Key[:shared+1]), place: afterAll})
		} else {
			w.fences = append(w.fences, fence{key: bytes.Clone(e.Key), place: e.Place})
		}
	}
	if w.inBlock%restartEvery == 0 {
		shared, w.restarts = 0, binary.BigEndian.AppendUint16(w.restarts, uint16(len(w.block)))
	}
	w.block = appendEntry(appendBytes(appendNumbers(w.block, uint64(shared)), e.Key[shared:]), e)
	w.lastKey, w.inBlock, w.entries = append(w.lastKey[:shared], e.Key[shared:]...), w.inBlock+1, w.entries+1
	if len(w.block) >= w.blockBytes {
		w.endBlock()
	}
}

func appendEntry(b []byte, e *Entry) []byte {
	past := !e.Deleted && (e.Version != 1 || e.Created != e.Revision)
	flags := bit(e.Deleted)*isDeleted | bit(e.Part != 0)*hasPart | bit(past)*hasPast | bit(e.Lease != 0)*hasLease
	b = appendNumbers(b, flags, uint64(e.Revision))
	if e.Part != 0 {
		b = appendNumbers(b, uint64(e.Part))
	}
	if past {
		b = appendNumbers(b, uint64(e.Revision-e.Created), uint64(e.Version))
	}
	if e.Lease != 0 {
		b = appendNumbers(b, uint64(e.Lease))
	}
	return b
}

// entry reads the one after e, into e.
func (d *decoder) entry(e *Entry) {
	shared := d.number()
	e.Key = append(e.Key[:shared], d.bytes()...)
	flags := d.number()
	e.Revision, e.Part = fleet.Revision(d.number()), 0
	e.Deleted, e.Created, e.Version, e.Lease = flags&isDeleted != 0, 0, 0, 0
	if flags&hasPart != 0 {
		e.Part = uint32(d.number())
	}
	if flags&hasPast != 0 {
		e.Created, e.Version = e.Revision-fleet.Revision(d.number()), int64(d.number())
	} else if !e.Deleted {
		e.Created, e.Version = e.Revision, 1
	}
	if flags&hasLease != 0 {
		e.Lease = int64(d.number())
	}
}

func (w *keyWriter) endBlock() {
	if w.inBlock > 0 {
		w.block = binary.BigEndian.AppendUint16(append(w.block, w.restarts...), uint16(len(w.restarts)/2))
		w.out.appendBlock(&w.fences[len(w.fences)-1], w.block)
		w.block, w.restarts, w.inBlock = w.block[:0], w.restarts[:0], 0
	}
}

func (w *keyWriter) end() []fence {
	w.endBlock()
	return w.fences
}

// appendBlock completes the block's fence.
func (c *content) appendBlock(f *fence, block []byte) {
	f.at, f.size, f.sum = c.size(), uint32(len(block)), f.sumWith(block)
	c.append(block)
}

// keyCursor reads a section of entries.
type keyCursor struct {
	from   *content
	fences []fence
	// loaded is the number of the block that entries and restarts are of, or -1. unread is the end of entries.
	loaded            int
	entries, restarts []byte
	unread            decoder
	at                Entry
	buffer            []byte
}

var keyCursors = sync.Pool{New: func() any { return new(keyCursor) }}

func newKeyCursor(from *content, fences []fence) *keyCursor {
	c := keyCursors.Get().(*keyCursor)
	c.from, c.fences, c.loaded = from, fences, -1
	return c
}

func (c *keyCursor) close() {
	*c = keyCursor{at: Entry{Key: c.at.Key}, buffer: c.buffer}
	keyCursors.Put(c)
}

func (c *keyCursor) load(number int) error {
	if number == c.loaded {
		return nil
	}
	c.loaded = -1
	block, err := c.from.block(&c.fences[number], &c.buffer)
	if err != nil {
		return err
	}
	end := len(block) - 2
	split := end - 2*int(binary.BigEndian.Uint16(block[end:]))
	c.loaded, c.entries, c.restarts, c.unread = number, block[:split], block[split:end], block[:split]
	return nil
}

func (c *keyCursor) seek(key []byte, at rows.Place) (*Entry, error) {
	if len(c.fences) == 0 {
		return nil, nil
	}
	later := sort.Search(len(c.fences), func(i int) bool {
		first := Entry{Key: c.fences[i].key, Place: c.fences[i].place}
		return first.compare(key, at) > 0
	})
	if err := c.load(max(later-1, 0)); err != nil {
		return nil, err
	}
	restart := func(i int) decoder { return c.entries[binary.BigEndian.Uint16(c.restarts[2*i:]):] }
	later = sort.Search(len(c.restarts)/2, func(i int) bool {
		d := restart(i)
		d.entry(&c.at)
		return c.at.compare(key, at) > 0
	})
	for c.unread = restart(max(later-1, 0)); ; {
		if e, err := c.next(); e == nil || e.compare(key, at) >= 0 {
			return e, err
		}
	}
}

func (c *keyCursor) next() (*Entry, error) {
	if len(c.unread) == 0 {
		if c.loaded+1 == len(c.fences) {
			return nil, nil
		} else if err := c.load(c.loaded + 1); err != nil {
			return nil, err
		}
	}
	c.unread.entry(&c.at)
	return &c.at, nil
}
