package etcdhooks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	betesting "go.etcd.io/etcd/server/v3/storage/backend/testing"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

func TestARemovalIsSeenAtOnceAndCommittedLater(t *testing.T) {
	b, _ := betesting.NewTmpBackend(t, time.Hour, 1000)
	defer betesting.Close(t, b)
	stored := schema.NewMembershipBackend(zap.NewNop(), b)
	late := &lateRemovals{MembershipBackend: stored, backend: b, raw: b}
	late.MustCreateBackendBuckets()
	late.MustSaveMemberToBackend(&membership.Member{ID: 1})
	late.MustSaveMemberToBackend(&membership.Member{ID: 2})
	b.ForceCommit()

	late.MustDeleteMemberFromBackend(1)
	members, removed := late.MustReadMembersFromBackend()
	require.Len(t, members, 1)
	require.True(t, removed[1])
	members, _ = stored.MustReadMembersFromBackend()
	require.Len(t, members, 2, "it was committed")

	late.MustSaveMemberToBackend(&membership.Member{ID: 3})
	for _, view := range []membership.MembershipBackend{late, stored} {
		members, removed = view.MustReadMembersFromBackend()
		require.Len(t, members, 2)
		require.Nil(t, members[1])
		require.True(t, removed[1])
	}
}
