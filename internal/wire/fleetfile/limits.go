package fleetfile

import (
	"cmp"
	"regexp"

	"requorum/internal/core/fleet"
)

// maxStoredName is the longest name that a cluster can have. A count or a restore can give one of over MaxNameLength.
const maxStoredName = 63

var countSuffix = regexp.MustCompile(`-\d{1,5}$`)

// longestName lets a file for a running fleet name any cluster that exists. The operators know which are new.
func (r *reader) longestName() int {
	if r.change {
		return maxStoredName
	}
	return MaxNameLength
}

// CheckNewName refuses a name that no file or EtcdCluster could give to a new cluster.
func CheckNewName(name fleet.ClusterName) error {
	_, own, _ := name.Namespace()
	if len(countSuffix.ReplaceAllString(cmp.Or(own, string(name)), "")) > MaxNameLength {
		return fleet.Refuse(fleet.Invalid, "a new cluster's name is up to %d letters, digits and inner hyphens, not %q", MaxNameLength, name)
	}
	return nil
}

// CheckPriority refuses one that no file could give.
func CheckPriority(priority int) error {
	if priority != writtenPriority(priority) {
		return fleet.Refuse(fleet.Invalid, "priority must be a whole number from %d to %d, not %d", -MaxPriority, MaxPriority, priority)
	}
	return nil
}

// writtenPriority is the nearest that a file can have. Release ddde32ba stored any.
func writtenPriority(priority int) int { return min(max(priority, -MaxPriority), MaxPriority) }
