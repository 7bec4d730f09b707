package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnUnprovedClusterThatServesGetsALastBackup(t *testing.T) {
	c := Cluster{State: State{Opened: 1, Hold: &Hold{}}}
	require.Empty(t, c.WhyNoLastBackup(true))
	require.NotEmpty(t, c.WhyNoLastBackup(false))
}
