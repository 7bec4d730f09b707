package etcddir

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"google.golang.org/protobuf/encoding/protowire"
)

// A segment is a series of frames, each a little-endian length word and then a record, padded to
// eight bytes. A record is the protobuf {type, crc, data}, and its CRC covers all data so far.
const (
	wordBytes = 8
	// maxHeadBytes is the most that a record has in front of its data.
	maxHeadBytes = 24
	// maxRecordBytes bounds the memory for one record. etcd's requests are 1.5 MB by default.
	maxRecordBytes = 256 << 20
	// scanBuffer fits in a core's cache between the read and the checksum.
	scanBuffer = 256 << 10

	typeTag, crcTag, dataTag = 1 << 3, 2 << 3, 3<<3 | 2
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// errNoRecord says that what comes next is not a whole, valid record: the end, a tear or damage.
var errNoRecord = errors.New("no record")

// record is valid until the next read of its segment.
type record struct {
	kind int64
	data []byte
}

// head is the part of a record in front of its data.
type head struct {
	kind       int64
	crc        uint32
	size, data int64 // its own bytes, and those of the data
}

// lengthWord is the frame's first word for a record of n bytes.
func lengthWord(n int64) (word uint64, padding int64) {
	padding = -n & (wordBytes - 1)
	if padding == 0 {
		return uint64(n), 0
	}
	return uint64(n) | uint64(0x80|padding)<<56, padding
}

func parseHead(b []byte) (h head, ok bool) {
	field := func(tag byte) (uint64, bool) {
		if int(h.size) >= len(b) || b[h.size] != tag {
			return 0, false
		}
		v, n := protowire.ConsumeVarint(b[h.size+1:])
		h.size += int64(1 + max(n, 0))
		return v, n > 0
	}
	kind, hasKind := field(typeTag)
	crc, hasCRC := field(crcTag)
	h.kind, h.crc = int64(kind), uint32(crc)
	if !hasKind || !hasCRC || h.kind == wal.CrcType {
		return h, hasKind && hasCRC
	}
	data, hasData := field(dataTag)
	h.data = int64(data)
	return h, hasData && data <= maxRecordBytes
}

// segment reads one log file.
type segment struct {
	name segmentName
	file *os.File
	// offset is where the next frame begins, and crc is the checksum up to there.
	offset int64
	crc    uint32
	// window holds the file's bytes from windowAt.
	window   []byte
	windowAt int64
}

func (m memberDir) openSegment(name segmentName, buffer []byte) (*segment, error) {
	f, _, err := openRegular(filepath.Join(m.wal(), name.String()))
	if err != nil {
		return nil, err
	}
	return &segment{name: name, file: f, window: buffer[:0]}, nil
}

// peek returns n bytes of the file, or fewer where it ends.
func (s *segment) peek(at, n int64) ([]byte, error) {
	if at < s.windowAt || at+n > s.windowAt+int64(len(s.window)) {
		if n > int64(cap(s.window)) {
			info, err := s.file.Stat()
			if err != nil {
				return nil, err
			}
			s.window = make([]byte, 0, max(min(n, info.Size()-at), int64(cap(s.window))))
		}
		got, err := s.file.ReadAt(s.window[:cap(s.window)], at)
		s.window, s.windowAt = s.window[:got], at
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	rest := s.window[at-s.windowAt:]
	return rest[:min(n, int64(len(rest)))], nil
}

// frame is what the first bytes at an offset claim.
type frame struct {
	word uint64
	head head
	// parsed says that the head is well formed, and framed that the length word agrees with it.
	parsed, framed bool
	size           int64
}

func (s *segment) frameAt(at int64) (f frame, err error) {
	b, err := s.peek(at, wordBytes+maxHeadBytes)
	if err != nil || len(b) < wordBytes {
		return f, err
	}
	f.word = binary.LittleEndian.Uint64(b)
	f.head, f.parsed = parseHead(b[wordBytes:])
	if f.parsed {
		word, padding := lengthWord(f.head.size + f.head.data)
		f.framed, f.size = word == f.word, wordBytes+f.head.size+f.head.data+padding
	}
	return f, nil
}

// body returns the data of the frame at the offset, if it is all there and its checksum is right.
func (s *segment) body(f frame) ([]byte, error) {
	b, err := s.peek(s.offset, f.size)
	if err != nil {
		return nil, err
	}
	if int64(len(b)) < f.size {
		return nil, errNoRecord
	}
	data := b[wordBytes+f.head.size:][:f.head.data]
	// A segment's first record states the checksum that the one before it ended with.
	if seed := f.head.kind == wal.CrcType; seed != (s.offset == 0) || !seed && crc32.Update(s.crc, castagnoli, data) != f.head.crc {
		return nil, errNoRecord
	}
	return data, nil
}

func (s *segment) next() (record, error) {
	f, err := s.frameAt(s.offset)
	if err != nil {
		return record{}, err
	}
	if !f.framed {
		return record{}, errNoRecord
	}
	data, err := s.body(f)
	if err != nil {
		return record{}, err
	}
	s.offset, s.crc = s.offset+f.size, f.head.crc
	return record{f.head.kind, data}, nil
}

// each visits the records from the offset up to the first thing that is not one.
func (s *segment) each(visit func(record) error) error {
	for {
		r, err := s.next()
		if errors.Is(err, errNoRecord) {
			return nil
		}
		if err == nil {
			err = visit(r)
		}
		if err != nil {
			return err
		}
	}
}

// follows reads the segment's first record, and checks that it continues the one before, if any.
func (s *segment) follows(previous *segment) error {
	if _, err := s.next(); errors.Is(err, errNoRecord) {
		return damaged("log segment %s has no header", s.name)
	} else if err != nil {
		return err
	}
	if previous != nil && (s.name.seq != previous.name.seq+1 || s.crc != previous.crc) {
		return damaged("the log is broken between offset %d of %s and %s", previous.offset, previous.name, s.name)
	}
	return nil
}
