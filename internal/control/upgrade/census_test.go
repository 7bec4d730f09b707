package upgrade

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

func part(kind, name string) api.Part { return api.Part{Kind: kind, Name: name} }

func upgraded(kind, name string) answer {
	return answer{part(kind, name), answered, api.Releases{Own: fleet.NewestVersion}}
}

func TestAnUpgradeIsDueOnlyIfEveryPartHasSaidThatItRunsTheRelease(t *testing.T) {
	finish := api.FinishRequest{To: fleet.NewestVersion}
	confirmed := api.FinishRequest{To: fleet.NewestVersion, ConfirmedStopped: true}
	for name, test := range map[string]struct {
		change        func(census)
		older, silent []api.Part
	}{
		"all do":                {change: func(census) {}},
		"an operator of 0.1":    {change: func(c census) { c[1] = answer{Part: c[1].Part, reply: release01} }, older: []api.Part{part(operator, "op1")}},
		"a machine from before": {change: func(c census) { c[2] = answer{Part: c[2].Part, reply: before01} }, older: []api.Part{part(machine, "m")}},
		"a silent machine":      {change: func(c census) { c[2] = answer{Part: c[2].Part} }, silent: []api.Part{part(machine, "m")}},
		"members": {
			change: func(c census) {
				c[2].Members = map[fleet.VolumeID]*fleet.Version{"a.1": new(fleet.Version01), "b.1": nil, "c.1": new(fleet.NewestVersion)}
			},
			older: []api.Part{part(member, "a.1")}, silent: []api.Part{part(member, "b.1")},
		},
		"one gateway was upgraded, and one went back": {
			change: func(c census) {
				c[0].Gateways = map[string]api.GatewayCall{"up": {Release: fleet.Version01, Age: time.Second}, "back": {Release: fleet.NewestVersion, Age: time.Second}}
				c[1].Gateways = map[string]api.GatewayCall{"up": {Release: fleet.NewestVersion}, "back": {Release: fleet.Version01}}
			},
			older: []api.Part{part(gateway, "back")},
		},
	} {
		found := census{upgraded(operator, "op0"), upgraded(operator, "op1"), upgraded(machine, "m")}
		test.change(found)
		u := found.judge(fleet.Version01)
		require.Equal(t, test.older, u.Older, name)
		require.Equal(t, test.silent, u.Silent, name)
		require.Equal(t, test.older == nil && test.silent == nil, u.Due, name)
		require.Equal(t, u.Due, MayFinish(u, finish) == nil, name)
		require.Equal(t, test.older == nil, MayFinish(u, confirmed) == nil, name)
		require.Error(t, MayFinish(u, api.FinishRequest{To: fleet.NewestVersion + 1, ConfirmedStopped: true}), name)
	}
}

func TestAnOperatorStopsOnlyIfEveryOtherThatAnswersIsFromBeforeRelease01(t *testing.T) {
	for others, stops := range map[[2]reply]bool{
		{before01, before01}: true, {before01, silent}: true, {before01, release01}: false, {before01, answered}: false, {silent, silent}: false,
	} {
		found := census{upgraded(operator, "op0"), {Part: part(operator, "op1"), reply: others[0]}, {Part: part(operator, "op2"), reply: others[1]}}
		require.Equal(t, stops, found.refuseToJoin("op0") != nil, others)
	}
}
