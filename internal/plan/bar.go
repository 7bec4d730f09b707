package plan

import (
	"slices"

	"requorum/internal/admission"
	"requorum/internal/api"
	"requorum/internal/fleet"
)

// rule tells each member whether it may answer. Its next lease would too, but later.
func (p *planner) rule() {
	if p.next.Phase == fleet.Closing || p.next.Generation != p.Cluster.Generation {
		return
	}
	for _, m := range p.next.Members {
		if s, ruling := p.Volumes[m.Volume].Member, p.next.Ruling(m); s != nil && s.Ruling < ruling {
			p.do(m.Volume, admission.NoSpare, Step{Rule: &api.RuleRequest{Identity: p.Cluster.Identity(m), Ruling: ruling}})
		}
	}
}

// recallRulings follows a rebuild of the ledger, which may have lost rulings that members keep. If
// one is barred, only a comparison says why, and it is no longer known which of them are copies.
func (p *planner) recallRulings() {
	var latest fleet.Ruling
	for _, m := range p.Cluster.Members {
		if s := p.Volumes[m.Volume].Member; s != nil && s.Ruling > p.Cluster.Ruling(m) {
			latest = max(latest, s.Ruling)
		}
	}
	if latest == 0 {
		return
	}
	p.next.Rulings, p.next.Verified = latest.Round()+1, nil
	for i, m := range p.next.Members {
		if s := p.Volumes[m.Volume].Member; latest.Bars() && (s == nil || s.Ruling != latest-1) {
			p.next.Members[i].Doubted, p.next.Members[i].Copied = true, true
		}
	}
}

// doubtAbsentees has a side of a dispute compared again before a person may choose it, if it has
// fallen behind. Raft may have caught it up with a snapshot of another side.
func (p *planner) doubtAbsentees(quorum bool) {
	for i, m := range p.next.Members {
		if p.next.Dispute != "" && m.Side != 0 && (p.next.Phase != fleet.Open || quorum && !p.keepsUp(m)) {
			p.next.Members[i].Doubted = true
		}
	}
}

// awaitsBar reports whether a member would answer clients that it must not, if it were a voter.
func (p *planner) awaitsBar(m fleet.Member) bool {
	ruling := p.next.Ruling(m)
	return ruling.Bars() && p.Volumes[m.Volume].Member.Ruling < ruling
}

// irreplaceable reports whether a member may hold the only right keys, or could break the tie. Its
// replacement would be a copy of the leader, so the dispute must end first.
func (p *planner) irreplaceable(m fleet.Member) bool {
	witness := m.Side != 0 || !m.Fresh && !m.Copied
	return p.next.Dispute != "" && p.Cluster.Phase == fleet.Open && witness && !m.Unsound() && !p.gone(m.Volume)
}

// reprieve takes back the evictions that were decided before a dispute.
func (p *planner) reprieve() {
	for _, m := range p.members(p.irreplaceable) {
		p.next.Member(m.Volume).Evict = nil
	}
}

// withdraw stops a member whose keys are wrong, if the sound voters are a quorum. Otherwise it goes
// on voting behind a barred gate.
func (p *planner) withdraw(m fleet.Member, quorum api.MemberState) {
	s := p.Volumes[m.Volume]
	sound := p.members(func(other fleet.Member) bool { return p.serving(other) && !other.Unsound() })
	// A leader gets a moment to hand over, which spares the tenant an election.
	leaving := m.ID == quorum.Leader && !p.lasted("leads", m.Volume, true, deposeGrace)
	if s.atHand() && s.Agent.Running && !leaving && len(sound) >= fleet.Majority(len(quorum.Membership.Voters())) {
		p.testify(m.Volume, p.Cluster.Generation, admission.NoSpare)
	}
}

// spreadsWrongKeys reports whether the leader's keys are wrong, and some voter's are not known to be.
func (p *planner) spreadsWrongKeys(quorum api.MemberState) bool {
	return slices.ContainsFunc(p.next.Members, func(m fleet.Member) bool { return m.ID == quorum.Leader && m.Unsound() }) &&
		slices.ContainsFunc(p.next.Members, func(m fleet.Member) bool { return m.Role == fleet.Voter && !m.Unsound() })
}

// mayCopyWrongKeys reports whether a voter that could come to lead, and send a joiner its database,
// is wrong or doubted.
func (p *planner) mayCopyWrongKeys() bool {
	return slices.ContainsFunc(p.next.Members, func(m fleet.Member) bool { return m.Role == fleet.Voter && (m.Unsound() || m.Doubted) })
}

// answering are the running voters that are not barred.
func (p *planner) answering() []fleet.Member {
	return p.members(func(m fleet.Member) bool { return p.serving(m) && !p.next.Ruling(m).Bars() })
}
