package seeded

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// No promise may rest on the order of Raft's messages, or on which twin gets them.
func TestALooseNetwork(t *testing.T) {
	loosely := func(w *world) {
		w.net.loose = true
		w.direct()
	}
	if *seed != 0 {
		require.Nil(t, play(*seed, os.Stdout, loosely).Breach)
		return
	}
	const shares = 8
	for share := range uint64(shares) {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			t.Parallel()
			for s := *first + share; s < *first+*seeds/20; s += shares {
				require.Nil(t, play(s, nil, loosely).Breach, "seed %d", s)
			}
		})
	}
}

func TestALooseNetworkStopsNoCure(t *testing.T) {
	for name, ail := range ailments {
		t.Run(name, func(t *testing.T) {
			loosely := func(w *ward) {
				w.net.loose = true
				ail(w)
			}
			if *seed != 0 {
				assertHealed(t, *seed, treat(*seed, os.Stdout, loosely))
				return
			}
			t.Parallel()
			for s := *first; s < *first+max(*healSeeds/5, 1); s++ {
				assertHealed(t, s, treat(s, nil, loosely))
			}
		})
	}
}
