package sums

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

func TestLeasesEndWithNoCommitOfTheirOwn(t *testing.T) {
	path := newPath(t)
	s := summed(t, path)
	s.write(func(tx backend.BatchTx) { schema.UnsafeCreateLeaseBucket(tx) })
	for id := range int64(50) {
		if id == 25 { // the rest end before their grants are committed
			s.backend.ForceCommit()
		}
		s.write(func(tx backend.BatchTx) { schema.MustUnsafePutLease(tx, &leasepb.Lease{ID: id + 1, TTL: 5}) })
	}
	commits := s.backend.(*Backend).Backend.(interface{ Commits() int64 }).Commits
	before := commits()
	for id := range int64(49) {
		s.write(func(tx backend.BatchTx) { schema.UnsafeDeleteLease(tx, &leasepb.Lease{ID: id + 1}) })
	}
	require.Equal(t, before, commits())
	oneLeft := func(tx backend.BatchTx) { require.Len(t, schema.MustUnsafeGetAllLeases(tx), 1) }
	s.write(oneLeft)
	s.close()
	summed(t, path).write(oneLeft)
}
