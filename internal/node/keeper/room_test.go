package keeper

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/core/room"
)

func (k *Keeper) base() int { return int(k.Testify(ref.ID, false).Disk.Log.Base.Index) }

func TestAMirrorKeepsWhatTheArchiveLacksUntilItsDiskIsShort(t *testing.T) {
	standing := mirror.Standing{Live: true, Spare: 90}.ArchivedThrough(30)
	k, _ := filled(t, t.TempDir(), &standing, 100)
	k.config.FullBytes = 3 * k.find(ref.ID).bytes()
	k.config.Disk = func() room.Disk { return room.Disk{} }
	require.NoError(t, k.Review(t.Context()))
	require.InDelta(t, 20, k.base(), 10)
	k.config.Disk = func() room.Disk { return room.Disk{Size: 100 << 30, Free: 1 << 30} }
	require.NoError(t, k.Review(t.Context()))
	require.InDelta(t, 75, k.base(), 15)
}

func TestWithNoLedgerAMirrorIsTrimmedByTheOtherMembersFloors(t *testing.T) {
	k, _ := filled(t, t.TempDir(), &mirror.Standing{Live: true, Others: []fleet.FloorKey{2, 3}}, 100)
	floors := fleet.Floors{2: {Commit: at(99)}}
	k.config.Ask = func(context.Context, []mirror.Ref) ([]mirror.Standing, error) { return nil, errors.New("no operator") }
	k.config.Floors = func(context.Context, fleet.ClusterUID, []string) fleet.Floors { return floors }
	require.Error(t, k.Review(t.Context()))
	require.Equal(t, 1, k.base(), "one member may need it all")
	floors[3] = fleet.Floor{Commit: at(60)}
	require.Error(t, k.Review(t.Context()))
	require.InDelta(t, 50, k.base(), 10)
}

func TestALargeMirrorIsFullAndThenRefusedBeforeItsDiskIs(t *testing.T) {
	const size = 30_000
	k := open(t, t.TempDir(), &mirror.Standing{Live: true})
	var used atomic.Int64
	k.config.FullBytes = defaultFullBytes
	k.config.Disk = func() room.Disk { return room.Disk{Size: size, Free: size - used.Load()} }
	l, err := connect(t, k)
	var fullAt int64
	for i := 2; err == nil && used.Load() < size; i++ {
		answer, refused := l.put(i)
		m := k.find(ref.ID)
		m.mu.Lock()
		used.Store(m.bytes())
		m.mu.Unlock()
		if err = refused; answer.Full && fullAt == 0 {
			fullAt = used.Load()
		}
	}
	require.InDelta(t, size*2/3, fullAt, 1000)
	require.ErrorContains(t, err, "too little room")
	require.Nil(t, k.Testify(ref.ID, true).Fault, "it still speaks for its member")
}
