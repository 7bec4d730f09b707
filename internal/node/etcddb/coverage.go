package etcddb

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/core/fleet"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/sums"
)

// Coverage is how far a database can stand in for the log that it has applied, in a salvage.
type Coverage struct {
	// Above is the revision after which its rows were lost.
	Above fleet.Revision
	// Through is the entry up to which they show every write of a key.
	Through fleet.Index
	// Gaps say what it can't show.
	Gaps []string
}

// CoverageOf reads that from the database of a volume that an override gave up.
func CoverageOf(path string, loss fleet.Loss, d fleet.Disk) (Coverage, error) {
	c := Coverage{Above: loss.KeptRevision, Through: d.Applied.Index}
	if kept := loss.Revisions; kept.Of != 0 {
		sum, err := sumRows(path, kept.Certain, kept.Doubtful)
		c.Above = kept.Doubtful
		if err != nil {
			return c, err
		} else if sum != kept.Sum {
			c.Above = kept.Certain
			c.Gaps = append(c.Gaps, fmt.Sprintf("some of those at revisions %d to %d may have been kept", kept.Certain+1, kept.Doubtful))
		}
	} else if loss.Kept.Base != loss.Kept.Last && d.Revision > c.Above {
		c.Gaps = append(c.Gaps, fmt.Sprintf("the first of those after revision %d may have been kept", c.Above))
	}
	var compacted fleet.Revision
	var others bool
	err := boltfile.View(path, func(b *boltfile.File) (err error) {
		compacted, others, err = readTraces(b)
		return err
	})
	if compacted > c.Above {
		c.Through = 0
		c.Gaps = append(c.Gaps, fmt.Sprintf("compaction has removed deletions and overwritten values from revisions %d to %d, so the log's lines may repeat the database's", c.Above+1, compacted))
	}
	if others {
		c.Gaps = append(c.Gaps, "earlier changes of leases, users and roles can't be shown")
	}
	return c, err
}

// readTraces returns the revision of the last compaction, and whether the database has a lease or has ever had a user or role.
func readTraces(b *boltfile.File) (compacted fleet.Revision, others bool, _ error) {
	buckets, err := b.Buckets()
	if err != nil {
		return 0, false, err
	}
	for bucket, visit := range map[string]boltfile.Visitor{
		schema.Meta.String(): func(key, value []byte) (err error) {
			if bytes.Equal(key, schema.ScheduledCompactKeyName) {
				compacted, _, err = sums.ParseRevision(value)
			}
			return err
		},
		schema.Lease.String(): func(_, _ []byte) error { others = true; return boltfile.ErrEnough },
		schema.Auth.String(): func(key, value []byte) error {
			others = others || bytes.Equal(key, schema.AuthRevisionKeyName) && len(value) == 8 && binary.BigEndian.Uint64(value) > 1
			return nil
		},
	} {
		if err := b.Descend(buckets[bucket], visit); err != nil {
			return 0, false, err
		}
	}
	return compacted, others, nil
}
