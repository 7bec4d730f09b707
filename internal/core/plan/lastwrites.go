package plan

import (
	"requorum/internal/core/admission"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
)

// storeLastWrites has the writes that followed a deleted cluster's last backup stored, from the freshest
// of a sealed majority's volumes. A mirror has no database to make a snapshot of.
func (p *planner) storeLastWrites() {
	const otherwise = "To go on without them, run `requorum delete %s --destroy-data --no-backup`."
	volumes := p.facts(false).Case()
	volumes.Mirrors = nil
	verdict := evidence.Judge(volumes)
	for _, w := range volumes.Witnesses {
		if verdict.Origin != nil && verdict.Problems[w.Volume] == nil && w.Testimony.Disk.Log.Last == verdict.Origin.Log.Last {
			p.do(w.Volume, admission.Repair, Step{StoreLastWrites: &w.Testimony.Identity})
			p.conclude("The cluster is destroyed once the backup store has its last writes. "+otherwise, p.Cluster.Spec.Name)
			return
		}
	}
	block := fleet.Block{Cause: fleet.OutOfReach, Need: verdict.Need, Why: "it is being deleted, and too few volumes can be read to store its last writes"}
	for _, m := range p.members(func(m fleet.Member) bool { return m.Role == fleet.Voter && !p.Volumes[m.Volume].atHand() }) {
		block.Missing = append(block.Missing, m.Volume)
		p.bring(m, admission.Repair)
	}
	p.out.Verdict, p.out.Block = Blocked, &block
	p.conclude("The deletion waits for a majority of the volumes, to store the cluster's last writes. "+otherwise, p.Cluster.Spec.Name)
}

// destroyedBeforeRebuild reports whether a rebuild brought the cluster back with no volume left to store anything from.
func (p *planner) destroyedBeforeRebuild() bool {
	return p.Cluster.Hold != nil && len(p.members(func(m fleet.Member) bool { return !p.gone(m.Volume) })) == 0
}
