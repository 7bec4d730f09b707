package reconcile

import (
	"cmp"
	"slices"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
)

// A look leaves questions out on the strength of reports, and of earlier looks. Those may be out of date, as when
// a partition has just ended, and they may permit nothing (rule 1).

// needsSecondLook reports whether a look with no short cut might speak against a decision that can't be taken back.
func (l *look) needsSecondLook(next *fleet.Cluster) bool {
	c := l.cluster
	if next == nil || next.Deleting {
		return false
	}
	if _, overridden := c.GivenUp(); overridden {
		// In a storm, a member that it gives up may not have been asked for a minute (rule 10).
		return l.skimped && (next.Generation != c.Generation || next.Opened != c.Opened)
	}
	return (l.skimped || l.hasty) && c.Phase == fleet.Open && next.Phase == fleet.Closing && (l.hintsAtQuorum() || l.ledSinceAlarm())
}

// hintsAtQuorum reports whether the voters that answered say that they have a leader. A minority's own alarm
// outweighs that, so a hot recovery still takes one look. In a cluster that was blocked, the alarm may be minutes old.
func (l *look) hintsAtQuorum() bool {
	var voters, answered int
	var led, alarm bool
	for _, q := range l.inquiries {
		if q.member == nil || q.member.Role != fleet.Voter {
			continue
		}
		voters++
		if word := cmp.Or(q.Member, q.relayed); word != nil {
			answered++
			// An early look has the survivor's answer from before its alarm, which then comes in a report.
			own := word.Alarm || l.seen.Volumes[q.volume].Alarm && !q.wasAlarmed
			if word.Leader == q.member.ID && !own { // a leader that has lost its majority is the first to say so
				return true
			}
			led, alarm = led || word.Leader != 0, alarm || own
		}
	}
	return led && (!alarm || answered >= fleet.Majority(voters) || l.cluster.Blocked != nil)
}

// ledSinceAlarm reports whether a voter whose machine is missed still led well after each alarm began. Those alarms are
// of another trouble, and bear nothing out: the majority may have lost only its agents.
func (l *look) ledSinceAlarm() bool {
	alarms := slices.DeleteFunc(slices.Clone(l.inquiries), func(q *inquiry) bool { return !l.seen.Volumes[q.volume].Alarm })
	return len(alarms) > 0 && slices.ContainsFunc(l.cluster.Members, func(m fleet.Member) bool {
		last := l.r.view.Sighting(m.Machine, m.Volume)
		return last.Leads && last.State >= detect.Suspect && !slices.ContainsFunc(alarms, func(q *inquiry) bool {
			word := cmp.Or(q.Member, q.relayed)
			return word == nil || word.Quiet < last.Age+detect.Timeout/2
		})
	})
}
