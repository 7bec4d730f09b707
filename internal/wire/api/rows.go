package api

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/rows"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

var (
	// ListOldRows proves the database of a volume where no member runs, and streams its rows for ReadRows. A
	// refusal as Empty, Damaged or Foreign is a finding: the volume has no sound copy.
	ListOldRows = rpc.New[OldRowsRequest, rpc.None]("agent/rows", pki.Operator)
	// ListRows streams those of a member's rows that an old copy should have too.
	ListRows = rpc.New[RowsRequest, rpc.None]("member/rows", pki.Operator)
	// ShowOldWrites reads the writes of one revision from such a volume.
	ShowOldWrites = rpc.New[OldWritesRequest, []OldWrite]("agent/writes", pki.Operator)
	// ReadOldCommit reads the log of such a volume, whatever else is damaged.
	ReadOldCommit = rpc.New[message.VolumeRef, OldLog]("agent/commit", pki.Operator)
	// ShowDissent reads the first writes by which a retired volume differs from its cluster.
	ShowDissent = rpc.New[fleet.VolumeID, []OldWrite]("admin/dissent", pki.Admin)
	// ExposeCopy has a member of a disputed cluster show its keys, though the alarm has not reached it.
	ExposeCopy = rpc.New[fleet.VolumeID, rpc.None]("admin/expose-copy", pki.Admin)
)

// OldRowsRequest names the member that a volume holds, or none if it has lost its manifest.
type OldRowsRequest struct {
	fleet.Identity
	// Current asks only for the rows that hold a key's current value.
	Current bool `json:"current,omitzero"`
}

// RowsRequest is refused with Behind until the member has applied all that the old copy has.
type RowsRequest struct {
	Identity fleet.Identity `json:"identity"`
	Old      rows.Heading   `json:"old"`
}

// OldWritesRequest names a volume and a revision.
type OldWritesRequest struct {
	message.VolumeRef
	Revision fleet.Revision `json:"revision"`
}

// OldWrite is a key and what was written to it; nil for a deletion.
type OldWrite struct {
	Key  []byte    `json:"key"`
	Held *KeyValue `json:"held"`
}

// A stream of rows is a line of JSON, and then rowBytes for each.
const rowBytes = 16

type rowsHeading struct {
	rows.Heading
	Count int `json:"count"`
}

// WriteRows writes the stream.
func WriteRows(w io.Writer, h rows.Heading, all []rows.Row) error {
	out := bufio.NewWriter(w)
	if err := json.NewEncoder(out).Encode(rowsHeading{h, len(all)}); err != nil {
		return err
	}
	for _, r := range all {
		b := binary.BigEndian.AppendUint64(out.AvailableBuffer(), uint64(r.Revision))
		if _, err := out.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, r.Part), r.Sum)); err != nil {
			return err
		}
	}
	return out.Flush()
}

// ReadRows reads the stream as the copy is gone through. If failed then gives an error, rows were missed.
func ReadRows(r io.Reader) (_ rows.Copy, failed func() error, _ error) {
	in := bufio.NewReader(r)
	var h rowsHeading
	line, err := in.ReadSlice('\n')
	if err == nil {
		err = json.Unmarshal(line, &h)
	}
	if err != nil {
		return rows.Copy{}, nil, fmt.Errorf("the heading of a stream of rows: %w", err)
	}
	var b [rowBytes]byte
	next := func() (rows.Row, bool) {
		if h.Count == 0 || err != nil {
			return rows.Row{}, false
		}
		h.Count--
		_, err = io.ReadFull(in, b[:])
		at := rows.Place{Revision: fleet.Revision(binary.BigEndian.Uint64(b[:])), Part: binary.BigEndian.Uint32(b[8:])}
		return rows.Row{Place: at, Sum: binary.BigEndian.Uint32(b[12:])}, err == nil
	}
	return rows.Copy{Heading: h.Heading, Next: next}, func() error { return err }, nil
}

// OldLog is what a log shows by itself.
type OldLog struct {
	// Position is the last entry that it shows committed.
	fleet.Position
	// Last is where it ends.
	Last fleet.Position `json:"last,omitzero"`
}
