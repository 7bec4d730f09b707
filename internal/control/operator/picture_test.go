package operator

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
)

func TestADrainIsInThePictureBeforeTheNextIsPublished(t *testing.T) {
	h := testHints(t)
	published := &picture{machines: map[fleet.MachineID]plan.Machine{}, verdicts: new(sync.Map)}
	for _, id := range []fleet.MachineID{"a", "b"} {
		published.machines[id] = plan.Machine{Machine: scheduling.Machine{ID: id, Capacity: 1}}
		published.listed = append(published.listed, id)
	}
	h.picture.Store(published)
	for _, id := range []fleet.MachineID{"a", "b"} {
		machines := h.pictureWith([]fleet.MachineID{id}).machines
		require.Equal(t, []bool{id == "a", id == "b"}, []bool{machines["a"].Drained, machines["b"].Drained})
	}
	require.False(t, published.machines["a"].Drained, "others are reading it")
}
