package plan

import (
	"fmt"
	"maps"
	"slices"

	"requorum/internal/admission"
	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
)

// Chores is the optional work that a cluster has been given a turn at.
type Chores struct {
	Relocate *Relocation
	Compare  bool
}

// CompareRequest asks for each member's hash at one revision.
type CompareRequest struct {
	Members  []fleet.Member
	Revision fleet.Revision
}

// Comparison is the answer of every member that was asked.
type Comparison map[fleet.MemberID]api.HashReply

// doChores starts optional work in a cluster that has a quorum.
func (p *planner) doChores(whole bool) {
	if r := p.Chores.Relocate; r != nil && whole && p.next.Member(r.Volume) != nil {
		p.next.Member(r.Volume).Evict = &fleet.Eviction{Why: r.Why, To: r.To}
	}
	voters := p.members(func(m fleet.Member) bool { return p.serving(m) && (m.Evict == nil || !m.Evict.Unsound) })
	if p.Comparison != nil {
		p.judgeCopies(*p.Comparison)
	} else if p.Chores.Compare && len(voters) >= fewestCopies {
		request := CompareRequest{Members: voters, Revision: p.Volumes[voters[0].Volume].Member.Revision}
		for _, m := range voters {
			request.Revision = min(request.Revision, p.Volumes[m.Volume].Member.Revision)
		}
		p.do(p.Cluster.Members[0].Volume, admission.Background, Step{Compare: &request})
	}
}

// judgeCopies takes out of service the members whose keys differ from a majority's.
func (p *planner) judgeCopies(found Comparison) {
	votes := map[api.HashReply]int{}
	var revision, compacted fleet.Revision
	for id, reply := range found {
		if id.Generation() != p.Cluster.Generation || len(votes) > 0 && (reply.Revision != revision || reply.Compacted != compacted) {
			return // not comparable, which shows nothing
		}
		votes[reply]++
		revision, compacted = reply.Revision, reply.Compacted
	}
	voters := p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter })
	p.next.Dispute = ""
	if len(votes) == 1 {
		p.next.Verified = slices.Sorted(maps.Keys(found))
		return
	}
	p.next.Verified, p.next.Dispute = nil, fmt.Sprintf("its copies differ at revision %d, and no majority agrees", revision)
	for agreed, n := range votes {
		if n < fleet.Majority(len(voters)) {
			continue
		}
		p.next.Dispute = ""
		for _, m := range voters {
			if reply, asked := found[m.ID]; asked && reply != agreed {
				p.next.Member(m.Volume).Evict = &fleet.Eviction{Why: fmt.Sprintf("its keys differ from a majority's at revision %d", revision), Unsound: true}
			}
		}
	}
}

// Deletable reports whether a retired volume is ready to be destroyed, or struck from the record.
func Deletable(c fleet.Cluster, r fleet.Retired, where orchestrator.Volume) bool {
	return (c.Deleting || !r.Keep && c.IsVerified()) && (where.Status == orchestrator.Available || where.Status == orchestrator.Gone)
}
