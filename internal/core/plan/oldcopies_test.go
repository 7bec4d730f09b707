package plan

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
)

// retired makes volume n the only retired one, sealed on m4.
func (s *scene) retired(n int, found *Likeness) {
	s.Cluster.Retired = []fleet.Retired{{Volume: vol(n)}}
	id := fleet.Identity{UID: s.Cluster.UID, Volume: vol(n), Member: fleet.NewMemberID(1, uint32(n))}
	s.Volumes[vol(n)] = Seen{
		Where: scheduling.Volume{ID: vol(n), Version: 1, Status: scheduling.Available, Machine: machineID(4)},
		Agent: &message.VolumeState{Mounted: true, Identity: id, SealedThrough: 1}, Likeness: found,
	}
}

func TestARetiredVolumeIsDeletedOnlyOnceItWasComparedOrHoldsNoCopy(t *testing.T) {
	const compare, remove = "compare the retired c.9 on m4", "delete c.9 on m4"
	for name, c := range map[string]struct {
		found       *Likeness
		now, atLast string
	}{
		"not compared": {nil, compare, compare},
		"alike":        {&Likeness{}, remove, remove},
		"damaged":      {&Likeness{Fault: fleet.Refuse(fleet.Damaged, "")}, remove, remove},
		"unreadable":   {&Likeness{Fault: fleet.Refuse(fleet.Unchecked, "")}, compare, compare},
		"it changed":   {&Likeness{Fault: fleet.Refuse(fleet.Mismatch, "")}, compare, compare},
	} {
		s := healthy(3)
		s.retired(9, c.found)
		require.Equal(t, []string{c.now}, s.next(), name)
		require.Equal(t, []string{c.atLast}, s.after(time.Hour), name)
		require.Equal(t, name == "unreadable", s.Cluster.Retired[0].Keep, name)
	}
}

func TestARetiredVolumeIsFetchedToBeComparedThoughEveryMachineHasAMember(t *testing.T) {
	s := healthy(3)
	s.retired(9, nil)
	s.see(9, func(v *Seen) { v.Agent = nil })
	s.kill(4, 5)
	require.Equal(t, []string{"detach c.9 on m4"}, s.next())
}

func TestARetiredVolumeThatDiffersShutsTheCluster(t *testing.T) {
	s := healthy(3)
	s.retired(9, &Likeness{Differs: &fleet.Difference{At: 2, Applied: entry(7), Revision: 5}})
	require.Contains(t, s.after(time.Hour), "raise-alarm c.1 on m1")
	require.False(t, s.Cluster.Retired[0].Deleting)

	look := Assess(s.Observation, nil)
	_, refusal := Keep(look, message.KeepRequest{Volume: vol(9)})
	require.Equal(t, fleet.Behind, refusal.Reason)
	choice, refusal := Keep(look, message.KeepRequest{Volume: vol(9), AcceptDataLoss: true})
	require.Nil(t, refusal)
	require.Equal(t, entry(7), choice.Block.Guaranteed)
}

func TestWhatAnAbandonedGenerationAppliedIsNoDispute(t *testing.T) {
	s := healthy(3)
	s.retired(9, &Likeness{Differs: &fleet.Difference{At: 2, Applied: entry(7)}})
	s.see(9, func(v *Seen) { v.Agent.Identity.Member, v.Agent.SealedThrough = fleet.NewMemberID(2, 9), 2 })
	require.Equal(t, []string{"delete c.9 on m4"}, s.next())
}

func TestARetiredVolumeWhoseLogCommittedMoreThanTheClusterHasIsKept(t *testing.T) {
	for commit, kept := range map[int]bool{12: false, 13: true} {
		for _, fault := range []*fleet.Refusal{nil, fleet.Refuse(fleet.Damaged, "a row fails its checksum")} {
			s := healthy(3)
			s.retired(9, &Likeness{Fault: fault, Commit: entry(commit), Next: fleet.Origin{After: 1, Log: logTo(12)}})
			s.next()
			require.Equal(t, kept, s.Cluster.Retired[0].Keep)
			require.Equal(t, !kept, s.Cluster.Retired[0].Deleting)
		}
	}
}

// The record may be old, or have missed its start.
func TestARetiredVolumeThatTheRecordCallsFreshIsReadBeforeItIsDeleted(t *testing.T) {
	s := healthy(3)
	s.retired(9, nil)
	s.Cluster.Retired[0].Fresh = true
	require.NotContains(t, s.next(), "delete c.9 on m4")
}

func TestAVolumeThatAnOverrideTookForFreshIsKeptIfItCommittedMore(t *testing.T) {
	for commit, kept := range map[fleet.Position]bool{{}: false, entry(12): false, entry(13): true} {
		s := healthy(3)
		s.retired(9, &Likeness{Commit: commit, Next: fleet.Origin{After: 1, Log: logTo(12), MinRevision: 1e9}})
		s.Cluster.Retired[0].Fresh = true
		s.next()
		require.Equal(t, kept, s.Cluster.Retired[0].Keep)
		require.Equal(t, !kept, s.Cluster.Retired[0].Deleting)
	}
}

func TestARetiredVolumeThatLostItsManifestIsComparedBeforeItIsDeleted(t *testing.T) {
	for want, found := range map[string]*Likeness{
		"compare the retired c.9 on m4": nil,
		"delete c.9 on m4":              {},
		"":                              {Differs: &fleet.Difference{At: 2, Applied: entry(7)}},
	} {
		s := healthy(3)
		s.Cluster.Origin.Log = logTo(12)
		s.retired(9, found)
		s.Cluster.Retired[0].Fresh = true
		s.see(9, func(v *Seen) { v.Agent = &message.VolumeState{Mounted: true, Fault: fleet.Refuse(fleet.Damaged, "")} })
		require.Equal(t, want, strings.Join(s.next(), ", "))
		require.Equal(t, want == "", s.Cluster.Retired[0].Keep)
		require.Empty(t, s.Cluster.Dispute, "nobody could choose it")
	}
}

// Two volumes whose contents were exchanged each hold a sound copy, and it may be the last with some writes.
func TestARetiredVolumeWithAnothersManifestIsKept(t *testing.T) {
	for name, exchange := range map[string]func(*fleet.Identity){
		"a fellow's":   func(id *fleet.Identity) { id.Volume, id.Member = vol(8), fleet.NewMemberID(1, 8) },
		"a namesake's": func(id *fleet.Identity) { id.UID = "other" },
	} {
		s := healthy(3)
		s.retired(9, nil)
		s.see(9, func(v *Seen) { exchange(&v.Agent.Identity) })
		require.NotContains(t, s.next(), "delete c.9 on m4", name)
		require.True(t, s.Cluster.Retired[0].Keep, name)
	}
}

func TestARetiredVolumeIsKeptIfARebuildForgotWhatFollowedIt(t *testing.T) {
	for kept, next := range map[bool]fleet.Origin{false: {After: 1, Log: logTo(12)}, true: {}} {
		s := healthy(3)
		s.retired(9, &Likeness{Next: next})
		s.Cluster.Opened, s.Cluster.Skipped = 3, []fleet.Gap{{After: 3, Before: 1003}}
		p := planner{Observation: s.Observation, next: s.Cluster.Clone(), out: Decision{Memory: Memory{}}}
		p.deleteRetired()
		require.Equal(t, []bool{kept, !kept}, []bool{p.next.Retired[0].Keep, p.next.Retired[0].Deleting})
	}
}

func TestARetiredVolumeWhoseTailMayHaveBeenAcknowledgedIsKept(t *testing.T) {
	s := healthy(3)
	s.retired(9, &Likeness{Commit: entry(12), Doubted: entry(13), Next: fleet.Origin{After: 1, Log: logTo(12)}})
	s.next()
	require.True(t, s.Cluster.Retired[0].Keep)
}
