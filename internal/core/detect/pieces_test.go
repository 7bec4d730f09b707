package detect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAZoneWhoseRacksWereLastHeardApartFallsInOnePiece(t *testing.T) {
	for phase := time.Duration(0); phase < BeatEvery; phase += 4 * time.Millisecond {
		f := newBeating(3, 4, 3)
		f.pass(phase)
		f.stopped = named("z0r0")
		f.pass(ListenEvery)
		f.stopped = named("z0")
		var verdicts []Down
		for range Timeout / 2 / time.Millisecond {
			f.now = f.now.Add(time.Millisecond)
			f.speak()
			f.judge(2)
			if fallen := f.judge(1); len(fallen) > 0 {
				verdicts = append(verdicts, fallen)
			}
		}
		require.Len(t, verdicts, 1, phase)
		require.Equal(t, []string{"zone/z0"}, verdicts[0].Outline())
	}
}

// On a starved site a few beaters are always late. The rest of a dead zone must not count among them.
func TestADeadZonesRacksDoNotWaitForOneThatLingers(t *testing.T) {
	f := newBeating(3, 8, 3)
	f.stopped = func(name string) bool {
		return named("z0", "z1r0m0", "z1r1m0", "z2r0m0", "z2r1m0")(name) && name != "z0r7m0"
	}
	f.pass(fleet.DefaultSuspectAfter - BeatEvery)
	for range 2 * BeatEvery / time.Millisecond {
		f.pass(time.Millisecond)
	}
	require.Len(t, f.judges[1].Down(), 7)
}

func TestAnOperatorIsInDoubtOnlyTogetherWithAPlaceOfItsZone(t *testing.T) {
	falling, unheard := Down{fleet.Site{Zone: "z0", Rack: "r"}.RackPlace(): true}, 80*time.Millisecond
	require.True(t, falling.MayTake(Absence{Zone: "z0", Unheard: unheard}))
	require.False(t, falling.MayTake(Absence{Zone: "z1", Unheard: unheard}))
	require.False(t, falling.MayTake(Absence{Zone: "z0", Unheard: unheard / 2}), "it has answered since the place fell silent")
	require.False(t, falling.MayTake(Absence{Zone: "z0", Unheard: unheard, SinceVerdict: Beat}), "no verdict has followed")
	require.False(t, Down{}.MayTake(Absence{Unheard: unheard}))
}
