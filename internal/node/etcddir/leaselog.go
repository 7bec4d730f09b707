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
		return keyEvents(event, asked.Put, asked.DeleteRange, asked.Txn, nil)
	}
	return []fleet.LeaseEvent{event}
}

// changesRights is true for all that raises the users' revision, since a request of an older one is denied.
func changesRights(r *pb.InternalRaftRequest) bool {
	return cmp.Or(r.AuthDisable != nil, r.AuthUserAdd != nil, r.AuthUserDelete != nil, r.AuthUserChangePassword != nil,
		r.AuthUserGrantRole != nil, r.AuthUserRevokeRole != nil, r.AuthRoleAdd != nil, r.AuthRoleDelete != nil,
		r.AuthRoleGrantPermission != nil, r.AuthRoleRevokePermission != nil)
}

// branch is the way that a transaction went.
type branch struct {
	compares  []*pb.Compare
	succeeded bool
}

// keyEvents takes both branches of a transaction. Any request may be nil. by has the entry and its user, and path leads to the requests.
func keyEvents(by fleet.LeaseEvent, put *pb.PutRequest, deletion *pb.DeleteRangeRequest, txn *pb.TxnRequest, path []branch) (events []fleet.LeaseEvent) {
	event := by
	if deletion != nil {
		event.Kind, event.Key, event.End = fleet.KeysDeleted, deletion.Key, deletion.RangeEnd
		return []fleet.LeaseEvent{event}
	}
	event.Lease, event.Key = put.GetLease(), put.GetKey()
	if event.Kind = fleet.KeyAttached; event.Lease != 0 {
		events = append(events, event)
	}
	if event.Kind = fleet.KeyReplaced; put != nil && !put.IgnoreLease {
		if slices.ContainsFunc(path, func(b branch) bool { return b.showsAbsent(put.Key) }) {
			event.Kind = fleet.KeyCreated
		}
		events = append(events, event)
	}
	for i, ops := range [][]*pb.RequestOp{txn.GetSuccess(), txn.GetFailure()} {
		for _, op := range ops {
			within := append(slices.Clip(path), branch{txn.Compare, i == 0})
			events = append(events, keyEvents(by, op.GetRequestPut(), op.GetRequestDeleteRange(), op.GetRequestTxn(), within)...)
		}
	}
	return events
}

// showsAbsent reports whether it is never taken while a key exists. That is how a lock is tried for.
func (b branch) showsAbsent(key []byte) bool {
	mayHold, mayFail := true, false
	for _, c := range b.compares {
		holds, fails := outcomesWith(key, c)
		mayHold, mayFail = mayHold && holds, mayFail || fails
	}
	if b.succeeded {
		return !mayHold
	}
	return !mayFail
}

// outcomesWith returns what a comparison may come to while a key exists. Its revisions and its version are then at least 1.
func outcomesWith(key []byte, c *pb.Compare) (mayHold, mayFail bool) {
	var with int64
	switch c.Target {
	case pb.Compare_CREATE:
		with = c.GetCreateRevision()
	case pb.Compare_MOD:
		with = c.GetModRevision()
	case pb.Compare_VERSION:
		with = c.GetVersion()
	default:
		return true, true
	}
	if len(c.RangeEnd) > 0 || !bytes.Equal(c.Key, key) {
		return true, true
	}
	switch c.Result {
	case pb.Compare_EQUAL:
		return with >= 1, true
	case pb.Compare_LESS:
		return with > 1, true
	default:
		return true, with >= 1
	}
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
