package restate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// running is the record of a whole generation.
func running(g fleet.Generation, size uint32) fleet.Cluster {
	c := fleet.Cluster{UID: uid, Spec: fleet.Spec{Name: "shop", Members: int(size)}, State: fleet.State{Generation: g, Opened: g, Phase: fleet.Open, Serial: uint32(idIn(g, size))}}
	for n := uint32(1); n <= size; n++ {
		c.Members = append(c.Members, fleet.Member{Volume: vol(n), ID: idIn(g, n), Role: fleet.Voter})
	}
	return c
}

func copyOf(c fleet.Cluster) *fleet.RecordCopy {
	return &fleet.RecordCopy{Fleet: "ours", Version: 100 * int64(c.Opened), Record: c}
}

func noted(f Finding, c fleet.Cluster) Finding {
	f.Copy = copyOf(c)
	return f
}

func destroyed(n uint32) Finding {
	return Finding{Where: scheduling.Volume{ID: vol(n), Status: scheduling.Gone}}
}

func backedUp(g fleet.Generation, index fleet.Index) []Stored {
	return []Stored{{UID: uid, Newest: &fleet.Backup{Applied: fleet.Position{Term: g.FirstTerm(), Index: index}, Revision: 7000}}}
}

func TestWhatIsMissingIsNotTakenForAbsent(t *testing.T) {
	a, b := noted(holding(1, 1, 3), running(1, 3)), holding(2, 1, 3)
	for why, found := range map[string]Findings{
		"2 of its volumes are lost":                                  {Volumes: []Finding{a, b, holding(3, 1, 3), destroyed(4), destroyed(5)}},
		"a backup of generation 2":                                   {Volumes: whole(1, 3), Stored: backedUp(2, 50)},
		"a backup has entry":                                         {Volumes: whole(1, 3), Stored: backedUp(1, 101)},
		"The backup store can't be read":                             {Volumes: []Finding{a, b, unread(3)}, StoreUnread: true},
		"generation 1 opened":                                        {Volumes: []Finding{holding(1, 1, 3), b, destroyed(3)}},
		"never closed":                                               {Volumes: []Finding{a, sealed(holding(2, 1, 3)), unread(3)}},
		"no sound volume holds generation":                           {Stored: backedUp(4, 50)},
		"may have been forgotten":                                    {Volumes: []Finding{a, b, holding(3, 1, 3)}, StoreUnread: true},
		"silent machine may have one of its volumes, and the others": {Volumes: []Finding{a, sealed(holding(2, 1, 3)), sealed(holding(3, 1, 3))}, Unlisted: true},
		"3 of its volumes are lost":                                  {Volumes: []Finding{destroyed(1), destroyed(2), destroyed(3)}},
	} {
		t.Run(why, func(t *testing.T) {
			held := with(nameOnly, found)
			require.NotNil(t, held.Hold)
			require.Contains(t, held.Hold.Why, why)
			require.Equal(t, held, with(held, found), "a second look changes nothing")
		})
	}
	requireState(t, with(nameOnly, Findings{Volumes: whole(1, 3), Stored: backedUp(1, 100)}), fleet.Open, 1, 1)

	// An override opened on machines that are silent, and only the store knows of it.
	silent := Findings{Volumes: []Finding{a, b, holding(3, 1, 3)}, Unlisted: true}
	requireState(t, with(nameOnly, silent), fleet.Open, 1, 1)
	overridden := running(2, 3)
	for i := range overridden.Members {
		overridden.Members[i].Volume = vol(uint32(4 + i))
	}
	silent.Stored = []Stored{{UID: uid, Copy: copyOf(overridden)}}
	require.NotNil(t, with(nameOnly, silent).Hold)
}

func TestVolumesThatWereLostAndReplacedLongAgoAreNoDoubt(t *testing.T) {
	found := append(whole(2, 3), destroyed(7), destroyed(8))
	found[0] = noted(found[0], running(2, 3))
	c := restated(nameOnly, found)
	requireState(t, c, fleet.Open, 2, 2)
	require.Len(t, c.Members, 3)
}

func TestAVolumesCopyRestoresWhatOnlyTheLedgerKnew(t *testing.T) {
	was := running(2, 2)
	was.Spec.Members, was.Spec.Priority, was.History = 5, 7, 1e9
	was.Retired = []fleet.Retired{{Volume: vol(3), Member: idIn(1, 3), Keep: true}}
	was.Losses = fleet.Losses{{Opened: 1, Override: 2, Volumes: []fleet.VolumeID{vol(3)}}}
	c := restated(running(1, 3), []Finding{noted(holding(1, 2, 2), was), holding(2, 2, 2), unread(3)})
	requireState(t, c, fleet.Open, 2, 2)
	require.Equal(t, []any{was.Spec, was.History, was.Retired, was.Losses}, []any{c.Spec, c.History, c.Retired, c.Losses})
	require.GreaterOrEqual(t, c.NextGeneration(), fleet.Generation(1002))
}

func TestOnlyTheLedgerSaysWhetherAClusterIsPaused(t *testing.T) {
	pause := &fleet.Pause{Reason: "firmware"}
	for _, c := range []struct{ copied, left *fleet.Pause }{{copied: pause}, {left: pause}} {
		copied, left := running(2, 2), running(1, 3)
		copied.Pause, left.Pause = c.copied, c.left
		found := []Finding{noted(holding(1, 2, 2), copied), holding(2, 2, 2)}
		require.Equal(t, c.left, restated(left, found).Pause)
		require.Nil(t, restated(nameOnly, found).Pause)
	}
}

func TestTheNextGenerationAndRevisionAreAboveABackups(t *testing.T) {
	c := with(nameOnly, Findings{Volumes: whole(1, 3), Stored: backedUp(5, 50)})
	require.EqualValues(t, 1005, c.NextGeneration())
	require.EqualValues(t, 2006, restated(nameOnly, append(whole(1, 3), destroyed(1006))).NextGeneration(), "an earlier rebuild may have leapt")
	require.Greater(t, c.LeapPast, fleet.Revision(7000))
}

func TestOnlyThisClustersBackupsCount(t *testing.T) {
	later := backedUp(9, 50)[0]
	later.UID = "earlier"
	requireState(t, with(nameOnly, Findings{Volumes: whole(1, 3), Stored: []Stored{later}}), fleet.Open, 1, 1)

	deleted, foreign := copyOf(running(1, 3)), copyOf(running(1, 3))
	deleted.Record.Deleting, foreign.Fleet = true, "theirs"
	for name, found := range map[string]Findings{
		"the store says that it was deleted":  {Stored: []Stored{{UID: uid, Copy: deleted, Newest: later.Newest}}, Volumes: []Finding{destroyed(1)}},
		"the ledger says that it was deleted": {Stored: backedUp(1, 50), Deleted: []fleet.ClusterUID{uid}},
		"it is another fleet's":               {Stored: []Stored{{UID: uid, Copy: foreign, Newest: later.Newest}}},
	} {
		found.Name, found.Fleet = "shop", "ours"
		_, exists := Record(fleet.RecordCopy{}, found)
		require.False(t, exists, name)
	}
}

func TestAnotherFleetsVolumeIsNotTheClusters(t *testing.T) {
	found := whole(1, 3)
	found[0] = noted(found[0], running(1, 3))
	found[2] = noted(holding(3, 9, 3), running(9, 3))
	found[2].Copy.Fleet = "theirs"
	requireState(t, restated(nameOnly, found), fleet.Open, 1, 1)
}

func TestADeletionTakesInTheVolumesThatItHadNotHeardOf(t *testing.T) {
	old := running(1, 3)
	old.Deleting = true
	c := restated(old, whole(2, 5))
	require.True(t, c.Deleting && c.HasRetired(vol(4)) && c.HasRetired(vol(5)))
}

func TestItTakesTwoMachinesToShowThatTheLedgerIsOld(t *testing.T) {
	opening := running(2, 3)
	opening.Opened = 1
	for name, now := range map[string]fleet.RecordCopy{
		"no record": {}, "an earlier generation": {Version: 900, Record: running(1, 3)},
		"not yet open": {Version: 900, Record: opening}, "an earlier version": {Version: 199, Record: running(2, 3)},
	} {
		found := Findings{Name: "shop", Fleet: "ours", Volumes: []Finding{noted(holding(1, 2, 3), running(2, 3)), unread(2)}}
		require.Empty(t, ShowsOld(now, found), name)
		found.Volumes[1] = noted(holding(2, 2, 3), running(2, 3))
		require.NotEmpty(t, ShowsOld(now, found), name)
		require.Empty(t, ShowsOld(*copyOf(running(2, 3)), found))
	}
}

func TestARetiredCopyThatDiffersIsNotForgottenWhileItIsUnread(t *testing.T) {
	disputed := running(1, 3)
	disputed.Dispute, disputed.Retired = "shop.4 differs", []fleet.Retired{{Volume: vol(4), Member: idIn(1, 4), Differs: &fleet.Difference{At: 7}}}
	held := restated(disputed, []Finding{holding(1, 1, 3), unread(2), unread(3), unread(4)})
	require.Contains(t, held.Hold.Missing, vol(4), "a lost decision may have chosen it")
	require.Nil(t, held.Member(vol(4)))

	c := restated(held, append(whole(1, 3), holding(4, 1, 4)))
	require.Nil(t, c.Hold)
	require.Equal(t, &disputed.Retired[0], c.Dissenter(vol(4)))
}
