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

func (s side) volumes() (all []fleet.VolumeID) {
	for _, m := range s {
		all = append(all, m.Volume)
	}
	return all
}

// newCopies reports whether all got their keys from another, and are on no side yet.
func (s side) newCopies() bool {
	return !slices.ContainsFunc(s, func(m fleet.Member) bool { return !m.Copied || m.Side != 0 })
}

func names(volumes []fleet.VolumeID) string {
	var all []string
	for _, v := range volumes {
		all = append(all, string(v))
	}
	return strings.Join(all, " and ")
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
		if i := slices.IndexFunc(sides, func(s side) bool { return found[s[0].ID].Agrees(reply) }); i >= 0 {
			sides[i] = append(sides[i], m)
		} else {
			sides, at = append(sides, side{m}), reply
		}
	}
	return sides, at
}

// judgeCopies takes out of service the members whose keys differ from a majority's. With no such
// majority it takes out all of them, since any could be the wrong one.
func (p *planner) judgeCopies(found Comparison) {
	p.noteOverwrites(found)
	sides, at := p.sides(found)
	if compared := slices.Concat(sides...); len(compared) < fewestCopies {
		return
	} else if len(sides) == 1 && p.next.Dispute == "" {
		p.verify(compared)
		return
	}
	if p.next.Verified = nil; p.next.Dispute == "" {
		p.next.Rulings++
	}
	placed := p.number(sides)
	var all []string
	for _, s := range p.next.Sides() {
		all = append(all, names(s))
	}
	p.next.Dispute = fmt.Sprintf("its copies differ (%s), and no majority of independent ones agrees", strings.Join(all, " against "))
	if i := slices.IndexFunc(sides, p.merged); i >= 0 {
		p.next.Dispute += fmt.Sprintf("; but %s now have the same keys, so one side may have been overwritten by the other, and has then kept its former database", names(sides[i].volumes()))
	} else if overwritten := side(slices.DeleteFunc(slices.Clone(p.next.Members), ownKeys)); len(overwritten) > 0 {
		p.next.Dispute += fmt.Sprintf("; Raft has overwritten %s with another's keys, so look for a former database", names(overwritten.volumes()))
	}
	if i := slices.IndexFunc(sides, p.prevails); placed && i >= 0 {
		for _, other := range p.next.Sides() {
			if !slices.Contains(other, sides[i][0].Volume) {
				p.next.Condemn(other[0], fmt.Sprintf("its keys differ from a majority's at revision %d", at.Revision))
			}
		}
		if p.next.Dispute != "" { // the other sides were condemned already
			p.next.EndDispute()
		}
	}
	p.reprieve()
}

// ownKeys reports whether the member has had no snapshot since it joined, or since all last agreed.
func ownKeys(m fleet.Member) bool { return !m.Copied || m.Overwrites == 0 }

// noteOverwrites takes a member that Raft has caught up with a snapshot for a copy.
func (p *planner) noteOverwrites(found Comparison) {
	for i, m := range p.next.Members {
		if reply, asked := found[m.ID]; asked && reply.Overwrites != m.Overwrites {
			p.next.Members[i].Copied, p.next.Members[i].Overwrites = true, reply.Overwrites
		}
	}
}

// number records each member's side, and reports whether all have one. A side outlasts its members'
// absence. Two that come to agree stay apart, because Raft may have overwritten the right one with
// a snapshot of the wrong one. So none is added while it could be the same as one that is away.
// New copies that are like no side that was heard came from the other, if there is only one. If no
// side was heard or is rejoining, those that were must be one, or a person would have nothing to choose.
func (p *planner) number(sides []side) (placed bool) {
	last, heard, away := 0, slices.Concat(sides...), false
	unheard := func(number int) bool {
		return number != 0 && !slices.ContainsFunc(heard, func(m fleet.Member) bool { return m.Side == number })
	}
	var missing []int
	for _, m := range p.next.Members {
		if last = max(last, m.Side); unheard(m.Side) && !m.Unsound() {
			away, missing = true, append(missing, m.Side)
		}
	}
	for _, r := range p.next.Retired {
		if last = max(last, r.Side); unheard(r.Side) {
			missing = append(missing, r.Side)
		}
	}
	away = away && slices.ContainsFunc(p.next.Members, func(m fleet.Member) bool {
		rejoining := m.Role != fleet.Voter && p.defect(m) == nil
		return m.Side != 0 && (!unheard(m.Side) || rejoining)
	})
	placed, taken := true, map[int]bool{0: true}
	for _, s := range sides {
		number := 0
		if i := slices.IndexFunc(s, func(m fleet.Member) bool { return !taken[m.Side] }); i >= 0 {
			number = s[i].Side
		} else if !away {
			last++
			number = last
		} else if only := slices.Min(missing); only == slices.Max(missing) && !taken[only] && s.newCopies() {
			number, taken[only] = only, true
		}
		for _, m := range s {
			kept := p.next.Member(m.Volume)
			if kept.Doubted = false; taken[m.Side] {
				kept.Side = number
			}
		}
		for _, m := range s {
			taken[m.Side] = true
		}
		placed = placed && number != 0
	}
	return placed
}

// prevails reports whether voters that agree outvote all the other sides, heard or not. A wrong
// leader and its fresh copy are a majority of three, so they must also have the most originals, and one at hand.
func (p *planner) prevails(agreeing side) bool {
	voters := p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter && !m.Unsound() })
	// An original that is on no side yet may turn out to be on another.
	lead := -len(p.members(func(m fleet.Member) bool { return hasKeys(m) && m.Side == 0 && !m.Copied }))
	for _, s := range p.next.Sides() {
		originals := 0
		own := slices.Contains(s, agreeing[0].Volume)
		for _, v := range s {
			if m := p.next.Member(v); m == nil && !own || m != nil && !m.Copied {
				originals++
			}
		}
		if own {
			lead += originals
		} else {
			lead -= max(originals, 1) // a side of copies speaks for an original that is gone
		}
	}
	witnessed := slices.ContainsFunc(agreeing, func(m fleet.Member) bool { return !m.Copied })
	return len(agreeing) >= fleet.Majority(len(voters)) && lead > 0 && witnessed && !p.merged(agreeing)
}

// hasKeys reports whether a member votes, or will rejoin with keys of its own, and is not known to be wrong.
func hasKeys(m fleet.Member) bool {
	survivor := m.Former != 0 && !m.Fresh && !m.Copied
	return (m.Role == fleet.Voter || survivor) && !m.Unsound()
}

// merged reports whether voters that agree were once found to differ.
func (p *planner) merged(agreeing side) bool {
	first := p.next.Member(agreeing[0].Volume).Side
	return slices.ContainsFunc(agreeing, func(m fleet.Member) bool { return p.next.Member(m.Volume).Side != first })
}

// verify records that some voters agree. The doubted are cleared by one that is not, or by all.
func (p *planner) verify(agreeing side) {
	unheard := p.members(func(m fleet.Member) bool { return hasKeys(m) && !slices.Contains(agreeing, m) })
	cleared := len(unheard) == 0 || slices.ContainsFunc(agreeing, func(m fleet.Member) bool { return !m.Doubted })
	p.next.Verified = nil
	for _, m := range agreeing {
		kept := p.next.Member(m.Volume)
		if kept.Copied, kept.Side = m.Copied && len(unheard) > 0, 0; m.Doubted && cleared {
			kept.Doubted = false
			p.next.Rulings++
		}
		if !kept.Doubted {
			p.next.Verified = append(p.next.Verified, m.ID)
		}
	}
}
