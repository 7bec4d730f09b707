package etcddir

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/walfile"
)

// rebuild applies a replay, and returns a log that goes on from the end of the archive as any cold source's would.
// So the store and the old mirrors are a base for the new generation before it has a snapshot. An old volume can follow
// that log too, which must therefore have entries for all that the replay did outside it.
func (t Target) rebuild(job etcddb.Settlement, replayed contents, keepAfter fleet.Position) (newLog, error) {
	d := &fleet.Disk{Log: walfile.After(replayed.disk.Log, keepAfter), Applied: replayed.disk.Log.Last}
	old, err := namedMembers(replayed.log(), d.Log)
	if err != nil {
		return newLog{}, err
	}
	// The replay applies no change of membership. So the database gets everyone who may be a member, and the log removes them all.
	old = append(old, everyMember(&fleet.Disk{Membership: slices.Concat(t.Origin.Memberships...), Changes: replayed.disk.Changes})...)
	slices.Sort(old)
	job.Members, job.Applied, job.ListLeases = nil, d.Applied, true
	for _, id := range slices.Compact(old) {
		d.Membership, job.Members = append(d.Membership, fleet.Peer{ID: id}), append(job.Members, newMember(id, "", t.urlFor(id)))
	}
	err = job.Run()
	replayed.disk, t.KeepFrom = d, 0
	log := t.plan(replayed)
	log.dropCheckpoints(job.Leases)
	return log, err
}

// namedMembers returns those that announce themselves in a log. etcd reads such an entry again at a boot, and panics if it never knew the member.
func namedMembers(from walfile.Source, log fleet.Log) (ids []fleet.MemberID, _ error) {
	err := from.Entries(log, func(e walfile.Entry, _ []byte) error {
		if r := new(pb.InternalRaftRequest); e.Kind == raftpb.EntryNormal && proto.Unmarshal(e.Payload, r) == nil && r.ClusterMemberAttrSet != nil {
			ids = append(ids, fleet.MemberID(r.ClusterMemberAttrSet.Member_ID))
		}
		return nil
	})
	return ids, err
}
