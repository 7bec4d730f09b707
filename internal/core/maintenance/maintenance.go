// Package maintenance decides whether a place may be turned off for a while, and when it is ready for that.
package maintenance

import (
	"slices"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
)

// Standing is what the reports say of a place.
type Standing struct {
	// Unsafe is why some cluster can't do without it.
	Unsafe *fleet.Refusal `json:"unsafe,omitzero"`
	// Busy are the clusters that are led from it, or wait for a mirror there. Absent have a voter there that does not serve.
	Busy   []fleet.ClusterName `json:"busy,omitzero"`
	Absent []fleet.ClusterName `json:"absent,omitzero"`
	// Lagging is set while a cluster that has a member there reports a lag. A leader does for a moment after that member's return.
	Lagging bool `json:"lagging,omitzero"`
}

// Survey goes through the clusters.
func Survey(m *fleet.Maintenance, clusters []fleet.Cluster, sight detect.Sight) (s Standing) {
	for _, c := range clusters {
		if !c.Deleting {
			s.add(m, c, sight)
		}
	}
	return s
}

func (s *Standing) add(m *fleet.Maintenance, c fleet.Cluster, sight detect.Sight) {
	var voters, outside int
	var concerned, busy, absent, lagging bool
	for _, member := range c.Members {
		inside := m.Has(member.Machine)
		concerned = concerned || inside
		if member.Role != fleet.Voter {
			continue
		}
		seen := sight(member.Machine, member.Volume)
		serves := serves(m, c, member, sight)
		voters, lagging = voters+1, lagging || seen.Lagging
		if inside {
			busy, absent = busy || !seen.SeemsDead() && (seen.Leads || !seen.Known), absent || !serves
		} else if serves && seen.Health != detect.Sick {
			outside++
		}
	}
	for _, mirror := range c.Mirrors {
		if m.Has(mirror.Keeper) && mirror.Awaited() {
			concerned, busy = true, busy || mirror.Of.Generation() == c.Generation
		}
	}
	if busy {
		s.Busy = append(s.Busy, c.Spec.Name)
	}
	s.Lagging = s.Lagging || concerned && lagging
	if absent {
		s.Absent = append(s.Absent, c.Spec.Name)
	}
	switch {
	case !concerned || s.Unsafe != nil:
	case c.Phase != fleet.Open || c.Blocked != nil:
		s.Unsafe = fleet.Refuse(fleet.Busy, "%s is being created or recovered, and may need what it has in %s", c.Spec.Name, m.Place)
	case outside < fleet.Majority(voters):
		s.Unsafe = fleet.Refuse(fleet.Busy, "%s would lose its quorum: of its %d voters, %d would be left serving outside %s", c.Spec.Name, voters, outside, m.Place)
	}
}

// MayFollow refuses a second place while one is in maintenance. The same place may be given more time, or less.
func MayFollow(now time.Time, current *fleet.Maintenance, place string) *fleet.Refusal {
	if !current.Active(now) || current.Place == place {
		return nil
	}
	return fleet.Refuse(fleet.Busy, "%s has %s in maintenance for %s more, and only one place can be", current.By, current.Place, current.Until.Sub(now).Round(time.Second))
}

// Explains reports whether a cluster has all of its voters, and lacks nothing but those in the place.
func Explains(m *fleet.Maintenance, c fleet.Cluster, sight detect.Sight) bool {
	var inside, outside int
	for _, member := range c.Members {
		switch seen := sight(member.Machine, member.Volume); {
		case member.Role != fleet.Voter:
		case m.Has(member.Machine):
			inside++
		case serves(m, c, member, sight) && seen.Health != detect.Sick:
			outside++
		default:
			return false
		}
	}
	return inside > 0 && inside+outside >= c.Spec.Members && c.Hold == nil
}

// serves excuses a leader's lag while a voter in the place is off, since a leader also reports its followers'.
func serves(m *fleet.Maintenance, c fleet.Cluster, member fleet.Member, sight detect.Sight) bool {
	runs := func(member fleet.Member) bool {
		seen := sight(member.Machine, member.Volume)
		return seen.Known && seen.Serving && seen.Member == member.ID
	}
	off := func(member fleet.Member) bool { return m.Has(member.Machine) && !runs(member) }
	seen := sight(member.Machine, member.Volume)
	return runs(member) && (!seen.Lagging || seen.Leads && slices.ContainsFunc(c.Members, off))
}
