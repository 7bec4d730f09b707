package restate

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

const rebuilt = 5 * VersionsPerGeneration

// madeAt is a whole cluster, with its record as it was at a version.
func madeAt(uid fleet.ClusterUID, made fleet.Ticket, version int64) (fleet.RecordCopy, []Finding) {
	kept, volumes := fleet.RecordCopy{Fleet: "ours", Version: version, Record: running(1, 3)}, whole(1, 3)
	kept.Record.UID, kept.Record.Made = uid, made
	for i := range volumes {
		f, v := &volumes[i], volumes[i].Where.ID
		if made > 0 {
			v = v.Of(uid)
		}
		f.Where.ID, f.Testimony.Volume, f.Testimony.Identity.Volume, kept.Record.Members[i].Volume = v, v, v, v
		f.Testimony.Identity.UID, f.Copy = uid, &kept
	}
	return kept, volumes
}

func among(volumes ...[]Finding) Findings {
	return Findings{Name: "shop", Fleet: "ours", Volumes: slices.Concat(volumes...), Version: rebuilt + 90}
}

func outOfReach(volumes []Finding) (all []Finding) {
	for _, f := range volumes {
		all = append(all, Finding{Where: f.Where})
	}
	return all
}

func requireSpares(t *testing.T, c fleet.Cluster, volumes []Finding) {
	t.Helper()
	for _, f := range volumes {
		require.False(t, c.Member(f.Where.ID) != nil || c.HasRetired(f.Where.ID), f.Where.ID)
	}
}

func TestTheLaterOfTwoNamesakesHasTheName(t *testing.T) {
	for _, made := range []fleet.Ticket{0, 10} {
		first, old := madeAt("first", made, 20)
		second, live := madeAt("second", 50, 60)
		deleting, blocked := first, first
		deleting.Record.Deleting, deleting.Version = true, 30
		blocked.Record, _ = Record(first, among(old[:1], outOfReach(live)))
		blocked.Version = rebuilt + 1
		require.Contains(t, blocked.Record.Hold.Why, "another cluster of this name, which may be the later one")
		for name, left := range map[string]fleet.RecordCopy{"none": {}, "old": first, "deleting": deleting, "blocked": blocked, "own": second} {
			for _, remains := range [][]Finding{old, old[:1], slices.Concat(old[:1], outOfReach(old[1:]))} {
				c, _ := Record(left, among(remains, live))
				require.Equal(t, second.Record.UID, c.UID, name)
				require.False(t, c.Deleting, name)
				requireState(t, c, fleet.Open, 1, 1)
				requireSpares(t, c, old)
				require.Equal(t, []fleet.ClusterUID{"first"}, Replaced(left, among(remains, live)), name)
			}
		}
		c, _ := Record(first, among(outOfReach(old), live))
		requireState(t, c, fleet.Open, 1, 1)

		onlyStored := among(old)
		onlyStored.Stored = []Stored{{UID: "second", Copy: &second}}
		c, _ = Record(first, onlyStored)
		require.Equal(t, second.Record.UID, c.UID)
		require.NotNil(t, c.Hold)
		require.Empty(t, ShowsNamesake(second, among(old, live)))
	}
}

func TestAClusterThatARebuildMissedIsNotTakenForDeleted(t *testing.T) {
	_, missed := madeAt("first", 10, 20)
	second, live := madeAt("second", rebuilt+1, rebuilt+9)
	require.Empty(t, Replaced(second, among(missed, live)))
}

func TestAClusterThatServedInALaterOnesPlaceWaitsForAPerson(t *testing.T) {
	now, revived := madeAt("first", 10, rebuilt+20)
	_, later := madeAt("second", 50, 60)
	now.Record.Retired = []fleet.Retired{{Volume: later[0].Where.ID, Keep: true}} // an override gave it up unread
	found := among(revived, later)
	require.Empty(t, ShowsOld(now, found))
	require.NotEmpty(t, ShowsNamesake(now, found))

	now.Record.Contradict("a namesake")
	now.Record, _ = Record(now, found)
	require.Equal(t, fleet.ClusterUID("first"), now.Record.UID)
	require.Contains(t, now.Record.Hold.Why, "a later one of its name was made: [second]")
	requireSpares(t, now.Record, later)
	for _, again := range []Findings{found, among(revived, outOfReach(later)), among(revived)} {
		c, _ := Record(now, again)
		require.Equal(t, now.Record, c, "the block outlasts the sight of the other")
	}

	deleting := now
	deleting.Record.Deleting = true
	c, _ := Record(deleting, among(later))
	require.True(t, c.Deleting, "the deletion is finished first")
	requireSpares(t, c, later)
	found.Deleted = []fleet.ClusterUID{"first"}
	c, _ = Record(fleet.RecordCopy{}, found)
	require.Equal(t, fleet.ClusterUID("second"), c.UID)
	requireState(t, c, fleet.Open, 1, 1)

	now.Record.Hold = nil // by an override
	require.Empty(t, ShowsNamesake(now, among(revived, later)))
}

func TestOnlyAClusterThatServedSinceTheRebuildShowsItsLedgerOld(t *testing.T) {
	_, missed := madeAt("first", 10, 20)
	require.Empty(t, ShowsOld(fleet.RecordCopy{}, among(missed)))
	_, forgotten := madeAt("first", 10, rebuilt+20)
	require.NotEmpty(t, ShowsOld(fleet.RecordCopy{}, among(forgotten)))
}

// afterDeletion has in its store the record of a cluster that was made with a ticket, and deleted.
func afterDeletion(made fleet.Ticket, volumes ...[]Finding) Findings {
	deleted, _ := madeAt("second", made, int64(made)+10)
	deleted.Record.Deleting = true
	found := among(volumes...)
	found.Stored = []Stored{{UID: "second", Copy: &deleted}}
	return found
}

func TestWhatAClusterLeftDoesNotReturnOnceItsNamesakeIsDeletedToo(t *testing.T) {
	for _, made := range []fleet.Ticket{0, 10} {
		first, old := madeAt("first", made, 20)
		blocked, unknown := fleet.RecordCopy{Version: rebuilt + 1}, fleet.RecordCopy{Version: rebuilt + 1}
		blocked.Record, _ = Record(first, among(old[:1]))
		unknown.Record, _ = Record(fleet.RecordCopy{}, among(outOfReach(old[:1])))
		for name, left := range map[string]fleet.RecordCopy{"none": {}, "old": first, "blocked": blocked, "unknown": unknown} {
			for _, remains := range [][]Finding{old, old[:1]} {
				_, exists := Record(left, afterDeletion(50, remains))
				require.False(t, exists, name)
				require.Equal(t, []fleet.ClusterUID{"first"}, Replaced(left, afterDeletion(50, remains)), name)
			}
		}
	}
}

func TestADeletedNamesakeBuriesNoClusterThatMayHaveServedSince(t *testing.T) {
	_, old := madeAt("first", 10, 20)
	_, revived := madeAt("first", 10, rebuilt+20)
	foreign := afterDeletion(50, old)
	foreign.Stored[0].Copy.Fleet = "theirs"
	for name, found := range map[string]Findings{
		"it has served since":          afterDeletion(50, revived),
		"two volumes are unread":       afterDeletion(50, old[:1], outOfReach(old[1:])),
		"one volume is unread":         afterDeletion(50, old[:2], outOfReach(old[2:])),
		"a rebuild missed it":          afterDeletion(rebuilt+1, old),
		"it is the later one":          afterDeletion(5, old),
		"the other is another fleet's": foreign,
	} {
		c, _ := Record(fleet.RecordCopy{}, found)
		require.Equal(t, fleet.ClusterUID("first"), c.UID, name)
		require.Empty(t, Replaced(fleet.RecordCopy{}, found), name)
	}
}

func TestOnlyADeletedClustersAbsentVolumesAreTakenForDestroyed(t *testing.T) {
	first, old := madeAt("first", 10, 20)
	second, live := madeAt("second", 50, 60)
	found := among(outOfReach(old[:2]), outOfReach(live))
	for i := range found.Volumes {
		found.Volumes[i].Absent = i > 0
	}
	require.Empty(t, Destroyed(second, found), "nothing says that it was deleted")
	found.Stored = []Stored{{UID: "first", Copy: &first}}
	require.Equal(t, []scheduling.Volume{old[1].Where}, Destroyed(second, found))
}

func TestTheDeletionOfUnreadVolumesPassesOnlyToTheClusterThatTheyHold(t *testing.T) {
	_, old := madeAt("first", 10, 20)
	_, live := madeAt("second", 50, 60)
	deleting := fleet.RecordCopy{Version: rebuilt + 1}
	deleting.Record, _ = Record(fleet.RecordCopy{}, among(outOfReach(old[:1])))
	deleting.Record.Deleting = true

	c, _ := Record(deleting, among(old[:1]))
	require.Equal(t, []any{fleet.ClusterUID("first"), true}, []any{c.UID, c.Deleting})
	c, _ = Record(deleting, among(outOfReach(old[:1]), live))
	require.Equal(t, []any{fleet.ClusterUID("second"), false}, []any{c.UID, c.Deleting})
}

func TestAVolumeThatTheSurveyMissedRefutesAnInferredDeletion(t *testing.T) {
	_, old := madeAt("first", 10, 20)
	_, revived := madeAt("first", 10, rebuilt+20)
	inferred := map[fleet.ClusterUID]int64{"first": afterDeletion(50, old).Served(fleet.RecordCopy{}, "first")}
	exists := func(volumes []Finding, inferred map[fleet.ClusterUID]int64) bool {
		found := afterDeletion(50, volumes[2:])
		found.Deleted, found.Inferred = []fleet.ClusterUID{"first"}, inferred
		_, exists := Record(fleet.RecordCopy{}, found)
		return exists
	}
	require.True(t, exists(revived, inferred))
	require.False(t, exists(old, inferred), "it shows nothing new")
	require.False(t, exists(revived, nil), "a person has deleted it since")
}

func TestAVolumeThatOnlyAnOldListHasIsNotWaitedFor(t *testing.T) {
	_, volumes := madeAt("first", 10, 20)
	for _, f := range volumes {
		f.Copy.Record.Serial = 5
	}
	listing := func(absent bool, serials ...uint32) Findings {
		found := among(volumes)
		for _, n := range serials {
			f := unread(n)
			f.Where.ID, f.Absent = f.Where.ID.Of("first"), absent
			found.Volumes = append(found.Volumes, f)
		}
		return found
	}
	c := with(nameOnly, listing(true, 4, 5))
	requireState(t, c, fleet.Open, 1, 1)
	require.Empty(t, c.Retired)
	require.Len(t, Destroyed(fleet.RecordCopy{Record: c}, listing(true, 4, 5)), 2)
	require.NotNil(t, with(nameOnly, listing(false, 4, 5)).Hold, "their machines have not said so")
	require.NotNil(t, with(nameOnly, listing(true, 6, 7)).Hold, "their machines may have gone back")
}
