package durable

// A sync that gives a file a new block, or a new size, must also commit the file system's journal. That makes three requests
// of one. So a log writes some blocks ahead of its end, and most of its syncs then only overwrite those
// (journal/decisions/cheaper-syncs.md).

const (
	// AheadBytes is how far ahead a log is written. A cloud disk takes a millisecond over it.
	AheadBytes = 128 << 10
	// Writing ahead doubles a log's bytes, so it pays only for saves of up to smallSave. It begins after
	// smallRun of those in a row, which also keeps it out of the first saves of a recovery.
	smallSave, smallRun = 16 << 10, 16
)

// Ahead follows the sizes of one log's saves. Its zero value is ready for use.
type Ahead struct{ small int }

// Pays is told of each save, and reports whether the log should be written ahead now, if it has no room left for that save.
func (a *Ahead) Pays(bytes int64) bool {
	if a.small++; bytes > smallSave {
		a.small = 0
	}
	return a.small > smallRun
}
