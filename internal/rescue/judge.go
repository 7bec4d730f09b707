package rescue

import (
	"fmt"
	"slices"

	"requorum/internal/evidence"
	"requorum/internal/fleet"
)

// Verdict says whether a recovery would keep every acknowledged write.
type Verdict string

// The verdicts.
const (
	Safe    Verdict = "safe"
	Blocked Verdict = "blocked"
)

// Report is what a set of directories proves.
type Report struct {
	Verdict Verdict `json:"verdict"`
	Why     string  `json:"why"`
	// Source is the directory to rebuild from; if blocked, the one that accepting loss would use.
	Source string `json:"source"`
	// Every write up to GuaranteedIndex, and GuaranteedRevision, survives a rescue. Entries that
	// the source has yet to apply take the revision higher.
	GuaranteedIndex    fleet.Index    `json:"guaranteedIndex"`
	GuaranteedRevision fleet.Revision `json:"guaranteedRevision"`
	// LostEntries were committed, and are not in the source. It is a lower bound.
	LostEntries uint64   `json:"lostEntries"`
	Volumes     []Volume `json:"volumes"`
	// NotChecked are the checks that were not made.
	NotChecked []string `json:"notChecked"`

	cluster fleet.EtcdClusterID
}

// Volume is one directory's part in a verdict.
type Volume struct {
	Path string `json:"path"`
	// Counts is set if it counts toward the majority, and Reason says why or why not.
	Counts bool   `json:"counts"`
	Reason string `json:"reason"`
	// Code is the stable name of its fault, if it has one.
	Code   fleet.Reason   `json:"code,omitempty"`
	Member string         `json:"member,omitempty"`
	Last   fleet.Position `json:"last,omitzero"`
	Commit fleet.Position `json:"commit,omitzero"`
}

var notChecked = []string{
	"that no directory is an older copy of itself, or has lost the end of its log: that needs a fleet's floors and start counters",
	"that each is the member's current disk, and that no later recovery replaced this cluster: that needs a fleet's ledger",
	"that members which were not given are stopped: a fleet fences them with a lease",
	"the pages of each database that hold older keys: only a fleet compares its members' hashes",
}

// ours reports whether the directory belongs, or may belong, to the cluster being rescued.
func (r *Report) ours(f *finding) bool { return f.cluster == 0 || f.cluster == r.cluster }

// judge does no I/O.
func (e *Evidence) judge() {
	e.Report = Report{Verdict: Blocked, NotChecked: notChecked}
	cluster, clear := commonest(e.findings)
	e.cluster = cluster
	var sound, usable []evidence.Copy
	var marks []fleet.Floor
	var committed fleet.Position
	for _, f := range e.freshestFirst() {
		twin := slices.IndexFunc(sound, func(c evidence.Copy) bool { return f.disk != nil && c.Member == f.disk.Member })
		switch {
		case !e.ours(f) && clear:
			f.problem = fleet.Refuse(fleet.Foreign, "it belongs to cluster %x, not %x", uint64(f.cluster), uint64(cluster))
		case !e.ours(f):
			f.problem = fleet.Refuse(fleet.Foreign, "it belongs to cluster %x, and as many belong to another", uint64(f.cluster))
		case f.problem == nil && twin >= 0:
			f.problem = fleet.Refuse(fleet.Duplicate, "it is a second copy of the member in %s", sound[twin].Volume)
		}
		// With no log there is no cluster ID, so such a database is trusted only if nothing has one.
		if f.disk == nil || f.cluster != cluster || !clear {
			continue
		}
		found := evidence.Copy{Volume: fleet.VolumeID(f.path), Member: f.disk.Member, Disk: *f.disk}
		if f.problem == nil {
			sound = append(sound, found)
		}
		if f.disk.Log.Last.Index != 0 {
			usable = append(usable, found)
		}
		marks, e.highest = append(marks, fleet.Floor{Commit: f.disk.Commit, Revision: f.disk.Revision}), max(e.highest, f.disk.Revision)
		if f.disk.Commit.Index > committed.Index {
			committed = f.disk.Commit
		}
	}
	weight := evidence.Weigh(sound, committed)
	source := weight.Source
	if e.Why = weight.Why; weight.Need == 0 {
		e.Verdict = Safe
		e.Why = fmt.Sprintf("a majority of the voters are stopped and sound, and %s has the freshest log, to entry %d", source.Volume, source.Disk.Log.Last.Index)
	} else if source = evidence.Weigh(usable, committed).Source; !clear {
		e.Why = "the directories belong to different clusters"
	}
	if source != nil {
		e.Source, e.source = string(source.Volume), e.findings[slices.IndexFunc(e.findings, func(f *finding) bool { return f.path == string(source.Volume) })]
		last := source.Disk.Log.Last.Index
		at, revision := evidence.Guarantee(source.Disk, marks)
		e.GuaranteedIndex, e.GuaranteedRevision, e.LostEntries = at.Index, revision, uint64(committed.Index-min(committed.Index, last))
		if e.Verdict == Safe {
			e.GuaranteedIndex = last
		}
	}
	for _, f := range e.findings {
		if f.inUse && e.Verdict != Safe { // no rescue would go on, so none is offered
			e.Why, e.source, e.Source = fmt.Sprintf("%s is in use, and counts only once its etcd is stopped", f.path), nil, ""
		}
		e.Volumes = append(e.Volumes, f.volume(weight.Memberships))
	}
}

func (e *Evidence) freshestFirst() []*finding {
	last := func(f *finding) fleet.Position {
		if f.disk == nil {
			return fleet.Position{}
		}
		return f.disk.Log.Last
	}
	return slices.SortedStableFunc(slices.Values(e.findings), func(a, b *finding) int { return last(b).Compare(last(a)) })
}

// commonest returns the cluster that the most members belong to, and false if there is a tie.
func commonest(findings []*finding) (winner fleet.EtcdClusterID, clear bool) {
	members := map[fleet.EtcdClusterID]map[any]bool{}
	for _, f := range findings {
		if f.cluster == 0 {
			continue
		}
		if members[f.cluster] == nil {
			members[f.cluster] = map[any]bool{}
		}
		var who any = f.path
		if f.disk != nil {
			who = f.disk.Member // copies of one member get one vote
		}
		members[f.cluster][who] = true
	}
	most, clear := 0, true
	for cluster, set := range members {
		if len(set) > most {
			winner, most, clear = cluster, len(set), true
		} else if len(set) == most {
			winner, clear = 0, false
		}
	}
	return winner, clear
}

func (f *finding) volume(memberships []fleet.Membership) Volume {
	v := Volume{Path: f.path}
	if f.disk != nil {
		v.Member, v.Last, v.Commit = f.disk.Member.String(), f.disk.Log.Last, f.disk.Commit
	}
	if f.problem != nil {
		v.Code, v.Reason = f.problem.Reason, f.problem.Error()
		return v
	}
	v.Reason = "not a member: it was removed, or never added"
	for _, m := range memberships {
		if peer, ok := m.Find(f.disk.Member); ok && !peer.Learner {
			v.Counts, v.Reason = true, "an intact voter"
			break
		} else if ok {
			v.Reason = "a learner: it has no vote, but it can be the source"
		}
	}
	return v
}
