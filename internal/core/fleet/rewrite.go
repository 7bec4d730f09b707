package fleet

// RewriteKind is what a rewrite makes of a volume.
type RewriteKind string

// The kinds of rewrite.
const (
	// AsSource keeps and commits the whole log, and leaves the volume as the only voter.
	AsSource RewriteKind = "source"
	// AsWarm keeps the data, as a learner that is not yet added. It is refused with Diverged
	// unless Origin.Log holds the volume's commit.
	AsWarm RewriteKind = "warm"
	// AsEmpty initialises a volume that has no data, as a learner that is not yet added.
	AsEmpty RewriteKind = "empty"
)
