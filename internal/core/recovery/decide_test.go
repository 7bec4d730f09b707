package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAnOrderToReplaceOutlastsAVolumesRecall(t *testing.T) {
	m := fleet.Member{Volume: "a.1", ID: fleet.NewMemberID(1, 1), Unwanted: "a suspect disk"}
	next := fleet.Cluster{State: fleet.State{Generation: 2, Members: []fleet.Member{m}}}
	next.Retire(m, "it is out of reach", false)
	recall(&next, m.Volume)
	require.Equal(t, m.Unwanted, next.Member(m.Volume).Unwanted)
}
