package api

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

var errCutShort = errors.New("a report is cut short")

// fields writes or reads a message of numbered fields, in protobuf's encoding. They are visited in
// rising order. A reader skips those that it does not know, and takes an absent one for zero, so a
// field can be added or given up. Its number is never used again.
type fields struct {
	data           []byte
	reading, short bool
}

// seek consumes the fields up to n, and returns n's encoded value if it is there.
func (f *fields) seek(n protowire.Number, kind protowire.Type) (value []byte) {
	for len(f.data) > 0 && !f.short {
		number, is, tag := protowire.ConsumeTag(f.data)
		f.short = tag < 0
		if f.short || number > n {
			break
		}
		size := protowire.ConsumeFieldValue(number, is, f.data[tag:])
		f.short = size < 0 || number == n && is != kind
		if f.short {
			break
		}
		value, f.data = f.data[tag:tag+size], f.data[tag+size:]
		if number == n {
			return value
		}
	}
	return nil
}

// end skips the fields that are left, and reports whether the message was whole.
func (f *fields) end() error {
	f.seek(protowire.MaxValidNumber, protowire.BytesType)
	if f.short {
		return errCutShort
	}
	return nil
}

// next reads one more value of a repeated field.
func (f *fields) next(n protowire.Number) (_ []byte, found bool) {
	value, size := protowire.ConsumeBytes(f.seek(n, protowire.BytesType))
	return value, size > 0
}

// add writes one more value of a repeated field.
func (f *fields) add(n protowire.Number, value []byte) {
	f.data = protowire.AppendBytes(protowire.AppendTag(f.data, n, protowire.BytesType), value)
}

type integer interface{ ~uint64 | ~int64 | ~uint32 }

func numberField[T integer](f *fields, n protowire.Number, v *T) {
	if f.reading {
		number, _ := protowire.ConsumeVarint(f.seek(n, protowire.VarintType)) // zero if absent
		*v = T(number)
	} else if *v != 0 {
		f.data = protowire.AppendVarint(protowire.AppendTag(f.data, n, protowire.VarintType), uint64(*v))
	}
}

// changeField carries a number as its difference from an earlier one. It wraps around for one that falls, which is rare.
func changeField[T integer](f *fields, n protowire.Number, v *T, was T) {
	change := *v - was
	numberField(f, n, &change)
	*v = was + change
}

func flagField(f *fields, n protowire.Number, v *bool) {
	number := protowire.EncodeBool(*v)
	numberField(f, n, &number)
	*v = number != 0
}

func textField[T ~string](f *fields, n protowire.Number, v *T) {
	if f.reading {
		text, _ := f.next(n)
		*v = T(text)
	} else if *v != "" {
		f.add(n, []byte(*v))
	}
}
