package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/volume"
)

func TestAMemberThatWaitsAtItsBootDoesNotCompact(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.tuning.Compaction = time.Second
	p, k := c.create(fleet.AsSource), c.newKeeper()
	manifest, refusal := volume.Read(p.Volume)
	require.Nil(t, refusal)
	_, manifest.Mirrors = k.newMirror()
	lock, err := volume.TryLock(p.Volume)
	require.NoError(t, err)
	require.NoError(t, lock.Write(manifest))
	lock.Release()
	wake := k.hang()
	p.start().await(func(message.MemberState) bool { return true })
	select {
	case <-p.exited:
		t.Fatal("it crashed while it waited for its mirror")
	case <-time.After(4 * c.tuning.Compaction):
	}
	wake()
	p.state()
}
