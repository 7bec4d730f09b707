package plan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/known"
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
	s.Cluster.Deleting, s.Cluster.Hold = true, &fleet.Hold{Cause: fleet.Condemned}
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

func TestVolumesThatReturnDuringAConfirmedDeletionAreStoredFirst(t *testing.T) {
	s := healthy(3)
	s.strand(1, 2, 3)
	s.Cluster.Deleting, s.Cluster.ConfirmedStopped = true, true // as an order with no last backup leaves it
	var stored bool
	for pass := 0; pass < 10 && len(s.Cluster.Retired) == 0; pass++ {
		for n := 1; n <= 3; n++ {
			s.arrive(n, n)
			s.testify(n, 12, 1)
		}
		s.next()
		stored = stored || slices.ContainsFunc(s.last.Steps, func(step Step) bool { return step.StoreLastWrites != nil })
	}
	var err error
	if !stored {
		err = fmt.Errorf("%d volumes are doomed with their last writes", len(s.Cluster.Retired))
	}
	known.Bug{Name: "returning-volumes-are-destroyed-unstored", Symptom: "3 volumes are doomed"}.Always(t, err)
}
