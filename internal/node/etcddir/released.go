package etcddir

import (
	"maps"
	"slices"

	"requorum/internal/core/fleet"
)

// Releases gathers the revocations of leases among the committed entries that an override gives up. A lease
// that ended there has no holder left, so it can go however long it is, and nobody is waited for.
type Releases struct {
	// after is the last entry that was kept, or has been added.
	after fleet.Position
	// requests are by lease. They are applied as they were logged, since one may have been denied.
	requests map[int64][][]byte
	// granted are the leases that began in lost entries, and so can't come back.
	granted map[int64]bool
}

// NewReleases begins after the last entry that is kept.
func NewReleases(after fleet.Position) *Releases {
	return &Releases{after: after, requests: map[int64][][]byte{}, granted: map[int64]bool{}}
}

// After is the entry that it has reached.
func (r *Releases) After() fleet.Position { return r.after }

// Add takes an excerpt's entries. It may overlap what is there, or leave a gap.
func (r *Releases) Add(entries [][]byte) error {
	for _, raw := range entries {
		e, err := parseEntry(raw)
		if err != nil {
			return err
		}
		r.add(e)
	}
	return nil
}

// AddRemnants takes those of a directory's log that it shows to be committed.
func (r *Releases) AddRemnants(dataDir string) error {
	found, err := locate(dataDir).remnants(r.after)
	if err != nil {
		return err
	}
	return found.each(func(e entry) error {
		if e.Index <= found.commits[e.Term] {
			r.add(e)
		}
		return nil
	})
}

func (r *Releases) add(e entry) {
	if e.Compare(r.after) <= 0 {
		return
	}
	r.after = e.Position
	switch asked := request(e); {
	case asked == nil:
	case asked.LeaseGrant != nil && r.requests[asked.LeaseGrant.ID] != nil:
		delete(r.requests, asked.LeaseGrant.ID) // its ID has a holder again
	case asked.LeaseGrant != nil:
		r.granted[asked.LeaseGrant.ID] = true
	case asked.LeaseRevoke != nil && r.granted[asked.LeaseRevoke.ID]:
		delete(r.granted, asked.LeaseRevoke.ID)
	case asked.LeaseRevoke != nil:
		r.requests[asked.LeaseRevoke.ID] = append(r.requests[asked.LeaseRevoke.ID], slices.Clone(e.payload))
	}
}

// payloads is empty for nil.
func (r *Releases) payloads() (all [][]byte) {
	if r != nil {
		for _, id := range slices.Sorted(maps.Keys(r.requests)) {
			all = append(all, r.requests[id]...)
		}
	}
	return all
}
