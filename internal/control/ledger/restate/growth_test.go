package restate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func storedAs(c fleet.Cluster) []Stored { return []Stored{{UID: uid, Copy: copyOf(c)}} }

// All the voters are read, sound and unsealed, and the record that is left lists the blank volumes as new.
func TestARebuildDuringAGrowthByTwoBlocksNothing(t *testing.T) {
	old, found := running(1, 3), Findings{Volumes: whole(1, 3), Stored: storedAs(running(1, 3))}
	for n := uint32(4); n <= 5; n++ {
		old.Members = append(old.Members, fleet.Member{Volume: vol(n), ID: idIn(1, n), Role: fleet.Joining, Fresh: true})
		blank := unread(n)
		blank.Testimony = &fleet.Testimony{Volume: vol(n), Fault: fleet.Refuse(fleet.Empty, "it holds nothing")}
		old.Serial, found.Volumes = n, append(found.Volumes, blank)
	}
	old.Spec.Members = 5
	requireState(t, with(old, found), fleet.Open, 1, 1)
	requireState(t, with(nameOnly, found), fleet.Open, 1, 1)

	for i := range 3 {
		var mirror fleet.MirrorTestimony
		found.Volumes[i], mirror = mirrored(found.Volumes[i])
		found.Mirrors = append(found.Mirrors, mirror)
	}
	held := with(old, Findings{Volumes: found.Volumes, StoreUnread: true})
	require.NotNil(t, held.Hold)
	requireState(t, with(held, found), fleet.Open, 1, 1)
}

func TestTwoMissingVolumesAreNoDoubtOnlyIfTheStoreAndAMajorityRuleOutALaterGeneration(t *testing.T) {
	was, unproved, overridden := running(1, 5), running(1, 5), running(2, 2)
	unproved.Hold = &fleet.Hold{Plan: "u"}
	overridden.Members[0].Volume, overridden.Members[1].Volume = vol(4), vol(5)
	three := []Finding{holding(1, 1, 5), holding(2, 1, 5), holding(3, 1, 5), unread(4), unread(5)}
	c := with(was, Findings{Volumes: three, Stored: storedAs(was)})
	requireState(t, c, fleet.Open, 1, 1)
	require.Len(t, c.Members, 5)

	a, mirror := mirrored(holding(1, 1, 5))
	for why, found := range map[string]Findings{
		"a keeper may have forgotten a seal":  {Volumes: append([]Finding{a}, three[1:]...), Mirrors: []fleet.MirrorTestimony{mirror}, Stored: storedAs(was)},
		"the store is unread":                 {Volumes: three, StoreUnread: true},
		"the store was emptied":               {Volumes: three},
		"the store has only a backup":         {Volumes: three, Stored: backedUp(1, 50)},
		"the store's record is only a guess":  {Volumes: three, Stored: storedAs(unproved)},
		"the store has an override":           {Volumes: three, Stored: storedAs(overridden)},
		"one of the majority has been sealed": {Volumes: append([]Finding{sealed(holding(1, 1, 5))}, three[1:]...), Stored: storedAs(was)},
	} {
		require.NotNil(t, with(was, found).Hold, why)
	}
}
