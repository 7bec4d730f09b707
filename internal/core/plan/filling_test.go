package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

const fillTime = 200 * time.Second

// sendsLongTail has a carried source send its mirror a save that may take fillTime.
func sendsLongTail(booted bool) *scene {
	s := decidedHot()
	s.carried()
	s.see(3, func(v *Seen) {
		v.Member.Booted, v.Member.Proved = booted, false
		status := &v.Member.Mirrors[0]
		status.Aligned, status.Stalls, status.Sending = false, true, int64(fillTime/time.Second)*fillBytesPerSecond
	})
	s.next()
	return s
}

func TestASourceIsGivenTheTimeThatItsMirrorTakesToFill(t *testing.T) {
	for name, hot := range map[string]bool{"carried": true, "booting": false} {
		s := sendsLongTail(hot)
		s.Cluster.Origin.Hot = hot
		status := &s.Volumes[vol(3)].Member.Mirrors[0]
		for ; status.Waited < fillTime; status.Waited += attachGrace {
			s.after(attachGrace)
			require.Equal(t, fleet.Opening, s.Cluster.Phase, name)
			require.Nil(t, s.last.Block, name)
			require.Zero(t, s.member(3).Failed, name)
			require.Equal(t, fleet.Attaching, s.Cluster.Mirror(status.ID).State, name)
			require.Len(t, s.Cluster.Mirrors, 3, "%s: the old generation's, and no other beside these two", name)
		}
		s.next()
		require.Equal(t, fleet.Released, s.Cluster.Mirror(status.ID).State, name)
	}
}

func TestNoSilentKeeperIsWaitedForHoweverMuchItWasSent(t *testing.T) {
	s := sendsLongTail(true)
	filled := s.Cluster.Mirror(s.Volumes[vol(3)].Member.Mirrors[0].ID)
	s.Cluster.Origin.Tail = nil // which that machine may have held
	keeper := s.Machines[filled.Keeper]
	keeper.Silent = true
	s.Machines[filled.Keeper] = keeper
	s.next()
	require.Equal(t, fleet.Released, s.Cluster.Mirror(filled.ID).State)
}

func TestAVoterAmongOthersKeepsAFillingMirrorOnlyWhileItIsNotHeldUp(t *testing.T) {
	for _, stalls := range []bool{false, true} {
		s := laidOut(3, 0, 0, 1, 2, 1)
		s.settleMirrors()
		mirror := s.Cluster.Mirrors[0]
		s.Volumes[mirror.Of.Volume].Member.Mirrors = []message.MirrorStatus{{ID: mirror.ID, Stalls: stalls, Waited: attachGrace, Sending: 1 << 30}}
		s.next()
		require.Equal(t, stalls, s.Cluster.Mirror(mirror.ID).State == fleet.Released)
	}
}
