package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
)

func TestSalvageReadsWhatHoldsMostOfTheLostHistoryAndSaysWhatMayBeMissing(t *testing.T) {
	at := func(g fleet.Generation, i fleet.Index) fleet.Position {
		return fleet.Position{Term: g.FirstTerm(), Index: i}
	}
	given := []api.KeptVolume{
		{Volume: "a.1", Override: 3, Last: at(2, 30), Holds: at(1, 20)},
		{Volume: "a.2", Override: 3, Last: at(1, 25), Holds: at(1, 25)},
	}
	v := freshestKept(given, false)
	require.EqualValues(t, "a.2", v.Volume)
	require.NoError(t, shortfall(given, v, api.KeptVolume{}))

	require.ErrorContains(t, shortfall(given, given[0], api.KeptVolume{}), "a.2 was not read", "a person named the staler volume")
	mirror := api.KeptVolume{Volume: "a.3", Mirror: "m", Override: 3, Last: at(1, 28)}
	require.ErrorContains(t, shortfall(append(given, mirror), v, api.KeptVolume{}), "the mirror of a.3 was not read")
	require.NoError(t, shortfall(append(given, mirror), given[0], mirror))

	late := api.KeptVolume{Volume: "a.3", Mirror: "m", From: at(1, 40), Last: at(1, 50), Problem: fleet.Refuse(fleet.Behind, "it begins late")}
	require.ErrorContains(t, shortfall(given, v, late), "between entries")

	given = append(given, api.KeptVolume{Volume: "a.3", Override: 3, Needed: true, Problem: fleet.Refuse(fleet.OutOfReach, "away")})
	require.ErrorContains(t, shortfall(given, v, api.KeptVolume{}), "may be only on a.3")
}

func TestSalvageIsNotExactWithAWriteThatMayHaveBeenKept(t *testing.T) {
	for _, doubtful := range []bool{false, true} {
		var lines, out bytes.Buffer
		require.NoError(t, json.NewEncoder(&lines).Encode(etcddir.Write{MayBeKept: doubtful, Operation: etcddir.Operation{Value: `"mayBeKept":true`}}))
		want, cmd, k := lines.String(), &cobra.Command{}, api.KeptVolume{Volume: "a.1", Override: 2}
		cmd.SetOut(&out)
		cmd.SetErr(io.Discard)
		gap, err := export(cmd, k, io.NopCloser(&lines), nil)
		require.NoError(t, err)
		require.Equal(t, want, out.String())
		require.Equal(t, doubtful, fleet.ReasonOf(inexact(k, gap)) == fleet.Behind)
	}
}

func TestSalvageWithNoBaseGoesBackToTheStoreOrNamesTheGap(t *testing.T) {
	mirror := func(id fleet.MirrorID, from, last fleet.Index) api.KeptVolume {
		at := func(i fleet.Index) fleet.Position { return fleet.Position{Term: 1, Index: i} }
		return api.KeptVolume{Volume: "a.1", Mirror: id, From: at(from), Last: at(last), Holds: at(last), Stored: at(10)}
	}
	old, between, last := mirror("old", 8, 20), mirror("between", 20, 35), mirror("last", 30, 40)
	found := leadingUpTo(last, []api.KeptVolume{last, mirror("stored", 2, 9), old, between, mirror("older", 3, 12)}, last.Stored)
	require.Equal(t, []api.KeptVolume{old, between, last}, found)
	require.NoError(t, gapsBefore(found))
	require.Regexp(t, `entries 20@\S+ and 30@`, gapsBefore([]api.KeptVolume{old, last}).Error())
	require.Regexp(t, `entries 10@\S+ and 30@`, gapsBefore([]api.KeptVolume{last}).Error())
}

func TestSalvageAfterAnOverrideJoinsTheMirrorsBackToWhatWasKept(t *testing.T) {
	const kept = 10
	at := func(i fleet.Index) fleet.Position { return fleet.Position{Term: 1, Index: i} }
	mirror := func(id fleet.MirrorID, from, last fleet.Index) api.KeptVolume {
		k := api.KeptVolume{Volume: "a.1", Mirror: id, Override: 3, From: at(from), Last: at(last), Holds: at(last)}
		if from > kept {
			k.Problem = fleet.Refuse(fleet.Behind, "it begins late")
		}
		return k
	}
	old, between, last := mirror("old", 8, 20), mirror("between", 20, 35), mirror("last", 30, 40)
	given := []api.KeptVolume{last, old, between, mirror("older", 3, 12)}
	found := leadingUpTo(last, given, fleet.Position{})
	require.Equal(t, []api.KeptVolume{old, between, last}, found)
	require.NoError(t, shortfall(given, api.KeptVolume{}, asOne(found)))
	require.Error(t, shortfall(given, api.KeptVolume{}, asOne([]api.KeptVolume{old, last})), "entries 21 to 30 are in neither")

	volume := api.KeptVolume{Volume: "a.2", Override: 3, Last: at(25), Holds: at(25)}
	found = leadingUpTo(last, given, volume.Holds)
	require.Equal(t, []api.KeptVolume{between, last}, found)
	require.NoError(t, shortfall(append(given, volume), volume, asOne(found)))
}
