package ledger

import (
	"maps"
	"slices"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
)

// floor is the least that a replica's disk must show: what it once told another.
type floor struct {
	Member fleet.MemberID `json:"member"`
	fleet.Floor
}

func (f floor) merge(other floor) floor {
	switch {
	case other.Member > f.Member:
		return other
	case other.Member == f.Member:
		f.Floor = f.Merge(other.Floor)
	}
	return f
}

// claim is what a disk showed before a start.
type claim struct {
	Member fleet.MemberID `json:"member"`
	Starts fleet.Starts   `json:"starts"`
	Log    fleet.Log      `json:"log"`
}

// refute returns how a witness's floor shows the claim to be old, or nil.
func (f floor) refute(witness fleet.OperatorID, c claim) *fleet.Refusal {
	switch {
	case f.Member > c.Member:
		return fleet.Refuse(fleet.RolledBack, "the disk is member %s, and %s knew the later member %s", c.Member, witness, f.Member)
	case f.Member < c.Member:
		return nil
	case f.Starts > c.Starts:
		return fleet.Refuse(fleet.RolledBack, "the disk counts %d starts, and %s saw %d", c.Starts, witness, f.Starts)
	case !c.Log.Holds(f.Commit):
		return fleet.Refuse(fleet.RolledBack, "the disk ends at %s, and %s saw it hold %s", c.Log.Last, witness, f.Commit)
	}
	return nil
}

// verdict says whether a replica may start. At most one field is set, and with none it waits.
type verdict struct {
	start bool
	// out is why the member must be replaced.
	out *fleet.Refusal
	// forked is why the whole ledger can't be trusted: a majority has run on an old disk.
	forked *fleet.Refusal
}

// isMinority reports whether so few voters could run beside a majority of the operators, as a copy from just after a takeover can.
// Their old disks then say nothing against the others'.
func isMinority(voters, operators int) bool { return voters < fleet.Majority(operators) }

// judge decides from the others' answers whether an intact disk is the newest that its replica had.
// With impatient set, a majority's word will do; before that it waits for everyone.
func judge(m manifest, disk fleet.Disk, answers map[fleet.OperatorID]answer, others int, impatient bool) verdict {
	now := claim{m.Member, m.Starts, disk.Log}
	var old, ranOld *fleet.Refusal
	witnesses, doubted := 1, false
	for _, name := range slices.Sorted(maps.Keys(answers)) {
		a := answers[name]
		if earlier, ok := m.Unchecked[name]; ok && a.Floor.Member == earlier.Member && a.Floor.refute(name, earlier) != nil {
			ranOld = a.Floor.refute(name, earlier)
		} else if why := a.Floor.refute(name, now); why != nil {
			old = why
		} else if a.Witness && a.Member.Generation() == m.Member.Generation() {
			witnesses++
		}
		doubted = doubted || a.Unchecked
	}

	voters := evidence.Memberships(disk, disk.Commit.Index)[0].Voters()
	size := len(voters)
	if !slices.Contains(voters, m.Member) {
		// It may have been promoted since, so it never vouches for itself alone.
		size = max(size+1, 2)
	}
	enough := witnesses >= fleet.Majority(size)
	heardAll := impatient || len(answers) == others
	switch {
	case old != nil:
		return verdict{out: old}
	case !heardAll:
		return verdict{}
	case ranOld != nil && enough && !isMinority(len(voters), others+1):
		return verdict{forked: ranOld}
	case ranOld != nil:
		return verdict{out: ranOld}
	}
	return verdict{start: enough && !doubted}
}
