package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestTheZeroCaseGrantsNothing(t *testing.T) {
	require.Nil(t, Judge(fleet.Case{}).Origin)
	require.Nil(t, Judge(caseOf(witness(1, knows(nil)))).Origin, "an empty membership has no majority")
}

func TestRule2OnlySealedVolumesCount(t *testing.T) {
	c := caseOf(witness(1), witness(2, unsealed), absent(3))
	verdict := Judge(c)
	require.Nil(t, verdict.Origin)
	require.Equal(t, fleet.Unsealed, verdict.Problems[volume(2)].Reason)
	require.Equal(t, fleet.OutOfReach, verdict.Problems[volume(3)].Reason)

	require.NotNil(t, Foresee(c).Origin)
	require.Nil(t, Judge(c).Origin, "Foresee must leave the case as it was")
}

func TestRule3AMajorityOfEveryMembership(t *testing.T) {
	promoting := []edit{tail(at(1, 11)), knows(members(1, 2, 3, -4), change(fleet.Promote, 4, 11))}
	removing := []edit{tail(at(1, 11)), knows(members(1, 2, 3, 4), change(fleet.Remove, 4, 11))}
	rejected := []edit{tail(at(1, 11)), knows(members(1, 2, 3), change(fleet.Promote, 4, 11))}
	for name, c := range map[string]struct {
		fleet.Case
		need int
	}{
		"two of three":                              {caseOf(witness(1), witness(2), absent(3)), 0},
		"one of three":                              {caseOf(witness(1), absent(2), absent(3)), 1},
		"half":                                      {caseOf(witness(1, knows(members(1, 2, 3, 4))), witness(2)), 1},
		"a learner is no voter":                     {caseOf(witness(1, knows(members(1, 2, 3, -4))), witness(4)), 1},
		"a promotion that may be committed":         {caseOf(witness(1, promoting...), witness(2)), 1},
		"a promotion that may not be":               {caseOf(witness(1, promoting...), witness(4)), 1},
		"a majority before and after":               {caseOf(witness(1, promoting...), witness(2), witness(4)), 0},
		"a removal that may not be committed":       {caseOf(witness(1, removing...), witness(2)), 1},
		"a removal that another disk committed":     {caseOf(witness(1, removing...), witness(2, tail(at(1, 11)), commit(at(1, 11)))), 0},
		"a removal that was reported committed":     {withFloor(caseOf(witness(1, removing...), witness(2)), 3, fleet.Floor{Commit: at(1, 11)}), 0},
		"a change that etcd would reject":           {caseOf(witness(1, rejected...), witness(2)), 0},
		"a voter that thinks it is still a learner": {caseOf(witness(1, tail(at(1, 11))), witness(3, knows(members(1, 2, -3)))), 0},
	} {
		verdict := Judge(c.Case)
		require.Equal(t, c.need, verdict.Need, name)
		require.Equal(t, c.need == 0, verdict.Origin != nil, name)
	}
}

func TestRule4TheFreshestLogWhole(t *testing.T) {
	for name, c := range map[string]struct {
		fleet.Case
		source int
	}{
		"not the highest commit":  {caseOf(witness(1, tail(at(1, 12)), commit(at(1, 12))), witness(2, tail(at(1, 13)))), 2},
		"not the longest":         {caseOf(witness(1, tail(at(1, 50))), witness(2, tail(at(2, 11)))), 2},
		"even a learner's":        {caseOf(witness(1), witness(2), witness(4, tail(at(1, 11)), knows(members(1, 2, 3, -4)))), 4},
		"the first among equals":  {caseOf(witness(3), witness(1)), 3},
		"never an unsealed one's": {caseOf(witness(1), witness(2), witness(3, tail(at(1, 11)), unsealed)), 1},
	} {
		origin := Judge(c.Case).Origin
		require.NotNil(t, origin, name)
		require.Equal(t, volume(c.source), origin.Source, name)
	}
}

func TestRule4TheSourceHoldsEveryCommitEverShown(t *testing.T) {
	require.Nil(t, Judge(withFloor(caseOf(witness(1), witness(2)), 3, fleet.Floor{Commit: at(1, 11)})).Origin, "reported")
	require.Nil(t, Judge(caseOf(witness(1), witness(2), witness(3, tail(at(1, 11)), commit(at(1, 11)), unsealed))).Origin, "on a disk that does not count")
	require.Nil(t, Judge(withFloor(caseOf(witness(1, tail(at(1, 12))), witness(2)), 3, fleet.Floor{Commit: at(2, 11)})).Origin, "of another term")
}

func TestRule6AnAbandonedGenerationIsVoid(t *testing.T) {
	earlier := fleet.Origin{Log: witness(1, tail(at(1, 12))).Testimony.Disk.Log, Committed: at(1, 10), Memberships: []fleet.Membership{members(1, 2, 3)}}
	source := witness(1, tail(at(1, 12)), tail(inGeneration2(20)), commit(inGeneration2(20)), rewritten)

	require.Equal(t, volume(1), Judge(abandoned(earlier, source, absent(2))).Origin.Source, "one volume with the last entry is enough")
	require.Equal(t, volume(2), Judge(abandoned(earlier, absent(1), witness(2, tail(at(1, 12)), rewritten))).Origin.Source)
	require.Nil(t, Judge(abandoned(earlier, absent(1), witness(2, rewritten))).Origin, "without that entry, one is not")
	require.Nil(t, Judge(abandoned(earlier, absent(1), witness(2, tail(at(1, 12))))).Origin, "it must be sealed through generation 2")

	c := abandoned(earlier, absent(1), witness(2, rewritten), witness(3, rewritten))
	c.Floors[fleet.FloorKey(source.Testimony.Identity.Member)] = fleet.Floor{Commit: inGeneration2(20)}
	require.NotNil(t, Judge(c).Origin, "rewritten volumes testify as their old members, and the new floors are void")
}

func TestRule7ADiskProvesThatItIsTheSameAndNoOlder(t *testing.T) {
	floor := fleet.Floor{Starts: 1, Commit: at(1, 10)}
	for name, c := range map[string]struct {
		edit edit
		want fleet.Reason
	}{
		"empty":                 {faulty(fleet.Empty), fleet.Empty},
		"damaged":               {func(t *fleet.Testimony) { t.Fault = fleet.Refuse(fleet.Damaged, "its log") }, fleet.Damaged},
		"could not be read":     {faulty(fleet.Unchecked), fleet.Unchecked},
		"was not read":          {func(t *fleet.Testimony) { t.Disk = nil }, fleet.Unchecked},
		"another tenant's":      {func(t *fleet.Testimony) { t.Identity.UID = "other" }, fleet.Foreign},
		"a copy of its peer":    {func(t *fleet.Testimony) { *t = *witness(1).Testimony }, fleet.Duplicate},
		"another member":        {func(t *fleet.Testimony) { t.Identity.Member = id(9) }, fleet.Foreign},
		"another member's log":  {func(t *fleet.Testimony) { t.Disk.Member = id(1) }, fleet.Foreign},
		"another cluster's log": {func(t *fleet.Testimony) { t.Disk.EtcdCluster++ }, fleet.Foreign},
		"an earlier generation": {func(t *fleet.Testimony) { t.Identity.Member = fleet.NewMemberID(0, 2) }, fleet.RolledBack},
		"fewer starts":          {func(t *fleet.Testimony) { t.Starts = 0 }, fleet.RolledBack},
		"a shorter log":         {tail(at(1, 9)), fleet.RolledBack},
		"log files cut, under a database that is ahead": {func(t *fleet.Testimony) { t.Disk.Written = at(1, 9) }, fleet.RolledBack},
	} {
		verdict := Judge(withFloor(caseOf(witness(1), witness(2, c.edit)), 2, floor))
		require.Nil(t, verdict.Origin, name)
		require.Equal(t, c.want, verdict.Problems[volume(2)].Reason, name)
	}

	ahead := witness(2, func(t *fleet.Testimony) { t.Disk.Log = fleet.Log{Base: at(2, 14), Last: at(2, 14)} }).Testimony
	require.Nil(t, Sound(*ahead, ahead.Identity, floor), "a database that is ahead of its log is healthy")
}

func TestADivergedCopyCountsForNothing(t *testing.T) {
	diverged := witness(2, tail(at(1, 20)), commit(at(1, 20)))
	diverged.Unsound = true
	require.Nil(t, Judge(caseOf(witness(1), diverged)).Origin)
	require.Equal(t, volume(1), Judge(caseOf(witness(1), diverged, witness(3))).Origin.Source)
}

func TestRule6AChangeThatOnlyTheLostSourceLoggedDoesNotBlock(t *testing.T) {
	before, after := members(1, 2, 3, -4), members(1, 2, 3, 4)
	earlier := fleet.Origin{Log: witness(4, tail(at(1, 11))).Testimony.Disk.Log, Committed: at(1, 10), Memberships: []fleet.Membership{before, after}}
	require.NotNil(t, Judge(abandoned(earlier, witness(1, knows(before), rewritten), witness(2, knows(before), rewritten), absent(4))).Origin)

	earlier.Committed = at(1, 9)
	require.Nil(t, Judge(abandoned(earlier, witness(1, knows(before), rewritten), witness(2, knows(before), rewritten), absent(4))).Origin,
		"what they applied may have been committed only by the abandoned generation")
}
