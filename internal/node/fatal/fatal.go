// Package fatal knows the requests that pass etcd's own checks, and then end every member that applies them, at every start.
// The gate refuses those, and one that is in the log already fails there and changes nothing.
package fatal

import (
	"bytes"
	"context"
	"slices"

	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// maxNesting keeps an entry well within the depth to which protobuf decodes.
const maxNesting = 1000

var (
	errLongName = status.Errorf(codes.InvalidArgument, "requorum: the name of a user or a role can have %d bytes at most", bbolt.MaxKeySize)
	errAlarm    = status.Error(codes.InvalidArgument, "requorum: an alarm's action is GET, ACTIVATE or DEACTIVATE, and its type NONE, NOSPACE or CORRUPT")
	errNesting  = status.Errorf(codes.InvalidArgument, "requorum: transactions can be nested %d deep at most", maxNesting)
)

// Request returns why etcd might not survive a call, or nil.
func Request(req any) error {
	switch r := req.(type) {
	case *pb.AuthUserAddRequest, *pb.AuthRoleAddRequest:
		if len(r.(interface{ GetName() string }).GetName()) > bbolt.MaxKeySize {
			return errLongName
		}
	case *pb.AlarmRequest:
		_, action := pb.AlarmRequest_AlarmAction_name[int32(r.GetAction())]
		if _, kind := pb.AlarmType_name[int32(r.GetAlarm())]; !action || !kind && r.GetAction() == pb.AlarmRequest_ACTIVATE {
			return errAlarm
		}
	case *pb.TxnRequest:
		if nesting(r) > maxNesting {
			return errNesting
		}
		return keepsDeleted(r, bothBranches)
	}
	return nil
}

// Suspect reports whether Entry may refuse a committed request, whatever the keys are by then.
func Suspect(r *pb.InternalRaftRequest) bool {
	return hasLongName(r) || r.GetTxn() != nil && Request(r.Txn) != nil || anyPut(r.GetPut(), r.GetTxn(), bothBranches, (*pb.PutRequest).GetIgnoreLease)
}

// Entry is for a committed request that is next to be applied to kv. It refuses only what no etcd can have
// applied, so copies stay alike. Whatever applies a log must ask it.
func Entry(r *pb.InternalRaftRequest, kv mvcc.KV, leases lease.Lessor) error {
	switch {
	case !Suspect(r):
		return nil
	case hasLongName(r):
		return errLongName
	}
	// Only the branch that it takes counts. etcd makes all its comparisons before any change.
	taken := func(r *pb.TxnRequest) [][]*pb.RequestOp {
		if reply, _, _ := txn.Txn(context.Background(), zap.NewNop(), &pb.TxnRequest{Compare: r.Compare}, false, kv, nil, false); reply.GetSucceeded() { // only operations fail
			return [][]*pb.RequestOp{r.Success}
		}
		return [][]*pb.RequestOp{r.Failure}
	}
	if anyPut(r.Put, r.Txn, taken, func(put *pb.PutRequest) bool { return put.IgnoreLease && lacksLease(put.Key, kv, leases) }) {
		return lease.ErrLeaseNotFound
	}
	if r.Txn == nil {
		return nil
	}
	return keepsDeleted(r.Txn, taken)
}

func hasLongName(r *pb.InternalRaftRequest) bool {
	return r.GetAuthUserAdd() != nil && Request(r.AuthUserAdd) != nil || r.GetAuthRoleAdd() != nil && Request(r.AuthRoleAdd) != nil
}

func bothBranches(r *pb.TxnRequest) [][]*pb.RequestOp {
	return [][]*pb.RequestOp{r.Success, r.Failure}
}

// anyPut asks about a put, or those in a transaction's branches. Either may be nil.
func anyPut(put *pb.PutRequest, r *pb.TxnRequest, branches func(*pb.TxnRequest) [][]*pb.RequestOp, is func(*pb.PutRequest) bool) bool {
	if r == nil {
		return put != nil && is(put)
	}
	return slices.ContainsFunc(slices.Concat(branches(r)...), func(op *pb.RequestOp) bool {
		return anyPut(op.GetRequestPut(), op.GetRequestTxn(), branches, is)
	})
}

// lacksLease reports whether a key names a lease that is not there, as one in an imported database can.
func lacksLease(key []byte, kv mvcc.KV, leases lease.Lessor) bool {
	found, err := kv.Range(context.Background(), key, nil, mvcc.RangeOptions{})
	if err != nil || len(found.KVs) == 0 { // etcd's own read says so
		return false
	}
	id := lease.LeaseID(found.KVs[0].Lease)
	return id != lease.NoLease && leases.Lookup(id) == nil
}

// keepsDeleted looks for a put that needs its key's old value or lease, after a deletion of a range with no end.
// etcd's own check misses only those.
func keepsDeleted(r *pb.TxnRequest, branches func(*pb.TxnRequest) [][]*pb.RequestOp) error {
	_, err := deletesFrom(r, nil, branches)
	return err
}

// deletesFrom returns the lowest key from which all may have been deleted, by r or before it. Empty is none, since no key is.
func deletesFrom(r *pb.TxnRequest, before []byte, branches func(*pb.TxnRequest) [][]*pb.RequestOp) (after []byte, err error) {
	after = before
	for _, ops := range branches(r) {
		from := before
		for _, op := range ops {
			switch put, del := op.GetRequestPut(), op.GetRequestDeleteRange(); {
			case string(del.GetRangeEnd()) == "\x00":
				from = lower(from, del.Key)
			case put.GetIgnoreValue() || put.GetIgnoreLease():
				if len(from) > 0 && bytes.Compare(from, put.Key) <= 0 {
					return nil, rpctypes.ErrGRPCDuplicateKey
				}
			case op.GetRequestTxn() != nil:
				if from, err = deletesFrom(op.GetRequestTxn(), from, branches); err != nil {
					return nil, err
				}
			}
		}
		after = lower(after, from)
	}
	return after, nil
}

func lower(a, b []byte) []byte {
	if len(a) == 0 || len(b) > 0 && bytes.Compare(b, a) < 0 {
		return b
	}
	return a
}

func nesting(r *pb.TxnRequest) (depth int) {
	for _, ops := range bothBranches(r) {
		for _, op := range ops {
			if inner := op.GetRequestTxn(); inner != nil {
				depth = max(depth, 1+nesting(inner))
			}
		}
	}
	return depth
}
