package walfile

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"requorum/internal/core/fleet"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"google.golang.org/protobuf/encoding/protowire"
)

// A segment is a series of frames, each a little-endian length word and then a record, padded to
// eight bytes. A record is the protobuf {type, crc, data}, and its CRC covers all data so far.
const (
	WordBytes = 8
	// MaxHeadBytes is the most that a record has in front of its data.
	MaxHeadBytes = 24
	// maxRecordBytes bounds the memory for one record. etcd's requests are 1.5 MB by default.
	maxRecordBytes = 256 << 20
	// ScanBuffer fits in a core's cache between the read and the checksum.
	ScanBuffer = 256 << 10

	TypeTag, CrcTag, DataTag = 1 << 3, 2 << 3, 3<<3 | 2
)

var Castagnoli = crc32.MakeTable(crc32.Castagnoli)

// errNoRecord says that what comes next is not a whole, valid record: the end, a tear or damage.
var errNoRecord = errors.New("no record")

// Record is valid until the next read of its segment.
type Record struct {
	Kind int64
	Data []byte
}

// head is the part of a record in front of its data.
type head struct {
	Kind       int64
	crc        uint32
	Size, Data int64 // its own bytes, and those of the data
}

// LengthWord is the frame's first word for a record of n bytes.
func LengthWord(n int64) (word uint64, padding int64) {
	padding = -n & (WordBytes - 1)
	if padding == 0 {
		return uint64(n), 0
	}
	return uint64(n) | uint64(0x80|padding)<<56, padding
}

func ParseHead(b []byte) (h head, ok bool) {
	field := func(tag byte) (uint64, bool) {
		if int(h.Size) >= len(b) || b[h.Size] != tag {
			return 0, false
		}
		v, n := protowire.ConsumeVarint(b[h.Size+1:])
		h.Size += int64(1 + max(n, 0))
		return v, n > 0
	}
	kind, hasKind := field(TypeTag)
	crc, hasCRC := field(CrcTag)
	h.Kind, h.crc = int64(kind), uint32(crc)
	if !hasKind || !hasCRC || h.Kind == wal.CrcType {
		return h, hasKind && hasCRC
	}
	data, hasData := field(DataTag)
	h.Data = int64(data)
	return h, hasData && data <= maxRecordBytes
}

// segment reads one log file.
type segment struct {
	name SegmentName
	File *os.File
	// Offset is where the next frame begins, and crc is the checksum up to there.
	Offset int64
	crc    uint32
	// window holds the file's bytes from windowAt.
	window   []byte
	windowAt int64
}

// spareBuffer saves a scan from making its own. An agent collects its garbage too often for a pool to keep one.
var spareBuffer = make(chan []byte, 1)

func borrowBuffer() []byte {
	select {
	case buffer := <-spareBuffer:
		return buffer
	default:
		return make([]byte, 0, ScanBuffer)
	}
}

func returnBuffer(buffer []byte) {
	select {
	case spareBuffer <- buffer:
	default:
	}
}

// OpenSegment opens one file of the log, to be read through buffer.
func (m Dir) OpenSegment(name SegmentName, buffer []byte) (*segment, error) {
	f, _, err := OpenRegular(filepath.Join(m.WAL(), name.String()))
	if err != nil {
		return nil, err
	}
	return &segment{name: name, File: f, window: buffer[:0]}, nil
}

// peek returns n bytes of the file, or fewer where it ends.
func (s *segment) peek(at, n int64) ([]byte, error) {
	if at < s.windowAt || at+n > s.windowAt+int64(len(s.window)) {
		if n > int64(cap(s.window)) {
			info, err := s.File.Stat()
			if err != nil {
				return nil, err
			}
			s.window = make([]byte, 0, max(min(n, info.Size()-at), int64(cap(s.window))))
		}
		got, err := s.File.ReadAt(s.window[:cap(s.window)], at)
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
	b, err := s.peek(at, WordBytes+MaxHeadBytes)
	if err != nil || len(b) < WordBytes {
		return f, err
	}
	f.word = binary.LittleEndian.Uint64(b)
	f.head, f.parsed = ParseHead(b[WordBytes:])
	if f.parsed {
		word, padding := LengthWord(f.head.Size + f.head.Data)
		f.framed, f.size = word == f.word, WordBytes+f.head.Size+f.head.Data+padding
	}
	return f, nil
}

// body returns the data of the frame at the offset, if it is all there and its checksum is right.
func (s *segment) body(f frame) ([]byte, error) {
	b, err := s.peek(s.Offset, f.size)
	if err != nil {
		return nil, err
	}
	if int64(len(b)) < f.size {
		return nil, errNoRecord
	}
	data := b[WordBytes+f.head.Size:][:f.head.Data]
	// A segment's first record states the checksum that the one before it ended with.
	if seed := f.head.Kind == wal.CrcType; seed != (s.Offset == 0) || !seed && crc32.Update(s.crc, Castagnoli, data) != f.head.crc {
		return nil, errNoRecord
	}
	return data, nil
}

func (s *segment) next() (Record, error) {
	f, err := s.frameAt(s.Offset)
	if err != nil {
		return Record{}, err
	}
	if !f.framed {
		return Record{}, errNoRecord
	}
	data, err := s.body(f)
	if err != nil {
		return Record{}, err
	}
	s.Offset, s.crc = s.Offset+f.size, f.head.crc
	return Record{f.head.Kind, data}, nil
}

// Each visits the records from the offset up to the first thing that is not one.
func (s *segment) Each(visit func(Record) error) error {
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
		return fleet.Damage("log segment %s has no header", s.name)
	} else if err != nil {
		return err
	}
	if previous != nil && (s.name.seq != previous.name.seq+1 || s.crc != previous.crc) {
		return fleet.Damage("the log is broken between offset %d of %s and %s", previous.Offset, previous.name, s.name)
	}
	return nil
}
