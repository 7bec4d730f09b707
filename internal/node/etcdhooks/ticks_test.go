package etcdhooks

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRaftTicksOnlyWhenItIsTold(t *testing.T) {
	c := configOfOne(t)
	c.TickMs = 1
	s, err := NewServer(c)
	require.NoError(t, err)
	ticks := Ticks(s)
	Start(s)
	t.Cleanup(s.HardStop)
	time.Sleep(300 * time.Millisecond)
	require.Zero(t, s.Lead())
	require.Eventually(t, func() bool { ticks <- time.Now(); return s.Lead() != 0 }, time.Minute, time.Millisecond)
}
