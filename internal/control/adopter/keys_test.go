package adopter

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"requorum/internal/core/adoption"
	"requorum/internal/node/oldetcd"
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

// sortedKeys answers as etcd does, which visits every key in a range.
type sortedKeys struct {
	pb.UnimplementedKVServer
	all     []*mvccpb.KeyValue
	visited atomic.Int64
}

func (s *sortedKeys) Range(_ context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	find := func(key []byte) int {
		i, _ := slices.BinarySearchFunc(s.all, key, func(kv *mvccpb.KeyValue, key []byte) int { return bytes.Compare(kv.Key, key) })
		return i
	}
	in := s.all[find(r.Key):]
	if !bytes.Equal(r.RangeEnd, noEnd) {
		in = s.all[find(r.Key):find(r.RangeEnd)]
	}
	s.visited.Add(int64(len(in)))
	return &pb.RangeResponse{Header: new(pb.ResponseHeader), Kvs: in[:min(len(in), int(r.Limit))], More: len(in) > int(r.Limit)}, nil
}

func (s *sortedKeys) dial(t *testing.T) *clientv3.Client {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	pb.RegisterKVServer(server, s)
	go func() { _ = server.Serve(l) }()
	t.Cleanup(server.Stop)
	client, err := oldetcd.Dial(adoption.Source{Endpoints: []string{"http://" + l.Addr().String()}}, 0, nil)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestManyKeysAreComparedWithNoGapAndFewVisits(t *testing.T) {
	var old, fresh sortedKeys
	var lacking, found []string
	for i := range 3 * stretchKeys {
		kv := &mvccpb.KeyValue{Key: fmt.Appendf(nil, "%07d", i)}
		old.all, fresh.all = append(old.all, kv), append(fresh.all, kv)
		if (i+1)%stretchKeys <= 1 { // just before and after each stretch's end
			lacking = append(lacking, string(kv.Key)+"\x00")
			old.all = append(old.all, &mvccpb.KeyValue{Key: []byte(lacking[len(lacking)-1])})
		}
	}
	for pages := (pager{old: old.dial(t), fresh: fresh.dial(t), from: []byte{0}, limit: firstPageKeys}); pages.from != nil; {
		unlike, err := pages.next(t.Context())
		require.NoError(t, err)
		for _, m := range unlike {
			found = append(found, m.key())
		}
	}
	require.Equal(t, lacking, found)
	require.Less(t, int(fresh.visited.Load())/len(fresh.all), 25, "with no stretches it is 55, and grows with the keys")
}
