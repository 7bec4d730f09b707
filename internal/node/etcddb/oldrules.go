package etcddb

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/lease"

	"requorum/internal/core/fleet"
)

// checkOlderRules refuses a transaction that this etcd denies and earlier releases of 3.5 and 3.6 allow. No
// file says which release ran, so dropping it could lose a write, and applying it could keep a denied one.
func checkOlderRules(at fleet.Index, r *pb.InternalRaftRequest, users auth.AuthStore, lessor lease.Lessor) error {
	user := &auth.AuthInfo{Username: r.GetHeader().GetUsername(), Revision: r.GetHeader().GetAuthRevision()}
	denied := func(txn *pb.TxnRequest) bool { return apply.CheckTxnAuth(users, user, lessor, txn) != nil }
	if r.Txn == nil || !denied(r.Txn) ||
		denied(&pb.TxnRequest{Compare: r.Txn.Compare, Success: checkedByOlder(r.Txn.Success), Failure: checkedByOlder(r.Txn.Failure)}) {
		return nil
	}
	return fleet.Refuse(fleet.Mismatch, "entry %d is in the log only, and is a transaction of user %q that some releases of etcd allow and others deny. "+
		"Let the etcd that wrote it decide: start that on the directories, or on the result of a rescue, then stop it and try again", at, user.Username)
}

// checkedByOlder leaves out what those releases did not look at: nested transactions, and the lease and prev_kv of a put.
func checkedByOlder(ops []*pb.RequestOp) (checked []*pb.RequestOp) {
	for _, op := range ops {
		if put := op.GetRequestPut(); put != nil {
			op = &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: put.Key}}}
		}
		if op.GetRequestTxn() == nil {
			checked = append(checked, op)
		}
	}
	return checked
}
