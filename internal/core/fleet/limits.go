package fleet

import "cmp"

// Limits bound what a cluster's clients may take. A member obeys new ones with no restart. A zero field is the default.
type Limits struct {
	// WritesPerSecond and BytesPerSecond are for the whole cluster. By default neither is limited.
	WritesPerSecond int64 `json:"writesPerSecond,omitzero"`
	BytesPerSecond  int64 `json:"bytesPerSecond,omitzero"`
	// Connections and Watches are for each member, since one member may have to take all the clients of another at any moment.
	Connections int64 `json:"connections,omitzero"`
	Watches     int64 `json:"watches,omitzero"`
}

// The defaults are far above what clusters use, and are there so that a member's memory has a bound.
const DefaultConnections, DefaultWatches = 30_000, 500_000

// The range of each limit that a spec may give.
const (
	MaxWritesPerSecond, MaxConnections, MaxWatches = 1_000_000, 1_000_000, 10_000_000
	MinBytesPerSecond, MaxBytesPerSecond           = 1 << 10, 10 << 30
)

// MostConnections is how many clients one member keeps at once.
func (l Limits) MostConnections() int64 { return cmp.Or(l.Connections, DefaultConnections) }

// MostWatches is how many watches one member keeps at once.
func (l Limits) MostWatches() int64 { return cmp.Or(l.Watches, DefaultWatches) }

// MostStreams is how many streams of renewals one member keeps at once, and how many other streams.
func (l Limits) MostStreams() int64 { return 2 * max(l.Connections, DefaultConnections) }
