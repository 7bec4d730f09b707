package reconcile

import (
	"errors"
	"slices"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
)

const (
	// leaderFirst is how long the leader has to prove a quorum, before each follower tries too.
	leaderFirst = 100 * time.Millisecond
	hastyProof  = 30 * time.Millisecond
	// longestProof bounds the wait for voters that are all slow, so that the look ends within maxLook.
	longestProof = 3 * time.Second
	// forReply is how long a member that has tried to prove a quorum has to say how that went.
	forReply = 50 * time.Millisecond
)

// errMute stands for the answer of a member that was not waited for.
var errMute = errors.New("it left its last request unanswered")

// inquiry is a look's questions about one volume. It asks the volume's agent, and then its member.
// Either may be alive without the other.
type inquiry struct {
	look   *look
	volume fleet.VolumeID
	// member is nil for a retired volume.
	member *fleet.Member
	// id names no member unless that is to be asked.
	id fleet.Identity
	// silent is set if its machine is, and expected unless that seems dead or is in a sick place.
	silent, expected, givenUp bool
	// wasAlarmed is set if a report had its alarm before it was asked. Its answer is then the later word.
	wasAlarmed bool
	// agent and asking are the calls for a state. The agent has until patience ends to say where the member
	// is, and a follower is deferring to its leader before proving.
	agent, patience, asking, deferring, proving task
	// relayed is the member's answer to its agent.
	relayed *message.MemberState
	plan.Seen
}

func (q *inquiry) expectsAnswer() bool { return q.expected && q.agent.pending() }

func (q *inquiry) pending() bool {
	return q.agent.pending() || q.asking.pending() || q.deferring.pending() || q.proving.pending()
}

func (q *inquiry) giveUp() {
	q.givenUp = true
	q.look.r.abandon(&q.agent, &q.patience, &q.asking, &q.deferring, &q.proving)
}

func (q *inquiry) begin() {
	r, c := q.look.r, q.look.cluster
	machine := r.view.Machine(q.Where.Machine)
	if q.givenUp || machine.ID == "" || machine.Silent && (q.member == nil || q.member.Role == fleet.Joining) { // it can't join without its agent
		return
	}
	q.silent, q.expected = machine.Silent, !r.view.Sighting(machine.ID, q.volume).SeemsDead() && machine.Health != detect.Sick
	q.wasAlarmed = r.view.Sighting(machine.ID, q.volume).Alarm
	q.id = fleet.Identity{UID: c.UID, Volume: q.volume}
	// A closed generation's members are asked only by askGivenUp, and a retired volume has none.
	if q.member != nil && c.Phase != fleet.Closing {
		q.id = c.Identity(*q.member)
	}
	limit, forAgent := r.view.TimeFor(machine.ID)
	if machine.Silent {
		q.askMember(q.Where.Address, limit, nil)
		return
	}
	r.after(&q.patience, forAgent, func() { q.askMember(q.Where.Address, limit-forAgent, nil) })
	r.emit(AskAgent{call(r, &q.agent, limit, func(word AgentWord, err error) {
		inTime := q.patience.pending()
		r.abandon(&q.patience)
		q.hearAgent(word, err)
		switch {
		case !inTime:
		case q.Agent == nil:
			q.askMember(q.Where.Address, limit, nil)
		case q.Agent.Running:
			q.askMember(q.Agent.Address, limit, word.Member)
		}
	}), machine.ID, q.id})
}

func (q *inquiry) hearAgent(word AgentWord, err error) {
	if err == nil {
		q.Agent, q.relayed = word.Volume, word.Member
		q.look.floors.Merge(word.Volume.Floors)
		return
	}
	q.noteFailure(err)
	if fleet.ReasonOf(err) == "" {
		q.look.r.emit(Unanswered{q.Where.Machine})
	}
}

func (q *inquiry) noteFailure(err error) {
	if _, refused := errors.AsType[BadCertificate](err); refused {
		q.BadCertificate, q.CertificateError = true, err.Error()
	}
}

// askMember asks for its state and, if it votes, for proof of a quorum. What its agent has
// relayed saves a handshake, but proof is taken only from the member itself.
func (q *inquiry) askMember(at fleet.Address, limit time.Duration, relayed *message.MemberState) {
	l, to := q.look, addressee{q.id, at, limit}
	if q.id.Member == 0 || at.Control == "" {
		return
	}
	deadline := l.r.now.Add(limit)
	l.state(&q.asking, to, q.silent, relayed, func(state *message.MemberState, err error) {
		q.hearMember(state, err)
		if err != nil || state.Leader == 0 || l.proofless {
			return
		}
		prove := func() { q.prove(to, deadline, relayed != nil) }
		switch leads := state.Leader == q.member.ID; {
		case leads: // it may still be a learner on record
			prove()
		case q.member.Role != fleet.Voter:
		case l.hasty:
			prove()
		case !l.proved:
			l.r.after(&q.deferring, leaderFirst, prove)
		}
	})
}

func (q *inquiry) prove(to addressee, deadline time.Time, relayed bool) {
	l, r := q.look, q.look.r
	usual := max(deadline.Sub(r.now)-forReply, leaderFirst)
	wait := max(usual+plan.Patience(*l.cluster, q.Member.Latency), min(usual+plan.SharedPatience(l.sharedLatency()), longestProof))
	if l.hasty && q.Member.Leader != q.member.ID { // a leader may have voters that the record lacks, and a slow disk
		wait = hastyProof
	}
	r.emit(AskMember{call(r, &q.proving, wait+forReply, func(state *message.MemberState, err error) {
		switch {
		case err == nil:
			q.hearMember(state, nil)
		case relayed: // one that this operator can't reach must not pass for one that can't commit
			q.Member = nil
			r.askState(&q.asking, to, q.hearMember)
		}
	}), to.address, q.id, wait})
}

// sharedLatency is that of the quickest voter that could take part in a commit, or zero if too few could.
func (l *look) sharedLatency() time.Duration {
	var voters int
	var latencies []time.Duration
	for _, m := range l.cluster.Members {
		if m.Role != fleet.Voter {
			continue
		}
		voters++
		if s := l.r.view.Sighting(m.Machine, m.Volume); s.Running && !s.Alarm && !s.SeemsDead() {
			latencies = append(latencies, s.Latency)
		}
	}
	if len(latencies) < fleet.Majority(voters) {
		return 0
	}
	return slices.Min(latencies)
}

func (q *inquiry) hearMember(state *message.MemberState, err error) {
	if err != nil {
		q.noteFailure(err)
		return
	}
	q.Member, q.Calls = state, state.Calls
	q.look.takeFloor(q.id, state)
	q.look.r.keepPromise(q.id, state.Promise)
	if l := q.look; state.Proved {
		l.proved = true
		for _, other := range l.inquiries {
			l.r.abandon(&other.deferring)
		}
	}
}

// found returns all that was seen of the volume.
func (q *inquiry) found() plan.Seen {
	if q.Member == nil && q.Agent != nil && q.Agent.Running {
		q.Relayed = q.relayed
	}
	return q.Seen
}

// addressee is a member to ask, and how long it has to answer.
type addressee struct {
	id      fleet.Identity
	address fleet.Address
	limit   time.Duration
}

// state asks a member for its state, unless its agent has relayed that. One that is taken to be mute is asked in the background.
func (l *look) state(t *task, to addressee, silent bool, relayed *message.MemberState, then func(*message.MemberState, error)) {
	r := l.r
	var apart time.Duration
	if silent {
		apart = r.view.Load().Poll(true)
	}
	waitsForSilent := l.thorough && l.cluster.Phase == fleet.Open
	mute, again := r.mutes.judge(r.now, to.address.Control, silent && !waitsForSilent, apart)
	if again {
		r.askState(&r.background, to, func(_ *message.MemberState, err error) { r.signalled = r.signalled || err == nil })
	}
	switch {
	case mute && !l.full:
		l.skimped = true
		then(nil, errMute)
	case relayed != nil:
		then(relayed, nil)
	default:
		r.askState(t, to, then)
	}
}

func (r *Reconciler) askState(t *task, to addressee, then func(*message.MemberState, error)) {
	r.emit(AskMember{Call: call(r, t, to.limit, func(state *message.MemberState, err error) {
		r.mutes.note(r.now, to.address.Control, err)
		then(state, err)
	}), Address: to.address, Identity: to.id})
}

// takeFloor takes a member's own word, since its agent may hang while it serves on. One that has been carried
// may answer with another generation's floor.
func (l *look) takeFloor(id fleet.Identity, state *message.MemberState) {
	if key := id.FloorKey(); state.Floor.Commit.Term.Generation() == id.Generation() {
		l.floors[key] = l.floors[key].Merge(state.Floor)
	}
}
