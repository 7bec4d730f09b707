package plan

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/admission"
	"requorum/internal/api"
	"requorum/internal/fleet"
)

const (
	// SlowLeader is the latency from which a leader is suspect: a third of the election time-out.
	SlowLeader = 300 * time.Millisecond
	// heirFactor is how many times as fast as the leader its heir must be. So nothing moves when all
	// are slow, and leadership never moves back to a member that is still slow.
	heirFactor = 4
	// A bad leader is asked to hand over after handOverGrace, and restarted after deposeGrace.
	handOverGrace, deposeGrace = 2 * time.Second, 7 * time.Second
)

// replaceBadLeader moves leadership off a member that is slow, or that some followers can't hear.
// It needs no proof of quorum, which such a leader may be too slow to give.
func (p *planner) replaceBadLeader() {
	leaders := p.members(func(m fleet.Member) bool {
		return slices.ContainsFunc(p.Cluster.Members, func(other fleet.Member) bool {
			return p.serving(other) && p.Volumes[other.Volume].Member.Leader == m.ID
		})
	})
	if len(leaders) != 1 {
		return
	}
	leader := leaders[0]
	followers := p.members(func(m fleet.Member) bool { return p.serving(m) && m.ID != leader.ID })
	heirs := slices.DeleteFunc(slices.Clone(followers), func(m fleet.Member) bool {
		return m.Evict != nil || p.latency(m) >= SlowLeader || p.Volumes[m.Volume].Member.Applied+catchUpSlack < p.highestCommit()
	})
	if len(heirs) == 0 {
		return
	}
	heir := slices.MinFunc(heirs, func(a, b fleet.Member) int { return cmp.Compare(p.latency(a), p.latency(b)) })
	slow := p.latency(leader) >= max(SlowLeader, heirFactor*p.latency(heir))
	unsound := leader.Evict != nil && leader.Evict.Unsound
	id := p.Cluster.Identity(leader)
	if p.lasted("slow", leader.Volume, slow, handOverGrace) || p.unheard(leader) || unsound {
		p.do(leader.Volume, admission.NoSpare, Step{HandOver: &api.HandOverRequest{Identity: id, To: heir.ID}})
	}
	voters := len(p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter }))
	if p.lasted("slow", leader.Volume, slow, deposeGrace) && len(followers) >= fleet.Majority(voters) && p.Volumes[leader.Volume].Agent != nil {
		p.do(leader.Volume, admission.NoSpare, Step{Restart: &id})
	}
}

// unheard reports whether a running voter has for a while known no leader, though there is one. It
// is held against only the first leader seen with it: if a second goes unheard too, the fault is the
// follower's, and moving leadership again would only flap.
func (p *planner) unheard(leader fleet.Member) (unheard bool) {
	for _, m := range p.Cluster.Members {
		s := p.Volumes[m.Volume]
		if m.Role != fleet.Voter || !s.booted() || s.Member.Leader != 0 || s.Where.Machine != m.Machine {
			continue
		}
		since := p.since(Condition{Name: "deaf", Volume: m.Volume})
		under := p.since(Condition{Name: "deaf", Volume: m.Volume, Progress: [2]uint64{uint64(leader.ID)}})
		unheard = unheard || under.Equal(since) && p.Now.Sub(since) >= 2*handOverGrace
	}
	return unheard
}

func (p *planner) latency(m fleet.Member) time.Duration {
	s := p.Volumes[m.Volume]
	if s.Member != nil {
		return max(s.Latency, s.Member.Latency)
	}
	return s.Latency
}

func (p *planner) highestCommit() (commit fleet.Index) {
	for _, s := range p.Volumes {
		if s.Member != nil {
			commit = max(commit, s.Member.Commit)
		}
	}
	return commit
}
