package message

import (
	"encoding/binary"
	"hash/fnv"
	"slices"

	"requorum/internal/core/fleet"
)

// Lineup stands for a cluster's voters in one generation. A recovery changes it, and so does every voter that comes or
// goes. A scrub that was asked for under a lineup has therefore begun after all of those. No cluster has the zero value.
type Lineup struct {
	Generation fleet.Generation `json:"generation"`
	// Voters is a hash of their IDs.
	Voters uint64 `json:"voters"`
}

// LineupOf returns the one that a record shows.
func LineupOf(c fleet.Cluster) Lineup {
	var ids []fleet.MemberID
	for _, m := range c.Members {
		if m.Role == fleet.Voter {
			ids = append(ids, m.ID)
		}
	}
	slices.Sort(ids)
	sum := fnv.New64a()
	for _, id := range ids {
		sum.Write(binary.BigEndian.AppendUint64(nil, uint64(id)))
	}
	return Lineup{c.Generation, sum.Sum64()}
}

// SumRequest asks a member for the sum of its rows' checksums, which reads no row. It also has the member scrub its
// database in the background, which reads every row from the disk and checks it, unless it has lately done so.
type SumRequest struct {
	Identity fleet.Identity `json:"identity"`
	// Revision is the last to sum. A member that has compacted past it answers for its latest.
	Revision fleet.Revision `json:"revision"`
	// Lineup is what the scrub is for.
	Lineup Lineup `json:"lineup"`
}
