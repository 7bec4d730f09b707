package restate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

const leapt fleet.Revision = 1e9

// overridden is a volume of an override's generation, which it has not seen open.
func overridden(n uint32, g fleet.Generation) Finding {
	f := holding(n, g, n)
	f.Testimony.Disk.History, f.Testimony.Disk.Revision = leapt, leapt
	return f
}

func rewritten(g fleet.Generation) Finding {
	f := noted(overridden(1, g), running(1, 3))
	f.Aside = holding(1, 1, 3).Testimony.Identity
	return f
}

// decidedOverride is the record from when the override was decided.
func decidedOverride(source uint32) fleet.Cluster {
	c := running(1, 3)
	for _, m := range c.Members {
		if m.Volume != vol(source) {
			c.Retired = append(c.Retired, fleet.Retired{Volume: m.Volume, Member: m.ID, Keep: true})
		}
	}
	c.Begin()
	c.Members, c.Serial = []fleet.Member{{Volume: vol(source), ID: idIn(2, source), Role: fleet.Voter}}, uint32(idIn(2, source))
	c.Origin, c.History = fleet.Origin{Source: vol(source), After: 1, MinRevision: leapt}, leapt
	c.Losses = fleet.Losses{{Opened: 1, Override: 2}}
	return c
}

// besideMajority has volumes 2 and 3 as they were, and a store that has heard of no override.
func besideMajority(volumes ...Finding) Findings {
	return Findings{
		Volumes: append(volumes, noted(holding(2, 1, 3), running(1, 3)), holding(3, 1, 3)),
		Stored:  []Stored{{UID: uid, Copy: copyOf(running(1, 3))}},
	}
}

// withLater restates a record that is later than its copies.
func withLater(left fleet.Cluster, found Findings) fleet.Cluster {
	found.Name, found.Fleet = "shop", "ours"
	c, _ := Record(fleet.RecordCopy{Version: 150, Record: left}, found)
	return c
}

func requireLapsed(t *testing.T, c fleet.Cluster, g fleet.Generation) {
	t.Helper()
	requireState(t, c, fleet.Closing, g, 1)
	require.False(t, c.Unopened())
	require.Zero(t, c.History)
	require.Empty(t, c.Losses)
	require.Len(t, c.Members, 3)
	for _, m := range running(1, 3).Members {
		require.Equal(t, m.ID, c.Member(m.Volume).ID)
	}
}

func TestAnOverrideThatTheStoreHasNotHeardOfLapses(t *testing.T) {
	survivor := sealed(holding(1, 1, 3))
	for name, c := range map[string]struct {
		left    fleet.Cluster
		volumes []Finding
		last    fleet.Generation
	}{
		"from a survivor":            {nameOnly, []Finding{rewritten(2)}, 2},
		"from a backup":              {nameOnly, []Finding{survivor, overridden(4, 2)}, 2},
		"tried twice":                {nameOnly, []Finding{survivor, overridden(4, 2), overridden(5, 3)}, 3},
		"on record":                  {decidedOverride(1), []Finding{rewritten(2)}, 2},
		"on record, with no rewrite": {decidedOverride(1), []Finding{survivor}, 2},
		"on record, from a backup":   {decidedOverride(4), []Finding{survivor}, 2},
		"on record, and tried again": {decidedOverride(1), []Finding{rewritten(3)}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			found := besideMajority(c.volumes...)
			requireLapsed(t, withLater(c.left, found), c.last)

			storeAway := Findings{Volumes: found.Volumes, StoreUnread: true}
			blocked := withLater(c.left, storeAway)
			require.NotNil(t, blocked.Hold, "only the store can tell")
			requireLapsed(t, withLater(blocked, found), c.last)

			majorityAway := Findings{Volumes: append(c.volumes, unread(2), unread(3)), Stored: found.Stored}
			blocked = withLater(c.left, majorityAway)
			require.NotNil(t, blocked.Hold)
			found.Volumes[0] = survivor // it has been put back meanwhile
			requireLapsed(t, withLater(blocked, found), c.last)
		})
	}
}

func TestAnOverrideThatMayHaveOpenedNeverLapses(t *testing.T) {
	opened := decidedOverride(1)
	opened.Phase, opened.Opened = fleet.Open, 2
	told, seen, emptied := besideMajority(rewritten(2)), besideMajority(noted(rewritten(2), opened)), besideMajority(rewritten(2))
	told.Stored[0].Copy, emptied.Stored = copyOf(opened), nil
	for name, found := range map[string]Findings{"the store was told": told, "a volume saw it": seen, "the store was emptied": emptied} {
		c := with(nameOnly, found)
		require.Empty(t, c.Lapsed, name)
		require.EqualValues(t, 2, c.Opened, name)
	}
	require.NotNil(t, with(nameOnly, emptied).Hold)
}
