package agent

import (
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/etcddb"
)

// checkRestoredCopy refuses what can't be done with a database from before its adoption's cutover (rule 21).
func checkRestoredCopy(req message.ReconstructRequest, database string) error {
	switch note, err := etcddb.FollowingIn(database); {
	case err != nil, note == nil, note.Of != req.UID:
		return err
	case note.Standby && (req.BeginsHere || !req.To.Time.IsZero()):
		return fleet.Refuse(fleet.Unsealed, "%s was then only a standby, and its source may still take writes: restore it to a revision, with --as", req.Cluster)
	case req.BeginsHere:
		return fleet.Refuse(fleet.Unsealed, "%s was then only the copy of an etcd that was being adopted, and that one may still take writes. "+
			"`delete` it and `adopt start` again, or if that etcd is gone for good, restore it with --as", req.Cluster)
	case !req.To.Time.IsZero():
		return fleet.Refuse(fleet.Empty, "%s was then being adopted, and knows when it was sent each write, not when that was made: give a revision, or a time after the cutover", req.Cluster)
	}
	return nil
}
