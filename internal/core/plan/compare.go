package plan

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// CompareRequest asks for each member's hash at one revision.
type CompareRequest struct {
	Members  []fleet.Member
	Revision fleet.Revision
	// Lineup is what their scrubs are for.
	Lineup message.Lineup
	// BySums has them sum their rows' checksums, and scrub in the background. Otherwise they read all rows before they
	// answer, which is all that members of release 0.1 can do. The two kinds of hash are not comparable.
	BySums bool
}

// Comparison is the answer of every member that was asked.
type Comparison map[fleet.MemberID]message.HashReply

// Retry returns the revision at which to ask again, if a compaction has made some replies incomparable.
func (c Comparison) Retry() (at fleet.Revision, needed bool) {
	replies := slices.Collect(maps.Values(c))
	for _, reply := range replies {
		at, needed = max(at, reply.Revision), needed || !reply.Comparable(replies[0])
	}
	return at, needed
}

// compare asks for the voters' hashes. Until they come the cluster is not verified, so a check that
// can't run is tried again, and nothing is deleted on the strength of an older one.
func (p *planner) compare() {
	voters := p.members(p.serving)
	if len(voters) < fewestCopies {
		return
	}
	request := CompareRequest{Members: voters, Revision: p.Volumes[voters[0].Volume].Member.Revision}
	request.Lineup, request.BySums = message.LineupOf(p.next), p.Policy.Version >= fleet.Version02
	for _, m := range voters {
		request.Revision = min(request.Revision, p.Volumes[m.Volume].Member.Revision)
	}
	p.next.Verified = nil
	p.do(p.Cluster.Members[0].Volume, admission.Background, Step{Compare: &request})
}

// judgeCopies records that the voters' keys agree, or that they don't. It never picks a side: a copy
// that fails its own sums has stopped already, and the larger side may be a wrong leader and its copies.
func (p *planner) judgeCopies(found Comparison) {
	compared := p.members(func(m fleet.Member) bool { _, asked := found[m.ID]; return asked })
	if len(compared) < fewestCopies {
		return
	}
	first := found[compared[0].ID]
	var hashes []uint32
	alike := map[uint32][]string{}
	for _, m := range compared {
		reply := found[m.ID]
		if !reply.Comparable(first) {
			return
		}
		if alike[reply.Hash] == nil {
			hashes = append(hashes, reply.Hash)
		}
		alike[reply.Hash] = append(alike[reply.Hash], string(m.Volume))
	}
	p.next.Verified = nil
	if len(hashes) == 1 {
		for _, m := range compared {
			// Equal checksums in memory prove nothing about the bytes on a disk (rule 18).
			if found[m.ID].Scrubbed == message.LineupOf(p.next) {
				p.next.Verified = append(p.next.Verified, m.ID)
			}
		}
		return
	}
	var groups []string
	for _, hash := range hashes {
		groups = append(groups, strings.Join(alike[hash], " and "))
	}
	p.next.Dispute = fmt.Sprintf("its copies differ at revision %d (%s)", first.Revision, strings.Join(groups, " against "))
}
