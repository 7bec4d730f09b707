package boltfile

import "slices"

// A receiver can pass a copy on while it is still arriving, even to one who asks late. The leaves are in its file as
// they came, but for their numbers. The branches are not, and are a hundredth of the whole, so it must keep those apart.

// longestPiece bounds how far the next receiver must stay behind.
const longestPiece = 256 << 10

// Piece is the next part of the stream that has arrived: some bytes, and then a range of the file that is being written.
type Piece struct {
	Bytes      []byte
	At, Length int64
}

// LeavesStay says that nothing will overwrite the leaves from here on for as long as the pieces are read.
func (f *File) LeavesStay() { f.packer.leavesStay = true }

// note takes a node that has arrived, before it is changed.
func (p *packer) note(n node, pageSize int64) {
	if !p.leavesStay || n.isBranch() {
		p.endPiece()
		p.piece.Bytes = slices.Clone(n)
		return
	}
	if at := int64(p.next) * pageSize; p.piece.Length == 0 {
		p.piece.At = at
	} else if p.piece.Length >= longestPiece || p.piece.At+p.piece.Length != at {
		p.endPiece()
		p.piece.At = at
	}
	p.piece.Length += int64(len(n))
}

func (p *packer) endPiece() {
	p.onPiece(p.piece)
	p.piece = Piece{}
}
