package adoption

import (
	"fmt"

	"requorum/internal/core/fleet"
)

// etcd checks a user's rights as it applies a transaction, and earlier patch releases check less than the copy's etcd does.
// They skip nested transactions, and a put's lease and prev_kv. With auth on they can therefore take a write that the copy
// denies, and the copy's backups would lack it.
//
// Before 3.5.36 etcd also checks no rights while an alarm is raised. That needs no row here, since an alarm ends an adoption.
//
// The map gives the first patch release that checks them all, by the minor version of etcd 3.
var firstToCheckAllRights = map[int]int{5: 30, 6: 11}

// RefuseWithAuth returns why an old cluster whose members run these versions can't be copied with auth on, or nil if it can.
func RefuseWithAuth(versions []string) *fleet.Refusal {
	for _, version := range versions {
		var minor, patch int
		if _, err := fmt.Sscanf(version, "3.%d.%d", &minor, &patch); err == nil && patch < firstToCheckAllRights[minor] {
			return fleet.Refuse(fleet.Mismatch, "the old cluster has auth on, and a member runs etcd 3.%d.%d, which allows some transactions that the copy would deny: "+
				"upgrade every member to 3.%[1]d.%[3]d or a later patch release, and start again", minor, patch, firstToCheckAllRights[minor])
		}
	}
	return nil
}
