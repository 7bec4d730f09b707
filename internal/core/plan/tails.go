package plan

import (
	"cmp"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/recovery"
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
		if shown = recovery.StandsWithout(c.Case, atRest); !shown {
			break
		}
	}
	return shown
}

// EndingOf returns what the certificates say of a generation's end. Of several that went on without it, all but the last were abandoned.
func EndingOf(uid fleet.ClusterUID, g fleet.Generation, certificates []fleet.Certificate) (end fleet.Ending) {
	for _, c := range certificates {
		switch {
		case c.Case.UID != uid:
		case c.Case.Opened < g && g < c.Generation:
			end = fleet.Ending{By: c.Generation, Kept: c.Origin.Log, Abandoned: true}
		case c.Origin.After == g && c.Origin.Kind() == fleet.SameHistory:
			end = fleet.Ending{By: c.Generation, Kept: c.Origin.Log, Certain: RulesOutTails(uid, g, certificates)}
		case c.Origin.After == g:
			end = fleet.Ending{}
		}
	}
	return end
}

// endingOnRecord is the little that the record knows of the end of a mirror's generation.
func (p *planner) endingOnRecord(mirror fleet.Mirror) fleet.Ending {
	switch c, bypass := p.Cluster, mirror.Bypassed; {
	case bypass != nil:
		return fleet.Ending{By: cmp.Or(bypass.By, c.OpenedAfter(mirror.Of.Generation())), Kept: bypass.Kept}
	case recovery.Follows(&p.Cluster, mirror):
		return fleet.Ending{By: c.Generation, Kept: c.Origin.Log}
	}
	return fleet.Ending{}
}

// needsEnding reports whether only the certificates can show that an old mirror has no acknowledged write of its own.
func (p *planner) needsEnding(mirror fleet.Mirror, t fleet.MirrorTestimony) bool {
	if end := p.endingOnRecord(mirror); end.By != 0 {
		return t.Disk.Log.Last.Compare(end.Kept.Last) > 0
	}
	return t.Served || mirror.State == fleet.Idle
}

// doubtedTail returns the recovery that may have gone on without some of such a mirror's writes, or nil. A client's write in
// a generation that was abandoned shows that the ledger had gone back, so that loss is known, and is an incident.
func (p *planner) doubtedTail(mirror fleet.Mirror, t fleet.MirrorTestimony) *fleet.Bypass {
	if t.Ending == nil {
		return nil
	}
	end := *t.Ending
	if end.By == 0 {
		end = p.endingOnRecord(mirror)
	}
	switch {
	case end.Abandoned && t.Served:
		return &fleet.Bypass{By: end.By, Kept: end.Kept, Unsalvaged: true}
	case end.By == 0, end.Abandoned, end.Certain, t.Disk.Log.Last.Compare(end.Kept.Last) <= 0:
		return nil
	}
	return &fleet.Bypass{By: end.By, Kept: end.Kept}
}

// endedBeforeRebuild reports whether a ledger that has since been lost, with its certificates, ended a generation.
func (p *planner) endedBeforeRebuild(g fleet.Generation) bool {
	return g != 0 && g < p.Cluster.Opened && slices.ContainsFunc(p.Cluster.Skipped, func(gap fleet.Gap) bool { return g < gap.After })
}
