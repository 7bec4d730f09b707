package restate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestTheStoresWordOfADeletionOnlyBlocksAClusterThatHasVolumes(t *testing.T) {
	live := fleet.RecordCopy{Fleet: "ours", Version: 40, Record: running(1, 3)}
	last := live
	last.Version, last.Record.Deleting, last.Record.Members = 90, true, nil
	ended, begun := []Stored{{UID: uid, Copy: &last}}, []Stored{{UID: uid, Copy: &live, Deleting: true}}
	paused := live
	paused.Record.Deleting = true
	away := []Finding{unread(1), unread(2), unread(3)}
	for i := range away {
		away[i].Where.ID = away[i].Where.ID.Of(uid)
	}
	for name, test := range map[string]struct {
		left  fleet.Cluster
		found Findings
	}{
		"it had begun":                       {nameOnly, Findings{Stored: begun, Volumes: whole(1, 3)}},
		"it had begun, after an old ledger":  {live.Record, Findings{Stored: begun, Volumes: whole(1, 3)}},
		"it ended elsewhere":                 {nameOnly, Findings{Stored: ended, Volumes: whole(1, 3)}},
		"it ended, after an old ledger":      {live.Record, Findings{Stored: ended, Volumes: whole(1, 3)}},
		"it ended, and the machines are off": {live.Record, Findings{Stored: ended, Volumes: []Finding{unread(1), unread(2), unread(3)}}},
		"it ended, and only a list is left":  {nameOnly, Findings{Stored: ended, Volumes: away}},
		"it was paused, and backed up":       {nameOnly, Findings{Stored: []Stored{{UID: uid, Copy: &paused}}, Volumes: whole(1, 3)}},
	} {
		t.Run(name, func(t *testing.T) {
			c := with(test.left, test.found)
			require.Equal(t, uid, c.UID, "it was forgotten")
			require.False(t, c.Deleting, "it is destroyed")
			require.NotNil(t, c.Hold, "it serves")
			require.Contains(t, c.Hold.Why, "requorum delete shop")
			require.Len(t, c.Members, 3)
			require.Equal(t, c.Hold, with(c, test.found).Hold, "a second look lifts nothing")
			c.Deleting = true
			require.True(t, with(c, test.found).Deleting, "a person's order stands")
		})
	}

	t.Run("what a deletion left behind stays deleted, unless it has served since", func(t *testing.T) {
		gaveUp := last
		gaveUp.Record.ConfirmedStopped = true
		gaveUp.Record.Retired = []fleet.Retired{{Volume: vol(1)}, {Volume: vol(2)}, {Volume: vol(3)}}
		found := Findings{Stored: []Stored{{UID: uid, Copy: &gaveUp}}, Volumes: whole(1, 3)}
		require.Empty(t, with(nameOnly, found).UID)
		found.Volumes[0].Copy = &fleet.RecordCopy{Fleet: "ours", Version: 2 * VersionsPerGeneration, Record: live.Record}
		require.NotNil(t, with(nameOnly, found).Hold)
	})
}

func TestMachinesRememberADeletionThatTheStoreDidNotTake(t *testing.T) {
	order := fleet.DeletionOrder{DeletedCluster: fleet.DeletedCluster{Name: "shop", UID: uid}, Version: 90}
	found := Findings{Volumes: whole(1, 3), Ordered: []fleet.DeletionOrder{order}}
	blocked := with(running(1, 3), found)
	require.Equal(t, fleet.Condemned, blocked.Hold.Cause)
	require.False(t, blocked.Deleting)
	require.Equal(t, blocked.Hold, lookAgain(blocked, found).Hold)

	require.Nil(t, lookAgain(running(1, 3), found).Hold, "a rebuilt ledger has kept it")
	found.Ordered[0].UID = "earlier"
	require.Nil(t, with(running(1, 3), found).Hold, "the order was for a namesake")
}

func TestARepeatedDeletionOwesOnlyWritesThatFollowTheStores(t *testing.T) {
	at := func(g fleet.Generation, i fleet.Index) fleet.Position {
		return fleet.Position{Term: g.FirstTerm(), Index: i}
	}
	for end, owes := range map[fleet.Position]bool{{}: true, at(2, 200): true, at(2, 201): false} {
		found := Findings{Volumes: whole(2, 3), Stored: []Stored{{UID: uid, Deleting: true, End: end}}}
		c := with(running(2, 3), found)
		require.Equal(t, fleet.Condemned, c.Hold.Cause)
		require.Equal(t, owes, c.MayHaveOwedLastWrites(), end)
		require.Equal(t, c.Hold, lookAgain(c, found).Hold)
	}
}

func TestADeletionKeepsItsDebtWhenAVolumeHasALaterRecord(t *testing.T) {
	left, volumes := running(1, 3), whole(2, 3)
	left.Deleting = true
	left.OweLastWrites()
	volumes[0].Copy = &fleet.RecordCopy{Fleet: "ours", Version: 90, Record: running(2, 3)}
	require.True(t, with(left, Findings{Volumes: volumes}).OwesLastWrites())
}
