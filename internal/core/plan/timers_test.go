package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/scheduling"
)

func TestAVolumeStaysOutOfReachThroughAPassWithNoProof(t *testing.T) {
	s := healthy(3)
	s.kill(3)
	s.see(3, func(v *Seen) { v.Where.Status = scheduling.Unreachable })
	prove := func(proved bool) {
		s.Volumes[vol(1)].Member.Proved, s.Volumes[vol(2)].Member.Proved = proved, proved
	}
	s.after(replaceGrace / 2)
	prove(false)
	s.next()
	prove(true)
	s.after(replaceGrace/2 - time.Second)
	require.Nil(t, s.member(3).Evict)
	s.after(time.Second)
	require.NotNil(t, s.member(3).Evict, "on a busy machine the wait could begin again for ever")
}

func TestYesStartsATimerNoClearsItAndUnknownLeavesIt(t *testing.T) {
	var memory Memory
	now := time.Unix(1e9, 0)
	for i, pass := range []struct {
		holds  answer
		lasted bool
	}{
		{unknown, false}, {unknown, false}, {yes, false}, {unknown, false}, {unknown, false}, {yes, true}, {no, false}, {yes, false}, {yes, false}, {yes, true},
	} {
		p := planner{Observation: Observation{Now: now}, before: memory, out: Decision{Memory: Memory{}}}
		w := watch{Condition{timer: slow}, pass.holds, 2 * time.Second}
		require.Equal(t, pass.lasted, p.lasted(w), "pass %d", i)
		require.Empty(t, p.out.Memory, "asking changes nothing")
		p.observe(w)
		memory, now = p.out.Memory, now.Add(time.Second)
	}
}
