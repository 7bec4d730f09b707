package plan

import (
	"slices"
	"time"

	"requorum/internal/core/admission"
	"requorum/internal/core/cover"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/recovery"
)

// This file takes each mirror from attaching to in force to released (rule 12). keepers.go says which are wanted,
// and oldmirrors.go when one is destroyed.

const (
	// stallGrace: a member waits for a keeper whose machine still answers. A mirror is given up as soon
	// as Raft would give up a leader.
	stallGrace = message.AlarmAfter
	// attachGrace: a new mirror has not aligned, or a change of membership waits for one that rule 15 does not need.
	attachGrace = 5 * time.Second
	// reachBack is how many entries a new mirror copies at most, for the sake of a base that lags.
	reachBack = 5000
)

// mirrorsOf returns a member's mirrors in the generation on record, in any of the states.
func (p *planner) mirrorsOf(m fleet.Member, states ...fleet.MirrorState) (found []fleet.Mirror) {
	for i := range p.next.Mirrors {
		if mirror := &p.next.Mirrors[i]; mirror.Of.Member == m.ID && slices.Contains(states, mirror.State) && mirror.Of == p.next.Identity(m) {
			found = append(found, *mirror)
		}
	}
	return found
}

// mirrored reports whether a member has a mirror in force on another machine that answers.
func (p *planner) mirrored(m fleet.Member) bool {
	return slices.ContainsFunc(p.mirrorsOf(m, fleet.InForce), func(mirror fleet.Mirror) bool {
		return mirror.Keeper != p.machineOf(m) && !p.broken(mirror)
	})
}

// mirrorNotes is all that the record has to tell a member.
func (p *planner) mirrorNotes(m fleet.Member) (notes fleet.MirrorNotes) {
	for _, mirror := range p.mirrorsOf(m, fleet.Attaching, fleet.InForce) {
		notes.Waits = append(notes.Waits, fleet.MirrorLink{ID: mirror.ID, Keeper: mirror.Keeper, Address: p.Machines[mirror.Keeper].Agent})
	}
	for _, mirror := range p.mirrorsOf(m, fleet.Released) {
		notes.Released = append(notes.Released, mirror.ID)
	}
	return notes
}

// status is what a mirror's member says of it. Its ID is empty if the member says nothing.
func (p *planner) status(mirror fleet.Mirror) message.MirrorStatus {
	if state := p.Volumes[mirror.Of.Volume].word(); state != nil {
		if i := slices.IndexFunc(state.Mirrors, func(s message.MirrorStatus) bool { return s.ID == mirror.ID }); i >= 0 {
			return state.Mirrors[i]
		}
	}
	return message.MirrorStatus{}
}

// broken reports whether a mirror holds its member up, or never will be of use.
func (p *planner) broken(mirror fleet.Mirror) bool {
	keeper, s := p.Machines[mirror.Keeper], p.status(mirror)
	overdue := s.Overdue || (s.Stalls || s.Down) && keeper.Suspect || s.Stalls && s.Waited >= stallGrace || s.Waited >= attachGrace
	return keeper.ID == "" || keeper.Silent || s.Lost || overdue && !p.filling(mirror)
}

// filling reports whether a mirror is still within the time that a large save may take, since any other would be sent
// as much from the start. Only a lone voter, which can't do without a mirror, may be held up by that.
func (p *planner) filling(mirror fleet.Mirror) bool {
	s := p.status(mirror)
	return (!s.Stalls || len(votersOf(p.Cluster)) == 1) && s.Waited < timeFor(s.Sending, fillBytesPerSecond)
}

// fillsMirror reports whether that is what a member waits for.
func (p *planner) fillsMirror(m fleet.Member) bool {
	return slices.ContainsFunc(p.mirrorsOf(m, fleet.Attaching, fleet.InForce), func(mirror fleet.Mirror) bool { return p.filling(mirror) || p.takesBacklog(mirror) })
}

// confirmMirrors records what the members say of their mirrors. It comes before the rest of a pass.
func (p *planner) confirmMirrors() {
	if p.Cluster.Phase == fleet.Closing || p.Cluster.Hold != nil {
		return
	}
	for _, m := range p.Cluster.Members {
		for _, mirror := range p.mirrorsOf(m, fleet.Attaching) {
			if s := p.status(mirror); s.Aligned {
				p.next.Mirror(mirror.ID).State, p.next.Mirror(mirror.ID).From = fleet.InForce, s.Base
			} else if s.Ahead { // an earlier process aligned it, and it is the better copy of that member
				p.next.Mirror(mirror.ID).State = fleet.InForce
			}
		}
	}
}

// tendMirrors attaches and releases the mirrors of a generation that is not closed. It comes after the
// rest of a pass, and needs no quorum: a dead keeper may be why there is none.
func (p *planner) tendMirrors(quorum *message.MemberState) {
	// A successor goes on record with the release, or the cluster would lack that cover until the next look.
	replacing := slices.ContainsFunc(p.next.InForce(p.next.Generation), p.broken)
	p.adjustMirrors(quorum, func(m fleet.Member) bool {
		return quorum != nil || p.alone(m) || replacing && p.Volumes[m.Volume].booted()
	})
}

func (p *planner) adjustMirrors(quorum *message.MemberState, mayAttach func(fleet.Member) bool) {
	if p.next.Phase == fleet.Closing || p.next.Hold != nil || p.next.Generation != p.Cluster.Generation || p.next.Will.Unsettled() {
		return
	}
	if quorum != nil && !slices.Equal(votersOf(p.Cluster), votersOf(p.next)) {
		p.next.VotersChanged = quorum.Applied
	}
	// A member that has left promises nothing more.
	p.discardMirrors(func(mirror fleet.Mirror) bool {
		return mirror.Of.Generation() == p.next.Generation && p.next.Member(mirror.Of.Volume) == nil && mirror.State != fleet.Idle && !p.storeNeeds(mirror)
	})
	wanted := p.wantedMirrors()
	p.attachWanted(wanted, mayAttach)
	spare := quorum != nil && p.allInForce(wanted) && p.membershipAtRest()
	for _, m := range p.next.Members {
		if s := p.Volumes[m.Volume]; s.atHand() && s.Agent.Identity == p.next.Identity(m) && s.Agent.Fault == nil {
			// None is wanted for a member whose machine seems silent, even if it has just answered.
			p.release(m, wanted, spare && p.inReach(m), p.quorum() != nil)
			if p.overflowed(m) { // the next pass would no longer see why
				p.attachWanted(p.wantedMirrors(), mayAttach)
			}
			p.tell(m, quorum)
		}
	}
}

func (p *planner) attachWanted(wanted []cover.Offer, mayAttach func(fleet.Member) bool) {
	for _, offer := range wanted {
		if m := p.memberByID(offer.Member); p.held(m, offer) == nil && mayAttach(m) {
			p.attach(m, offer.Keeper.Machine, p.Cluster.Generation, p.Floors[p.next.Identity(m).FloorKey()].Commit.Index)
		}
	}
}

// attach puts a new mirror on record. It begins where the others' floors of a generation were, so that
// each of them is a base for it.
func (p *planner) attach(m fleet.Member, keeper fleet.MachineID, floorsOf fleet.Generation, end fleet.Index) {
	from := end
	for key, floor := range p.Floors {
		if i := floor.Commit.Index; key.Generation() == floorsOf && i > 0 && i+reachBack >= end && !p.overflowed(m) {
			from = min(from, i)
		}
	}
	if p.next.Baseless == p.next.Generation && m.Volume == p.next.Origin.Source { // its joiners took a snapshot, so only its log begins at the base
		from = min(from, p.next.Origin.End().Index)
	}
	if p.alone(m) && p.next.Origin.Committed.Index > 0 { // the old volumes are its only bases
		for _, earlier := range p.mirrorsOf(m, fleet.Attaching, fleet.InForce, fleet.Released) {
			from = min(from, earlier.From)
		}
	}
	if p.alone(m) { // either of its mirrors may be all that is left
		from = min(from, p.keepsForArchive(keeper))
	}
	id := p.newMirrorID()
	p.next.Mirrors = append(p.next.Mirrors, fleet.Mirror{ID: id, Of: p.next.Identity(m), Keeper: keeper, State: fleet.Attaching, From: from})
}

// release gives up the mirrors of a member whose volume is in reach and sound: those that are broken
// or full, and with spare those that are not wanted. A lone voter keeps all until one is in force.
// So does a member that is short, or may be, until a quorum without it shows that the others have all that it acknowledged.
func (p *planner) release(m fleet.Member, wanted []cover.Offer, spare, quorum bool) {
	withheld := false
	if !quorum && p.next.Phase == fleet.Open {
		p.observe(p.releaseWait(m))
		withheld = p.withholds(m)
	}
	lastResort := p.alone(m) && !p.mirrored(m) || withheld
	for _, mirror := range p.mirrorsOf(m, fleet.Attaching, fleet.InForce) {
		chosen := keeps(wanted, m, mirror.Keeper)
		full := p.status(mirror).Full && !p.alone(m)
		ahead := p.status(mirror).Ahead && !p.alone(m)
		if (p.broken(mirror) && !p.outlastsStall(m, mirror) || full || ahead || spare && !chosen || p.succeeded(m, mirror)) && (!lastResort || mirror.State == fleet.Attaching && (!withheld || !recovery.MayBeInForce(&p.Cluster, mirror))) {
			p.next.Mirror(mirror.ID).State = fleet.Released
			if p.broken(mirror) && !ahead {
				p.noteKeeperSetback(mirror.Keeper)
			}
		}
	}
	// A volume can go back to before a release that has since left the record. A mirror is on record
	// before its member hears of it, so if this write succeeds, that is what happened.
	for _, link := range p.Volumes[m.Volume].Agent.Mirrors.Waits {
		switch on := p.Cluster.Mirror(link.ID); {
		case lastResort:
		case on == nil:
			p.next.Mirrors = append(p.next.Mirrors, fleet.Mirror{ID: link.ID, Of: p.next.Identity(m), Keeper: link.Keeper, State: fleet.Released})
		case on.State == fleet.Idle:
			p.next.Mirror(link.ID).State = fleet.Released
		}
	}
}

// tell brings a member's notes up to the record, and discards the mirrors whose release it has taken.
func (p *planner) tell(m fleet.Member, quorum *message.MemberState) {
	s := p.Volumes[m.Volume]
	for _, mirror := range p.mirrorsOf(m, fleet.Released) {
		was := p.Cluster.Mirror(mirror.ID)
		taken := slices.Contains(s.Agent.Mirrors.Released, mirror.ID) && p.status(mirror).ID == "" && (s.word() != nil || !s.Agent.Running)
		switch {
		case was == nil || was.State != fleet.Released || !taken:
		case p.AwaitsBase, p.Archiving.Late && p.storeNeeds(mirror): // its successor begins after the archive's end
			p.next.Mirror(mirror.ID).State = fleet.Idle
		default:
			p.discard(mirror.ID)
		}
	}
	notes := p.mirrorNotes(m)
	unheard := slices.ContainsFunc(notes.Waits, func(l fleet.MirrorLink) bool { return l.Address != "" && !slices.Contains(s.Agent.Mirrors.Waits, l) })
	if !unheard && len(notes.Released) == 0 && (len(p.mirrorsOf(m, fleet.Attaching)) == 0 || !s.Agent.Running) {
		return
	}
	class := admission.NoSpare
	if len(notes.Released) > 0 || quorum == nil || p.Cluster.Phase == fleet.Opening {
		class = admission.Down // the member may be stalled
	}
	p.do(m.Volume, class, Step{NoteMirrors: &message.MirrorsRequest{Identity: p.next.Identity(m), Notes: notes}})
}

// mirrorSource gives the source of a generation that is being decided its mirrors, if it may open on one.
func (p *planner) mirrorSource(source fleet.Member) {
	if !opensAlone(p.next) || source.Fresh { // a new volume gets them once it has a machine
		return
	}
	members := []cover.Member{{ID: source.ID, At: p.placeOf(p.machineOf(source)), InReach: true}}
	first, found := p.offer(source, members, nil, true)
	if !found {
		return
	}
	placed := []cover.Offer{first}
	for _, o := range append(placed, p.secondMirror(source, members, placed)...) {
		p.attach(source, o.Keeper.Machine, p.Cluster.Opened, p.next.Origin.Log.Last.Index)
	}
}

// opensAlone reports whether an opening generation may open on its source and a mirror (rule 15). A new
// cluster has no older base, and nor has one that an override began. One that was rebuilt from the archive has that again.
func opensAlone(c fleet.Cluster) bool {
	return c.Opened != 0 && !c.Guessed && c.Origin.Kind() == fleet.SameHistory && (c.Origin.Backup == nil || c.Origin.FromArchive())
}

// coverChange has the mirrors attached that a change of membership needs, and reports whether it
// may go ahead. Only those of rule 15 are waited for without end.
func (p *planner) coverChange(from fleet.Membership, change fleet.Change) (covered bool) {
	after, ok := evidence.Apply(from, change)
	if p.Cluster.Phase != fleet.Open || !ok || slices.Equal(from.Voters(), after.Voters()) {
		return true
	}
	needed := after.Voters()
	p.intended = []cover.Voters{needed}
	if len(from.Voters()) == 1 {
		// With its promotion in the tail, the first voter's mirror would be no majority.
		p.intended = append(p.intended, cover.Voters{change.Member})
	} else if len(needed) > 1 {
		needed = nil
	}
	if slices.ContainsFunc(needed, func(id fleet.MemberID) bool { return !p.mirrored(p.memberByID(id)) }) {
		return false
	}
	if p.allInForce(p.wantedMirrors()) {
		return true
	}
	return p.wait(p.watchOf(unmirrored, "", true, attachGrace))
}

// takesNoMirror reports whether a lone voter's learner lacks the mirror that its promotion needs, through no fault
// of a keeper: its agent is out of reach, or has not told it of the one on record.
func (p *planner) takesNoMirror(m fleet.Member) bool {
	if p.Cluster.Phase != fleet.Open || m.Role != fleet.Learner || len(p.voters()) != 1 || p.mirrored(m) {
		return false
	}
	attaching := p.mirrorsOf(m, fleet.Attaching)
	heard := slices.ContainsFunc(attaching, func(mirror fleet.Mirror) bool { return p.status(mirror).ID != "" })
	return !p.inReach(m) || len(attaching) > 0 && !heard
}

func (p *planner) allInForce(offers []cover.Offer) bool {
	return !slices.ContainsFunc(offers, func(o cover.Offer) bool {
		mirror := p.held(p.memberByID(o.Member), o)
		return mirror == nil || mirror.State != fleet.InForce
	})
}

// membershipAtRest reports whether no change is coming, and every voter in reach has the last in its floor.
// Until then a recovery may need a majority of the other membership too (rule 3).
func (p *planner) membershipAtRest() bool {
	return p.next.Proposal == nil && p.intended == nil && !p.next.HasLearner() && !slices.ContainsFunc(p.next.Members, func(m fleet.Member) bool {
		return m.Role == fleet.Voter && p.inReach(m) && p.Floors[p.next.Identity(m).FloorKey()].Commit.Index < p.next.VotersChanged
	})
}

// alone reports whether a member is the only voter, or is about to be.
func (p *planner) alone(m fleet.Member) bool {
	return slices.ContainsFunc(p.memberships(), func(v cover.Voters) bool { return slices.Equal(v, cover.Voters{m.ID}) }) && m.Role == fleet.Voter
}
