package member

import "bytes"

// gRPC's Go client follows each reply with a ping, to learn whether its window of 64 KiB is too small. For a small
// reply that doubles the packets, and the wake-ups here and in the gateway. It sends no other until it has the answer,
// and has no time limit for that. So the answer is kept until enough has been sent for the window to matter.

// bandwidthAnswer is the whole frame. A keep-alive, and any other client's ping, has other contents.
var bandwidthAnswer = []byte{0, 0, 8, 6, 1, 0, 0, 0, 0, 2, 4, 16, 16, 9, 14, 7, 7}

// worthMeasuring is less than the client needs to see before it widens its window.
const worthMeasuring = 32 << 10

// bandwidthPings belongs to one connection.
type bandwidthPings struct {
	owed bool
	// sent counts the bytes since the last answer.
	sent int
}

// filter returns what to write in place of p. An answer can be left out or put in only between frames.
func (b *bandwidthPings) filter(p []byte, betweenFrames bool) []byte {
	if betweenFrames && bytes.Equal(p, bandwidthAnswer) && !b.owed {
		b.owed, p = true, nil
	}
	b.sent += len(p)
	if !b.owed || !betweenFrames || b.sent < worthMeasuring {
		return p
	}
	b.owed, b.sent = false, len(p)
	return append(bytes.Clone(bandwidthAnswer), p...)
}
