package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

func TestTheBoundOnLeasesIsKnownOnlyWhileEveryMemberKeepsIt(t *testing.T) {
	s := healthy(3)
	s.Cluster.LeaseBound = fleet.LeaseBound{}
	s.Volumes[vol(2)].Member.LeaseBound, s.Volumes[vol(3)].Member.LeaseBound = time.Hour, 0
	s.next()
	require.Zero(t, s.Cluster.LeaseBound, "a member names no bound")

	third := s.Volumes[vol(3)].Member
	s.see(3, func(v *Seen) { v.Member = nil })
	s.next()
	require.Zero(t, s.Cluster.LeaseBound, "it is not heard")

	s.see(3, func(v *Seen) { v.Member, third.LeaseBound = third, time.Minute })
	s.next()
	require.Equal(t, fleet.LeaseBound{Longest: time.Hour, Known: true}, s.Cluster.LeaseBound)

	third.LeaseBound = 0
	s.next()
	require.Equal(t, fleet.LeaseBound{Longest: time.Hour}, s.Cluster.LeaseBound, "its volume has moved to a machine that is not upgraded")
}

func TestAnOverrideWaitsOutTheBoundUnlessAPersonShortensThat(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, c := range map[string]struct {
		bound              fleet.LeaseBound
		ordered            *time.Duration
		awaited            time.Duration
		refused, shortened bool
	}{
		"known":             {bound: fleet.LeaseBound{Longest: time.Hour, Known: true}, awaited: time.Hour},
		"shortened":         {bound: fleet.LeaseBound{Longest: time.Hour, Known: true}, ordered: new(time.Minute), awaited: time.Minute, shortened: true},
		"never lengthened":  {bound: fleet.LeaseBound{Longest: time.Hour, Known: true}, ordered: new(2 * time.Hour), awaited: time.Hour},
		"unknown":           {bound: fleet.LeaseBound{Longest: time.Hour}, refused: true},
		"unknown, and told": {ordered: new(2 * time.Hour), awaited: 2 * time.Hour, shortened: true},
		"a year":            {bound: fleet.LeaseBound{Longest: year, Known: true}, refused: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := blocked(fleet.ClocksRun)
			s.Cluster.LeaseBound = c.bound
			err := s.give(message.OverrideRequest{ConfirmedStopped: true, RevokeLeases: c.ordered})
			if c.refused {
				require.ErrorContains(t, err, "--revoke-leases")
				return
			}
			require.NoError(t, err)
			require.NotNil(t, s.Cluster.RaiseLeaseBound(s.Cluster.Identity(*s.member(1)), year), "the members that it gives up may be alive")
			s.testify(1, 12, 1)
			s.next()
			require.Equal(t, fleet.Revocation{Bound: c.awaited}, s.Cluster.Origin.Revoke)
			require.Equal(t, c.shortened, s.last.Certificate.Override.ShortensWait)
			require.GreaterOrEqual(t, s.Cluster.LeaseBound.Longest, c.awaited, "a second override must wait as long")
		})
	}
}

func TestAnOverridesSourceMakesTheBoundKnownOnlyOnceItHasOpened(t *testing.T) {
	for phase, known := range map[fleet.Phase]bool{fleet.Opening: false, fleet.Open: true} {
		s := healthy(1)
		s.Cluster.Phase, s.Cluster.Origin.MinRevision, s.Cluster.LeaseBound = phase, 1000, fleet.LeaseBound{}
		source := s.Volumes[vol(1)].Member
		source.LeaseBound = time.Minute
		p := &planner{Observation: s.Observation, next: s.Cluster}
		p.noteLeaseBound(source)
		require.Equal(t, known, p.next.LeaseBound.Known, phase)
	}
}
