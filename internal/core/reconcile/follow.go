package reconcile

import (
	"maps"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
)

// Between the close of a generation and the opening of a hot one, each reply is the next step's input.
// Nothing is lost by not looking again: every decision is a compare-and-swap, and every command names
// the state that it expects. Any surprise brings a look.

// followFor is how long one look is built on.
const followFor = 2 * time.Second

// trail is the last observation, and what has happened since.
type trail struct {
	seen *plan.Observation
	// version is the record's after the decision that was made from it, and lookedAt is when the look ended.
	version  Version
	lookedAt time.Time
	replies  []reply
	// surprised is set once a step has failed, or has ended with no word of its effect.
	surprised bool
}

// reply changes an observation as a step has changed the world.
type reply func(*plan.Observation)

// ofVolume makes a reply that changes what one volume's agent and member said.
func ofVolume(v fleet.VolumeID, change func(c *fleet.Cluster, agent *message.VolumeState, s *plan.Seen)) reply {
	return func(o *plan.Observation) {
		if s := o.Volumes[v]; s.Agent != nil {
			s.Agent = new(*s.Agent)
			change(&o.Cluster, s.Agent, &s)
			o.Volumes[v] = s
		}
	}
}

func testified(t *fleet.Testimony) reply {
	return ofVolume(t.Volume, func(_ *fleet.Cluster, agent *message.VolumeState, _ *plan.Seen) {
		agent.SealedThrough = max(agent.SealedThrough, t.SealedThrough)
		if t.SealedThrough >= agent.Identity.Generation() {
			agent.Running, agent.Starts = t.Running, t.Starts
		}
	})
}

// runsAs is the reply of a member that has noted its mirrors, under that identity.
func runsAs(id fleet.Identity, notes fleet.MirrorNotes, state message.MemberState) reply {
	return ofVolume(id.Volume, func(c *fleet.Cluster, agent *message.VolumeState, s *plan.Seen) {
		if m := c.Member(id.Volume); m == nil || c.Identity(*m) != id {
			return // of a generation that has been abandoned since
		}
		if agent.Identity != id {
			agent.Identity, agent.Mirrors = id, fleet.MirrorNotes{}
		}
		// A commit that the process has proved in this generation stays proved.
		state.Proved = state.Proved || s.Member != nil && s.Member.Proved
		agent.Mirrors, s.Member = agent.Mirrors.Merge(notes), &state
	})
}

// onCourse leaves out an override, which must keep asking the members that it gives up.
func onCourse(c *fleet.Cluster) bool {
	return c.Phase == fleet.Closing && c.Override == nil && c.Provisional == nil || c.Phase == fleet.Opening && c.Origin.Hot
}

// follow returns the last observation with the replies since, or nil if that can't stand in for a look.
func (r *Reconciler) follow() *plan.Observation {
	c, t := &r.record.Cluster, r.trail
	r.trail.replies = nil
	stale := t.version != r.record.Version || r.now.Sub(t.lookedAt) > followFor || r.now.Sub(r.floorsAt) > 2*followFor
	if r.paused || !onCourse(c) || t.surprised || stale || len(t.replies) == 0 && !r.commanding() {
		return nil
	}
	seen := new(*t.seen)
	seen.Cluster, seen.Volumes = *c, maps.Clone(seen.Volumes)
	for _, reply := range t.replies {
		reply(seen)
	}
	volumes := r.known(c)
	for v, s := range volumes {
		was, looked := seen.Volumes[v]
		if !looked || was.Where.Machine != s.Where.Machine {
			return nil
		}
		if !r.view.Machine(s.Where.Machine).Silent {
			s.Agent, s.BadCertificate, s.CertificateError = was.Agent, was.BadCertificate, was.CertificateError
		}
		if c.Phase != fleet.Closing { // a closed generation's members are not asked
			s.Member = was.Member
		}
		s.Calls = was.Calls
		volumes[v] = s
	}
	seen.Volumes = volumes
	r.complete(seen, t.seen.Floors)
	return seen
}

// extend keeps an observation that was acted on.
func (t *trail) extend(d *decision, version Version) {
	t.seen, t.version = d.seen, version
	if d.look != nil {
		t.lookedAt = d.seen.Now
	}
}

// heed notes how a step ended. With no word of its effect, the next pass must look.
func (t *trail) heed(said reply, err error) {
	if err == nil && said != nil {
		t.replies = append(t.replies, said)
	} else {
		t.surprised = true
	}
}

// awaitsMajority reports whether too few have testified for a verdict, and more are about to.
func (r *Reconciler) awaitsMajority() bool {
	c := &r.record.Cluster
	if c.Phase != fleet.Closing || !onCourse(c) || c.Unopened() {
		return false
	}
	voters, heard, coming := 0, len(r.mirrors), 0
	for _, m := range c.Members {
		if m.Role == fleet.Voter {
			voters++
		}
		if r.of(m.Volume).testimony != nil {
			heard++
		}
	}
	for _, j := range r.jobs {
		if j.state == running && (j.step.Testify != nil || j.step.TestifyMirror != nil) {
			coming++
		}
	}
	return heard < fleet.Majority(voters) && heard+coming >= fleet.Majority(voters)
}
