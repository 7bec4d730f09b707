package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

func TestAVolumeIsNotGivenUpOnAListingFromBeforeItLeft(t *testing.T) {
	s := healthy(3)
	s.see(3, func(v *Seen) { v.Member, v.Agent = nil, &message.VolumeState{} })
	s.next()
	s.Now = s.Now.Add(time.Minute)
	s.see(3, func(v *Seen) { v.WhereAge = time.Minute })
	s.next()
	require.Nil(t, s.member(3).Evict, "the scheduler has been down since, and may have detached it")

	s.see(3, func(v *Seen) { v.WhereAge, v.WhereDoubted = time.Second, true })
	s.next()
	require.Nil(t, s.member(3).Evict, "it has only just come back")
	s.see(3, func(v *Seen) { v.WhereDoubted = false })
	s.after(absentGrace + time.Second)
	require.Contains(t, s.member(3).Evict.Why, fleet.OutOfReach)
}

func TestAnUnmountedVolumeIsGivenUpThoughRecoveriesHoldListingsBack(t *testing.T) {
	s := healthy(3)
	s.see(3, func(v *Seen) { v.Member, v.Agent, v.WhereAge = nil, &message.VolumeState{}, 10*time.Second })
	s.after(10 * time.Second)
	require.Nil(t, s.member(3).Evict)
	s.after(absentGrace)
	require.NotNil(t, s.member(3).Evict)
}
