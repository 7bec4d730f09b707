package heir

import (
	"slices"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/recovery"
)

// A cluster of five has a second survivor, which is frozen, and holds its clients' calls until it is a learner of the heir's
// generation. The heir sees to that by itself. The survivor's new ID follows from the record, so it is the one that an
// operator will give it, and a learner counts in no majority, so no verdict depends on whether its addition is on record.

// Rejoin is the two calls that bring a survivor back, in order.
type Rejoin struct {
	Machine fleet.MachineID
	// Rewrite goes to that machine's agent, and Add to the heir's own member.
	Rewrite message.RejoinRequest
	Add     message.ProposeRequest
}

// Rejoin returns nil unless the heir has opened, and another survivor has testified and can catch up from the heir's log.
func (r *Recovery) Rejoin() *Rejoin {
	if r.reply.Stage != message.HeirOpened {
		return nil
	}
	heir := r.reply.Member
	i := slices.IndexFunc(r.will.Voters, func(v fleet.WillVoter) bool {
		t := r.facts.Volumes[v.Volume].Testimony
		return v.Volume != r.will.Heir.Volume && t != nil && t.Disk.Commit.Index > heir.LogBase
	})
	next, refusal := recovery.Inherit(r.word.Record, *r.certificate)
	if i < 0 || refusal != nil {
		return nil
	}
	voter := r.will.Voters[i]
	m, held := *next.Member(voter.Volume), r.facts.Volumes[voter.Volume].Testimony.Identity
	rewrite := message.RewriteRequest{
		Kind: fleet.AsWarm, From: held.Member, To: next.Identity(m), Origin: next.Origin, Shared: recovery.Shared(&next, held, m.Former),
		KeepFrom: heir.Mirrors[0].Base, // a standby begins no later than the archive ends
	}
	add := fleet.Proposal{From: heir.Membership, Change: fleet.Change{Kind: fleet.AddLearner, Member: m.ID, URLs: []string{m.Address.PeerURL()}}}
	return &Rejoin{
		Machine: voter.Site.Machine, Rewrite: message.RejoinRequest{Tenure: voter.Tenure, Rewrite: rewrite},
		Add: message.ProposeRequest{Identity: r.will.Heir, Proposal: add},
	}
}

// Added notes that the heir has committed a Rejoin's addition, so that the operator which records it asks for no other.
func (r *Recovery) Added(add fleet.Proposal) {
	if members, applies := evidence.Apply(r.reply.Member.Membership, add.Change); applies {
		r.reply.Member = new(*r.reply.Member)
		r.reply.Member.Membership = members
	}
}
