package plan

import (
	"cmp"

	"requorum/internal/api"
	"requorum/internal/evidence"
	"requorum/internal/fleet"
)

// Assess describes for a person what Next would do.
func Assess(o Observation, memory Memory) api.Assessment {
	d := Next(o, memory)
	a := api.Assessment{Record: o.Cluster, Verdict: string(d.Verdict), Conclusion: d.Conclusion, Block: d.Block, Backup: o.Backup}
	if o.Cluster.Override != nil && o.Cluster.Phase == fleet.Closing && d.Certificate == nil {
		a.Block = &o.Cluster.Override.Block
	}
	for _, s := range d.Steps {
		a.Steps = append(a.Steps, s.String())
	}
	p := planner{Observation: o}
	var weighed evidence.Verdict
	if o.Cluster.Phase != fleet.Opening && (d.Verdict == Recover || d.Verdict == Blocked) {
		weighed = evidence.Foresee(p.evidence())
	}
	for _, m := range o.Cluster.Members {
		s := o.Volumes[m.Volume]
		line := api.VolumeLine{
			Volume: m.Volume, Member: m.ID, Role: m.Role, Machine: s.Where.Machine,
			Sealed:  s.Agent != nil && s.Agent.SealedThrough >= o.Cluster.Generation,
			Problem: cmp.Or(d.Problems[m.Volume], weighed.Problems[m.Volume], absence(s), doubt(o.Cluster, m)),
		}
		if t := s.testimony(); t != nil && t.Disk != nil && weighed.Problems != nil {
			line.Last, line.Commit = t.Disk.Log.Last, t.Disk.Commit.Index
			a.GuaranteedIndex, a.GuaranteedRevision = max(a.GuaranteedIndex, line.Commit), max(a.GuaranteedRevision, t.Disk.Revision)
			if weighed.Problems[m.Volume] == nil {
				line.Problem = nil
			}
		} else if s.booted() {
			line.Leads, line.Last, line.Commit = s.Member.Leader == m.ID, s.Member.Floor.Commit, s.Member.Commit
			a.GuaranteedIndex, a.GuaranteedRevision = max(a.GuaranteedIndex, line.Commit), max(a.GuaranteedRevision, s.Member.Revision)
		}
		a.Volumes = append(a.Volumes, line)
	}
	if a.Block != nil {
		a.GuaranteedIndex, a.GuaranteedRevision = a.Block.Guaranteed.Index, a.Block.GuaranteedRevision
	}
	return a
}

// doubt says why a member whose keys may be right is barred.
func doubt(c fleet.Cluster, m fleet.Member) *fleet.Refusal {
	switch {
	case m.Unsound() || !c.Ruling(m).Bars():
		return nil
	case m.Side != 0 && !m.Doubted:
		return fleet.Refuse(fleet.Unchecked, "barred, as side %d of the dispute", m.Side)
	}
	return fleet.Refuse(fleet.Unchecked, "barred until its keys are compared")
}

// absence says why a member that has no other problem does not answer.
func absence(s Seen) *fleet.Refusal {
	switch {
	case s.BadCertificate:
		return fleet.Refuse(fleet.Denied, "it is alive, and a certificate was refused: %s", s.CertificateError)
	case s.Member != nil:
		return nil
	case s.Moving != nil:
		return fleet.Refuse(fleet.Busy, "it waits for the scheduler to %s it", s.Moving.Verb)
	case s.Agent == nil:
		return fleet.Refuse(fleet.OutOfReach, "no agent answers for it")
	}
	return cmp.Or(s.Agent.Fault, fleet.Refuse(fleet.Busy, "its member does not answer"))
}
