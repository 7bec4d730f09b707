package plan

import (
	"cmp"
	"slices"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// Assess describes for a person what Next would do.
func Assess(o Observation, memory Memory) message.Assessment {
	if o.Archived != nil { // a cluster that the archive will bring back is not blocked
		o.Archive, o.ArchiveListed = &o.Archived.Archive, true
	}
	if o.Cluster.Override != nil { // in a pause it has yet to be closed, and people are shown what follows that
		o.Cluster.Close()
	}
	d := Next(o, memory)
	a := message.Assessment{Record: o.Cluster, Verdict: string(d.Verdict), Conclusion: d.Conclusion, Block: d.Block, Backup: o.Backup}
	if o.Cluster.Override != nil && o.Cluster.Phase == fleet.Closing && (d.Record == nil || d.Record.Override != nil) {
		a.Block = &o.Cluster.Override.Block
	}
	if d.Record != nil && o.Cluster.Dispute == "" {
		a.NewDispute = d.Record.Dispute
	}
	for _, s := range d.Steps {
		a.Steps = append(a.Steps, s.String())
	}
	p := planner{Observation: o.withMaintained(), next: o.Cluster, resting: true, out: Decision{Memory: Memory{}}}
	leader, _ := p.leader()
	if quorum := p.quorum(); quorum != nil {
		a.LeaseWait = quorum.LeaseWait
	}
	for _, r := range o.Cluster.Retired {
		if r.Keep && p.gone(r.Volume) {
			a.Destroyed = append(a.Destroyed, r.Volume)
		}
	}
	var weighed evidence.Verdict
	if o.Cluster.Phase != fleet.Opening && (d.Verdict == Recover || d.Verdict == Blocked) {
		weighed = evidence.Foresee(p.evidence())
	}
	for _, m := range o.Cluster.Members {
		s := o.Volumes[m.Volume]
		line := message.VolumeLine{
			Volume: m.Volume, Member: m.ID, Role: m.Role, Machine: s.Where.Machine,
			Sealed:  s.Agent != nil && s.Agent.SealedThrough >= o.Cluster.Generation,
			Problem: cmp.Or(d.Problems[m.Volume], weighed.Problems[m.Volume], absence(s), p.trouble(m)),
		}
		if t := s.testimony(); t != nil && t.Disk != nil && weighed.Problems != nil {
			line.Last, line.Commit = t.Disk.Log.Last, t.Disk.Commit.Index
			a.GuaranteedIndex, a.GuaranteedRevision = max(a.GuaranteedIndex, line.Commit), max(a.GuaranteedRevision, t.Disk.Revision)
			if weighed.Problems[m.Volume] == nil {
				line.Problem = nil
			}
		} else if s.booted() {
			line.Leads, line.Last, line.Commit = s.Member.Leader == m.ID && leader.ID == m.ID, s.Member.Floor.Commit, s.Member.Commit
			a.GuaranteedIndex, a.GuaranteedRevision = max(a.GuaranteedIndex, line.Commit), max(a.GuaranteedRevision, s.Member.Revision)
		}
		line.Disputed = p.disputedCopy(m)
		a.Volumes = append(a.Volumes, line)
	}
	for _, mirror := range o.Cluster.Mirrors {
		a.Mirrors = append(a.Mirrors, p.mirrorLine(mirror, weighed))
	}
	if a.Block != nil && o.Archived != nil && o.Cluster.Override == nil {
		a.Block, a.ArchivedRevision = new(*a.Block), o.Archived.Revision
		a.Block.LostRevisions = max(a.Block.LostRevisions, evidence.LostOfArchive(p.evidence(), o.Backup, *o.Archived, o.Cluster.Hold == nil))
	}
	if a.Block != nil || o.Cluster.Dispute != "" {
		a.Committed = p.committed()
	}
	if a.Block != nil {
		a.GuaranteedIndex, a.GuaranteedRevision = a.Block.Guaranteed.Index, a.Block.GuaranteedRevision
		a.Unread, a.Held = p.unread(), p.heldByCopies()
		a.LacksMachines = p.lacksMachines(a.Block.Source)
		a.Fence = p.foreseeFence(o.Cluster.Override != nil && o.Cluster.Override.ConfirmedStopped)
	}
	return a
}

// Awaited returns the missing volumes of a blocked cluster that may yet return, if they would be enough. One that
// has been read, and is wiped or damaged, is back already, unless its mirror may yet speak for it.
func Awaited(a message.Assessment) []fleet.VolumeID {
	awaited := slices.DeleteFunc(slices.Clone(a.Block.Missing), func(v fleet.VolumeID) bool {
		mirrored := slices.ContainsFunc(a.Mirrors, func(line message.MirrorLine) bool {
			return line.Of.Volume == v && line.State == fleet.InForce && line.Of.Generation() == a.Record.Opened && (line.Problem == nil || !definite(line.Problem.Reason))
		})
		return !mirrored && slices.ContainsFunc(a.Volumes, func(line message.VolumeLine) bool {
			return line.Volume == v && line.Problem != nil && definite(line.Problem.Reason)
		})
	})
	if a.Block.Need == 0 || a.Block.Need > len(awaited) {
		return nil
	}
	return awaited
}

func (p *planner) mirrorLine(mirror fleet.Mirror, weighed evidence.Verdict) message.MirrorLine {
	line := message.MirrorLine{Mirror: mirror, Problem: weighed.Mirrors[mirror.ID]}
	if t := p.mirrorTestimony(mirror); t != nil && t.Disk != nil {
		line.Sealed, line.Last, line.Commit = t.Sealed, t.Disk.Log.Last, t.Disk.Commit.Index
	}
	if !p.heard(mirror) {
		line.Problem = fleet.Refuse(fleet.OutOfReach, "its machine is silent")
	} else if trouble := p.status(mirror).Problem; trouble != "" && line.Problem == nil {
		line.Problem = fleet.Refuse(fleet.Unchecked, "%s", trouble)
	}
	return line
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
