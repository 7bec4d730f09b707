package warden

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func machinesIn(sizes ...int) (all []Candidate) {
	for zone, size := range sizes {
		for i := range size {
			id := fmt.Sprintf("z%d-m%03d", zone, i)
			all = append(all, Candidate{Warden: fleet.Warden{Machine: fleet.MachineID(id), Agent: id}, Zone: fleet.Zone(id[:2]), Rack: fleet.Rack(fmt.Sprint(id[:2], i/10))})
		}
	}
	return all
}

func inZone(zone string) func(fleet.Warden) bool {
	return func(w fleet.Warden) bool { return w.Agent[:2] == zone }
}

func not(is func(fleet.Warden) bool) func(fleet.Warden) bool {
	return func(w fleet.Warden) bool { return !is(w) }
}

func TestMostOfTheWardensAreMostOfTheFleet(t *testing.T) {
	for _, c := range []struct{ sizes, want []int }{
		{[]int{2}, []int{0}},
		{[]int{1, 1, 1}, []int{1, 1, 1}},
		{[]int{5, 4, 3}, []int{5, 4, 3}},
		{[]int{336, 336, 336}, []int{5, 5, 5}},
		{[]int{100, 100}, []int{7, 7}},
		{[]int{100, 50, 50}, []int{7, 4, 4}},
		{[]int{400, 50, 50}, []int{12, 2, 1}},
	} {
		sets := Renew(fleet.WardenSets{}, machinesIn(c.sizes...))
		for zone, want := range c.want {
			name := fmt.Sprint("z", zone)
			require.Len(t, slices.DeleteFunc(slices.Clone(sets.Current.Wardens), not(inZone(name))), want, "%s of %v", name, c.sizes)
		}
		require.Equal(t, sets, Renew(sets, machinesIn(c.sizes...)), "a fleet that does not change keeps its wardens")
	}
}

func TestEitherOfTwoEqualZonesCanFenceTheOther(t *testing.T) {
	sets := Renew(fleet.WardenSets{}, machinesIn(100, 100))
	for _, zone := range []string{"z0", "z1"} {
		require.True(t, Suffice(sets, inZone(zone)))
		require.False(t, CanMint(sets.Current, inZone(zone)))
	}
}

func TestOnlyAWardenThatIsAwayIsReplaced(t *testing.T) {
	machines := machinesIn(50, 50, 50)
	before := Renew(fleet.WardenSets{}, machines)
	require.Equal(t, []fleet.MachineID{"z0-m000", "z0-m010"}, []fleet.MachineID{before.Current.Wardens[0].Machine, before.Current.Wardens[1].Machine})
	machines[0].Away = true
	after := Renew(before, machines)
	require.Equal(t, []fleet.WardenSet{before.Current}, after.Earlier)
	require.Equal(t, machines[1].Warden, after.Current.Wardens[0])
	require.Equal(t, before.Current.Wardens[1:], after.Current.Wardens[1:])
}

func TestAfterARebuildAllMachinesButOneMustHear(t *testing.T) {
	lost, machines := fleet.WardenSets{Lost: true}, machinesIn(20, 20, 20)
	everyone := func(fleet.Warden) bool { return true }
	require.False(t, Suffice(lost, everyone))
	sets := Renew(lost, machines)
	require.True(t, Suffice(sets, func(w fleet.Warden) bool { return w != machines[19].Warden }))
	require.False(t, Suffice(sets, func(w fleet.Warden) bool { return w != machines[19].Warden && w != machines[18].Warden }))
}

func TestWhatARecordFences(t *testing.T) {
	for name, c := range map[string]struct {
		record fleet.Cluster
		want   Fence
	}{
		"recovering":             {fleet.Cluster{State: fleet.State{Generation: 4, Opened: 4, Phase: fleet.Closing}}, Fence{}},
		"being overridden":       {fleet.Cluster{State: fleet.State{Generation: 4, Opened: 4, Override: new(fleet.Override)}}, Fence{Through: 4}},
		"overridden":             {fleet.Cluster{State: fleet.State{Generation: 9, Opened: 9, History: 2e9, FenceThrough: 3}}, Fence{Through: 3}},
		"overridden by 2d3517c":  {fleet.Cluster{State: fleet.State{Generation: 9, Opened: 9, History: 2e9}}, Fence{Through: 8}},
		"unproved":               {fleet.Cluster{State: fleet.State{Generation: 9, Opened: 9, History: 2e9, Hold: new(fleet.Hold)}}, Fence{Doubted: true}},
		"being deleted":          {fleet.Cluster{State: fleet.State{Generation: 1, Opened: 1, Deletion: fleet.Deletion{Deleting: true}}}, Fence{Through: Forever}},
		"deleted, and is sealed": {fleet.Cluster{State: fleet.State{Generation: 1, Opened: 1, Deletion: fleet.Deletion{Deleting: true, Fenced: true}}}, Fence{}},
	} {
		require.Equal(t, c.want, FenceOf(c.record), name)
	}
}

func listOf(revision int64, sets fleet.WardenSets, through fleet.Generation) *List {
	return NewList(revision, fleet.Settings{Wardens: sets}, map[fleet.ClusterUID]Fence{"c": {Through: through}})
}

func second(n int) fleet.Uptime { return fleet.Uptime(time.Duration(n) * time.Second) }

func TestALateReadDoesNotUndoAFenceAndALaterOneReplacesAnyList(t *testing.T) {
	h, first := NewHolder("m", fleet.WardenSet{}), fleet.Identity{UID: "c", Member: fleet.NewMemberID(1, 1)}
	h.See(listOf(6, fleet.WardenSets{}, 1), second(2))
	h.Read(second(1), listOf(5, fleet.WardenSets{}, 0), time.Minute, second(3))
	require.Zero(t, h.For(first))
	h.Read(second(4), listOf(5, fleet.WardenSets{}, 0), time.Minute, second(5))
	require.Equal(t, second(64), h.For(first))
}

func TestAListFromTheTimeThatALedgerLostHidesNoFence(t *testing.T) {
	first := fleet.Identity{UID: "c", Member: fleet.NewMemberID(1, 1)}
	stale, fenced := NewHolder("a", fleet.WardenSet{}), NewHolder("b", fleet.WardenSet{})
	stale.Read(second(1), listOf(500, fleet.WardenSets{}, 0), time.Minute, second(1))
	fenced.Read(second(2), listOf(300, fleet.WardenSets{}, 1), time.Minute, second(2))
	mine, theirs := stale.Ask(second(3)), fenced.Ask(second(3))
	fenced.Hear(theirs, stale.Answer(theirs.Has, second(3)), second(3))
	stale.Hear(mine, fenced.Answer(mine.Has, second(3)), second(3))
	require.Zero(t, stale.For(first))
	require.Zero(t, fenced.For(first))
}

func TestAFenceIsHeldByContentsAndOnlyWhileItIsListed(t *testing.T) {
	sets := Renew(fleet.WardenSets{}, machinesIn(3))
	var h Handover
	list := listOf(5, sets, 1)
	h.Begin(list, sets)
	h.Note(list.Stamp, "z0-m000", list.Stamp)
	h.Note(list.Stamp, "z0-m001", listOf(9, sets, 0).Stamp)
	require.Zero(t, h.Held("c"), "a higher number is no proof, if the ledger has gone back")
	h.Note(list.Stamp, "z0-m002", list.Stamp)
	require.Equal(t, fleet.Generation(1), h.Held("c"))
	h.Begin(listOf(6, sets, 2), sets)
	require.Equal(t, fleet.Generation(1), h.Held("c"))
	h.Begin(listOf(7, sets, 0), sets)
	require.Zero(t, h.Held("c"))
}

func TestARecordWithNoUIDStopsTheMembersOfItsNameWhileItIsUnproved(t *testing.T) {
	member := func(v fleet.VolumeID) fleet.Identity {
		return fleet.Identity{UID: "real", Volume: v, Member: fleet.NewMemberID(1, 1)}
	}
	list := NewList(1, fleet.Settings{}, map[fleet.ClusterUID]Fence{fleet.UnknownUID("a"): {Doubted: true}})
	require.True(t, list.Stops(member("a.1")))
	require.False(t, list.Stops(member("b.1")))

	deleted := NewList(2, fleet.Settings{Unsealed: []fleet.ClusterUID{fleet.UnknownUID("a")}}, map[fleet.ClusterUID]Fence{})
	require.False(t, deleted.Stops(member("a.1")), "the name can be used again")
}
