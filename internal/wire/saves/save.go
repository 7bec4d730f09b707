package saves

import (
	"encoding/binary"
	"encoding/json"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
)

// A save's payload is unsigned varints: term, vote, commit, and the term and index that its entries
// follow. Then come its extras, as a length and JSON, and each entry as term, kind, length and data.

// extras are the parts that few saves have.
type extras struct {
	Changes     []fleet.LoggedChange `json:"changes,omitempty"`
	Config      *mirror.Config       `json:"config,omitempty"`
	Certificate *fleet.Certificate   `json:"certificate,omitzero"`
}

// Encode frames a save.
func (s Salt) Encode(save mirror.Save) Frame {
	var text []byte
	if save.Config != nil || len(save.Changes) > 0 {
		text, _ = json.Marshal(extras{save.Changes, save.Config, save.Certificate}) // strings and numbers always encode
	}
	size := headerBytes + 6*binary.MaxVarintLen64 + len(text)
	for _, e := range save.Entries {
		size += 2*binary.MaxVarintLen64 + len(e.Data)
	}
	f := appendNumbers(make(Frame, headerBytes, size),
		uint64(save.Hard.Term), uint64(save.Hard.Vote), uint64(save.Hard.Commit), uint64(save.After.Term), uint64(save.After.Index), uint64(len(text)))
	f = append(f, text...)
	for _, e := range save.Entries {
		f = append(appendNumbers(f, uint64(e.Term), uint64(e.Kind), uint64(len(e.Data))), e.Data...)
	}
	return s.finish(f)
}

func appendNumbers(f Frame, numbers ...uint64) Frame {
	for _, n := range numbers {
		f = binary.AppendUvarint(f, n)
	}
	return f
}

// Save reads the save in a frame. Its entries' data stays in the frame.
func (f Frame) Save() (mirror.Save, error) {
	r := reader{data: f.Payload()}
	save := mirror.Save{
		Hard:  mirror.Hard{Term: fleet.Term(r.number()), Vote: fleet.MemberID(r.number()), Commit: fleet.Index(r.number())},
		After: fleet.Position{Term: fleet.Term(r.number()), Index: fleet.Index(r.number())},
	}
	if text := r.bytes(); len(text) > 0 {
		var e extras
		r.bad = r.bad || json.Unmarshal(text, &e) != nil
		save.Changes, save.Config, save.Certificate = e.Changes, e.Config, e.Certificate
	}
	for term := save.After.Term; len(r.data) > 0 && !r.bad; {
		e := mirror.Entry{Term: fleet.Term(r.number()), Kind: uint8(r.number()), Data: r.bytes()}
		save.Entries, term, r.bad = append(save.Entries, e), e.Term, r.bad || e.Term < term
	}
	if r.bad || save.Last().Index < save.After.Index {
		return mirror.Save{}, ErrBadFrame
	}
	return save, nil
}

type reader struct {
	data []byte
	bad  bool
}

func (r *reader) number() uint64 {
	n, size := binary.Uvarint(r.data)
	r.data, r.bad = r.data[max(size, 0):], r.bad || size <= 0
	return n
}

func (r *reader) bytes() (b []byte) {
	if size := r.number(); size > uint64(len(r.data)) {
		r.bad = true
	} else if size > 0 {
		b, r.data = r.data[:size:size], r.data[size:]
	}
	return b
}
