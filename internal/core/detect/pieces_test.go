package detect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
