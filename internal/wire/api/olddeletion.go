package api

import "requorum/internal/core/fleet"

// TooOldToDelete refuses a deletion for an operator that lacks DeleteBackedUp.
func TooOldToDelete(operator string, name fleet.ClusterName) error {
	return fleet.Refuse(fleet.Mismatch, "%s is too old to store the writes that follow a last backup, so %s was left as it is: finish the upgrade first. "+
		"Or stop its clients, run `requorum backup %[2]s`, and delete it with --no-backup", operator, name)
}
