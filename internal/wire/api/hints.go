package api

import (
	"cmp"
	"encoding/base64"
)

// VolumeHints travel packed. Every operator reads every volume's floor twice a second, and as JSON
// objects that was the largest part of its work in a healthy fleet.
type VolumeHints []VolumeHint

// earlierField, on a line, has the number of the hint that this one differs from only in its figures.
const earlierField = 1

// listedField has each hint of a report that is sent by itself.
const listedField = 3

// figures writes or reads what changes all the time, as differences from was. Numbers 2 to 15 are for those.
func figures(f *fields, h, was *VolumeHint) {
	changeField(f, 2, &h.Floor.Starts, was.Floor.Starts)
	changeField(f, 3, &h.Floor.Commit.Term, was.Floor.Commit.Term)
	changeField(f, 4, &h.Floor.Commit.Index, was.Floor.Commit.Index)
	changeField(f, 5, &h.Floor.Revision, was.Floor.Revision)
	changeField(f, 6, &h.Bytes, was.Bytes)
	numberField(f, 7, &h.Latency)
	changeField(f, 8, &h.Archived, was.Archived)
}

// whole writes or reads every field.
func whole(f *fields, h *VolumeHint) {
	figures(f, h, &VolumeHint{})
	textField(f, 16, &h.Volume)
	textField(f, 17, &h.UID)
	numberField(f, 18, &h.Member)
	textField(f, 19, &h.Fault)
	numberField(f, 20, &h.Tuning.QuotaBytes)
	numberField(f, 21, &h.Tuning.Compaction)
	flagField(f, 22, &h.Running)
	flagField(f, 23, &h.Serving)
	flagField(f, 24, &h.Leads)
	flagField(f, 25, &h.Sealed)
	flagField(f, 26, &h.NoSpace)
	flagField(f, 27, &h.Lagging)
	flagField(f, 28, &h.Barred)
	numberField(f, 29, &h.OutFrom)
	numberField(f, 30, &h.OutTo)
	numberField(f, 40, &h.Carried)
	numberField(f, 41, &h.Lineage)
	flagField(f, 42, &h.Alarm)
	flagField(f, 43, &h.Frozen)
	flagField(f, 44, &h.Stalled)
	flagField(f, 45, &h.Unarchived)
	numberField(f, 46, &h.ArchivedAt)
	flagField(f, 47, &h.ArchiveGap)
	flagField(f, 48, &h.ArchiveOff)
	flagField(f, 50, &h.Tuning.Outdated)
	numberField(f, 51, &h.Tuning.RequestBytes)
	numberField(f, 52, &h.Tuning.TxnOps)
	numberField(f, 53, &h.Tuning.WatchProgress)
	textField(f, 54, &h.Tuning.LogLevel)
	flagField(f, 55, &h.Tight)
	flagField(f, 56, &h.Bloated)
	flagField(f, 57, &h.OutOfMirror)
	flagField(f, 58, &h.Starting)
	flagField(f, 64, &h.Exited)
	numberField(f, 70, &h.LeaseBound)
	numberField(f, 90, &h.CertificateEnds)
	flagField(f, 91, &h.Found)
	flagField(f, 120, &h.Busy)
	textField(f, 130, &h.Tenure)
	numberField(f, 150, &h.Limits.WritesPerSecond)
	numberField(f, 151, &h.Limits.BytesPerSecond)
	numberField(f, 152, &h.Limits.Connections)
	numberField(f, 153, &h.Limits.Watches)
	numberField(f, 154, &h.Clients)
	textField(f, 160, &h.ClientCA)
	flagField(f, 170, &h.Overdue)
	flagField(f, 190, &h.LongBoot)
	flagField(f, 211, &h.Tuning.Retry)
	textField(f, 240, &h.Program)
	textField(f, 241, &h.Installed)
	flagField(f, 242, &h.KeepsLast)
}

// MarshalText packs the hints.
func (hs VolumeHints) MarshalText() ([]byte, error) {
	var all, one fields
	for _, h := range hs {
		one.data = one.data[:0]
		whole(&one, &h)
		all.add(listedField, one.data)
	}
	return base64.RawStdEncoding.AppendEncode(nil, all.data), nil
}

// UnmarshalText unpacks them.
func (hs *VolumeHints) UnmarshalText(text []byte) error {
	data, err := base64.RawStdEncoding.AppendDecode(nil, text)
	all := fields{data: data, reading: true}
	for *hs = nil; err == nil; {
		packed, found := all.next(listedField)
		if !found {
			break
		}
		var h VolumeHint
		one := fields{data: packed, reading: true}
		whole(&one, &h)
		*hs, err = append(*hs, h), one.end()
	}
	return cmp.Or(err, all.end())
}
