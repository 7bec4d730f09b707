package restate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// The store is told before the ledger, whose write may lose to a lapse. The cluster has then gone on from volumes 4 and 5.
func TestAnOpeningThatOnlyTheStoreKnowsOfProvesNothingWhileTheOldVotersAreUnread(t *testing.T) {
	record := running(2, 3)
	record.Origin = fleet.Origin{Source: vol(1), After: 1, MinRevision: 1e9}
	record.Losses = fleet.Losses{{Opened: 1, Override: 2, Voters: []fleet.VolumeID{vol(1), vol(4), vol(5)}}}
	record.Retired = []fleet.Retired{{Volume: vol(4), Keep: true}, {Volume: vol(5), Keep: true}}
	found := Findings{Volumes: append(whole(2, 3), unread(4), unread(5)), Stored: []Stored{{UID: uid, Copy: copyOf(record)}}}
	require.NotNil(t, with(nameOnly, found).Unproved)

	found.Volumes[0] = noted(found.Volumes[0], record)
	require.Equal(t, fleet.Open, with(nameOnly, found).Phase, "a volume has seen it open")
}
