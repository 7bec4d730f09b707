package evidence

import (
	"slices"

	"requorum/internal/core/fleet"
)

// Memberships returns each membership that may be the last committed one (rule 3): the one in force
// at commit, and every one that a later entry of the disk's log would produce.
func Memberships(d fleet.Disk, commit fleet.Index) []fleet.Membership {
	current, removed := d.Membership.Sorted(), slices.Clone(d.Removed)
	all := []fleet.Membership{current}
	for _, change := range d.Changes {
		next, ok := Apply(current, change.Change)
		if !ok || slices.Contains(removed, change.Member) {
			continue
		}
		if change.Kind == fleet.Remove {
			removed = append(removed, change.Member)
		}
		if change.Index <= commit {
			all = nil
		}
		current, all = next, append(all, next)
	}
	return all
}

// Apply returns the membership after a change, or false if etcd would reject the change.
func Apply(m fleet.Membership, c fleet.Change) (fleet.Membership, bool) {
	peer, exists := m.Find(c.Member)
	others := slices.DeleteFunc(slices.Clone(m), func(p fleet.Peer) bool { return p.ID == c.Member })
	urlTaken := slices.ContainsFunc(others, func(p fleet.Peer) bool {
		return slices.ContainsFunc(c.URLs, func(u string) bool { return slices.Contains(p.URLs, u) })
	})
	var ok bool
	switch c.Kind {
	case fleet.AddVoter, fleet.AddLearner:
		peer, ok = fleet.Peer{ID: c.Member, Learner: c.Kind == fleet.AddLearner, URLs: c.URLs}, !exists && !urlTaken
	case fleet.Promote:
		peer.Learner, ok = false, peer.Learner
	case fleet.UpdateURL:
		peer.URLs, ok = c.URLs, exists && !urlTaken
	case fleet.Remove:
		return others, exists
	}
	return append(others, peer).Sorted(), ok
}
