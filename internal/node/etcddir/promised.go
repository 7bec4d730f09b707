package etcddir

import (
	"math"

	"requorum/internal/core/fleet"
)

// Promised returns the last promise that a sound directory's log holds.
func Promised(dataDir string) (fleet.Promise, error) {
	c, err := readFrom(dataDir, math.MaxUint64)
	if err != nil {
		return fleet.Promise{}, err
	}
	return fleet.PromiseOf(c.history.Term, c.history.Vote, c.history.Log.Last), nil
}
