package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

func TestTheSourceOfAnUnopenedOverrideHoldsOnlyWhatThatBeganWith(t *testing.T) {
	in := func(g fleet.Generation, i fleet.Index) fleet.Position {
		return fleet.Position{Term: g.FirstTerm(), Index: i}
	}
	certificates := []fleet.Certificate{
		{Generation: 1}, {Generation: 2, Origin: fleet.Origin{Log: fleet.LogAt(in(1, 20))}}, {Generation: 3, Origin: fleet.Origin{Log: fleet.LogAt(in(2, 30))}},
	}
	require.Equal(t, in(1, 25), heldOf(1, in(1, 25), certificates))
	require.Equal(t, in(1, 20), heldOf(1, in(2, 30), certificates))
	require.Equal(t, in(1, 20), heldOf(1, in(3, 40), certificates))
	require.Zero(t, heldOf(1, in(3, 40), nil), "nothing is known of it")
}

func TestUnreadVotersAreNeededOnceTheyCouldHaveCommittedAlone(t *testing.T) {
	request := api.SalvageRequest{Loss: fleet.Loss{Voters: []fleet.VolumeID{"a.1", "a.2", "a.3"}, Spare: 1}}
	needed := func(mirrors []keptMirror, unread ...fleet.VolumeID) bool {
		var kept []keptVolume
		for _, v := range unread {
			kept = append(kept, keptVolume{KeptVolume: api.KeptVolume{Volume: v, Override: 2, Problem: fleet.Refuse(fleet.OutOfReach, "away")}, request: request})
		}
		markNeeded(kept, mirrors)
		return kept[0].Needed
	}
	require.False(t, needed(nil, "a.1", "a.9"), "one was no voter")
	require.True(t, needed(nil, "a.1", "a.2"))
	require.False(t, needed([]keptMirror{{KeptVolume: api.KeptVolume{Volume: "a.2", Override: 2, Last: fleet.Position{Index: 5}}, speaks: true}}, "a.1", "a.2"))
}

func TestAnAbandonedSourceHasLostWritesOnlyIfLessWasKeptThanItBeganWith(t *testing.T) {
	in := func(g fleet.Generation, i fleet.Index) fleet.Position {
		return fleet.Position{Term: g.FirstTerm(), Index: i}
	}
	certificates := []fleet.Certificate{{Generation: 2, Origin: fleet.Origin{Log: fleet.LogAt(in(1, 20))}}}
	all, less := fleet.Loss{Opened: 1, Kept: fleet.LogAt(in(1, 20))}, fleet.Loss{Opened: 1, Kept: fleet.LogAt(in(1, 15))}
	require.Equal(t, fleet.LogAt(in(2, 21)), keptOf(all, in(2, 21), certificates))
	require.Equal(t, less.Kept, keptOf(less, in(2, 21), certificates))
	require.Equal(t, all.Kept, keptOf(all, in(2, 21), nil), "nothing is known of it")
	require.Equal(t, all.Kept, keptOf(all, in(1, 10), certificates))
}

func TestAnUnsoundSourceIsNeededUnlessTheOthersShowEveryWrite(t *testing.T) {
	loss := fleet.Loss{Override: 2, Voters: []fleet.VolumeID{"a.1", "a.2", "a.3"}, Unsound: []fleet.VolumeID{"a.1"}}
	other := keptVolume{KeptVolume: api.KeptVolume{Volume: "a.2", Override: 2}, request: api.SalvageRequest{Loss: loss}}
	require.Empty(t, neededSources(fleet.Losses{loss}, []keptVolume{other}, nil))

	lone := loss
	lone.Voters, lone.Spare = lone.Unsound, -1
	require.Len(t, neededSources(fleet.Losses{lone}, []keptVolume{other}, nil), 1, "it committed alone")

	other.Problem = fleet.Refuse(fleet.OutOfReach, "away")
	require.Len(t, neededSources(fleet.Losses{loss}, []keptVolume{other}, nil), 1)
}
