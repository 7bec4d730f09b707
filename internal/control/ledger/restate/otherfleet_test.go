package restate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestADeletionReplacesNoNamesakeOfAnotherFleet(t *testing.T) {
	stored := func(of fleet.ID, uid fleet.ClusterUID, made fleet.Ticket, deleting bool) Stored {
		c := fleet.NewCluster(uid, fleet.Spec{Name: "a"})
		c.Made, c.Deleting = made, deleting
		return Stored{UID: uid, Copy: &fleet.RecordCopy{Fleet: of, Version: int64(made), Record: c}}
	}
	for of, replaced := range map[fleet.ID]int{"ours": 1, "theirs": 0} {
		found := Findings{Name: "a", Fleet: "ours", Stored: []Stored{stored(of, "first", 5, false), stored("ours", "copy", 9, true)}}
		require.Len(t, Replaced(fleet.RecordCopy{}, found), replaced, of)
	}
}
