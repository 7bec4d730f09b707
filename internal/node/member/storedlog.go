package member

import (
	"bytes"
	"os"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/walfile"
)

// storedLog adds to Raft's log the files that are held back for the archive.
type storedLog struct {
	memoryLog
	dataDir string
}

func (l storedLog) Stored(from, needed fleet.Index, room int64) (fleet.Log, error) {
	files, err := walfile.LogFiles(l.dataDir)
	if err != nil {
		return fleet.Log{}, err
	}
	for _, file := range slices.Backward(files) {
		if room <= 0 {
			from = max(from, min(file.Next, needed))
			break
		} else if info, err := os.Stat(file.Path); err == nil { // or it has just been purged
			room -= info.Size()
		}
	}
	return etcddir.LogFrom(l.dataDir, from)
}

func (l storedLog) ReadStored(part fleet.Log, room int64) (entries []mirror.Entry, _ error) {
	err := walfile.Locate(l.dataDir).Entries(part, func(e walfile.Entry, raw []byte) error {
		entries, room = append(entries, mirror.Entry{Term: e.Term, Kind: uint8(e.Kind), Data: bytes.Clone(e.Payload)}), room-int64(len(raw))
		if room <= 0 {
			return walfile.ErrEnough
		}
		return nil
	})
	return entries, err
}
