package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/wire/api"
)

// firstCut plays what two members say, a letter for each beat and a dot for silence, and returns the
// beat at which the first one's clients are cut off, or -1.
func firstCut(own, other string) int {
	var words [2]word
	for beat := range len(own) {
		now := time.Duration(beat+1) * api.ReadinessEvery
		for i, said := range []byte{own[beat], other[beat]} {
			if said != '.' {
				words[i] = words[i].then(api.Readiness(said), now)
			}
		}
		if words[0].yields(words[1], now) {
			return beat
		}
	}
	return -1
}

func TestClientsAreCutOffOnlyWhereAnotherMemberIsBetter(t *testing.T) {
	for _, c := range []struct {
		name, own, other string
		cut              int
	}{
		{"silent for a second, beside a survivor that waits", "r......", "rrrrwww", 4},
		{"late, and back in time", "r...rrr", "rrrrrrr", -1},
		{"slow, beside one that is not", "rrll", "rrrr", 2},
		{"slow, beside one that has just woken", "rrrrrlllllllllllllllllllllll", "r....rrrrrrrrrrrrrrrrrrrrrrr", 25},
		{"slow, beside one that slept when it was first followed", "rrrrrlllllllllllllllllllllll", ".....rrrrrrrrrrrrrrrrrrrrrrr", 25},
		{"all are slow", "rrllll", "rlllll", -1},
		{"slow, beside one that has just been", "rrlllllllllllllllllllllll", "rllrrrrrrrrrrrrrrrrrrrrrr", 22},
		{"all are overloaded by turns", "rrrlllrrwwwwrlll", "rlllrrlllrrrllrr", -1},
		{"all are silent", "r..........r", "r..........r", -1},
		{"the lone survivor, through a recovery", "rrrrwwffrr", "r.........", -1},
		{"the source, which froze before the other survivor knew", "rrrrwwffrr", "rrrrrrrfff", -1},
		{"the survivor that follows the source", "rrrrwffffrrrrrrr", "rrrrwffrrrrrrrrr", -1},
		{"one that has not followed it in 2 s", "rrrrwfffffffffff", "rrrrwffrrrrrrrrr", 15},
		{"the same, if the source's freeze fell between two beats", "rrrrfffffffff", "rrrrrrrrrrrrr", 12},
		{"the same, if its own freeze is heard of late", "rrwwfffffffff", "rrwwrrrrrrrrr", 12},
		{"a follower that hears of the new leader a moment late", "rrwwwrrr", "rrwwrrrr", -1},
		{"a survivor that hears of its woken leader a moment late", "rwwwwwwwwwwwwwrr", "r............rrr", -1},
		{"one that does not", "rrwwwwww", "rrwwrrrr", 5},
		{"a leader that stepped down, beside followers that wake and still believe in it", "rwwwwwwwwwwwwwwwrr", "r.........wrrrwwrr", -1},
		{"cut off from a quorum that has woken", "rwwwwwwwwwwwwwwwww", "r.....rrrrrrrrrrrr", 16},
		{"cut off from a quorum that never wavered", "rwwwwwwwwwwww", "rrrrrrrrrrrrr", 11},
		{"sick beside a ready one", "rrsss", "rrrrr", 2},
		{"sick, with nowhere better", "rrsss", "rwwww", -1},
	} {
		require.Equal(t, c.cut, firstCut(c.own, c.other), c.name)
	}
}
