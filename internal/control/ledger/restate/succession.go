package restate

import (
	"cmp"
	"maps"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// VersionsPerGeneration puts a rebuilt record above any version that the lost ledger gave out.
const VersionsPerGeneration = fleet.RevisionsPerRebuild

// RebuiltBetween reports whether a rebuild lies between two versions, so that the later ledger may not know all that the earlier did.
func RebuiltBetween(earlier, later int64) bool {
	return earlier/VersionsPerGeneration < later/VersionsPerGeneration
}

// claim is what the records of one cluster say of its place among those of its name.
type claim struct {
	made int64
	// served is the last version at which a ledger is known to have taken it for the name's.
	served int64
}

func (c claim) compare(other claim) int {
	return cmp.Or(cmp.Compare(c.made, other.made), cmp.Compare(c.served, other.served))
}

// claims has one for each cluster of which a record is left.
func (f Findings) claims(left fleet.RecordCopy) map[fleet.ClusterUID]claim {
	claims := map[fleet.ClusterUID]claim{}
	for _, kept := range append(f.copies(), left) {
		c := kept.Record
		if c.UID == "" || c.UID == fleet.UnknownUID(f.Name) {
			continue
		}
		claim := claims[c.UID]
		claim.made = max(claim.made, int64(c.Made))
		if !c.Hold.Restated() && !c.Deleting || len(c.Namesakes) > 0 {
			claim.served = max(claim.served, kept.Version)
		}
		claims[c.UID] = claim
	}
	return claims
}

// Served is the last version at which a ledger is known to have taken a cluster for its name's.
func (f Findings) Served(left fleet.RecordCopy, uid fleet.ClusterUID) int64 {
	c := f.claims(left)[uid]
	return max(c.made, c.served)
}

// succession is the order in which clusters had a name, as far as their records show it.
type succession struct {
	// current has the name now. It is empty if the records don't say.
	current fleet.ClusterUID
	claims  map[fleet.ClusterUID]claim
	// later is empty unless a ledger let current serve after those were made. Each may then have writes that are nowhere else.
	earlier, later []fleet.ClusterUID
}

// succession gives the name to the cluster that was made last, unless another has served since.
func (f Findings) succession(left fleet.RecordCopy) succession {
	s := succession{claims: f.claims(left)}
	uids := slices.Sorted(maps.Keys(s.claims))
	if len(uids) == 0 {
		return s
	}
	last := slices.MaxFunc(uids, func(a, b fleet.ClusterUID) int { return s.claims[a].compare(s.claims[b]) })
	current, since := last, s.claims[last].made
	for _, uid := range uids {
		if c := s.claims[uid]; c.made < s.claims[last].made && c.served > since {
			current, since = uid, c.served
		}
	}
	for _, uid := range uids {
		switch order := s.claims[uid].compare(s.claims[current]); {
		case order < 0:
			s.earlier = append(s.earlier, uid)
		case order > 0:
			s.later = append(s.later, uid)
		}
	}
	// Release 2d3517c left no record on a volume, so a lone record of its clusters rules out no other.
	if s.claims[current].made > 0 || len(uids) > 1 {
		s.current = current
	}
	return s
}

// disowns reports whether a volume is known to be another cluster's than c's. It is then no evidence, and c's deletion must spare it.
func (s succession) disowns(c fleet.Cluster, v fleet.VolumeID) bool {
	return slices.ContainsFunc(slices.Concat(s.earlier, s.later, c.Namesakes), v.MadeFor) || c.Made > 0 && !v.Tagged()
}

// unseen returns the later clusters that a record has yet to note.
func (s succession) unseen(c fleet.Cluster) []fleet.ClusterUID {
	return slices.DeleteFunc(slices.Clone(s.later), func(uid fleet.ClusterUID) bool { return slices.Contains(c.Namesakes, uid) })
}

// ShowsNamesake says how the findings show that a record may not be that of the name's cluster, or is empty.
func ShowsNamesake(now fleet.RecordCopy, found Findings) string {
	s := found.living(now).succession(now)
	if now.Record.Deleting || s.current == "" || s.current == now.Record.UID && len(s.unseen(now.Record)) == 0 {
		return ""
	}
	return "another cluster has had its name since it was made"
}

// Replaced returns the clusters that the findings show to be deleted, since a ledger that knew them gave their name to another.
// It leaves out those that the ledger knows to be.
func Replaced(left fleet.RecordCopy, found Findings) []fleet.ClusterUID {
	s := found.living(left).succession(left)
	replaced := slices.DeleteFunc(s.earlier, func(uid fleet.ClusterUID) bool { return !s.claims[uid].gaveWay(s.claims[s.current].made) })
	replaced = slices.Compact(slices.Sorted(slices.Values(append(replaced, found.outlived(left)...))))
	return slices.DeleteFunc(replaced, func(uid fleet.ClusterUID) bool { return slices.Contains(found.stillDeleted(left), uid) })
}

// gaveWay reports whether the ledger that last knew the cluster went on to make another, with that ticket.
func (c claim) gaveWay(next int64) bool {
	last := max(c.made, c.served)
	return last < next && !RebuiltBetween(last, next)
}

// outlived returns the clusters that gave way to one which has been deleted in its turn. It leaves out one that
// may have served since, on volumes that were not read.
func (f Findings) outlived(left fleet.RecordCopy) (uids []fleet.ClusterUID) {
	for uid, c := range f.claims(left) {
		if slices.ContainsFunc(f.Stored, func(s Stored) bool { return s.UID == uid && s.Copy != nil && s.Copy.Fleet != f.Fleet }) {
			continue // another fleet's tickets say nothing of its order among ours
		}
		if slices.ContainsFunc(f.Stored, func(s Stored) bool {
			return s.Copy != nil && s.Copy.Fleet == f.Fleet && s.Copy.Record.Deleting && c.gaveWay(int64(s.Copy.Record.Made))
		}) && f.countUnread(f.newestRecord(left, uid)) == 0 { // one is enough, if the others have been lost since
			uids = append(uids, uid)
		}
	}
	return uids
}

// countUnread counts the volumes that may hold a cluster, and were not read.
func (f Findings) countUnread(c fleet.Cluster) (n int) {
	for _, v := range slices.Concat(f.Volumes, f.forgotten(c)) {
		if v.isUnread() && !c.IsNamesakes(v.Where.ID) {
			n++
		}
	}
	return n
}

// isUnread reports whether the volume may exist, and was not read.
func (v Finding) isUnread() bool {
	return v.Testimony == nil && v.Where.Status != scheduling.Gone && !v.Absent
}
