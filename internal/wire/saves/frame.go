// Package saves is the one encoding of Raft saves: between a member and its keeper, in a mirror's
// files, and in a tail on its way to a source.
package saves

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
)

// A frame is a length, a checksum of that, a checksum of the payload, and the payload. The length has
// a checksum of its own so that a reader can look for a whole frame beyond a bad one.
const (
	headerBytes = 12
	// trustedBytes is as much as a reader sets aside on a header's word alone.
	trustedBytes = 1 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ErrBadFrame is a frame that does not match its checksums, or a payload that is no save.
var ErrBadFrame = errors.New("a frame does not match its checksum")

// Salt starts both checksums, so that neither another mirror's frame nor a tenant's value passes for one.
type Salt uint32

// SaltOf returns the salt for a name.
func SaltOf[T ~string](name T) Salt { return Salt(crc32.Checksum([]byte(name), castagnoli)) }

func (s Salt) sum(b []byte) uint32 { return crc32.Update(uint32(s), castagnoli, b) }

// Frame is a header and its payload.
type Frame []byte

// Payload returns what the frame carries.
func (f Frame) Payload() []byte { return f[headerBytes:] }

// Wrap frames a payload.
func (s Salt) Wrap(payload []byte) Frame {
	return s.finish(append(make(Frame, headerBytes, headerBytes+len(payload)), payload...))
}

// finish fills in the header of a frame whose payload is in place.
func (s Salt) finish(f Frame) Frame {
	binary.LittleEndian.PutUint32(f, uint32(min(len(f.Payload()), math.MaxUint32))) // a longer one fails its checksum
	binary.LittleEndian.PutUint32(f[4:], s.sum(f[:4]))
	binary.LittleEndian.PutUint32(f[8:], s.sum(f.Payload()))
	return f
}

func (s Salt) size(header []byte) (int, bool) {
	return headerBytes + int(binary.LittleEndian.Uint32(header)), binary.LittleEndian.Uint32(header[4:]) == s.sum(header[:4])
}

// Cut returns the frame that data begins with, if it is whole and sound.
func (s Salt) Cut(data []byte) (Frame, bool) {
	if len(data) < headerBytes {
		return nil, false
	}
	size, ok := s.size(data)
	if !ok || size > len(data) || binary.LittleEndian.Uint32(data[8:]) != s.sum(data[headerBytes:size]) {
		return nil, false
	}
	return data[:size], true
}

// Unfinished reports whether data ends inside the frame that it begins with.
func (s Salt) Unfinished(data []byte) bool {
	if len(data) < headerBytes {
		return true
	}
	size, ok := s.size(data)
	return ok && size > len(data)
}

// Span is the size of the frame that data begins with, or of its header if that is bad.
func (s Salt) Span(data []byte) int {
	if len(data) >= headerBytes {
		if size, ok := s.size(data); ok {
			return size
		}
	}
	return headerBytes
}

// Read returns the next frame of a stream, or io.EOF if the stream ends before it.
func (s Salt) Read(r io.Reader) (Frame, error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	size, ok := s.size(header[:])
	if !ok {
		return nil, ErrBadFrame
	}
	data := bytes.NewBuffer(append(make([]byte, 0, min(size, trustedBytes)+bytes.MinRead), header[:]...))
	if _, err := io.CopyN(data, r, int64(size-headerBytes)); errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	if frame, ok := s.Cut(data.Bytes()); ok {
		return frame, nil
	}
	return nil, ErrBadFrame
}
