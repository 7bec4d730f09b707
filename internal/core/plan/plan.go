package plan

import (
	"cmp"
	"fmt"
	"reflect"

	"requorum/internal/core/admission"
	"requorum/internal/core/cover"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// planner is the working state of one call of Next.
type planner struct {
	Observation
	before Memory
	// next is the record as it should be. Cluster stays as it was read.
	next fleet.Cluster
	out  Decision
	// bound has the machines chosen for volumes in this call.
	bound map[fleet.VolumeID]fleet.MachineID
	// resting is set while the members that have failed as the source are left out of the evidence.
	resting bool
	// returning is set while volumes that an override gave up are on their way back, or they or the archive are being read.
	returning bool
	// heldBack says why a change of membership waits, for people.
	heldBack string
	// intended are the voters after a change that waits for its mirrors.
	intended    []cover.Voters
	mirrorsMade int
}

// Next decides what to do about a cluster.
func Next(o Observation, memory Memory) Decision {
	switch {
	case o.Finding != nil:
		return nextFromFinding(o)
	case o.Paused:
		return nextInPause(o, memory)
	}
	o = o.withMaintained()
	if d, can := nextWithoutSick(o, memory); can {
		return d
	}
	return next(o, memory)
}

func next(o Observation, memory Memory) Decision {
	heard := o.Volumes
	o.Volumes = withoutLeaving(heard)
	if o.Cluster.BehindStore() { // the backup may be of another history, so its position says nothing of the members'
		o.Backup = nil
	}
	if o.Zones == nil {
		o.Zones = zonesOf(o.Machines)
	}
	p := &planner{
		Observation: o, before: memory, next: o.Cluster.Clone(), bound: map[fleet.VolumeID]fleet.MachineID{},
		out: Decision{Memory: Memory{}, Verdict: Recover, Problems: map[fleet.VolumeID]*fleet.Refusal{}},
	}
	p.dropLapsedTestimony()
	willOnly := p.settleWill(heard)
	if willOnly {
		return p.endPass()
	}
	quorum := p.quorum()
	p.noticeDispute(quorum)
	p.confirmMirrors()
	p.observeMembers()
	switch {
	case o.Cluster.Inherited:
		p.inherited()
	case o.Cluster.Deleting:
		p.deleteCluster()
	case o.Cluster.Hold != nil:
		p.unproved()
	case p.contradiction(heard) != "":
		p.hold(heard)
		p.out.Record = &p.next
		return p.out
	default:
		p.followPhase(quorum)
		p.leaveUnfitMachines()
	}
	p.tendMirrors(quorum)
	p.sealRetired()
	p.freeUnused()
	p.readAbandoned()
	p.deleteDiscarded()
	p.noteLeaseBound(quorum)
	p.tendWill()
	return p.endPass()
}

// endPass puts on record what people are told of the cluster.
func (p *planner) endPass() Decision {
	p.next.Blocked = p.out.Block
	// The time rides on a write that is made anyway, so that it outlives this operator.
	if since, isDown := p.out.Memory[Condition{timer: down}]; isDown && p.next.DownSince.IsZero() && (p.next.Blocked != nil || p.next.Phase != fleet.Open) {
		p.next.DownSince = p.Outage.Began(since)
	}
	p.next.NoteOutage(p.Outage)
	return p.decision()
}

// decision ends a call of Next. It has a record only if that has changed.
func (p *planner) decision() Decision {
	if p.Finding == nil { // which comes with no word of the outage
		p.next.StartUnknown = !p.next.DownSince.IsZero() && p.startUnknown()
	}
	d := p.out
	d.Found = p.claimCertificate()
	if !reflect.DeepEqual(p.next, p.Cluster) {
		d.Record = &p.next
	}
	return d
}

// followPhase does what the record's phase calls for, unless the volumes first correct its members.
func (p *planner) followPhase(quorum *message.MemberState) {
	corrected := p.retireStrangers()
	if !corrected {
		corrected = p.recallJoined()
	}
	switch {
	case corrected:
	case p.Cluster.Phase == fleet.Closing:
		p.unlessItLapses(func() { p.closing() })
	case p.Cluster.Override != nil:
		p.close("An override was given during a pause")
	case p.Cluster.Phase == fleet.Opening:
		p.unlessItLapses(func() { p.opening(quorum) })
	case p.awaitsChoice():
		p.disputed(quorum)
		p.next.DownSince = cmp.Or(p.next.DownSince, p.Outage.Began(p.Now))
	case p.mayLeaveHot():
		p.noteDown()
		p.noteShort()
		p.close("The quorum needs a sick place, and a voter runs outside it")
	case quorum == nil:
		p.withoutQuorum()
	default:
		p.withQuorum(*quorum)
	}
}

// quorum returns the view of a member that has just committed an entry, or nil if none has.
func (p *planner) quorum() *message.MemberState {
	var best *message.MemberState
	for _, m := range p.Cluster.Members {
		if s := p.Volumes[m.Volume].Member; s != nil && s.Proved && len(s.Membership) > 0 && (best == nil || s.Applied > best.Applied) {
			best = s
		}
	}
	return best
}

func (p *planner) conclude(format string, args ...any) {
	p.out.Conclusion = fmt.Sprintf(format, args...)
}

// do adds a step for a volume. Its machine is the volume's unless the step names one.
func (p *planner) do(v fleet.VolumeID, class admission.Class, s Step) {
	if s.Machine == "" {
		s.Machine = p.Volumes[v].Where.Machine
	}
	if s.Schedule == "" {
		s.Member = p.Volumes[v].address()
	} else {
		s.Version = p.Volumes[v].Where.Version
	}
	if p.Cluster.Opened == 0 {
		class = max(class, admission.Repair) // nobody is waiting on a cluster that never existed
	}
	if p.Cluster.Phase == fleet.Opening && p.Cluster.Origin.Backup != nil {
		class = max(class, admission.Hedge) // a restore needs a new volume for every member, and must not hold up a recovery
	}
	s.Volume, s.Class = v, class
	if s.Schedule != "" && class <= admission.Hedge {
		s.HeadStart = p.headStart()
	} else if s.Schedule != "" && p.regrowing() && p.needsSlowVoter() {
		s.HeadStart = regrowsIn
	}
	p.out.Steps = append(p.out.Steps, s)
}

func (p *planner) testify(v fleet.VolumeID, seal fleet.Generation, class admission.Class) {
	p.do(v, class, Step{Testify: &message.TestifyRequest{
		VolumeRef: message.VolumeRef{UID: p.Cluster.UID, Volume: v}, Seal: seal, Freeze: seal != 0 && p.mayFreeze(v) && !p.leftInSickPlace(v), Thorough: p.thorough(seal),
		PutBack: p.toPutBack(v),
	}})
}

// thorough reports whether an override may rest on the testimony. Only a cluster that is blocked reads without sealing.
func (p *planner) thorough(seal fleet.Generation) bool { return seal == 0 || p.Cluster.Override != nil }

// recruit adds a member on a volume that has yet to be created.
func (p *planner) recruit(want string) *fleet.Member {
	p.next.Serial++
	seat := p.takeSeat()
	p.next.Members = append(p.next.Members, fleet.Member{
		Volume: fleet.NewVolumeID(p.next.Spec.Name, p.next.Serial).Of(p.next.UID), ID: fleet.NewMemberID(p.next.Generation, p.next.Serial),
		Role: fleet.Joining, Fresh: true, Want: want, Seat: seat,
	})
	return &p.next.Members[len(p.next.Members)-1]
}
