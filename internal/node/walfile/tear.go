package walfile

import (
	"bytes"
	"errors"

	"requorum/internal/core/fleet"

	"go.etcd.io/etcd/server/v3/storage/wal"
)

const (
	SectorBytes = 512
	// maxFragments bounds the work on what lies past the apparent end of a log.
	maxFragments = 1024
)

var Zeros [16 << 10]byte

// AllZero takes at most len(Zeros) bytes.
func AllZero(b []byte) bool { return bytes.Equal(b, Zeros[:len(b)]) }

// checkEnd decides whether the newest segment really ends where its records stop. etcd takes any
// zero length word for the end, and so drops everything after a damaged one without a word.
//
// A write that was cut short leaves whole sectors unwritten, in any order, but only since the last
// sync. So the break must look like an unwritten sector, and nothing after it may prove a later sync.
func (s *segment) checkEnd() error {
	at := s.Offset
	f, err := s.frameAt(at)
	if err != nil {
		return err
	}
	torn, err := s.looksTorn(f)
	if err != nil {
		return err
	}
	if !torn {
		return fleet.Damage("log segment %s has a bad record at offset %d", s.name, at)
	}
	synced, err := s.syncedLater(f)
	if err == nil && synced {
		return fleet.Damage("log segment %s has a hole at offset %d, with synced records after it", s.name, at)
	}
	return err
}

// looksTorn reports whether the frame at the offset reaches an unwritten sector or the file's end.
func (s *segment) looksTorn(f frame) (bool, error) {
	if f.parsed && !f.framed {
		// An aligned word is never torn, so a sound record under a wrong one is damage.
		if _, err := s.body(f); !errors.Is(err, errNoRecord) {
			return false, err
		}
	}
	at, end := s.Offset+WordBytes, s.Offset+WordBytes+MaxHeadBytes
	switch {
	case f.word == 0:
		at, end = s.Offset, s.Offset+WordBytes
	case f.framed:
		end = s.Offset + f.size
	}
	for at < end {
		n := SectorBytes - at%SectorBytes
		b, err := s.peek(at, n)
		if err != nil {
			return false, err
		}
		if AllZero(b) || at+int64(len(b)) < min(end, at+n) {
			return true, nil
		}
		at += n
	}
	return false, nil
}

// syncProof watches for a record that etcd can only have written after syncing an earlier one. It
// saves entries and then at most one hard state, and syncs; it syncs after each snapshot record.
type syncProof struct{ entry, syncing, proved bool }

func (p *syncProof) see(kind int64) {
	p.proved = p.proved || p.syncing
	p.syncing = kind == wal.SnapshotType || kind == wal.StateType && p.entry
	p.entry = p.entry || kind == wal.EntryType
}

// syncedLater looks through the rest of the file for fragments of log.
func (s *segment) syncedLater(broken frame) (bool, error) {
	proof := syncProof{entry: broken.framed && broken.head.Kind == wal.EntryType}
	at := s.Offset + WordBytes
	if broken.framed {
		at = s.Offset + broken.size // a tenant's value may itself look like a log
	}
	for fragments := 0; !proof.proved; {
		b, err := s.peek(at, int64(len(Zeros)))
		if err != nil || len(b) < WordBytes {
			return false, err
		}
		if AllZero(b) {
			at += int64(len(b))
			continue
		}
		f, err := s.frameAt(at)
		if err != nil {
			return false, err
		}
		if !f.framed {
			at += WordBytes
			continue
		}
		fragments++
		if fragments > maxFragments {
			return true, nil
		}
		proof.see(f.head.Kind)
		s.Offset, s.crc = at+f.size, f.head.crc
		if err := s.Each(func(r Record) error { proof.see(r.Kind); return nil }); err != nil {
			return false, err
		}
		at = s.Offset
	}
	return true, nil
}
