package plan

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/known"
)

// replaced is a cluster whose three members are out of reach. A fourth, which was replaced earlier, has entry 12.
func replaced() *scene {
	s := healthy(3)
	m := *s.add(fleet.Voter)
	s.Cluster.Members, s.Cluster.Retired = s.Cluster.Members[:3], []fleet.Retired{{Volume: m.Volume, Member: m.ID}}
	s.see(4, func(v *Seen) { v.Member, v.Agent.Running = nil, false })
	s.testify(4, 12, 1)
	s.Backup = &fleet.Backup{Key: "older", Applied: entry(5)}
	s.strand(1, 2, 3)
	return s
}

func TestRule10AReplacedVolumeIsASurvivor(t *testing.T) {
	s := replaced()
	s.next()
	require.Equal(t, vol(4), s.Cluster.Blocked.Source)
	require.Equal(t, entry(10), s.Cluster.Blocked.Guaranteed)

	require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
	s.next()
	require.Equal(t, vol(4), s.last.Certificate.Origin.Source)
}

func TestRule10AVolumeThatMissedRecoveriesIsASurvivor(t *testing.T) {
	s := replaced()
	s.Cluster.Generation, s.Cluster.Opened, s.Cluster.Openings = 3, 3, []fleet.OpenedAt{{Generation: 1}, {Generation: 2}, {Generation: 3}}
	s.Cluster.Origin.Log = fleet.LogAt(fleet.Position{Term: fleet.Generation(2).FirstTerm(), Index: 5000})
	s.next()
	require.Equal(t, vol(4), s.Cluster.Blocked.Source)
	require.Equal(t, entry(10), s.Cluster.Blocked.Guaranteed)
}

func TestRule10AReplacedVolumeIsFetchedForThePlan(t *testing.T) {
	s := replaced()
	s.see(4, func(v *Seen) { v.Agent, v.Testimony, v.Where.Machine, v.Where.Address = nil, nil, "", fleet.Address{} })
	s.next()
	require.Nil(t, s.Cluster.Blocked, "no plan is offered before it has been read")
	require.Len(t, s.last.Steps, 1)
	require.Equal(t, scheduling.Attach, s.last.Steps[0].Schedule)
}

func TestRule10AnOverrideDeletesNoVolume(t *testing.T) {
	s := replaced()
	s.strand(4)
	s.Machines[machineID(6)] = Machine{Machine: scheduling.Machine{ID: machineID(6), Capacity: 1}} // for the second voter
	s.see(4, func(v *Seen) { v.Testimony = nil })
	s.next()
	require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
	s.next()
	require.Equal(t, s.Backup, s.last.Certificate.Origin.Backup)
	require.Len(t, s.Cluster.Retired, 4)
	for _, r := range s.Cluster.Retired {
		_, salvageable := s.Cluster.Losses.Of(r.Volume)
		require.True(t, r.Keep && salvageable, r.Volume)
	}
}

// givenUpReturns overrides from the first volume, which is then lost, and brings the second back with more.
func givenUpReturns(t *testing.T, opens bool) *scene {
	s := blocked(fleet.ClocksRun)
	second := s.Cluster.Identity(*s.member(2))
	require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
	s.testify(1, 12, 1)
	s.next()
	if s.Cluster.Phase = fleet.Closing; opens {
		s.Cluster.Opened, s.Cluster.Openings = 2, []fleet.OpenedAt{{Generation: 1}, {Generation: 2}}
	}
	s.strand(1)
	s.see(1, func(v *Seen) { v.Testimony = nil })
	s.see(2, func(v *Seen) {
		v.Where.Status, v.Where.Machine, v.Agent = scheduling.Available, machineID(4), &message.VolumeState{Mounted: true, Identity: second, Starts: 1}
	})
	s.testify(2, 20, 2)
	return s
}

func TestRule10WhatAnUnopenedOverrideGaveUpIsASurvivor(t *testing.T) {
	s := givenUpReturns(t, false)
	s.Backup = &fleet.Backup{Key: "older", Applied: entry(5)}
	s.next()
	require.Equal(t, vol(2), s.Cluster.Blocked.Source)
	require.Equal(t, entry(10), s.Cluster.Blocked.Guaranteed)

	require.NoError(t, s.give(message.OverrideRequest{}))
	s.next()
	require.Equal(t, vol(2), s.last.Certificate.Origin.Source)
	require.Equal(t, entry(20), s.Cluster.Losses[0].Kept.Last)
}

func TestRule10AVolumeFromBeforeAnOverrideIsOnlyALastResort(t *testing.T) {
	s := givenUpReturns(t, true)
	s.Backup = &fleet.Backup{Key: "since", Applied: fleet.Position{Term: fleet.Generation(2).FirstTerm(), Index: 14}, Revision: 2 * evidence.RevisionLeap}
	s.next()
	require.Equal(t, s.Backup, s.Cluster.Blocked.Backup)

	s.Backup = nil
	s.next()
	require.Equal(t, vol(2), s.Cluster.Blocked.Source)
	require.True(t, s.Cluster.Blocked.Superseded)
	require.Zero(t, s.Cluster.Blocked.Guaranteed)
	require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
	s.next()
	require.Equal(t, vol(2), s.last.Certificate.Origin.Source)
}

func TestRule10ACopyInDoubtNeverReplacesTheApprovedBackup(t *testing.T) {
	for name, doubt := range map[string]func(*scene){
		"condemned": func(s *scene) { s.member(1).Evict = &fleet.Eviction{Why: "its keys differ", Unsound: true} },
		"disputed":  func(s *scene) { s.Cluster.Dispute = "its keys differ" },
		"sound":     func(*scene) {},
	} {
		s := healthy(3)
		s.Cluster.Phase, s.Backup = fleet.Closing, &fleet.Backup{Key: "approved", Applied: entry(5)}
		doubt(s)
		s.strand(1, 2, 3)
		s.next()
		require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
		s.arrive(1, 4)
		s.testify(1, 12, 1)
		s.next()
		require.Equal(t, name != "sound", s.last.Certificate.Origin.Backup != nil, name)
	}
}

func TestRule10APlanSaysThatItsSourceWasCondemned(t *testing.T) {
	s := healthy(3)
	s.member(1).Evict = &fleet.Eviction{Why: "its keys differ", Unsound: true}
	s.strand(2, 3)
	s.testify(1, 12, 0)
	s.Cluster.Phase = fleet.Closing
	s.testify(1, 12, 1)
	s.next()
	require.ErrorContains(t, s.give(message.OverrideRequest{ConfirmedStopped: true}), "--accept-damage")
	require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true, AcceptDamage: true}))
	s.next()
	require.Equal(t, vol(1), s.last.Certificate.Origin.Source)
}

func TestRule10ARestoreIsBoundToItsOutage(t *testing.T) {
	s, word := blocked(fleet.ClocksRun), message.RestoreRequest{ConfirmedStopped: true}
	require.False(t, Restore(s.Cluster, nil, fleet.Backup{}, 0, word, "dana", s.Now).ConfirmedStopped, "no member of a cluster that serves is off")

	s.Cluster.Phase, s.Cluster.Override = fleet.Closing, new(Restore(s.Cluster, s.Cluster.Blocked, fleet.Backup{Key: "k"}, 0, word, "dana", s.Now))
	s.Floors[fleet.FloorKey(s.member(2).ID)] = fleet.Floor{Commit: entry(13)}
	s.testify(1, 12, 1)
	s.after(time.Second)
	require.Nil(t, s.Cluster.Override)
	require.EqualValues(t, 1, s.Cluster.Generation)
}

func TestRule11AVoterWhoseRemovalWasProposedIsNoFence(t *testing.T) {
	s := blocked(fleet.ClocksRun)
	s.Cluster.Proposal = &fleet.Proposal{Change: fleet.Change{Kind: fleet.Remove, Member: s.member(1).ID}, From: s.membership()}
	require.ErrorContains(t, s.give(message.OverrideRequest{}), "--confirm-stopped")
}

func TestRule10ALossSaysHowManyVotersASalvageCanDoWithout(t *testing.T) {
	for spare, fault := range []*fleet.Refusal{fleet.Refuse(fleet.Damaged, "its log"), nil} {
		s := blocked(fleet.ClocksRun)
		require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
		s.testify(1, 12, 1)
		s.Volumes[vol(1)].Testimony.Fault = fault
		s.next()
		require.ElementsMatch(t, []fleet.VolumeID{vol(1), vol(2), vol(3)}, s.Cluster.Losses[0].Voters)
		require.Equal(t, spare, s.Cluster.Losses[0].Spare)
		require.Len(t, s.Cluster.Losses[0].Unsound, 1-spare)
	}
}

// Members that are cut off look the same as members that are off, so only the wait could cover a false word.
func TestRule11AFalseWordStillLeavesOneWriter(t *testing.T) {
	s := blocked(fleet.ClocksRun)
	require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
	s.testify(1, 12, 1)
	var result error
	if s.next(); s.last.Certificate != nil {
		result = errors.New("a generation begins while the missing members' leases are good")
	}
	known.Bug{Name: "loss-21", Symptom: "leases are good"}.Always(t, result)
}

func TestRule10AnUnopenedOverrideDoesNotVouchForTheHistoryThatItChose(t *testing.T) {
	s := givenUpReturns(t, true)
	s.next()
	require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
	s.next()
	require.Equal(t, vol(2), s.last.Certificate.Origin.Source)

	s.Cluster.Phase = fleet.Closing // before the source was rewritten
	s.see(2, func(v *Seen) { v.Testimony.SealedThrough = s.Cluster.Generation })
	s.Cluster.Origin.Log = s.Cluster.Origin.Log.Append(s.Cluster.Origin.Log.Last.Term) // an entry from a mirror that is now lost
	s.next()
	require.Equal(t, vol(2), s.Cluster.Blocked.Source)
	require.True(t, s.Cluster.Blocked.Superseded)
	require.Zero(t, s.Cluster.Blocked.Guaranteed)
}
