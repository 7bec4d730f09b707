package plan

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// exchanged has a retired volume with the data of b, and nothing else is left to delete.
func exchanged(t *testing.T, kept bool) *scene {
	s := healthy(3)
	s.retired(9, nil)
	s.see(9, func(v *Seen) {
		v.Agent.Identity = fleet.Identity{UID: "other", Volume: "b.1", Member: fleet.NewMemberID(1, 1)}
	})
	if kept {
		s.next()
		require.True(t, s.Cluster.Retired[0].Keep)
	}
	s.Cluster.Deleting, s.Cluster.Fenced, s.Cluster.Members = true, true, nil
	return s
}

// The order was to destroy this cluster's data, and the volume has another tenant's.
func TestADeletionSparesAKeptVolumeWithAnotherClustersData(t *testing.T) {
	for name, c := range map[string]struct {
		then func(*Seen)
		why  string
	}{
		"in reach":            {func(*Seen) {}, "holds the data of b.1"},
		"its agent is silent": {func(v *Seen) { v.Agent = nil }, "can't be reached"},
		"it is not mounted":   {func(v *Seen) { v.Agent.Mounted, v.Agent.Identity = false, fleet.Identity{} }, "can't be reached"},
	} {
		for _, kept := range []bool{true, false} {
			s := exchanged(t, kept)
			if !kept {
				require.NotContains(t, s.next(), "delete c.9 on m4", name)
			}
			s.see(9, c.then)
			for range 10 {
				require.NotContains(t, s.after(time.Minute), "delete c.9 on m4", name)
				require.False(t, s.last.Forget, name)
			}
			require.Contains(t, s.Cluster.Blocked.Why, c.why, name)

			s.Cluster.ConfirmedStopped = true
			require.NotContains(t, s.next(), "delete c.9 on m4", name)
			require.True(t, s.last.Forget, name)
		}
	}
}

// order is the step that would destroy volume n, or nil.
func (s *scene) order(n int) *Step {
	if i := slices.IndexFunc(s.last.Steps, func(step Step) bool { return step.Volume == vol(n) && step.Schedule == scheduling.Delete }); i >= 0 {
		return &s.last.Steps[i]
	}
	return nil
}

// Only the log says whose data it is, and only the agent's check reads that.
func TestAVolumeWithNoManifestIsLeftToItsAgentsCheck(t *testing.T) {
	refusal := fleet.Refuse(fleet.Foreign, "it holds the log of another cluster")
	s := exchanged(t, true)
	s.see(9, func(v *Seen) { v.Agent.Identity, v.Agent.Fault = fleet.Identity{}, fleet.Refuse(fleet.Damaged, "junk") })
	s.next()
	require.Equal(t, s.Cluster.UID, s.order(9).Owner)
	s.see(9, func(v *Seen) { v.DeleteRefused = refusal })
	s.next()
	require.Contains(t, s.Cluster.Blocked.Why, refusal.Detail)

	s = healthy(3)
	s.retired(9, nil)
	s.Cluster.Retired[0].Deleting = true
	s.see(9, func(v *Seen) { v.DeleteRefused = refusal })
	s.next()
	require.Nil(t, s.order(9))
	require.True(t, s.Cluster.Retired[0].Keep)
}

func TestADeletionGoesOnOnceNoOtherClusterNeedsItsVolume(t *testing.T) {
	for name, then := range map[string]func(*Seen){
		"it is emptied":        func(v *Seen) { v.Agent.Identity = fleet.Identity{} },
		"the other is deleted": func(v *Seen) { v.OwnerDeleted = true },
	} {
		s := exchanged(t, true)
		s.next()
		require.NotNil(t, s.Cluster.Blocked, name)
		s.see(9, then)
		require.Contains(t, s.next(), "delete c.9 on m4", name)
		require.Nil(t, s.Cluster.Blocked, name)
		s.see(9, func(v *Seen) { v.Agent, v.Where.Status = nil, scheduling.Gone })
		s.after(time.Minute)
		s.after(time.Minute)
		require.True(t, s.last.Forget, name)
	}
}

func holdingB(v *Seen) {
	v.Agent.Identity, v.Agent.Running, v.Member = fleet.Identity{UID: "other", Volume: "b.1", Member: fleet.NewMemberID(1, 1)}, false, nil
}

func TestADeletionSparesAnotherClustersDataThatNoAgentHasShown(t *testing.T) {
	s := healthy(3)
	s.see(2, holdingB)
	shown := maps.Clone(s.Volumes)
	for n := 1; n <= 3; n++ {
		s.see(n, func(v *Seen) { v.Agent, v.Member = nil, nil })
	}
	s.Cluster.Deleting = true
	for range 10 {
		s.after(time.Minute)
		for n := 1; n <= 3; n++ {
			require.Nil(t, s.order(n), "no volume is destroyed unread")
		}
	}
	s.Volumes = shown
	s.next()
	require.Equal(t, s.Cluster.UID, s.order(1).Owner)
	require.Nil(t, s.order(2))
}

func TestADeletionFetchesADeadMachinesVolumeToReadIt(t *testing.T) {
	s := exchanged(t, true)
	s.see(9, func(v *Seen) { v.Agent = nil })
	dead := s.Machines["m4"]
	dead.Silent = true
	s.Machines[dead.ID] = dead
	for range 3 {
		require.Equal(t, []string{"detach c.9 on m4"}, s.after(time.Minute))
		require.Nil(t, s.Cluster.Blocked)
	}
}

func TestADeletedClustersValuesLeaveAnothersKeptVolume(t *testing.T) {
	s := healthy(3)
	s.retired(9, nil)
	s.see(9, holdingB)
	for range 3 {
		s.after(time.Minute)
		require.Nil(t, s.order(9))
	}
	s.see(9, func(v *Seen) { v.OwnerDeleted = true })
	s.next()
	require.EqualValues(t, "other", s.order(9).Owner)
	s.see(9, func(v *Seen) { v.Agent, v.OwnerDeleted, v.Where.Status = nil, false, scheduling.Gone })
	s.next()
	require.Empty(t, s.Cluster.Retired)
}
