package api

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
)

// VolumeHints travel packed. Every operator reads every volume's floor twice a second, and as JSON
// objects that was the largest part of its work in a healthy fleet.
type VolumeHints []VolumeHint

// pack visits every field in a fixed order, to write or to read it.
func (h *VolumeHint) pack(p *packer) {
	packText(p, &h.Volume)
	packText(p, &h.UID)
	packText(p, &h.Fault)
	packNumber(p, &h.Member)
	packNumber(p, &h.Floor.Starts)
	packNumber(p, &h.Floor.Commit.Term)
	packNumber(p, &h.Floor.Commit.Index)
	packNumber(p, &h.Floor.Revision)
	packNumber(p, &h.Bytes)
	packNumber(p, &h.Latency)
	packNumber(p, &h.Tuning.QuotaBytes)
	packNumber(p, &h.Tuning.Compaction)
	flags := []*bool{&h.Running, &h.Serving, &h.Leads, &h.Sealed, &h.NoSpace, &h.Lagging, &h.Barred}
	var bits uint64
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	packNumber(p, &bits)
	for i, flag := range flags {
		*flag = bits&(1<<i) != 0
	}
}

// MarshalText packs the hints.
func (hs VolumeHints) MarshalText() ([]byte, error) {
	var p packer
	for _, h := range hs {
		h.pack(&p)
	}
	return base64.RawStdEncoding.AppendEncode(nil, p.data), nil
}

// UnmarshalText unpacks them.
func (hs *VolumeHints) UnmarshalText(text []byte) error {
	data, err := base64.RawStdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	p := packer{data: data, reading: true}
	for *hs = nil; len(p.data) > 0 && !p.short; {
		*hs = append(*hs, VolumeHint{})
		(*hs)[len(*hs)-1].pack(&p)
	}
	if p.short {
		return errCutShort
	}
	return nil
}

var errCutShort = errors.New("a report is cut short")

// packer appends to data or, if reading, consumes it.
type packer struct {
	data           []byte
	reading, short bool
}

func packNumber[T ~uint64 | ~int64](p *packer, v *T) {
	if !p.reading {
		p.data = binary.AppendUvarint(p.data, uint64(*v))
	} else if number, size := binary.Uvarint(p.data); size > 0 {
		*v, p.data = T(number), p.data[size:]
	} else {
		p.short = true
	}
}

func packText[T ~string](p *packer, v *T) {
	size := uint64(len(*v))
	switch packNumber(p, &size); {
	case !p.reading:
		p.data = append(p.data, *v...)
	case size <= uint64(len(p.data)):
		*v, p.data = T(p.data[:size]), p.data[size:]
	default:
		p.short = true
	}
}
