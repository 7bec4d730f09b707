package plan

import (
	"fmt"
	"math"
	"slices"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// Health is measured progress: a member is well if it syncs and applies in time, and its gap closes.
// Slowness is always judged against the others, so that nothing moves when all are as slow.

// serving reports whether a voter runs and has a leader, however slowly.
func (p *planner) serving(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	return m.Role == fleet.Voter && s.booted() && s.Member.Leader != 0
}

// able reports whether a member could be part of a quorum at no cost to the clients.
func (p *planner) able(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	leader, _ := p.leader()
	return s.booted() && s.Member.Leader != 0 && s.Member.Applied+catchUpSlack >= p.highestCommit() &&
		!p.lagsBehind(m, leader) && !p.slowerThanOthers(m, SlowLeader)
}

// slowerThanOthers reports whether a member waits for at least so long, and far longer than the quickest voter.
func (p *planner) slowerThanOthers(m fleet.Member, atLeast time.Duration) bool {
	return p.latency(m) >= atLeast && slices.ContainsFunc(p.next.Members, func(other fleet.Member) bool {
		return p.serving(other) && heirFactor*p.latency(other) <= p.latency(m)
	})
}

// ailment returns why a member that runs is of no use to its cluster, and has long been, or "".
func (p *planner) ailment(m fleet.Member, quorum *message.MemberState) string {
	switch {
	case p.lasted(p.refusal(m, quorum)):
		return "its certificate, or its machine's, has long been refused"
	case p.lasted(p.readFailure(m, quorum)):
		return "its agent has long been unable to read its volume"
	case p.lasted(p.sickness(m, quorum)):
		return "it has long been far slower than the others"
	case p.stuck(m, quorum) && p.takesNoMirror(m):
		return "its agent has long been unable to give it a mirror"
	case p.stuck(m, quorum):
		return "it is behind, and neither closes the gap nor receives a copy"
	case p.lasted(p.hang(m, stuckGrace)):
		return "it does not answer, even when restarted"
	}
	return ""
}

// observeAilments times what a member may be replaced for. quorum is nil if this pass has no proof of one.
func (p *planner) observeAilments(m fleet.Member, quorum *message.MemberState) {
	p.observe(p.refusal(m, quorum), p.readFailure(m, quorum), p.sickness(m, quorum), p.stall(m, quorum), p.rewriting(m, quorum))
}

// ableWithout are the other voters that could make a quorum at no cost to the clients.
func (p *planner) ableWithout(m fleet.Member) []fleet.Member {
	return p.members(func(other fleet.Member) bool { return other.ID != m.ID && other.Role == fleet.Voter && p.able(other) })
}

func enough(voters []fleet.Member, quorum *message.MemberState) bool {
	return quorum != nil && len(voters) >= fleet.Majority(len(quorum.Membership.Voters()))
}

// refusal holds only if the others answer, which shows that the certificate at fault is not this operator's.
func (p *planner) refusal(m fleet.Member, quorum *message.MemberState) watch {
	return p.watchOf(refused, m.Volume, p.barred(m) && enough(p.ableWithout(m), quorum), stuckGrace)
}

func (p *planner) readFailure(m fleet.Member, quorum *message.MemberState) watch {
	return p.watchOf(failing, m.Volume, p.unreadable(m) && enough(slices.DeleteFunc(p.ableWithout(m), p.unreadable), quorum), stuckGrace)
}

// sickness holds for a member that is far slower than others which can do without it. It is unknown in a pass that
// does not show the member to be well: one that is slow enough misses a pass every so often, and its wait would never end.
// It ends with the member's process, and once too few of the others are free of sickness.
func (p *planner) sickness(m fleet.Member, quorum *message.MemberState) watch {
	s := p.Volumes[m.Volume]
	slower := s.booted() && p.slowerThanOthers(m, message.SickAfter) && enough(p.ableWithout(m), quorum)
	// A learner is slow while it takes in a copy, and is judged by its gap until then.
	sick := slower && (m.Role == fleet.Voter || m.Role == fleet.Learner && s.Member.Applied+catchUpSlack >= quorum.Commit)
	sick = sick || p.bootsSlowly(m) && enough(p.ableWithout(m), quorum)
	w := p.watchOf(slow, m.Volume, sick, sickGrace)
	if sick {
		return w
	}
	unheard := s.Member == nil && (s.Agent == nil || s.Agent.Running)
	untried := s.booted() && s.Member.Applied == 0
	if !unheard && !untried && (!s.booted() || p.latency(m) < message.SickAfter) {
		return w
	}
	fit := slices.DeleteFunc(p.voters(), func(other fleet.Member) bool { return other.ID == m.ID || p.latency(other) >= message.SickAfter })
	if len(fit) >= fleet.Majority(len(p.voters())) {
		w.holds = unknown
	}
	return w
}

// barred reports whether a refused certificate hides if a member runs. Some refusals show only as a broken
// connection, so it goes on holding until the member or its agent answers.
func (p *planner) barred(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	was := p.ran(Condition{timer: refused, Volume: m.Volume, Generation: p.Cluster.Generation})
	return s.Member == nil && !s.Vouched && (s.BadCertificate || was && s.Agent == nil && !p.silent(m.Volume))
}

// unreadable reports whether a member runs on a volume that its agent can't read, and so could not testify.
func (p *planner) unreadable(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	return s.Member != nil && s.Agent != nil && s.Agent.Fault != nil && s.Agent.Fault.Reason == fleet.Unchecked
}

// stuck reports whether a member has long been behind, and come no closer.
func (p *planner) stuck(m fleet.Member, quorum *message.MemberState) bool {
	w := p.stall(m, quorum)
	// A member shows no progress while it indexes a snapshot, and its replacement would take as long.
	return w.holds == yes && p.age(w.Condition) > stuckGrace+timeFor(p.Volumes[m.Volume].Member.Bytes, indexBytesPerSecond)
}

// stall holds for a member that is behind, and begins again when it comes closer. Each pass commits an entry, so one
// that keeps up always applies some. It is unknown in a pass that can't judge a running member, or else it could
// begin again for ever on a busy machine.
func (p *planner) stall(m fleet.Member, quorum *message.MemberState) watch {
	s := p.Volumes[m.Volume]
	was, stalledBefore := p.lastStall(m)
	if quorum == nil || !s.booted() {
		if stalledBefore && s.Agent != nil && s.Agent.Running && (s.Member == nil || s.Member.Booted) {
			return watch{Condition: was, holds: unknown}
		}
		return watch{}
	}
	gap := quorum.Commit - min(s.Member.Applied, quorum.Commit)
	// One that is all but a voter may hear the leader and never be heard, so keeping up is then not enough.
	due := p.next.Proposal != nil && p.next.Proposal.CaughtUp == m.ID || p.takesNoMirror(m)
	if m.Role == fleet.Joining || gap == 0 && !due {
		return watch{}
	}
	now := Condition{timer: stalled, Volume: m.Volume, Progress: [3]uint64{uint64(s.Member.Applied), uint64(s.Member.Bytes), uint64(gap)}}
	applied, closer := now.Progress[0] != was.Progress[0], gap <= catchUpSlack && !due || now.Progress[2] < was.Progress[2]*9/10
	if copying := !applied && now.Progress[1] != was.Progress[1]; stalledBefore && !copying && (!applied || !closer) {
		now = was
	}
	return watch{Condition: now, holds: yes}
}

// lastStall is where the member stood when its stall began.
func (p *planner) lastStall(m fleet.Member) (Condition, bool) {
	for c := range p.before {
		if c.timer == stalled && c.Volume == m.Volume && c.Generation == 0 {
			return c, true
		}
	}
	return Condition{}, false
}

// neverBoots reports whether a boot has made no progress for far longer than its data could take, as on a
// sector that can't be read. With no idea of the size it is not judged.
func (p *planner) neverBoots(m fleet.Member) bool {
	if !p.lasted(p.boot(m)) {
		return false
	}
	_, known := p.bootBytes()
	return known
}

// bootsSlowly reports whether a joiner's boot is overdue. That is all that shows a slow disk until it has booted.
func (p *planner) bootsSlowly(m fleet.Member) bool {
	w := p.boot(m)
	bytes, _ := p.bootBytes()
	w.grace = message.HungAfter + timeFor(bytes, bootBytesPerSecond)
	return m.Role != fleet.Voter && p.lasted(w)
}

// bootBytes is the size of the largest database that the cluster is known to have.
func (p *planner) bootBytes() (bytes int64, known bool) {
	bytes, known = p.Cluster.Origin.Bytes, p.Cluster.Phase == fleet.Opening
	for _, s := range p.Volumes {
		bytes, known = max(bytes, s.Bytes), known || s.Bytes > 0
		if s.booted() {
			bytes, known = max(bytes, s.Member.Bytes), true
		}
	}
	return bytes, known
}

const (
	// A boot has made progress when its work has grown by bootStep. Answering looks never adds that much.
	bootStep = 16 << 20
	// With a short page cache a boot reads its database several times. One that has read it bootPasses times goes in circles.
	bootPasses = 32
)

// boot holds while a member boots, and waits for nothing else. It begins again whenever the boot makes progress.
func (p *planner) boot(m fleet.Member) watch {
	s := p.Volumes[m.Volume]
	if s.Member == nil || s.Member.Booted || s.Agent == nil || p.uncompared(m) || p.fillsMirror(m) {
		return watch{}
	}
	if s.Member.Toiling || slices.ContainsFunc(p.voters(), p.atLongEntry) { // a boot may have to apply that too
		return watch{}
	}
	bytes, _ := p.bootBytes()
	steps := min(s.Member.BootWork, bootPasses*(bytes+bootStep)) / bootStep
	booting := Condition{timer: stalled, Volume: m.Volume, Generation: p.Cluster.Generation, Progress: [3]uint64{uint64(s.Agent.Starts), uint64(steps)}}
	return watch{booting, yes, bootGrace + timeFor(bytes, bootBytesPerSecond)}
}

// hang holds while the member's process exists, and neither answers nor is at work.
func (p *planner) hang(m fleet.Member, grace time.Duration) watch {
	s := p.Volumes[m.Volume]
	exists := p.holds(m) && s.Agent.Running
	return p.watchOf(unanswered, m.Volume, exists && s.Member == nil && !s.BadCertificate && !s.Vouched && !s.Busy, grace)
}

// rewriting holds once this pass has asked for a joiner's rewrite. That waits for no turn, and on a hung disk it never fails.
func (p *planner) rewriting(m fleet.Member, quorum *message.MemberState) watch {
	bytes, _ := p.bootBytes()
	asked := slices.ContainsFunc(p.out.Steps, func(s Step) bool { return s.Volume == m.Volume && s.Rewrite != nil })
	w := p.watchOf(unanswered, m.Volume, asked, stuckGrace+timeFor(bytes, bootBytesPerSecond))
	w.Progress[0] = uint64(m.ID) // the process that follows has a wait of its own
	if quorum == nil {
		w.holds = unknown
	}
	return w
}

// barren holds while members that should be able to commit fail to. Whom they name as
// their leader shows nothing: one with a hung disk goes on naming the last that it heard of.
func (p *planner) barren(members []fleet.Member) watch {
	if slices.ContainsFunc(members, func(m fleet.Member) bool {
		s := p.Volumes[m.Volume]
		return s.Member == nil && s.Vouched || s.Member != nil && !s.Member.Booted
	}) {
		return watch{}
	}
	// Voters behind refused certificates can commit unseen only if they are a majority by themselves.
	if len(p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter && p.barred(m) })) >= fleet.Majority(len(p.voters())) {
		return watch{}
	}
	var highest fleet.Index
	for _, m := range members {
		if s := p.Volumes[m.Volume].Member; s != nil {
			highest = max(highest, s.Commit)
		}
	}
	return watch{Condition{timer: leaderless, Generation: p.Cluster.Generation, Progress: [3]uint64{uint64(highest)}}, yes, p.unlessBusy(members, electionGrace)}
}

// crawl holds while a cluster commits too slowly to show it, though it has a quick copy.
// No member can be replaced without a proof, so its way up is a new generation from that copy. If no majority
// is even free of sickness, its clients' writes time out, and it waits far less.
func (p *planner) crawl(resumable []fleet.Member) watch {
	grace := sickGrace
	if well := slices.DeleteFunc(slices.Clone(resumable), func(m fleet.Member) bool { return p.latency(m) >= message.SickAfter }); len(well) < fleet.Majority(len(p.voters())) {
		grace = message.HungAfter
	}
	return p.watchOf(slow, "", len(p.holdingUp()) > 0, p.unlessBusy(resumable, grace))
}

// standsStill reports whether a member has committed entries, and has long done nothing about them, as in a deadlock.
func (p *planner) standsStill(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	return s.booted() && s.Agent != nil && s.Member.Applied < s.Member.Commit && !s.Member.Toiling && s.Member.Latency >= stuckGrace+timeFor(s.Member.Bytes, indexBytesPerSecond)
}

// atLongEntry reports whether a member is at work on an entry that no other voter has got past.
// A restart or a new generation would begin that entry again.
func (p *planner) atLongEntry(m fleet.Member) bool {
	own := p.Volumes[m.Volume].Member
	return own != nil && own.Toiling && !slices.ContainsFunc(p.voters(), func(other fleet.Member) bool {
		s := p.Volumes[other.Volume]
		return s.booted() && (s.Member.Applied > own.Applied || s.Member.Applied >= s.Member.Commit)
	})
}

// restartOneStuck is for voters that all stand still. It restarts only the first, since one operation may just take
// that long, and the others then finish it. Otherwise the first is a quick copy.
func (p *planner) restartOneStuck(voters []fleet.Member) {
	if len(voters) > 1 && !slices.ContainsFunc(voters, func(m fleet.Member) bool { return !p.standsStill(m) }) {
		p.restart(voters[0], admission.Down)
	}
}

// leftBehind reports whether a member stands still at an entry that another has long applied. Its successor may never find room.
func (p *planner) leftBehind(m fleet.Member) bool {
	if !p.standsStill(m) {
		return false
	}
	if quorum := p.quorum(); quorum != nil && !p.stuck(m, quorum) { // the other may only have been the first to finish
		return false
	}
	return slices.ContainsFunc(p.voters(), func(other fleet.Member) bool {
		s := p.Volumes[other.Volume]
		return p.serving(other) && s.Member.Applied >= p.Volumes[m.Volume].Member.Commit
	})
}

// holdingUp are the voters that are far slower than a copy which could be the source.
func (p *planner) holdingUp() []fleet.Member {
	quickest := time.Duration(math.MaxInt64 / heirFactor)
	for _, m := range p.next.Members {
		s := p.Volumes[m.Volume]
		inTouch := m.Role == fleet.Voter && s.booted() && !s.Alarm && s.Member.Applied+catchUpSlack >= p.highestCommit()
		rejoins := m.Role == fleet.Joining && m.Former != 0 && m.Evict == nil
		if s.atHand() && s.Agent.Fault == nil && s.Agent.Identity.UID == p.Cluster.UID && (inTouch || rejoins && (s.booted() || !s.Agent.Running)) {
			quickest = min(quickest, p.latency(m))
		}
	}
	return p.members(func(m fleet.Member) bool {
		return m.Role == fleet.Voter && p.Volumes[m.Volume].booted() && p.latency(m) >= max(SlowLeader, heirFactor*quickest) && !p.atLongEntry(m)
	})
}

// leaveSlowBehind keeps the voters that held a generation up from beginning the next. One may rejoin it,
// since its trouble may pass, unless its machine has failed before.
func (p *planner) leaveSlowBehind() {
	for _, m := range p.holdingUp() {
		if at := p.machineOf(m); slices.ContainsFunc(p.next.Setbacks, func(s fleet.Setback) bool { return s.Machine == at && !s.Keeper && s.Holds(p.Now) }) {
			p.giveUpOn(m, "it was far slower than the others, and held up the quorum again")
		} else {
			p.noteMemberSetback(m)
		}
		p.next.Member(m.Volume).Failed = p.Cluster.Generation
	}
}

// Patience is how much longer than usual a look waits for a member with that latency to prove a quorum. A
// cluster that is opening, or has one voter, has no quicker member to turn to until it has had a proof.
func Patience(c fleet.Cluster, latency time.Duration) time.Duration {
	const most = 3 * time.Second
	if latency < SlowLeader || c.Phase != fleet.Opening && len(votersOf(c)) != 1 {
		return 0
	}
	return min(2*latency, most)
}

// SharedPatience is the same for voters of which even the quickest has that latency. The others may take
// heirFactor times as long before any counts as slower, so a shorter wait leaves the cluster with no repair at all.
func SharedPatience(quickest time.Duration) time.Duration { return 2 * heirFactor * quickest }

// tooSlow reports whether a member runs, and is slow enough to be why it proves no quorum.
func (p *planner) tooSlow(m fleet.Member) bool {
	s := p.Volumes[m.Volume]
	return s.booted() && !s.Member.Proved && p.latency(m) >= SlowLeader && !p.atLongEntry(m)
}

// awaitedOf says what voters that run have yet to do.
func (p *planner) awaitedOf(voters []fleet.Member) string {
	if i := slices.IndexFunc(voters, p.tooSlow); i >= 0 {
		return fmt.Sprintf("commit in time, and %s is slow", voters[i].Volume)
	}
	if i := slices.IndexFunc(voters, p.uncompared); i >= 0 {
		return fmt.Sprintf("elect a leader, and %s waits for its mirror", voters[i].Volume)
	}
	return "elect a leader"
}

func (p *planner) slowness(m fleet.Member) *fleet.Refusal {
	return fleet.Refuse(fleet.Slow, "it has waited %s for its disk, the CPU or an entry", p.latency(m).Round(100*time.Millisecond))
}

// trouble says what a person should know of a member that runs, or nil.
func (p *planner) trouble(m fleet.Member) *fleet.Refusal {
	s := p.Volumes[m.Volume]
	switch {
	case s.Member == nil:
		return nil
	case !s.Member.Booted:
		return fleet.Refuse(fleet.Busy, "it is booting")
	case p.latency(m) >= message.SickAfter:
		return p.slowness(m)
	case m.Role != fleet.Joining && s.Member.Applied+catchUpSlack < p.highestCommit():
		return fleet.Refuse(fleet.Behind, "it has %d entries to go, and holds %d MB", p.highestCommit()-s.Member.Applied, s.Member.Bytes/1e6)
	}
	return nil
}
