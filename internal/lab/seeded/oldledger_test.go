package seeded

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Each of these once broke a promise. New draws change what a seed does, so oldLedgers aims at the same faults.
func TestSeedsThatOnceFailedOnAnOldLedger(t *testing.T) {
	for _, blow := range []string{"ledger goes back", "ledger goes back behind its floor"} {
		t.Run(blow, func(t *testing.T) {
			for _, seed := range []uint64{4569, 9268, 10877, 7363, 9920, 14150, 9248} {
				require.Nil(t, runWith(blow, seed, nil).Breach, "seed %d", seed)
			}
		})
	}
}
