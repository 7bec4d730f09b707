package rescue

import (
	"fmt"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
)

const (
	// comparedEntries is how many of their newest common entries two logs must agree on.
	comparedEntries = 64
	// foundingTerm is that of the entries that a new member writes for itself. No leader has it.
	foundingTerm = 1
)

// crossExamine sets aside a member that the others show to be less than it seems. It does no I/O.
func (f *finding) crossExamine(others []*finding) {
	for _, other := range others {
		var why string
		switch {
		// It may never have been reached, but a member that served and was wiped looks the same.
		case f.Disk.Log.Last.Term <= foundingTerm && other.Disk.Log.Last.Term > foundingTerm && !f.NoLog:
			f.forgot, why = true, fmt.Sprintf("its log has no entry from any leader, unlike that of %s: it was wiped or restored, and started again", other.path)
		// A candidate stores its term before it asks for votes.
		case other.Vote == f.Disk.Member && other.Term > f.Term && other.Disk.Member != f.Disk.Member && f.problem == nil:
			f.forgot, why = true, fmt.Sprintf("%s voted for it in term %d, and it knows only of term %d: it was wiped, or is an old copy", other.path, other.Term, f.Term)
		case slices.ContainsFunc(other.Alarms, func(a etcddir.Alarm) bool { return a.Corrupt() && a.Member == f.Disk.Member && a.Member != 0 }) &&
			other.Disk.Log.Last.Compare(f.Disk.Log.Last) >= 0:
			f.accused, why = true, "etcd raised a CORRUPT alarm, since its data differed from the others'"
		default:
			continue
		}
		if f.problem == nil {
			f.problem = fleet.Refuse(fleet.Damaged, "%s", why)
		}
	}
}

// checkSource looks for what positions can't show.
func (e *Evidence) checkSource() error {
	if e.source == nil {
		return nil
	}
	conflict, err := e.otherHistory()
	if err != nil {
		return err
	}
	differences, confirmed := e.compareDatabases()
	if conflict == "" && len(differences) > 0 {
		conflict = differences[0] + ". One of them is wrong, so leave it out"
		if len(differences) > 1 {
			conflict += fmt.Sprintf(" (%s)", differences[1])
		}
	}
	if conflict != "" { // which of them matters is for a person to say
		e.withdraw(conflict)
		e.Conflict = true
		return nil
	}
	if !confirmed {
		e.NotChecked = append(slices.Clone(e.NotChecked), "that no byte inside a value has changed: no second database could be compared with the source's")
		// An alarm that names a member has been held against it already.
		if e.Verdict == Safe && slices.Contains(e.Alarms, Alarm{Kind: corrupt}) {
			e.Verdict, e.Why = Blocked, "etcd raised a CORRUPT alarm that names no member, and no second database shows the source's to be right"
		}
	}
	keys, err := e.v2Keys()
	if len(keys) > 0 {
		lost := fmt.Sprintf("the cluster may have keys in etcd's v2 store, such as %q, and a rescue keeps only v3 keys", keys[0])
		if e.Verdict != Safe {
			lost = e.Why + "; also, " + lost
		}
		e.Verdict, e.Why = Blocked, lost
	}
	return err
}

// v2Keys asks every directory if the source's own log does not tell the whole history.
func (e *Evidence) v2Keys() ([]string, error) {
	keys, err := e.material.V2Keys(time.Now())
	for _, f := range e.readable() {
		if len(keys) == 0 && err == nil && e.material.AheadOfLog() && f != e.source && !f.inUse {
			keys, err = f.V2Keys(time.Now())
		}
	}
	return keys, err
}

// withdraw blocks the verdict, and offers no way on by accepting loss.
func (e *Evidence) withdraw(why string) {
	e.Verdict, e.Why = Blocked, why
	e.source, e.material, e.Source, e.GuaranteedIndex, e.GuaranteedRevision, e.LostEntries = nil, nil, "", 0, 0, 0
}

// pairs yields each two of the cluster's readable directories once.
func (e *Evidence) pairs(yield func(a, b *finding) bool) {
	all := slices.DeleteFunc(e.readable(), func(f *finding) bool { return f.inUse })
	for i, a := range all {
		for _, b := range all[i+1:] {
			if !yield(a, b) {
				return
			}
		}
	}
}

// otherHistory names two directories whose logs conflict. With no generations, stock etcd can run
// two histories under one cluster ID: after --force-new-cluster, or when wiped members start again.
func (e *Evidence) otherHistory() (string, error) {
	for a, b := range e.pairs {
		if b == e.source {
			a, b = b, a
		}
		same := !contradicts(a.Disk, b.Disk) && !contradicts(b.Disk, a.Disk)
		if a == e.source {
			// One that was restored from a snapshot has a new log, and may still have the later data.
			same = same && !overtakes(b.Disk, a.Disk) && (!b.forgot || e.Verdict == Safe || b.Disk.Revision <= e.GuaranteedRevision || b.Disk.Log.Last.Term > foundingTerm)
		}
		if same {
			var err error
			if same, err = sameEntries(a, b); err != nil {
				return "", err
			}
		}
		if !same {
			return fmt.Sprintf("%s and %s hold different histories under one cluster ID, so give only the directories of one", a.path, b.path), nil
		}
	}
	return "", nil
}

// contradicts reports whether b committed another entry than a did at some index.
func contradicts(a, b *fleet.Disk) bool {
	return b.Commit.Index <= a.Commit.Index && b.Commit.Term > foundingTerm && !a.Log.Holds(b.Commit)
}

// overtakes reports whether other committed an entry in the place of one of the source's that is no
// older. A source that only an accepted loss can use may end in an older tail, overwritten elsewhere.
func overtakes(other, source *fleet.Disk) bool {
	commit := other.Commit
	return commit.Term > foundingTerm && commit.Index <= source.Log.Last.Index && !source.Log.Holds(commit) && commit.Term <= source.Log.Last.Term
}

// sameEntries compares the newest entries that two logs have at the same positions.
func sameEntries(a, b *finding) (bool, error) {
	x, y := a.Disk.Log, b.Disk.Log
	base, through := max(x.Base.Index, y.Base.Index), min(x.Last.Index, y.Last.Index)
	for ; through > base; through-- {
		if at, _ := y.At(through); x.Holds(at) {
			break
		}
	}
	if through <= base {
		return true, nil
	}
	above := through - min(through-base, comparedEntries)
	first, err := a.Checksum(above, through)
	if err != nil {
		return false, err
	}
	second, err := b.Checksum(above, through)
	return first == second, err
}

// compareDatabases returns the first two that differ and then, if there are any, two that agree.
// confirmed says that another member's database agrees with the one that a rescue would use.
func (e *Evidence) compareDatabases() (differences []string, confirmed bool) {
	var agreement []string
	for a, b := range e.pairs {
		if a.forgot || b.forgot || a.accused || b.accused {
			continue
		}
		switch difference, compared := a.Compare(b.Copy); {
		case difference != "" && differences == nil:
			differences = []string{fmt.Sprintf("the databases of %s and %s differ: %s", a.path, b.path, difference)}
		case difference == "" && compared && a.Disk.Member != b.Disk.Member && a.Disk.Member != 0 && b.Disk.Member != 0:
			agreement = []string{fmt.Sprintf("%s and %s agree", a.path, b.path)}
			confirmed = confirmed || a == e.source || b == e.source
		}
	}
	if differences == nil {
		return nil, confirmed
	}
	return append(differences, agreement...), false
}
