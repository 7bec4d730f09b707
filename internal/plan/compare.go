package plan

import (
	"fmt"
	"slices"
	"strings"

	"requorum/internal/admission"
	"requorum/internal/api"
	"requorum/internal/fleet"
)

// CompareRequest asks for each member's hash at one revision.
type CompareRequest struct {
	Members  []fleet.Member
	Revision fleet.Revision
}

// Comparison is the answer of every member that was asked.
type Comparison map[fleet.MemberID]api.HashReply

// compare asks for the voters' hashes. Until they come the cluster is not verified, so a check that
// can't run is tried again, and nothing is deleted on the strength of an older one.
func (p *planner) compare() {
	voters := p.members(func(m fleet.Member) bool { return p.serving(m) && !m.Unsound() })
	if len(voters) < fewestCopies {
		return
	}
	request := CompareRequest{Members: voters, Revision: p.Volumes[voters[0].Volume].Member.Revision}
	for _, m := range voters {
		request.Revision = min(request.Revision, p.Volumes[m.Volume].Member.Revision)
	}
	p.next.Verified = nil
	p.do(p.Cluster.Members[0].Volume, admission.Background, Step{Compare: &request})
}

// side is the voters whose keys are the same.
type side []fleet.Member

// originals counts those that did not just get their keys from another.
func (s side) originals() int {
	return len(slices.DeleteFunc(slices.Clone(s), func(m fleet.Member) bool { return m.Copied }))
}

func (s side) String() string {
	var names []string
	for _, m := range s {
		names = append(names, string(m.Volume))
	}
	return strings.Join(names, " and ")
}

// sides sorts the voters by their hashes. There are none if those can't be compared.
func (p *planner) sides(found Comparison) (sides []side, at api.HashReply) {
	for _, m := range p.next.Members {
		reply, asked := found[m.ID]
		if !asked || m.Unsound() {
			continue
		}
		if len(sides) > 0 && (reply.Revision != at.Revision || reply.Compacted != at.Compacted) {
			return nil, at
		}
		if i := slices.IndexFunc(sides, func(s side) bool { return found[s[0].ID] == reply }); i >= 0 {
			sides[i] = append(sides[i], m)
		} else {
			sides, at = append(sides, side{m}), reply
		}
	}
	return sides, at
}

// judgeCopies takes out of service the members whose keys differ from a majority's. A wrong leader
// and its fresh copy are a majority of three, so the majority must also have the most originals.
func (p *planner) judgeCopies(found Comparison) {
	sides, at := p.sides(found)
	if compared := slices.Concat(sides...); len(compared) < fewestCopies {
		return
	} else if len(sides) == 1 {
		p.verify(compared)
		return
	}
	var names []string
	for i := range p.next.Members {
		p.next.Members[i].Side = 0
	}
	for i, s := range sides {
		names = append(names, s.String())
		for _, m := range s {
			p.next.Member(m.Volume).Side = i + 1
		}
	}
	p.next.Verified = nil
	p.next.Dispute = fmt.Sprintf("its copies differ at revision %d (%s), and no majority of independent ones agrees", at.Revision, strings.Join(names, " against "))
	voters := p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter && !m.Unsound() })
	i := slices.IndexFunc(sides, func(s side) bool { return len(s) >= fleet.Majority(len(voters)) })
	if i < 0 {
		return
	}
	if others := slices.Concat(slices.Delete(slices.Clone(sides), i, i+1)...); sides[i].originals() > others.originals() {
		for _, m := range others {
			p.next.Condemn(m.Volume, fmt.Sprintf("its keys differ from a majority's at revision %d", at.Revision))
		}
		p.next.Dispute = ""
	}
}

// verify records that some voters agree. That ends a dispute only if every side has been heard.
func (p *planner) verify(agreeing side) {
	unheard := p.members(func(m fleet.Member) bool {
		return m.Role == fleet.Voter && !m.Unsound() && !slices.Contains(agreeing, m)
	})
	if len(unheard) > 0 && p.next.Dispute != "" {
		return
	}
	p.next.Verified, p.next.Dispute = nil, ""
	for _, m := range agreeing {
		p.next.Verified = append(p.next.Verified, m.ID)
		kept := p.next.Member(m.Volume)
		kept.Copied, kept.Side = m.Copied && len(unheard) > 0, 0
	}
}

// withdraw keeps a member whose keys are wrong from answering anyone. It is stopped if the sound
// voters are a quorum, and otherwise goes on voting behind a barred gate.
func (p *planner) withdraw(m fleet.Member, quorum api.MemberState) {
	s := p.Volumes[m.Volume]
	if s.Member != nil && !s.Member.Barred {
		p.do(m.Volume, admission.NoSpare, Step{Bar: new(p.Cluster.Identity(m))})
	}
	sound := p.members(func(other fleet.Member) bool { return p.serving(other) && !other.Unsound() })
	// A leader gets a moment to hand over, which spares the tenant an election.
	leaving := m.ID == quorum.Leader && !p.lasted("leads", m.Volume, true, deposeGrace)
	if s.atHand() && s.Agent.Running && !leaving && len(sound) >= fleet.Majority(len(quorum.Membership.Voters())) {
		p.testify(m.Volume, p.Cluster.Generation, admission.NoSpare)
	}
}

// spreadsWrongKeys reports whether the leader's keys are wrong, and a sound voter could lead instead.
func (p *planner) spreadsWrongKeys(quorum api.MemberState) bool {
	return slices.ContainsFunc(p.next.Members, func(m fleet.Member) bool { return m.ID == quorum.Leader && m.Unsound() }) &&
		slices.ContainsFunc(p.next.Members, func(m fleet.Member) bool { return p.serving(m) && !m.Unsound() })
}
