package restate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// The store is told before the ledger, whose write may lose to a lapse. The cluster has then gone on from volumes 4 and 5.
func TestAnOpeningThatOnlyTheStoreKnowsOfProvesNothingWhileTheOldVotersAreUnread(t *testing.T) {
	record := running(2, 3)
	record.Openings = []fleet.OpenedAt{{Generation: 1}, {Generation: 2}}
	record.Origin = fleet.Origin{Source: vol(1), After: 1, MinRevision: 1e9}
	record.Losses = fleet.Losses{{Opened: 1, Override: 2, Voters: []fleet.VolumeID{vol(1), vol(4), vol(5)}}}
	record.Retired = []fleet.Retired{{Volume: vol(4), Keep: true}, {Volume: vol(5), Keep: true}}
	found := Findings{Volumes: append(whole(2, 3), unread(4), unread(5)), Stored: []Stored{{UID: uid, Copy: copyOf(record)}}}
	require.NotNil(t, with(nameOnly, found).Hold)
	require.NotNil(t, lookAgain(with(nameOnly, found), found).Hold, "the rebuilt record is no witness")

	found.Volumes[0] = noted(found.Volumes[0], record)
	require.Equal(t, fleet.Open, with(nameOnly, found).Phase, "a volume has seen it open")
}

// lookAgain restates a record that a rebuild has made.
func lookAgain(left fleet.Cluster, found Findings) fleet.Cluster {
	found.Name, found.Fleet = "shop", "ours"
	c, _ := Record(fleet.RecordCopy{Version: VersionsPerGeneration, Record: left}, found)
	return c
}

// The override lapsed after the store was told, and the ledger was lost before the store heard of that.
func TestARebuildTakesNoLapsedOverrideForOpened(t *testing.T) {
	opened := decidedOverride(1)
	opened.Openings = []fleet.OpenedAt{{Generation: 1}}
	opened.Open(time.Unix(1000, 0))
	told := func(volumes ...Finding) Findings {
		found := besideMajority(volumes...)
		found.Stored[0].Copy = copyOf(opened)
		return found
	}
	_, mirror := mirrored(holding(2, 1, 3))
	onlyMirror := told(rewritten(2))
	onlyMirror.Volumes, onlyMirror.Mirrors = onlyMirror.Volumes[:1], []fleet.MirrorTestimony{mirror}
	for name, found := range map[string]Findings{"a majority is back": told(rewritten(2)), "a mirror is back": onlyMirror} {
		blocked := with(nameOnly, found)
		require.NotNil(t, blocked.Hold, name)
		require.Contains(t, blocked.Hold.Why, "may have lapsed", name)
		require.Equal(t, blocked, lookAgain(blocked, found), name)
		found.Volumes[0] = noted(found.Volumes[0], opened)
		require.Nil(t, lookAgain(blocked, found).Hold, "%s, and a volume saw it open", name)
	}

	archived, alone := told(rewritten(2)), told(rewritten(2))
	archived.Stored[0].Archived, alone.Volumes = 2, alone.Volumes[:1]
	require.Nil(t, with(nameOnly, archived).Hold, "it has served")
	require.Nil(t, with(nameOnly, alone).Hold, "it had nothing to give way to")
}
