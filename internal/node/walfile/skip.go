package walfile

import (
	"go.etcd.io/etcd/server/v3/storage/wal"

	"requorum/internal/core/fleet"
)

// A bad record need not cost the sound ones after it. An override can use them if it held no entry, or
// one that the database has applied.

// skipBad moves past the bad record at the offset, if a frame follows it. One bit can spoil the record's
// length word or its head, so either may give its size. It returns whether the record was a hard state.
func (s *segment) skipBad() (skipped, state bool, _ error) {
	f, err := s.frameAt(s.Offset)
	if err != nil || s.Offset == 0 {
		return false, false, err
	}
	const lengthBits = 1<<56 - 1
	for _, size := range []int64{f.size, WordBytes + (int64(f.word&lengthBits)+WordBytes-1)&^(WordBytes-1)} {
		if size <= WordBytes || size > 2*maxRecordBytes {
			continue
		}
		if next, err := s.frameAt(s.Offset + size); err != nil {
			return false, false, err
		} else if next.framed {
			// If it was the checksum that changed, the next record fails too, and is skipped in its turn.
			s.Offset, s.crc = s.Offset+size, f.head.crc
			return true, f.framed && f.head.Kind == wal.StateType, nil
		}
	}
	return false, false, nil
}

// damagedAt reports whether the newest segment's records stopped at damage there, and not at a tear.
func (s *segment) damagedAt(offset int64, crc uint32) bool {
	defer func(offset int64, crc uint32) { s.Offset, s.crc = offset, crc }(s.Offset, s.crc)
	s.Offset, s.crc = offset, crc
	return fleet.IsDamage(s.checkEnd())
}
