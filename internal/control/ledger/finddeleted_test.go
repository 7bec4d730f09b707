package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
)

func TestADeletedClusterIsFoundByItsLog(t *testing.T) {
	bubble.Parallel(t, testADeletedClusterIsFoundByItsLog)
}

func testADeletedClusterIsFoundByItsLog(t *testing.T) {
	b := running(t, 1)
	s, r := b.stores[0], b.put(0, "a")
	find := func(uid fleet.ClusterUID) fleet.ClusterUID {
		require.NoError(t, s.Sync(t.Context()))
		found, err := s.FindDeleted(t.Context(), fleet.LogOwner{Cluster: uid.EtcdClusterID(2), Member: fleet.NewMemberID(3, 1)})
		require.NoError(t, err)
		return found
	}
	require.Empty(t, find(r.UID))
	require.NoError(t, s.Delete(t.Context(), r))
	require.Equal(t, r.UID, find(r.UID))
	require.Empty(t, find("on no record"))
}
