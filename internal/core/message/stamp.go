package message

import "time"

// Stamp is a time of day in a hint, as milliseconds since 1970. Zero is no time.
type Stamp int64

// StampOf keeps the zero time zero.
func StampOf(t time.Time) Stamp {
	if t.IsZero() {
		return 0
	}
	return Stamp(t.UnixMilli())
}

// Time is the inverse of StampOf.
func (s Stamp) Time() time.Time {
	if s == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(s)).UTC()
}
