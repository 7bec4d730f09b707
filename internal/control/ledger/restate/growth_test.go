package restate

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
)

// All the voters are read, sound and unsealed, and the record that is left lists the blank volumes as new.
func TestARebuildDuringAGrowthByTwoBlocksNothing(t *testing.T) {
	grownTo := func(size uint32) error {
		old, found := running(1, 3), whole(1, 3)
		for n := uint32(4); n <= size; n++ {
			old.Members = append(old.Members, fleet.Member{Volume: vol(n), ID: idIn(1, n), Role: fleet.Joining, Fresh: true})
			blank := unread(n)
			blank.Testimony = &fleet.Testimony{Volume: vol(n), Fault: fleet.Refuse(fleet.Empty, "it holds nothing")}
			old.Serial, found = n, append(found, blank)
		}
		old.Spec.Members = 5
		if c := restated(old, found); c.Unproved != nil {
			return errors.New(c.Unproved.Why)
		}
		return nil
	}
	require.NoError(t, grownTo(4))
	known.Bug{Name: "a rebuild during a growth by two", Symptom: "2 of its volumes are lost or can't be read"}.Always(t, grownTo(5))
}
