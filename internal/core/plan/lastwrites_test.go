package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

func TestADeletionDestroysNothingUntilAMajoritysFreshestLogIsStored(t *testing.T) {
	s := healthy(3)
	s.Cluster.Deleting = true
	s.Cluster.OweLastWrites()
	s.strand(1, 3)
	s.next()
	s.testify(2, 11, 1)
	s.next()
	require.Equal(t, Blocked, s.last.Verdict)
	require.Empty(t, s.Cluster.Retired)

	s.arrive(3, 4)
	s.testify(3, 12, 1)
	require.Equal(t, []string{"store the last writes of c.3 on m4"}, s.next())
	s.after(time.Hour)
	require.Empty(t, s.Cluster.Retired)

	s.Cluster.SettleLastWrites()
	s.testify(2, 11, 1)
	s.testify(3, 12, 1)
	s.next()
	require.Len(t, s.Cluster.Retired, 3)
}

func TestADeletionAfterARebuildWaitsOnlyWhileAVolumeIsLeft(t *testing.T) {
	s := healthy(3)
	s.Cluster.Deleting, s.Cluster.Unproved = true, &fleet.Block{Cause: fleet.Condemned}
	s.Cluster.OweLastWrites()
	s.strand(1, 2, 3)
	for n := 1; n <= 3; n++ {
		s.next()
		s.after(time.Hour)
		require.Len(t, s.Cluster.Members, 3)
		s.see(n, func(v *Seen) { v.Where.Status, v.Agent = scheduling.Gone, nil })
	}
	s.next()
	require.Empty(t, s.Cluster.Members)
}
