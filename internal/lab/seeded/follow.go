package seeded

import (
	"maps"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
)

// Between a close and a hot opening the operator takes each reply for the next pass's input, and does not look.

const followFor = 2 * time.Second

// trail is the last pass that was acted on, and what has happened since.
type trail struct {
	last      *pass
	version   int
	lookedAt  time.Duration
	replies   []reply
	surprised bool
}

// reply changes an observation as a step has changed the world.
type reply func(*pass)

// heed notes how a step ended. With no word of its effect, the next pass must look.
func (t *trail) heed(said reply) {
	if t.surprised = t.surprised || said == nil; said != nil {
		t.replies = append(t.replies, said)
	}
}

func testified(t fleet.Testimony) reply {
	return func(p *pass) {
		if s := p.Volumes[t.Volume]; s.Agent != nil {
			s.Agent = new(*s.Agent)
			if s.Agent.SealedThrough = max(s.Agent.SealedThrough, t.SealedThrough); t.SealedThrough >= s.Agent.Identity.Generation() {
				s.Agent.Running, s.Agent.Starts = t.Running, t.Starts
			}
			p.Volumes[t.Volume] = s
		}
	}
}

// runsAs is the reply of a member that has noted its mirrors, under that identity.
func runsAs(id fleet.Identity, notes fleet.MirrorNotes, state *message.MemberState) reply {
	if state == nil {
		return nil
	}
	return func(p *pass) {
		s, m := p.Volumes[id.Volume], p.Cluster.Member(id.Volume)
		if s.Agent == nil || m == nil || p.Cluster.Identity(*m) != id {
			return
		}
		if s.Agent = new(*s.Agent); s.Agent.Identity != id {
			s.Agent.Identity, s.Agent.Mirrors = id, fleet.MirrorNotes{}
		}
		state.Proved = state.Proved || s.Member != nil && s.Member.Proved
		s.Agent.Mirrors, s.Member = s.Agent.Mirrors.Merge(notes), state
		p.Volumes[id.Volume] = s
	}
}

// follow fills in a pass from the last one and the replies since, if those can stand in for a look.
func (o *operator) follow(p *pass) bool {
	t, c := o.trail, p.Cluster
	onCourse := c.Phase == fleet.Closing && c.Override == nil && c.Provisional == nil || c.Phase == fleet.Opening && c.Origin.Hot
	if !onCourse || t.last == nil || t.surprised || t.version != p.version || o.w.now-t.lookedAt > followFor || len(t.replies)+len(o.calls) == 0 {
		return false
	}
	before := pass{Observation: plan.Observation{Cluster: c, Volumes: maps.Clone(t.last.Volumes)}}
	for _, said := range t.replies {
		said(&before)
	}
	ids := map[fleet.VolumeID]fleet.Identity{}
	for _, m := range c.Members {
		ids[m.Volume] = c.Identity(m)
	}
	for _, r := range c.Retired {
		ids[r.Volume] = fleet.Identity{}
	}
	for v := range ids {
		if was, looked := before.Volumes[v]; !looked || was.Where.Machine != o.notesOn(v).where.Machine {
			return false
		}
	}
	for v, id := range ids {
		was, s := before.Volumes[v], o.recall(p, v, id)
		if m := o.w.machine(s.Where.Machine); m != nil && !o.silent(m) {
			s.Agent = was.Agent
		}
		if c.Phase != fleet.Closing {
			s.Member = was.Member
		}
		p.Volumes[v] = s
	}
	p.Floors.Merge(t.last.Floors)
	o.trail.replies = nil
	o.w.count("pass with no look")
	return true
}
