package backup

import (
	"context"
	"strconv"
	"strings"
	"time"
)

// leaseBoundInfix follows CLUSTER/UID, and is followed by a number of seconds. Each bound is an object of its own,
// so that no late upload can lower it.
const leaseBoundInfix = ".leases-"

// NoteLeaseBound keeps a bound on the TTLs of a cluster's leases, for a ledger that has to be rebuilt.
func (s *Store) NoteLeaseBound(ctx context.Context, c Cluster, bound time.Duration) error {
	seconds := strconv.FormatInt(int64(bound/time.Second), 10)
	return s.writeIfMarked(ctx, c.keyWith(leaseBoundInfix+seconds), []byte(seconds+"\n"))
}

// leaseBound returns the highest that was noted, or zero.
func (objects listing) leaseBound(c Cluster) (bound time.Duration) {
	for key := range objects {
		if number, found := strings.CutPrefix(key, c.keyWith(leaseBoundInfix)); found {
			seconds, _ := strconv.ParseInt(number, 10, 64) // zero for an upload's temporary file
			bound = max(bound, time.Duration(seconds)*time.Second)
		}
	}
	return bound
}
