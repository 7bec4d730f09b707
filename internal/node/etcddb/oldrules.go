package etcddb

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/lease"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
)

// checkOlderRules refuses a transaction that this etcd denies and earlier releases of 3.5 and 3.6 allow. No
// file says which release ran, so dropping it could lose a write, and applying it could keep a denied one.
func checkOlderRules(at fleet.Index, r *pb.InternalRaftRequest, users auth.AuthStore, lessor lease.Lessor) error {
	user := userOf(r)
	denied := func(txn *pb.TxnRequest) bool { return apply.CheckTxnAuth(users, user, lessor, txn) != nil }
	if r.Txn == nil || !denied(r.Txn) || denied(checkedByOlder(r.Txn, adoption.Unchecked{PutOptions: true, Nested: true})) {
		return nil
	}
	return fleet.Refuse(fleet.Mismatch, "entry %d is in the log only, and is a transaction of user %q that some releases of etcd allow and others deny. "+
		"Let the etcd that wrote it decide: start that on the directories, or on the result of a rescue, then stop it and try again", at, user.Username)
}

// checkedByOlder returns as much of a transaction as such a release checked.
func checkedByOlder(txn *pb.TxnRequest, u adoption.Unchecked) *pb.TxnRequest {
	of := func(ops []*pb.RequestOp) (checked []*pb.RequestOp) {
		for _, op := range ops {
			switch put, nested := op.GetRequestPut(), op.GetRequestTxn(); {
			case put != nil && u.PutOptions:
				op = &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: put.Key}}}
			case nested != nil && u.Nested:
				continue
			case nested != nil:
				op = &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: checkedByOlder(nested, u)}}
			}
			checked = append(checked, op)
		}
		return checked
	}
	return &pb.TxnRequest{Compare: txn.Compare, Success: of(txn.Success), Failure: of(txn.Failure)}
}

// HasUnchecked reports whether a request has a part that this etcd checks, and such a release did not.
func HasUnchecked(r *pb.InternalRaftRequest, u adoption.Unchecked) bool {
	named := r.GetHeader().GetUsername() != "" // or else any put is denied, or none
	return u.PutOptions && slices.ContainsFunc(slices.Concat(r.GetTxn().GetSuccess(), r.GetTxn().GetFailure()), func(op *pb.RequestOp) bool {
		return op.GetRequestTxn() != nil || named && (op.GetRequestPut().GetLease() != 0 || op.GetRequestPut().GetPrevKv())
	})
}

// AllowAsOlder makes a transaction root's if such a release allows it to its user, so that this etcd allows it too.
// users must be as they are when it is applied. The leases need not be, since none of those releases looks at them.
func AllowAsOlder(r *pb.InternalRaftRequest, u adoption.Unchecked, users auth.AuthStore, lessor lease.Lessor) {
	if users.IsAuthEnabled() && apply.CheckTxnAuth(users, userOf(r), lessor, checkedByOlder(r.Txn, u)) == nil {
		r.Header = &pb.RequestHeader{Username: "root", AuthRevision: users.Revision()}
	}
}

func userOf(r *pb.InternalRaftRequest) *auth.AuthInfo {
	return &auth.AuthInfo{Username: r.GetHeader().GetUsername(), Revision: r.GetHeader().GetAuthRevision()}
}
