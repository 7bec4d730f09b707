package etcddb

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/lease"

	"requorum/internal/core/adoption"
)

// blindUsers may write the key "own", and read nothing.
type blindUsers struct{ auth.AuthStore }

func (blindUsers) IsAuthEnabled() bool { return true }

func (blindUsers) Revision() uint64 { return 7 }

func (blindUsers) IsRangePermitted(*auth.AuthInfo, []byte, []byte) error {
	return auth.ErrPermissionDenied
}

func (blindUsers) IsPutPermitted(_ *auth.AuthInfo, key []byte) error {
	if string(key) != "own" {
		return auth.ErrPermissionDenied
	}
	return nil
}

func TestATransactionBecomesRootsOnlyIfTheOlderReleaseAllowedIt(t *testing.T) {
	put := func(key string, previous bool) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), PrevKv: previous}}}
	}
	nested := func(op *pb.RequestOp) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Failure: []*pb.RequestOp{op}}}}
	}
	for name, c := range map[string]struct {
		op *pb.RequestOp
		// by is its user afterwards, for a release that checks neither part, only nested transactions, and both.
		by [3]string
	}{
		"a plain put":             {put("own", false), [3]string{"app", "app", "app"}},
		"the previous value":      {put("own", true), [3]string{"root", "root", "app"}},
		"another's key":           {put("other", true), [3]string{"app", "app", "app"}},
		"a nested previous value": {nested(put("own", true)), [3]string{"root", "root", "app"}},
		"another's key, nested":   {nested(put("other", false)), [3]string{"root", "app", "app"}},
	} {
		for i, u := range []adoption.Unchecked{{PutOptions: true, Nested: true}, {PutOptions: true}, {}} {
			r := &pb.InternalRaftRequest{Header: &pb.RequestHeader{Username: "app"}, Txn: &pb.TxnRequest{Success: []*pb.RequestOp{c.op}}}
			if HasUnchecked(r, u) {
				AllowAsOlder(r, u, blindUsers{}, new(lease.FakeLessor))
			}
			require.Equal(t, c.by[i], r.Header.Username, "%s, %+v", name, u)
		}
	}
}
