package fleet

import (
	"encoding/json"
	"hash/crc32"
)

// RecordCopy is a cluster's record as the ledger once had it. Each member's volume keeps one, and so
// does the backup store. They outlive the ledger, and show when it has gone back in time (rule 16).
type RecordCopy struct {
	Fleet ID `json:"fleet"`
	// Version rises with every write of the record, across rescues and rebuilds of the ledger.
	Version int64   `json:"version"`
	Record  Cluster `json:"record"`
	// FleetVersion is the fleet's at that time. It decides the form in which the copy is written.
	FleetVersion Version `json:"fleetVersion,omitzero"`
}

// formatAt is that of a file that is written at a fleet's version. An older program would pass over the fields that it
// does not know, so the format has it refuse the file.
func formatAt(v Version) int { return 1 + int(v) }

// storedCopy is a RecordCopy or a LedgerFloor in a file. The checksum covers Data as it is stored.
type storedCopy struct {
	Format   int             `json:"format"`
	Checksum uint32          `json:"checksum"`
	Data     json.RawMessage `json:"data"`
}

// Encode returns the copy's file.
func (c RecordCopy) Encode() ([]byte, error) { return encodeStored(c, c.FleetVersion) }

// ParseRecordCopy reads a copy's file.
func ParseRecordCopy(text []byte) (RecordCopy, error) {
	return parseStored[RecordCopy]("the copy of the record", text)
}

func encodeStored(value any, needs Version) ([]byte, error) {
	data, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	return json.Marshal(storedCopy{formatAt(needs), crc32.ChecksumIEEE(data), data})
}

// parseStored refuses a newer format as Unchecked, since it may well be sound.
func parseStored[T any](what string, text []byte) (none T, _ error) {
	var s storedCopy
	var value T
	err := json.Unmarshal(text, &s)
	switch {
	case s.Format > formatAt(NewestVersion):
		return none, Refuse(Unchecked, "%s has format %d, and this program reads up to %d: upgrade it", what, s.Format, formatAt(NewestVersion))
	case err != nil || s.Format < 1 || s.Checksum != crc32.ChecksumIEEE(s.Data) || json.Unmarshal(s.Data, &value) != nil:
		return none, Refuse(Damaged, "%s does not match its checksum", what)
	}
	return value, nil
}
