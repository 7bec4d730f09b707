package plan

import (
	"fmt"
	"reflect"
	"slices"

	"requorum/internal/admission"
	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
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
	// resting are the members that may not be the source for now.
	resting []fleet.Member
}

// Next decides what to do about a cluster.
func Next(o Observation, memory Memory) Decision {
	o.Volumes = withoutLeaving(o.Volumes)
	p := &planner{
		Observation: o, before: memory, next: o.Cluster.Clone(), bound: map[fleet.VolumeID]fleet.MachineID{},
		out: Decision{Memory: Memory{}, Verdict: Recover, Problems: map[fleet.VolumeID]*fleet.Refusal{}},
	}
	quorum := p.quorum()
	p.recallRulings()
	p.doubtAbsentees(quorum != nil)
	switch {
	case o.Cluster.Deleting:
		p.deleteCluster()
	case o.Cluster.Unproved != nil:
		p.conclude("The cluster is blocked: %s.", o.Cluster.Unproved.Why)
		p.out.Verdict, p.out.Block = Blocked, o.Cluster.Unproved
		return p.out
	case o.Cluster.Phase == fleet.Closing:
		p.closing()
	case o.Cluster.Phase == fleet.Opening:
		p.opening(quorum)
	case quorum == nil:
		p.withoutQuorum()
	default:
		p.withQuorum(*quorum)
	}
	p.sealRetired()
	p.rule()
	p.next.Blocked = p.out.Block
	// The time rides on a write that is made anyway, so that it outlives this operator.
	if since, down := p.out.Memory[Condition{Name: "down"}]; down && p.next.DownSince.IsZero() && (p.next.Blocked != nil || p.next.Phase != fleet.Open) {
		p.next.DownSince = since
	}
	if !reflect.DeepEqual(p.next, o.Cluster) {
		p.out.Record = &p.next
	}
	return p.out
}

// quorum returns the view of a member that has just committed an entry, or nil if none has.
func (p *planner) quorum() *api.MemberState {
	var best *api.MemberState
	for _, m := range p.Cluster.Members {
		if s := p.Volumes[m.Volume].Member; s != nil && s.Proved && (best == nil || s.Applied > best.Applied) {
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
	}
	if p.Cluster.Opened == 0 {
		class = max(class, admission.Repair) // nobody is waiting on a cluster that never existed
	}
	if p.Cluster.Phase == fleet.Opening && p.Cluster.Origin.Backup != nil {
		class = max(class, admission.Hedge) // a restore needs a new volume for every member, and must not hold up a recovery
	}
	if s.Volume, s.Class = v, class; s.Schedule != "" && class <= admission.Hedge {
		s.HeadStart = p.headStart()
	}
	p.out.Steps = append(p.out.Steps, s)
}

func (p *planner) testify(v fleet.VolumeID, seal fleet.Generation, class admission.Class) {
	thorough := seal == 0 || p.Cluster.Override != nil // only a cluster that is blocked reads without sealing
	p.do(v, class, Step{Testify: &api.TestifyRequest{VolumeRef: api.VolumeRef{UID: p.Cluster.UID, Volume: v}, Seal: seal, Thorough: thorough}})
}

// recruit adds a member on a volume that has yet to be created.
func (p *planner) recruit(want string) *fleet.Member {
	p.next.Serial++
	p.next.Members = append(p.next.Members, fleet.Member{
		Volume: fleet.NewVolumeID(p.next.Spec.Name, p.next.Serial), ID: fleet.NewMemberID(p.next.Generation, p.next.Serial),
		Role: fleet.Joining, Fresh: true, Want: want,
	})
	return &p.next.Members[len(p.next.Members)-1]
}

func (p *planner) retire(m fleet.Member, why string, keep bool) {
	p.next.Members = slices.DeleteFunc(p.next.Members, func(other fleet.Member) bool { return other.Volume == m.Volume })
	p.next.Verified = nil // its volume is deleted only after a comparison from now on
	p.next.Retired = append(p.next.Retired, fleet.Retired{Volume: m.Volume, Member: m.ID, Side: m.Side, Why: why, Keep: keep})
}

// sealRetired stops whatever could still run on a retired volume, once it is in reach.
func (p *planner) sealRetired() {
	for _, r := range p.Cluster.Retired {
		// A volume with no manifest of its own can't be marked, and nothing will start on it.
		if s := p.Volumes[r.Volume]; s.atHand() && (s.Agent.Running || s.Agent.Identity.UID == p.Cluster.UID && s.Agent.Identity.Volume == r.Volume && s.Agent.SealedThrough < r.Member.Generation()) {
			p.testify(r.Volume, r.Member.Generation(), admission.Background)
		}
	}
}

// deleteRetired destroys retired volumes. Those that may hold lost writes go only with the cluster.
func (p *planner) deleteRetired() {
	p.next.Retired = slices.DeleteFunc(p.next.Retired, func(r fleet.Retired) bool {
		s := p.Volumes[r.Volume]
		switch {
		case r.Keep && !p.Cluster.Deleting, !slices.Contains(p.Cluster.Retired, r), s.Moving != nil:
		case s.Where.Status == orchestrator.Available:
			p.do(r.Volume, admission.Background, Step{Schedule: orchestrator.Delete})
		default:
			return p.gone(r.Volume)
		}
		return false
	})
}

func (p *planner) deleteCluster() {
	p.out.Verdict, p.next.Phase = Repair, fleet.Closing
	for _, m := range p.Cluster.Members {
		p.retire(m, "the cluster was deleted", false)
	}
	p.deleteRetired()
	p.out.Forget = len(p.Cluster.Members)+len(p.Cluster.Retired) == 0
	p.conclude("The cluster is being deleted, with %d volumes to go.", len(p.next.Retired))
}
