package detect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAZoneWhoseRacksWereLastHeardApartFallsInOnePiece(t *testing.T) {
	f := newBeating(3, 4, 3)
	f.stopped = named("z0r0", "z0r1")
	f.pass(ListenEvery + time.Millisecond)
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
	require.Len(t, verdicts, 1)
	require.Equal(t, []string{"zone/z0"}, verdicts[0].Outline())
}
