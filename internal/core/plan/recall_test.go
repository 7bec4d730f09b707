package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAnOrderToReplaceOutlastsAVolumesRecall(t *testing.T) {
	m := fleet.Member{Volume: "a.1", ID: fleet.NewMemberID(1, 1), Unwanted: "a suspect disk"}
	p := &planner{next: fleet.Cluster{Generation: 2, Members: []fleet.Member{m}}}
	p.retire(m, "it is out of reach", false)
	p.recall(m.Volume)
	require.Equal(t, m.Unwanted, p.next.Member(m.Volume).Unwanted)
}
