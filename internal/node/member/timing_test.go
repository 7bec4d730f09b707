package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// Every published figure assumes these.
func TestMembersRunWithEtcdsDefaultTiming(t *testing.T) {
	m := member{Config: Config{Volume: t.TempDir(), Address: fleet.Address{Client: "127.0.0.1:1", Peer: "127.0.0.1:2"}}}
	c, err := m.etcdConfig(0)
	require.NoError(t, err)
	require.EqualValues(t, 100, c.TickMs)
	require.Equal(t, 10, c.ElectionTicks)
	require.False(t, c.UnsafeNoFsync)
}
