package volume

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
)

// RecordCopyPath is the file in which a volume keeps a copy of its cluster's record.
func RecordCopyPath(dir string) string { return filepath.Join(dir, "record.json") }

// WriteRecordCopy durably replaces the copy. It needs no lock: the member never touches the file.
func WriteRecordCopy(dir string, c fleet.RecordCopy) error {
	text, err := c.Encode()
	if err != nil {
		return err
	}
	if _, err := os.Lstat(RecordCopyPath(dir)); err != nil { // an agent looks for a copy under that name alone
		return durable.WriteFile(RecordCopyPath(dir), text, 0o600)
	}
	return durable.Replace(RecordCopyPath(dir), text)
}

// ReadRecordCopy returns nil if the volume has no copy, or a damaged one.
func ReadRecordCopy(dir string) (*fleet.RecordCopy, error) {
	text, err := durable.ReadReplaced(RecordCopyPath(dir), func(text []byte) bool {
		_, err := fleet.ParseRecordCopy(text)
		return fleet.ReasonOf(err) != fleet.Damaged
	})
	var c fleet.RecordCopy
	if err == nil {
		c, err = fleet.ParseRecordCopy(text)
	}
	if errors.Is(err, fs.ErrNotExist) || fleet.ReasonOf(err) == fleet.Damaged {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return &c, nil
}
