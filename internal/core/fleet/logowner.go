package fleet

// LogOwner is what a member's log says of whose it is.
type LogOwner struct {
	Cluster EtcdClusterID `json:"cluster"`
	Member  MemberID      `json:"member"`
}

// ShortReach is a reach for LogOwner.IsOf that is cheap enough to try on every cluster that was ever deleted.
const ShortReach = 64

// IsOf reports whether the log is of some generation of a cluster. None is named after its member's ID is issued,
// and reach bounds the search back from there.
func (o LogOwner) IsOf(uid ClusterUID, reach Generation) bool {
	issued := o.Member.Generation()
	for back := range min(issued, reach) {
		if uid.EtcdClusterID(issued-back) == o.Cluster {
			return true
		}
	}
	return false
}
