package rows

import (
	"encoding/binary"

	"requorum/internal/core/fleet"
)

// A list of rows is kept short by giving each place as a step from the one before. A step mostly takes one byte.

// AppendStep encodes the step from a place to a later one.
func (p Place) AppendStep(b []byte, to Place) []byte {
	revisions, parts := uint64(to.Revision-p.Revision), to.Part
	if revisions == 0 {
		parts -= p.Part + 1
	}
	if parts == 0 {
		return binary.AppendUvarint(b, revisions<<1)
	}
	return binary.AppendUvarint(binary.AppendUvarint(b, revisions<<1|1), uint64(parts))
}

// Step takes the step that b begins with, and returns the rest of b too.
func (p Place) Step(b []byte) (to Place, rest []byte) {
	head, size := uint64(b[0]), 1
	if head >= 0x80 {
		head, size = binary.Uvarint(b)
	}
	if to = (Place{Revision: p.Revision + fleet.Revision(head>>1)}); to.Revision == p.Revision {
		to.Part = p.Part + 1
	}
	if head&1 == 0 {
		return to, b[size:]
	}
	parts, more := binary.Uvarint(b[size:])
	to.Part += uint32(parts)
	return to, b[size+more:]
}
