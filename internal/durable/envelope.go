package durable

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
)

// ErrDamaged is for a file that is not what its owner wrote.
var ErrDamaged = errors.New("it does not match its checksum, or is another's")

// ErrUnwrapped is for a file of format 1, which had no envelope. Nothing can check it.
var ErrUnwrapped = errors.New("it has format 1")

// Envelope puts a value in a file of JSON, under a checksum that covers the value, the format and the owner.
type Envelope struct {
	// Version is the newest format that this program knows. It is 2 or more.
	Version int
	Owner   string
}

type wrapped struct {
	Version  int             `json:"version"`
	Owner    string          `json:"owner"`
	Value    json.RawMessage `json:"value"`
	Checksum *uint32         `json:"checksum"`
}

func (w wrapped) sum() uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %q %s", w.Version, w.Owner, w.Value))
}

// Wrap returns the file.
func (e Envelope) Wrap(value any) ([]byte, error) {
	text, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	return e.Wrapper()(nil, text), nil
}

// Wrapper is Wrap for a file that is written often. Its result appends the file for a value's JSON.
func (e Envelope) Wrapper() func(to, value []byte) []byte {
	owner, _ := json.Marshal(e.Owner) // a string always encodes
	head, headSum := fmt.Sprintf(`{"version":%d,"owner":%s,"value":`, e.Version, owner), wrapped{Version: e.Version, Owner: e.Owner}.sum()
	return func(to, value []byte) []byte {
		to = append(append(append(to, head...), value...), `,"checksum":`...)
		return append(strconv.AppendUint(to, uint64(crc32.Update(headSum, crc32.IEEETable, value)), 10), '}')
	}
}

// Open reads a file into value, which it leaves alone unless the checksum holds. Any error but ErrDamaged and
// ErrUnwrapped is for a newer format.
func (e Envelope) Open(text []byte, value any) error {
	var w wrapped
	err := json.Unmarshal(text, &w)
	switch {
	case err != nil, w.Checksum != nil && *w.Checksum != w.sum():
		return ErrDamaged // whatever its version seems to be
	case w.Version > e.Version:
		return fmt.Errorf("it has format %d, and this program reads up to %d: upgrade it", w.Version, e.Version)
	case w.Version == 1 && w.Checksum == nil:
		return ErrUnwrapped
	case w.Checksum == nil, w.Owner != e.Owner, json.Unmarshal(w.Value, value) != nil:
		return ErrDamaged
	}
	return nil
}
