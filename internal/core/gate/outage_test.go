package gate

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALeaseGetsBackWhatAnOutageTook(t *testing.T) {
	const beat, ttl = 500 * time.Millisecond, time.Minute
	served, stalled, shut := Beat{Since: beat, Open: true, Applied: true, Waiting: true}, Beat{Since: beat, Open: true, Waiting: true}, Beat{Since: beat}
	for name, c := range map[string]struct {
		beats      []Beat
		left, want time.Duration
	}{
		"an idle cluster":                   {[]Beat{{Since: beat, Open: true}}, time.Second, time.Second},
		"a backlog that moves":              {[]Beat{served, served}, -time.Second, -time.Second},
		"a gate that was shut for one beat": {[]Beat{shut, served}, -beat / 2, beat / 2},
		"a short pause":                     {[]Beat{{Since: 2 * beat, Late: beat, Open: true}}, 0, beat},
		"one slow entry":                    {append(slices.Repeat([]Beat{stalled}, 10), served), -time.Second, 4 * time.Second},
		"a renewal during it":               {[]Beat{stalled, stalled, served}, ttl - beat, ttl},
		"a stall that refused calls":        {append(slices.Repeat([]Beat{stalled}, 14), served), -time.Second, ttl},
		"a long pause":                      {[]Beat{{Since: 3 * time.Second, Late: 2 * time.Second, Open: true}}, -time.Second, ttl},
		"an election gave it more":          {[]Beat{shut, shut, shut, served}, ttl + time.Second, ttl + time.Second},
	} {
		var outage Outage
		for i, b := range c.beats {
			var serving bool
			outage, serving = outage.After(b)
			require.Equal(t, b != stalled && b != shut, serving, "%s, beat %d", name, i)
		}
		require.Equal(t, c.want, outage.Left(c.left, ttl, ttl), name)
	}
}
