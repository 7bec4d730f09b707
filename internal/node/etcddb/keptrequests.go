package etcddb

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
)

// maxKeptRequests bounds a list that goes into the cluster's record, to 14 KiB.
const maxKeptRequests = 1024

// untimed begins each fingerprint. Those of release ddde32ba lack it, and match no second proposal, since they cover its time.
const untimed = "."

// CanMatch reports whether a list of fingerprints shows a request that is on it.
func CanMatch(list string) bool { return list == "" || strings.HasPrefix(list, untimed) }

// Fingerprint is the same for each proposal of one request, and differs for a client's own repeat of it.
// The body counts too, since two members' IDs for requests can collide.
func Fingerprint(r *pb.InternalRaftRequest) string {
	bare := proto.CloneOf(r)
	bare.ID, bare.Header = cmp.Or(r.ID, r.GetHeader().GetID()), nil
	// Each proposal is stamped with its own time, in a field that etcd does not know.
	bare.ProtoReflect().SetUnknown(nil)
	data, _ := proto.MarshalOptions{Deterministic: true}.Marshal(bare) // fails only on text that Unmarshal refuses too
	sum := sha256.Sum256(data)
	return untimed + base64.RawURLEncoding.EncodeToString(sum[:9])
}

// listKept notes a request that may never have committed, unless it was refused or took a branch with no write.
func listKept(kept *fleet.KeptRevisions, r *pb.InternalRaftRequest, result *apply.Result) {
	if result == nil || result.Err != nil {
		return
	}
	if txn, ok := result.Resp.(*pb.TxnResponse); ok && !wrote(txn) {
		return
	}
	if strings.Count(kept.Requests, " ")+1 == maxKeptRequests {
		kept.AllRequests = false
		return
	}
	kept.Requests = strings.TrimSpace(kept.Requests + " " + Fingerprint(r))
}

func wrote(txn *pb.TxnResponse) bool {
	return slices.ContainsFunc(txn.GetResponses(), func(op *pb.ResponseOp) bool {
		return op.GetResponsePut() != nil || op.GetResponseDeleteRange() != nil || wrote(op.GetResponseTxn())
	})
}
