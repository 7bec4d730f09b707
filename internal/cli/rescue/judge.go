package rescue

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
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
	// Alarms are those that the source had in force. Its successor has none.
	Alarms []Alarm `json:"alarms,omitempty"`
	// NotChecked are the checks that were not made.
	NotChecked []string `json:"notChecked"`
	// Sealed are the directories that etcd now refuses, and NotSealed says what else could still start.
	Sealed    []string `json:"sealed,omitempty"`
	NotSealed []string `json:"notSealed,omitempty"`

	// Name and PeerURL were the source's, if it knows them. Bytes is the size of its database.
	Name    string `json:"-"`
	PeerURL string `json:"-"`
	Bytes   int64  `json:"-"`
	// LogMissing is set if a directory has no log, which may only be somewhere else.
	LogMissing bool `json:"-"`
	// LossRefused is set if accepting loss would be refused.
	LossRefused bool `json:"-"`
	// Conflict is set if the directories can't all be right, and a person must choose.
	Conflict bool `json:"-"`

	cluster fleet.EtcdClusterID
}

// Alarm is one of etcd's.
type Alarm struct {
	// Kind is NOSPACE or CORRUPT.
	Kind   string `json:"kind"`
	Member string `json:"member,omitempty"`
}

const corrupt = "CORRUPT"

// AlarmsOf returns each of a copy's alarms once.
func AlarmsOf(c *etcddir.Copy) (alarms []Alarm) {
	for _, a := range c.Alarms {
		alarm := Alarm{Kind: a.Kind.String()}
		if a.Member != 0 {
			alarm.Member = a.Member.String()
		}
		if !slices.Contains(alarms, alarm) {
			alarms = append(alarms, alarm)
		}
	}
	return alarms
}

// Volume is one directory's part in a verdict.
type Volume struct {
	Path string `json:"path"`
	// Found is the directory that was read, if Path is a part of it or lies above it.
	Found string `json:"found,omitempty"`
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
	"that no directory is an older copy of itself, or has lost the end of its log: that needs a fleet's record of how far each log had reached",
	"that each is the member's current disk, and that no later recovery replaced this cluster: that needs a fleet's ledger",
	"that members which were not given are stopped: in a fleet they would lose their permission to serve",
}

// ours reports whether the directory belongs, or may belong, to the cluster being rescued.
func (r *Report) ours(f *finding) bool {
	return f.Cluster == r.cluster || f.Cluster == 0 && !f.is(fleet.Foreign)
}

// judge does no I/O.
func (e *Evidence) judge() {
	e.Report = Report{Verdict: Blocked, NotChecked: notChecked}
	cluster, clear := commonest(e.findings)
	e.cluster = cluster
	for _, f := range e.findings {
		switch e.LogMissing = e.LogMissing || f.NoLog; {
		case f.Cluster == 0 && cluster != 0 && f.HasDatabase():
			e.identify(f)
		case !e.ours(f) && clear:
			f.problem = fleet.Refuse(fleet.Foreign, "it belongs to cluster %x, not %x", uint64(f.Cluster), uint64(cluster))
		case !e.ours(f):
			f.problem = fleet.Refuse(fleet.Foreign, "it belongs to cluster %x, and as many belong to another", uint64(f.Cluster))
		}
	}
	var memberships []fleet.Membership
	e.Why = "the directories belong to different clusters"
	if clear {
		memberships = e.weigh()
	}
	for _, f := range e.findings {
		if f.inUse && e.Verdict != Safe { // no rescue would go on, so none is offered
			e.withdraw(fmt.Sprintf("%s is in use, and counts only once its etcd is stopped", f.path))
		}
		e.Volumes = append(e.Volumes, f.volume(memberships))
	}
	e.LossRefused = e.overlooked() != nil
}

// identify tells by its members whether a database with no log, and so no cluster ID, is the cluster's.
func (e *Evidence) identify(f *finding) {
	var known []fleet.MemberID
	for _, other := range e.findings {
		if other.Cluster == e.cluster {
			known = append(known, other.Members()...)
		}
	}
	switch own := f.Members(); {
	case len(own) == 0: // it has applied nothing
	case len(known) == 0 || slices.ContainsFunc(own, func(id fleet.MemberID) bool { return slices.Contains(known, id) }):
		f.Cluster = e.cluster
	default:
		f.problem = fleet.Refuse(fleet.Foreign, "it has no log, and its database has no member in common with cluster %x", uint64(e.cluster))
	}
}

// weigh gives the verdict and the source. It returns the memberships that may be the last committed.
func (e *Evidence) weigh() []fleet.Membership {
	var sound []evidence.Copy
	var marks []fleet.Floor
	var committed fleet.Position
	readable := e.readable()
	for _, f := range readable {
		f.crossExamine(readable)
		if twin := slices.IndexFunc(sound, func(c evidence.Copy) bool { return c.Member == f.Disk.Member }); f.problem == nil && twin >= 0 {
			f.problem = fleet.Refuse(fleet.Duplicate, "it is a second copy of the member in %s", sound[twin].Volume)
		} else if f.problem == nil {
			sound = append(sound, evidence.Copy{Volume: fleet.VolumeID(f.path), Member: f.Disk.Member, Disk: *f.Disk})
		}
		e.highest = max(e.highest, f.Disk.Revision)
		if !f.forgot {
			marks = append(marks, fleet.Floor{Commit: f.Disk.Commit, Revision: f.Disk.Revision})
		}
		if f.Disk.Commit.Index > committed.Index {
			committed = f.Disk.Commit
		}
	}
	weight := evidence.Weigh(sound, committed)
	e.Why = weight.Why
	if weight.Need == 0 {
		e.source = readable[slices.IndexFunc(readable, func(f *finding) bool { return f.path == string(weight.Source.Volume) })]
		e.Verdict, e.material = Safe, e.source.Copy
		e.Why = fmt.Sprintf("a majority of the voters are stopped and sound, and %s has the freshest log, to entry %d", e.source.path, e.source.Disk.Log.Last.Index)
	} else if e.source, e.material = lastResort(readable); e.source == nil {
		return weight.Memberships
	}
	disk := e.material.Disk
	at, revision := evidence.Guarantee(*disk, marks)
	last := disk.Log.Last.Index
	e.Source, e.GuaranteedIndex, e.GuaranteedRevision, e.LostEntries = e.source.path, at.Index, revision, uint64(committed.Index-min(committed.Index, last))
	if e.Verdict == Safe {
		e.GuaranteedIndex = last
	}
	e.Name, e.PeerURL = e.material.Self()
	e.Alarms, e.Bytes, e.members = AlarmsOf(e.material), disk.Bytes, slices.Concat(evidence.Memberships(*disk, committed.Index)...)
	return weight.Memberships
}

// readable returns the cluster's directories that have something to show, the freshest first.
func (e *Evidence) readable() []*finding {
	all := slices.DeleteFunc(slices.Clone(e.findings), func(f *finding) bool { return f.Disk == nil || f.Cluster != e.cluster })
	slices.SortStableFunc(all, func(a, b *finding) int {
		// Among equals, the database that has applied the most has been compared the furthest.
		return cmp.Or(b.Disk.Log.Last.Compare(a.Disk.Log.Last), cmp.Compare(b.Disk.Applied.Index, a.Disk.Applied.Index))
	})
	return all
}

// lastResort returns the freshest log that can be used, on its own database, another's or an empty
// one. A database that etcd has found wrong is used only if there is nothing else.
func lastResort(freshestFirst []*finding) (*finding, *etcddir.Copy) {
	for _, f := range freshestFirst {
		if f.Disk.Log.Last.Index == 0 {
			continue
		}
		if f.HasDatabase() && !f.accused {
			return f, f.Copy
		}
		for _, base := range freshestFirst {
			if base.HasDatabase() && !base.accused && !base.forgot {
				if joined := f.On(base.Copy); joined != nil {
					return f, joined
				}
			}
		}
		if replayed := f.On(nil); replayed != nil {
			return f, replayed
		}
	}
	if i := slices.IndexFunc(freshestFirst, func(f *finding) bool { return f.accused && f.HasDatabase() }); i >= 0 {
		return freshestFirst[i], freshestFirst[i].Copy
	}
	return nil, nil
}

// overlooked refuses to accept loss while a path may lead to the missing writes.
func (e *Evidence) overlooked() error {
	for _, f := range e.findings {
		switch {
		case f.is(fleet.Unchecked):
			return fleet.Refuse(fleet.Unchecked, "%s could not be read, and may hold the missing writes: %s. Fix that, or leave it out", f.path, f.problem.Detail)
		case f.is(fleet.Empty) && f.info == nil:
			return fleet.Refuse(fleet.NotFound, "%s: %s. If that is no slip, leave it out", f.path, f.problem.Detail)
		case f.place.OnlyLog() && f.info != nil && e.LogMissing:
			return fleet.Refuse(fleet.Invalid, "%s is a log, and another directory lacks one: give them together, as DIR --wal-dir DIR=WAL", f.path)
		}
	}
	return nil
}

// commonest returns the cluster that the most members belong to, and false if there is a tie.
func commonest(findings []*finding) (winner fleet.EtcdClusterID, clear bool) {
	members := map[fleet.EtcdClusterID]map[any]bool{}
	for _, f := range findings {
		if f.Cluster == 0 {
			continue
		}
		if members[f.Cluster] == nil {
			members[f.Cluster] = map[any]bool{}
		}
		var who any = f.path
		if f.Disk != nil {
			who = f.Disk.Member // copies of one member get one vote
		}
		members[f.Cluster][who] = true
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
	if typed, _ := filepath.Abs(f.path); f.place.Root() != typed {
		v.Found = f.place.Root()
	}
	if f.Disk != nil {
		v.Member, v.Last, v.Commit = f.Disk.Member.String(), f.Disk.Log.Last, f.Disk.Commit
	}
	if f.problem != nil {
		v.Code, v.Reason = f.problem.Reason, f.problem.Error()
		return v
	}
	v.Reason = "not a member: it was removed, or never added"
	for _, m := range memberships {
		if peer, ok := m.Find(f.Disk.Member); ok && !peer.Learner {
			v.Counts, v.Reason = true, "an intact voter"
			break
		} else if ok {
			v.Reason = "a learner: it has no vote, but it can be the source"
		}
	}
	return v
}
