package adopter

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"requorum/internal/core/adoption"
)

func TestEachKindOfMismatchIsFound(t *testing.T) {
	kv := func(key, value string, lease int64) *mvccpb.KeyValue {
		return &mvccpb.KeyValue{Key: []byte(key), Value: []byte(value), Lease: lease}
	}
	was := []*mvccpb.KeyValue{kv("a", "", 0), kv("b", "1", 0), kv("d", "1", 7), kv("e", "1", 0), kv("f", "1", 0), kv("g", "", 0)}
	is := []*mvccpb.KeyValue{kv("b", "1", 0), kv("c", "", 0), kv("d", "1", 8), kv("e", "2", 0), kv("f", "1", 0)}
	for _, found := range [][]mismatch{mismatches(was, is), mismatches(is, was)} {
		keys := ""
		for _, m := range found {
			keys += m.key()
		}
		require.Equal(t, "acdeg", keys)
	}
}

func TestOnlyKnownVersionsAreAdopted(t *testing.T) {
	for version, known := range map[string]bool{"3.4.37": false, "3.5.0": true, "3.7.99": true, "3.8.0-alpha.0": false, "": false} {
		require.Equal(t, known, checkMember(adoption.Member{}, &pb.StatusResponse{Version: version}) == nil, version)
	}
}
