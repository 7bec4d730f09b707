package plan

import (
	"cmp"
	"slices"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

const (
	// SlowLeader is the latency from which a leader is suspect: a third of the election time-out.
	SlowLeader = detect.Slow
	// heirFactor is how many times as fast as the leader its heir must be. So nothing moves when all
	// are slow, and leadership never moves back to a member that is still slow.
	heirFactor = 4
	// A slow leader is asked to hand over after handOverGrace, or at once if it stutters, and restarted deposeGrace after that.
	handOverGrace, deposeGrace = detect.Timeout, 5 * detect.Timeout / 2
	// cutOffGrace outlasts the time that a restarted follower takes to be connected again.
	cutOffGrace = detect.Grace
	// blameLife is how long a follower that was cut off from one leader is not held against another.
	blameLife = 10 * time.Minute
	// A hand-over for a follower's sake that is lost is tried again within retryWithin. Each lost one
	// takes two terms or more, so retryTerms allows a split vote and no third try.
	retryWithin, retryTerms = 10 * time.Second, 3
)

// replaceBadLeader moves leadership off a member that is slow, cut off from a follower, or in a place that is not well. It
// needs no proof of quorum, which such a leader may be too slow to give.
func (p *planner) replaceBadLeader() {
	voters := p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter })
	// Followers are timed too, so that a slow member which wins an election gets no new grace.
	slowFor := map[fleet.VolumeID]time.Duration{}
	for _, m := range voters {
		if p.latency(m) < SlowLeader || p.Volumes[m.Volume].Agent == nil {
			continue
		}
		if heir, found := p.heir(m); found && p.latency(m) >= heirFactor*p.latency(heir) || p.electing(m) {
			p.startTimer(p.ofProcess(slow, m))
			slowFor[m.Volume] = p.age(p.ofProcess(slow, m))
			if said := p.Volumes[m.Volume].word(); said != nil && said.Stutters {
				slowFor[m.Volume] += handOverGrace
			}
			// Nor does one that was asked to hand over, and wins its place back.
			if slowFor[m.Volume] >= handOverGrace {
				p.observe(watch{Condition: p.slowSinceAsked(m), holds: unknown})
			}
		}
	}
	leader, known := p.leader()
	heir, found := p.heir(leader)
	if !known || !found {
		return
	}
	moving := p.leadFromWellPlace(leader, heir)
	if moving {
		return
	}
	tooSlow := slowFor[leader.Volume] >= handOverGrace
	cutOff := p.noteCutOff(leader)
	if cutOff || p.wonBack(leader, len(voters)) || tooSlow {
		p.handOver(leader, heir, admission.NoSpare)
	}
	others := p.members(func(m fleet.Member) bool { return p.serving(m) && m.ID != leader.ID })
	depose := p.wait(watch{p.slowSinceAsked(leader), answerOf(tooSlow), deposeGrace})
	if depose && !p.busy(leader) && len(others) >= fleet.Majority(len(voters)) {
		p.restart(leader, admission.NoSpare)
	}
}

func (p *planner) slowSinceAsked(m fleet.Member) Condition {
	return Condition{timer: slow, Volume: m.Volume, Generation: p.Cluster.Generation, Progress: [3]uint64{uint64(m.ID)}}
}

// electing reports whether a voter other than m is quick, and between leaders.
func (p *planner) electing(m fleet.Member) bool {
	return slices.ContainsFunc(p.next.Members, func(other fleet.Member) bool {
		return other.Role == fleet.Voter && p.Volumes[other.Volume].booted() && !p.serving(other) && heirFactor*p.latency(other) <= p.latency(m)
	})
}

func (p *planner) handOver(leader, heir fleet.Member, class admission.Class) {
	p.do(leader.Volume, class, Step{HandOver: &message.HandOverRequest{Identity: p.Cluster.Identity(leader), To: heir.ID}})
}

// leader is the one that is named in the latest term. It may be too slow to speak for itself.
func (p *planner) leader() (fleet.Member, bool) {
	var latest message.MemberState
	for _, m := range p.next.Members {
		if s := p.Volumes[m.Volume].Member; p.serving(m) && s.Term >= latest.Term {
			latest = *s
		}
	}
	if i := slices.IndexFunc(p.next.Members, func(m fleet.Member) bool { return m.ID == latest.Leader }); i >= 0 {
		return p.next.Members[i], true
	}
	return fleet.Member{}, false
}

// heir picks the quickest follower that is well and caught up, in a place that is well if there is one.
func (p *planner) heir(leader fleet.Member) (fleet.Member, bool) {
	heirs := p.members(func(m fleet.Member) bool {
		return m.ID != leader.ID && m.Evict == nil && p.keepsUp(m) && !p.justCutOff(m, leader) && p.latency(m) < SlowLeader
	})
	if len(heirs) == 0 {
		return fleet.Member{}, false
	}
	if placed := slices.DeleteFunc(slices.Clone(heirs), func(m fleet.Member) bool { return p.Machines[p.machineOf(m)].Health != detect.Well }); len(placed) > 0 {
		heirs = placed
	}
	return slices.MinFunc(heirs, func(a, b fleet.Member) int { return cmp.Or(p.byPace(a, b), cmp.Compare(p.latency(a), p.latency(b))) }), true
}

// keepsUp reports whether a voter follows its leader closely.
func (p *planner) keepsUp(m fleet.Member) bool {
	leader, _ := p.leader()
	return p.serving(m) && p.Volumes[m.Volume].Member.Applied+catchUpSlack >= p.highestCommit() && !p.lagsBehind(m, leader)
}

// lagsBehind reports whether the leader says that a voter acknowledges none of its entries.
func (p *planner) lagsBehind(m, leader fleet.Member) bool {
	s := p.Volumes[leader.Volume].Member
	return s != nil && slices.Contains(s.Laggards, m.ID)
}

// noteCutOff finds a voter that is well in itself and lags: it can't hear the leader, or can't be
// heard. The record holds that against one term of office only. If the voter is cut off from the next
// leader too, or its vote can't elect one, the fault is likely its own, and another hand-over would only flap.
func (p *planner) noteCutOff(leader fleet.Member) (cutOff bool) {
	for _, m := range p.members(func(m fleet.Member) bool { return p.lagsBehind(m, leader) }) {
		s := p.Volumes[m.Volume]
		if !s.booted() || s.Where.Machine != m.Machine || m.Evict != nil || p.latency(m) >= SlowLeader {
			continue
		}
		// Its bytes grow while it receives a full copy, and also for a while if it is only unheard.
		receiving := uint64(s.Member.Bytes)
		if s.Member.Applied+catchUpSlack >= p.highestCommit() {
			receiving = 0
		}
		lagging := Condition{timer: stalled, Volume: m.Volume, Generation: p.Cluster.Generation, Progress: [3]uint64{1: uint64(leader.ID), 2: receiving}}
		over := p.wait(watch{lagging, yes, cutOffGrace})
		if !over {
			continue
		}
		kept, term := p.next.Member(m.Volume), p.Volumes[leader.Volume].Member.Term
		if p.Now.Sub(m.CutOff.At).Abs() > blameLife {
			kept.CutOff = fleet.CutOff{From: leader.ID, Term: term, At: p.Now.UTC()}
		}
		cutOff = cutOff || kept.CutOff.From == leader.ID && kept.CutOff.Term == term
	}
	return cutOff
}

// wonBack reports whether the leader was elected again just after it was told to hand over for a
// follower's sake. If the other voters are a majority, the heir's loss says nothing against that
// follower. The leader has no laggards yet, and to wait for them would take as long as the first time.
func (p *planner) wonBack(leader fleet.Member, voters int) bool {
	s, others := p.Volumes[leader.Volume].Member, voters-2
	return s != nil && s.Leader == leader.ID && others >= fleet.Majority(voters) && slices.ContainsFunc(p.next.Members, func(m fleet.Member) bool {
		return p.justCutOff(m, leader) && m.Evict == nil && s.Term > m.CutOff.Term && s.Term <= m.CutOff.Term+retryTerms
	})
}

func (p *planner) justCutOff(m, leader fleet.Member) bool {
	return m.CutOff.From == leader.ID && p.Now.Sub(m.CutOff.At).Abs() <= retryWithin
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
