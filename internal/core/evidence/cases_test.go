package evidence

import (
	"fmt"

	"requorum/internal/core/fleet"
)

// The cases are of generation 1 of a cluster whose member n is on volume c.n.
const uid fleet.ClusterUID = "uid"

func id(n int) fleet.MemberID { return fleet.NewMemberID(1, uint32(n)) }

func volume(n int) fleet.VolumeID { return fleet.NewVolumeID("c", uint32(n)) }

func at(term, index int) fleet.Position {
	return fleet.Position{Term: fleet.Generation(1).FirstTerm() + fleet.Term(term), Index: fleet.Index(index)}
}

// inGeneration2 is a position in the generation after.
func inGeneration2(index int) fleet.Position {
	return fleet.Position{Term: fleet.Generation(2).FirstTerm(), Index: fleet.Index(index)}
}

func urls(n int) []string { return []string{fmt.Sprint("https://m", n)} }

// members lists voters, and learners as negative numbers.
func members(numbers ...int) (m fleet.Membership) {
	for _, n := range numbers {
		m = append(m, fleet.Peer{ID: id(max(n, -n)), Learner: n < 0, URLs: urls(max(n, -n))})
	}
	return m.Sorted()
}

func change(kind fleet.ChangeKind, n, index int) fleet.LoggedChange {
	c := fleet.LoggedChange{Change: fleet.Change{Kind: kind, Member: id(n)}, Index: fleet.Index(index)}
	if kind == fleet.AddLearner || kind == fleet.AddVoter {
		c.URLs = urls(n)
	}
	return c
}

type edit func(*fleet.Testimony)

// witness is a sealed voter of three, whose log ends at entry 10, all of it committed and applied.
func witness(n int, edits ...edit) fleet.Witness {
	t := fleet.Testimony{
		Volume: volume(n), Identity: fleet.Identity{UID: uid, Volume: volume(n), Member: id(n)}, Starts: 1, SealedThrough: 1,
		Disk: &fleet.Disk{
			EtcdCluster: uid.EtcdClusterID(1), Member: id(n), Log: fleet.Log{Base: at(1, 5), Runs: []fleet.Position{at(1, 6)}, Last: at(1, 10)},
			Written: at(1, 10), Commit: at(1, 10), Applied: at(1, 10), Revision: 100, Membership: members(1, 2, 3),
		},
	}
	for _, e := range edits {
		e(&t)
	}
	return fleet.Witness{Volume: volume(n), Member: id(n), Testimony: &t}
}

func absent(n int) fleet.Witness { return fleet.Witness{Volume: volume(n), Member: id(n)} }

// tail appends entries of one term.
func tail(last fleet.Position) edit {
	return func(t *fleet.Testimony) {
		d := t.Disk
		if last.Term != d.Log.Last.Term {
			d.Log.Runs = append(d.Log.Runs, fleet.Position{Term: last.Term, Index: d.Log.Last.Index + 1})
		}
		d.Log.Last, d.Written = last, last
	}
}

func commit(p fleet.Position) edit { return func(t *fleet.Testimony) { t.Disk.Commit = p } }

func knows(m fleet.Membership, changes ...fleet.LoggedChange) edit {
	return func(t *fleet.Testimony) { t.Disk.Membership, t.Disk.Changes = m, changes }
}

func faulty(reason fleet.Reason) edit {
	return func(t *fleet.Testimony) { t.Fault, t.Disk = fleet.Refuse(reason, "for the test"), nil }
}

func unsealed(t *fleet.Testimony) { t.SealedThrough = 0 }

// rewritten makes the volume a member of generation 2, and seals that too.
func rewritten(t *fleet.Testimony) {
	t.Identity.Member = fleet.NewMemberID(2, 10+uint32(t.Identity.Member))
	t.SealedThrough, t.Disk.Member, t.Disk.EtcdCluster = 2, t.Identity.Member, uid.EtcdClusterID(2)
}

func caseOf(witnesses ...fleet.Witness) fleet.Case {
	return fleet.Case{UID: uid, Opened: 1, Closing: 1, Witnesses: witnesses, Floors: fleet.Floors{}}
}

func withFloor(c fleet.Case, n int, floor fleet.Floor) fleet.Case {
	c.Floors[fleet.FloorKey(id(n))] = floor
	return c
}

// abandoned is a case whose generation 2 began from the origin, and never opened.
func abandoned(origin fleet.Origin, witnesses ...fleet.Witness) fleet.Case {
	c := caseOf(witnesses...)
	c.Closing, c.Earlier = 2, &origin
	return c
}
