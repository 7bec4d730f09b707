package plan

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/known"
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
	for name, then := range map[string]func(*Seen){
		"in reach":             func(*Seen) {},
		"its agent is silent":  func(v *Seen) { v.Agent = nil },
		"its manifest is lost": func(v *Seen) { v.Agent.Identity, v.Agent.Fault = fleet.Identity{}, fleet.Refuse(fleet.Damaged, "junk") },
		"a third is deleted":   func(v *Seen) { v.StrangerDeleted = "third" },
	} {
		for _, kept := range []bool{true, false} {
			s := exchanged(t, kept)
			if !kept {
				require.NotContains(t, s.next(), "delete c.9 on m4", name)
			}
			s.see(9, then)
			for range 10 {
				require.NotContains(t, s.after(time.Minute), "delete c.9 on m4", name)
				require.False(t, s.last.Forget, name)
			}
			require.Contains(t, s.Cluster.Blocked.Why, "holds the data of b.1", name)

			s.Cluster.ConfirmedStopped = true
			require.NotContains(t, s.next(), "delete c.9 on m4", name)
			require.True(t, s.last.Forget, name)
		}
	}
}

func TestADeletionGoesOnOnceNoOtherClusterNeedsItsVolume(t *testing.T) {
	for name, then := range map[string]func(*Seen){
		"it is emptied":        func(v *Seen) { v.Agent.Identity = fleet.Identity{} },
		"the other is deleted": func(v *Seen) { v.StrangerDeleted = "other" },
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

// destroysUnheard silences every agent, deletes the cluster, and reports whether volume n is destroyed.
func (s *scene) destroysUnheard(n int) (destroyed bool) {
	for v, seen := range s.Volumes {
		seen.Agent, seen.Member = nil, nil
		s.Volumes[v] = seen
	}
	s.Cluster.Deleting = true
	for range 10 {
		s.Now = s.Now.Add(time.Minute)
		s.next()
		destroyed = destroyed || slices.ContainsFunc(s.last.Steps, func(step Step) bool { return step.Volume == vol(n) && step.Schedule == scheduling.Delete })
	}
	return destroyed
}

func holdingB(v *Seen) {
	v.Agent.Identity, v.Agent.Running, v.Member = fleet.Identity{UID: "other", Volume: "b.1", Member: fleet.NewMemberID(1, 1)}, false, nil
}

func TestADeletionSparesWhatWasSeenBeforeItsAgentFellSilent(t *testing.T) {
	blocked := func() *scene {
		s := healthy(3)
		s.loseQuorum()
		s.see(2, holdingB)
		s.see(3, holdingB)
		s.next()
		return s
	}
	t.Run("a member", func(t *testing.T) {
		s := blocked()
		require.False(t, s.destroysUnheard(2))
		require.True(t, s.destroysUnheard(1), "that one is its own")
		s.see(1, func(v *Seen) { v.Where.Status = scheduling.Gone })
		require.False(t, s.destroysUnheard(3))
		require.Contains(t, s.Cluster.Blocked.Why, "holds the data of b.1")
	})
	t.Run("a member that was put back", func(t *testing.T) {
		s := blocked()
		s.see(2, func(v *Seen) { v.Agent.Identity = s.Cluster.Identity(*s.member(2)) })
		s.next()
		require.True(t, s.destroysUnheard(2))
	})
	t.Run("a volume that an override kept", func(t *testing.T) {
		s := healthy(3)
		s.retired(9, nil)
		s.Cluster.Retired[0].Keep = true
		s.see(9, holdingB)
		s.next()
		require.False(t, s.destroysUnheard(9))
	})
}

func TestADeletionSparesAnotherClustersDataThatNoAgentHasShown(t *testing.T) {
	s := healthy(3)
	s.see(2, holdingB)
	var outcome error
	if s.destroysUnheard(2) {
		outcome = errors.New("another cluster's copy is destroyed")
	}
	known.Bug{Name: "a deletion destroys a volume unread", Symptom: "copy is destroyed"}.Always(t, outcome)
}

func TestADeletedClustersValuesLeaveAnothersKeptVolume(t *testing.T) {
	s := healthy(3)
	s.retired(9, nil)
	s.see(9, func(v *Seen) {
		v.Agent.Identity = fleet.Identity{UID: "other", Volume: "b.1", Member: fleet.NewMemberID(1, 1)}
	})
	s.next()
	s.see(9, func(v *Seen) { v.StrangerDeleted = "other" })
	outcome := errors.New("the deleted cluster's values stay")
	for range 10 {
		if slices.Contains(s.after(time.Minute), "delete c.9 on m4") {
			outcome = nil
		}
	}
	known.Bug{Name: "a kept volume outlives the cluster whose data it has", Symptom: "values stay"}.Always(t, outcome)
}
