package plan

import (
	"slices"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
)

// An old copy may go on past the history that its recovery chose. Its commit index does not tell whether
// those entries were acknowledged, since that is never synced by itself. Only the recovery's evidence can (rule 18).

// RulesOutTails reports whether the certificates show that a generation acknowledged nothing past the history that followed it.
// They don't if a decision needed the word of a volume at rest, which may have undone its last writes unseen (rule 7).
func RulesOutTails(uid fleet.ClusterUID, g fleet.Generation, certificates []fleet.Certificate) (shown bool) {
	atRest := func(w fleet.Witness) bool { return w.Testimony == nil || !w.Testimony.Running }
	for _, c := range certificates {
		if c.Case.UID != uid || c.Origin.After != g {
			continue
		}
		if shown = standsWithout(c.Case, atRest); !shown {
			break
		}
	}
	return shown
}

// standsWithout reports whether a case has a majority without some of its volumes.
func standsWithout(c fleet.Case, leftOut func(fleet.Witness) bool) bool {
	c.Witnesses = slices.DeleteFunc(slices.Clone(c.Witnesses), leftOut)
	without := evidence.Judge(c)
	return without.Origin != nil || without.NoBase
}

// endedBeforeRebuild reports whether a ledger that has since been lost, with its certificates, ended a generation.
func (p *planner) endedBeforeRebuild(g fleet.Generation) bool {
	return g != 0 && g < p.Cluster.Opened && slices.ContainsFunc(p.Cluster.Skipped, func(gap fleet.Gap) bool { return g < gap.After })
}
