package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// blocked is a cluster of three with one survivor, which has been read.
func blocked(clocks fleet.Clocks) *scene {
	s := healthy(3)
	s.Policy.Clocks = clocks
	s.strand(2, 3)
	s.testify(1, 12, 0)
	s.next()
	return s
}

// give asks for an override of the plan that a look shows now.
func (s *scene) give(req message.OverrideRequest) error {
	look := Assess(s.Observation, s.memory)
	req.Plan = look.Block.Plan
	_, err := Accept(&s.Cluster, look, req, "dana", s.Now)
	return err
}

func TestRule11WhereClocksMayStopAnOverrideNeedsTheWordAndStillWaits(t *testing.T) {
	s := blocked(fleet.ClocksMayStop)
	err := s.give(message.OverrideRequest{})
	require.Equal(t, fleet.Unsealed, fleet.ReasonOf(err))
	require.ErrorContains(t, err, "--confirm-stopped")
	require.Equal(t, fleet.Open, s.Cluster.Phase, "a refusal changes nothing")

	require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
	s.testify(1, 12, 1)
	s.after(lease)
	require.Nil(t, s.last.Certificate)
	s.after(lease / 10)
	require.NotNil(t, s.last.Certificate)
}

func TestRule11AnOverrideThatWasRecordedWithoutTheWordWaitsForIt(t *testing.T) {
	s := overridden()
	s.Policy.Clocks = fleet.ClocksMayStop
	s.after(time.Hour)
	require.Equal(t, Blocked, s.last.Verdict)
	require.Contains(t, s.last.Conclusion, "--confirm-stopped")
}

func TestRule11ASealedMajorityNeedsNeitherWordNorWait(t *testing.T) {
	s := healthy(3)
	s.Policy.Clocks = fleet.ClocksMayStop
	s.strand(3)
	damage := func(sealed fleet.Generation) {
		s.testify(1, 12, sealed)
		s.testify(2, 12, sealed)
		s.Volumes[vol(2)].Testimony.Fault = fleet.Refuse(fleet.Damaged, "its log")
	}
	s.see(2, func(v *Seen) { v.Member, v.Agent.Fault = nil, fleet.Refuse(fleet.Damaged, "its log") })
	damage(0)
	s.next()
	require.NoError(t, s.give(message.OverrideRequest{}))
	damage(1)
	s.next()
	require.NotNil(t, s.last.Certificate.Override)
}

func TestRule10AnOverrideLapsesOnceTheClusterHasCommittedMore(t *testing.T) {
	s := overridden()
	s.Floors[fleet.FloorKey(s.member(2).ID)] = fleet.Floor{Commit: entry(12)}
	s.next()
	require.NotNil(t, s.Cluster.Override, "the survivor held that entry when the plan was made")

	s.Floors[fleet.FloorKey(s.member(2).ID)] = fleet.Floor{Commit: entry(13)}
	s.after(time.Hour)
	require.Nil(t, s.Cluster.Override)
	require.Equal(t, Blocked, s.last.Verdict)
	require.EqualValues(t, 1, s.Cluster.Generation)
}

func TestAnAmendmentKeepsWhatItDoesNotName(t *testing.T) {
	s := blocked(fleet.ClocksRun)
	s.Cluster.LeaseBound.Longest = 2 * time.Hour
	require.NoError(t, s.give(message.OverrideRequest{RevokeLeases: new(time.Hour)}))
	require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
	require.Equal(t, time.Hour, s.Cluster.Override.RevokeLeases)
	require.NoError(t, s.give(message.OverrideRequest{RevokeLeases: new(time.Duration(0))}))
	require.True(t, s.Cluster.Override.ConfirmedStopped)
	require.Zero(t, s.Cluster.Override.RevokeLeases)
}

func TestOnlyAnOverrideRevokesLeases(t *testing.T) {
	s := blocked(fleet.ClocksRun)
	require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
	s.testify(1, 12, 1)
	s.next()
	want := fleet.Revocation{Bound: time.Minute}
	require.Equal(t, want, s.Cluster.Origin.Revoke)
	s.Cluster.Phase = fleet.Closing
	s.testify(1, 12, 2)
	s.next()
	require.Equal(t, want, s.last.Certificate.Origin.Revoke, "an abandoned generation hands it on")

	s = blocked(fleet.ClocksRun)
	require.NoError(t, s.give(message.OverrideRequest{}))
	s.arrive(2, 4)
	s.testify(1, 12, 1)
	s.testify(2, 12, 1)
	s.next()
	require.Nil(t, s.last.Certificate.Override, "a volume came back in time")
	require.Zero(t, s.Cluster.Origin.Revoke)
}

func TestAnOverrideThatCouldNotOpenDecidesNoLoss(t *testing.T) {
	s := blocked(fleet.ClocksRun)
	silence := func(silent bool) {
		for id, m := range s.Machines {
			if m.Silent = silent; id != machineID(1) && id != machineID(2) && id != machineID(3) {
				s.Machines[id] = m
			}
		}
	}
	require.False(t, Assess(s.Observation, s.memory).LacksMachines)
	silence(true)
	require.True(t, Assess(s.Observation, s.memory).LacksMachines)
	require.NoError(t, s.give(message.OverrideRequest{ConfirmedStopped: true}))
	s.testify(1, 12, 1)
	s.after(2 * lease)
	require.Nil(t, s.last.Certificate)
	require.Contains(t, s.last.Conclusion, "waits for machines")
	silence(false)
	s.next()
	require.Nil(t, s.last.Certificate, "the machine that came may have a member's volume, which has yet to be heard")
	s.after(settleGrace)
	require.NotNil(t, s.last.Certificate.Override)
}
