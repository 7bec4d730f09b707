package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARebuildsNumberStandsWhileTheStoreIsAway(t *testing.T) {
	var last lastNumber
	away, taken := number{earlier: 1}, number{earlier: 2, taken: true}
	require.Equal(t, away, last.or(away, 5))
	require.Equal(t, taken, last.or(taken, 5))
	require.Equal(t, taken, last.or(away, 5))
	require.Equal(t, away, last.or(away, 6), "another rebuild needs its own")
}
