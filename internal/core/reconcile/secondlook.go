package reconcile

import (
	"cmp"

	"requorum/internal/core/fleet"
)

// A look leaves questions out on the strength of reports, and of earlier looks. Those may be out of date, as when
// a partition has just ended. That must not close a generation whose members say that they have a leader (rule 1).

// needsSecondLook reports whether a decision closes a generation that a look with no short cut might find a quorum in.
// A minority's own alarm settles that, so a hot recovery still takes one look.
func (l *look) needsSecondLook(next *fleet.Cluster) bool {
	closes := next != nil && l.cluster.Phase == fleet.Open && next.Phase == fleet.Closing && !next.Deleting
	if !closes || !l.skimped && !l.hasty {
		return false
	}
	var voters, answered int
	var led, alarm bool
	for _, q := range l.inquiries {
		if q.member == nil || q.member.Role != fleet.Voter {
			continue
		}
		voters++
		if word := cmp.Or(q.Member, q.relayed); word != nil {
			answered++
			led, alarm = led || word.Leader != 0, alarm || word.Alarm
		}
	}
	return led && (!alarm || answered >= fleet.Majority(voters))
}
