package plan

import (
	"slices"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
)

// A cluster whose sealed logs prove its history may have no database left. The backup store's snapshot and
// archive are then its base, and nothing is lost (rule 15). That reads the store and makes every volume anew,
// so it comes last, when no volume can be had, or those that can have failed as the source.

// orFromArchive judges a case again with the store as a base, if it proves no origin without, or only one that has failed.
func (p *planner) orFromArchive(c fleet.Case, v evidence.Verdict, judge func(fleet.Case) evidence.Verdict) (fleet.Case, evidence.Verdict) {
	if p.abandonedUnseen() || p.awaitsCopies() {
		return c, v
	}
	abandoned := c.Earlier != nil && len(c.Mirrors) > 0 // one mirror may have all that it began with
	wanted := v.NoBase || abandoned
	if v.Origin != nil { // the two take turns, since the trouble of either may pass
		wanted = p.failedIn(*v.Origin) != 0 && (c.Earlier == nil || !c.Earlier.FromArchive())
	}
	if !wanted || !p.archiveIsNext(v) {
		return c, v
	}
	with := c
	p.out.WantsArchive, with.Archive = true, p.Archive
	if p.Archive != nil {
		if again := judge(with); again.Origin != nil {
			return with, again
		}
	}
	return c, v
}

// archiveIsNext reports whether nothing comes before the store. A volume on its way does, unless an override may not wait
// for it. An override itself comes after (rule 10), unless it is a person's way out of a recovery from the store that fails.
func (p *planner) archiveIsNext(v evidence.Verdict) bool {
	if o := p.Cluster.Override; o != nil {
		return o.GivesWay() && (!p.triedArchive() || !p.anyFailed())
	}
	return len(p.coming(v)) == 0
}

// triedArchive reports whether a generation has begun from the store since the cluster last opened.
func (p *planner) triedArchive() bool { return p.Cluster.Baseless > p.Cluster.Opened }

// abandonedUnseen reports whether only the record says that the closed generation never opened, and a volume
// that could say otherwise may yet be read. An old ledger would lose that generation's writes (rule 16).
func (p *planner) abandonedUnseen() bool {
	volumes := slices.Concat(p.Cluster.Members, p.olderVolumes())
	return p.Cluster.Unopened() &&
		!slices.ContainsFunc(volumes, func(m fleet.Member) bool { return p.Volumes[m.Volume].Agent != nil }) &&
		slices.ContainsFunc(volumes, func(m fleet.Member) bool { return p.Volumes[m.Volume].Where.Version != 0 && !p.gone(m.Volume) })
}
