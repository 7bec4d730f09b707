package sums

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/core/fleet"
)

func TestRolesAreSummedByWhatTheyAllow(t *testing.T) {
	const read, write, both = authpb.Permission_READ, authpb.Permission_WRITE, authpb.Permission_READWRITE
	on := func(key, end string, kind authpb.Permission_Type) *authpb.Permission {
		return &authpb.Permission{Key: []byte(key), RangeEnd: []byte(end), PermType: kind}
	}
	sum := func(held ...*authpb.Permission) uint64 {
		return rightsOf([]byte("r"), pbutil.MustMarshalMessage(&authpb.Role{Name: []byte("r"), KeyPermission: held}))
	}
	want := sum(on("a", "", read), on("a", "b", read), on("a", "b", write))
	require.Equal(t, want, sum(on("a", "b", both), on("a", "", read)))
	require.NotEqual(t, want, sum(on("a", "b", read), on("a", "", both)))
	require.NotEqual(t, want, sum(on("ab", "", both), on("a", "", read)))
	require.NotEqual(t, want, sum(on("a", "b", both)))
}

func TestAChangeThatGoesWithAnEntryIsNoPartOfTheOneBefore(t *testing.T) {
	for _, denied := range []bool{false, true} {
		path := newPath(t)
		s := summed(t, path).fill(3, 1)
		b, before := s.backend.(*Backend), fleet.Index(s.index)
		b.applying = func() uint64 { return s.index }
		b.SetTxPostLockInsideApplyHook(func() { s.index = uint64(before) + 1 })
		want, _ := b.MarkAt(before)

		b.WithEntry(func(tx backend.UnsafeReadWriter) { tx.UnsafePut(schema.AuthRoles, []byte("r"), []byte("moved")) })
		b.ForceCommit()
		crashed, err := Read(path)
		require.NoError(t, err)
		if !denied {
			b.BatchTx().LockInsideApply()
			_, rows := b.BatchTx().UnsafeRange(schema.AuthRoles, []byte("r"), nil, 0)
			require.Len(t, rows, 1)
			b.BatchTx().Unlock()
		}
		b.EndEntry()

		got, _ := b.MarkAt(before)
		next, _ := b.MarkAt(before + 1)
		require.Equal(t, want, got)
		require.Equal(t, want, crashed.Heading().Mark)
		require.True(t, next.Differs(want))
		s.close()
	}
}
