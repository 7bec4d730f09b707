package etcdhooks

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
)

func TestAVettedEntryChangesNothingEvenAfterTheApplierIsReplaced(t *testing.T) {
	refused := errors.New("refused")
	s := serve(t, func(s *etcdserver.EtcdServer) {
		VetEntries(s, func(r *pb.InternalRaftRequest) error {
			if string(r.GetPut().GetKey()) != "bad" {
				return nil
			}
			*field[apply.UberApplier](s, "uberApply") = s.NewUberApplier() // as an install does
			return refused
		})
	})
	for range 2 {
		_, err := s.Put(t.Context(), &pb.PutRequest{Key: []byte("bad")})
		require.ErrorIs(t, err, refused)
	}
	reply, err := s.Put(t.Context(), &pb.PutRequest{Key: []byte("good")})
	require.NoError(t, err)
	require.EqualValues(t, 2, reply.Header.Revision)
}
