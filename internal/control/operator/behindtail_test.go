package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestNoTailIsArchivedOntoAnotherCopysHistory(t *testing.T) {
	for cause, archived := range map[fleet.Reason]bool{fleet.OutOfReach: true, fleet.Behind: false} {
		require.Equal(t, archived, hasTail(&fleet.Block{Cause: cause, Source: "c.1", Guaranteed: fleet.Position{Index: 20}}), cause)
	}
}
