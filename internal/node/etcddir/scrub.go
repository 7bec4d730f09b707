package etcddir

import (
	"requorum/internal/node/sums"
	"requorum/internal/node/walfile"
)

// DatabasePath is where a data directory keeps its database.
func DatabasePath(dataDir string) string { return walfile.Locate(dataDir).DB() }

// Scrub reads every page of the database, and finds the damage that Read passes over. See sums.Scrub.
func Scrub(dataDir string) error { return sums.Scrub(DatabasePath(dataDir)) }
