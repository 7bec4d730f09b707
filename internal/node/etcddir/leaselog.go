package etcddir

import (
	"bytes"
	"cmp"
	"io"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
)

// ReadLeaseLog reads the stream of a log's part. With an error it returns what came before.
func ReadLeaseLog(stream io.Reader, part fleet.LogPart) (fleet.LeaseLog, error) {
	log := fleet.LeaseLog{After: part.After, Last: part.After}
	err := eachOfTail(stream, part.After, part.Last, func(e entry) error {
		log.Last, log.Events = e.Position, append(log.Events, leaseEvents(e, e.Index <= part.Committed)...)
		return nil
	})
	return log, err
}

// RemnantLeaseLogs reads the intact entries of a directory's log after one, past any damage.
func RemnantLeaseLogs(dataDir string, after fleet.Position) (logs []fleet.LeaseLog, _ error) {
	found, err := locate(dataDir).remnants(after)
	if err != nil {
		return nil, err
	}
	err = found.each(func(e entry) error {
		logs = append(logs, leaseLogOf(e, e.Index <= found.commits[e.Term]))
		return nil
	})
	return logs, err
}

func leaseLogOf(e entry, committed bool) fleet.LeaseLog {
	return fleet.LeaseLog{After: fleet.Position{Term: e.Term, Index: e.Index - 1}, Last: e.Position, Events: leaseEvents(e, committed)}
}

func leaseEvents(e entry, committed bool) []fleet.LeaseEvent {
	asked := request(e)
	event := fleet.LeaseEvent{At: e.Position, User: asked.GetHeader().GetUsername(), UsersRevision: asked.GetHeader().GetAuthRevision()}
	switch {
	case asked == nil:
		return nil
	case asked.LeaseGrant != nil:
		event.Kind, event.Lease, event.TTL = fleet.LeaseGranted, asked.LeaseGrant.ID, asked.LeaseGrant.TTL
	case asked.LeaseRevoke != nil && committed:
		event.Kind, event.Lease = fleet.LeaseRevoked, asked.LeaseRevoke.ID
	case asked.AuthEnable != nil:
		event.Kind = fleet.AuthEnabled
	case changesRights(asked):
		event.Kind = fleet.RightsChanged
	default:
		return puts(event, asked.Put, asked.Txn, nil)
	}
	return []fleet.LeaseEvent{event}
}

// changesRights is true for all that raises the users' revision, since a request of an older one is denied.
func changesRights(r *pb.InternalRaftRequest) bool {
	return cmp.Or(r.AuthDisable != nil, r.AuthUserAdd != nil, r.AuthUserDelete != nil, r.AuthUserChangePassword != nil,
		r.AuthUserGrantRole != nil, r.AuthUserRevokeRole != nil, r.AuthRoleAdd != nil, r.AuthRoleDelete != nil,
		r.AuthRoleGrantPermission != nil, r.AuthRoleRevokePermission != nil)
}

// puts takes both branches of a transaction. Either request may be nil. by has the entry and its user, and given the comparisons that held.
func puts(by fleet.LeaseEvent, put *pb.PutRequest, txn *pb.TxnRequest, given []*pb.Compare) (events []fleet.LeaseEvent) {
	event := by
	event.Lease, event.Key = put.GetLease(), put.GetKey()
	if event.Kind = fleet.KeyAttached; event.Lease != 0 {
		events = append(events, event)
	}
	creates := slices.ContainsFunc(given, func(c *pb.Compare) bool { return showsAbsent(c, event.Key) })
	if event.Kind = fleet.KeyReplaced; put != nil && !put.IgnoreLease && !creates {
		events = append(events, event)
	}
	passed := slices.Concat(given, txn.GetCompare())
	for _, op := range txn.GetSuccess() {
		events = append(events, puts(by, op.GetRequestPut(), op.GetRequestTxn(), passed)...)
	}
	for _, op := range txn.GetFailure() {
		events = append(events, puts(by, op.GetRequestPut(), op.GetRequestTxn(), given)...)
	}
	return events
}

// showsAbsent reports whether a comparison holds only while a key does not exist. That is how a lock is tried for.
func showsAbsent(c *pb.Compare, key []byte) bool {
	counts := c.Target == pb.Compare_CREATE || c.Target == pb.Compare_MOD || c.Target == pb.Compare_VERSION
	return counts && c.Result == pb.Compare_EQUAL && c.GetCreateRevision()|c.GetModRevision()|c.GetVersion() == 0 && len(c.RangeEnd) == 0 && bytes.Equal(c.Key, key)
}

// requestsOf returns requests that do to leases and their keys what the events did.
func requestsOf(logs []fleet.LeaseLog) (requests []*pb.InternalRaftRequest) {
	for _, log := range logs {
		for _, e := range log.Events {
			switch e.Kind {
			case fleet.LeaseGranted:
				requests = append(requests, &pb.InternalRaftRequest{LeaseGrant: &pb.LeaseGrantRequest{ID: e.Lease, TTL: e.TTL}})
			case fleet.LeaseRevoked:
				requests = append(requests, &pb.InternalRaftRequest{Header: &pb.RequestHeader{Username: e.User}, LeaseRevoke: &pb.LeaseRevokeRequest{ID: e.Lease}})
			case fleet.AuthEnabled:
				requests = append(requests, &pb.InternalRaftRequest{AuthEnable: &pb.AuthEnableRequest{}})
			case fleet.KeyAttached:
				requests = append(requests, &pb.InternalRaftRequest{Put: &pb.PutRequest{Key: e.Key, Lease: e.Lease}})
			}
		}
	}
	return requests
}
