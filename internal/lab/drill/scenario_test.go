package drill

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill/history"
	"requorum/internal/lab/sim"
	"requorum/internal/node/volume"
	"requorum/internal/wire/fleetfile"
)

func TestEveryScenarioLoadsAndPrintsItsFleet(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		sc, err := Load(path)
		require.NoError(t, err)
		require.NoError(t, sc.Check())
		again, err := fleetfile.Parse(path, []byte(sc.FleetText))
		require.NoError(t, err)
		require.Equal(t, sc.Fleet, *again, path)
	}
}

func TestTheBenchmarksHaveTheirStatedSize(t *testing.T) {
	for name, want := range map[string][3]int{
		"storm": {120, 510, 60}, "harborline": {4000, 17000, 600}, "storm-rack": {120, 510, 53},
		"storm-crowd": {120, 510, 60}, "storm-zonal": {120, 510, 60}, "storm-burnt": {120, 510, 60}, "storm-real-power": {120, 510, 120}, "storm-real": {120, 510, 60}, "two-zones": {120, 510, 60}, "storm-half-room": {149, 597, 60},
	} {
		sc, err := Load("../../../scenarios/" + name + ".yaml")
		require.NoError(t, err)
		got := [3]int{len(sc.Fleet.Clusters)}
		for _, c := range sc.Fleet.Clusters {
			dead := 0
			for _, place := range c.Layout {
				if within(place, sc.Faults[0].Target) {
					dead++
				}
			}
			if got[1] += c.Members; dead > c.Members/2 {
				got[2]++
			}
		}
		require.Equal(t, want, got, name)
	}
}

func TestAFileAsPeopleSaveIt(t *testing.T) {
	sc, err := Parse("dir/mine.yaml", []byte("\ufeffFleet: {clusters: [{name: Shop, count: 2}]}\r\nFAULTS:\r\n  - {At: 3s, do: Signal, signal: SIGSTOP, group: SHOP, members: Z0}\r\n"))
	require.NoError(t, err)
	require.Equal(t, "mine", sc.Name)
	require.Equal(t, []Step{{At: 3 * time.Second, Do: Signal, Signal: syscall.SIGSTOP, Group: "shop", Members: "z0"}}, sc.Faults)
}

func TestAWrongFileGetsItsLineAndCause(t *testing.T) {
	for text, want := range map[string]string{
		"faults: [{do: explode}]":                                   `not "explode"`,
		"faults: [{at: 3, do: kill, target: z0}]":                   "with its unit",
		"faults: [{do: kill, target: z9}]":                          `"z9" is no zone`,
		"faults: [{do: kill, target: z}]":                           `"z" is no zone`,
		"faults: [{do: kill}]":                                      "needs a target",
		"faults: [{at: 1s}]":                                        "needs one action",
		"faults: [{do: wipe, group: b}]":                            `no cluster called "b"`,
		"faults: [{do: wipe, target: z0}]":                          "takes no target",
		"faults: [{do: wipe, members: boss}]":                       `not "boss"`,
		"faults: [{do: corrupt}]":                                   "needs a damage",
		"faults: [{do: starve, target: z0, percent: 100, for: 1s}]": "from 1 to 99",
		"faults: [{do: signal}]":                                    "needs a signal",
		"faults: [{do: slow, factor: 5}]":                           "needs factor and for",
		"faults: [{do: pause, target: z0, volumes: lose}]":          "can't have volumes",
		"groups: [{name: a, outcome: overridden}]":                  "no step does that",
		"load: {}": `no field "load"`,
	} {
		_, err := Parse("s.yaml", []byte("fleet: {clusters: [{name: a}]}\n"+text))
		require.Equal(t, fleet.Invalid, fleet.ReasonOf(err), text)
		require.ErrorContains(t, err, "s.yaml: line 2", text)
		require.ErrorContains(t, err, want)
	}
}

func TestPlacesMatchWholeNames(t *testing.T) {
	require.True(t, within("z1r2m3", "z1r2"))
	require.False(t, within("z10r0m0", "z1"))
	require.False(t, within("z1r2m30", "z1r2m3"))
	require.True(t, inGroup("shop-12", "shop"))
	require.False(t, inGroup("shop-east-1", "shop"))
}

func TestQuorumLossIsJudgedFromWhatWasInjected(t *testing.T) {
	running := []sim.Process{{Name: "a.1"}, {Name: "a.2"}, {Name: "a.3"}}
	at := func(s int64) history.Window {
		return history.Window{From: time.Duration(s) * time.Second, To: time.Duration(s) * time.Second}
	}
	healthy := message.Summary{State: message.Healthy, Voters: 3}
	for name, c := range map[string]struct {
		seenWhole time.Duration
		lost      bool
	}{
		"a second fault after it was whole again": {20 * time.Second, false},
		"after a word from before the first":      {11 * time.Second, true},
	} {
		cl := &cluster{spec: fleet.Spec{Members: 3}, down: map[fleet.VolumeID]bool{}}
		cl.harm(running, []fleet.VolumeID{"a.1"}, at(10))
		require.False(t, cl.lostQuorum)
		cl.see(healthy, c.seenWhole)
		cl.harm(running, []fleet.VolumeID{"a.2"}, at(30))
		require.Equal(t, c.lost, cl.lostQuorum, name)
		require.Equal(t, c.lost, cl.fault == at(30), name)
	}
}

func TestRecoveryPhases(t *testing.T) {
	r := fleet.Cluster{State: fleet.State{Generation: 1, Opened: 1, Phase: fleet.Open, Members: []fleet.Member{{Volume: "a.1", Role: fleet.Voter}, {Volume: "a.2", Role: fleet.Voter}}}}
	var disk volume.Manifest
	for _, c := range []struct {
		want    Phase
		advance func()
	}{
		{"", func() {}},
		{WhenClosing, func() { r.Phase = fleet.Closing }},
		{WhenSealed, func() { disk.SealedThrough = 1 }},
		{WhenDecided, func() {
			r.Generation, r.Phase, r.Origin.Source, r.Members[1].Role = 2, fleet.Opening, "a.1", fleet.Joining
		}},
		{WhenDecided, func() { r.Phase = fleet.Closing }},
		{WhenDecided, func() { r.Phase = fleet.Opening }},
		{WhenRewritten, func() { disk.Identity.Member = fleet.NewMemberID(2, 3) }},
		{WhenLearner, func() { r.Members[1].Role = fleet.Learner }},
		{WhenPromoted, func() { r.Members[1].Role = fleet.Voter }},
		{WhenOpen, func() { r.Phase, r.Opened = fleet.Open, 2 }},
	} {
		c.advance()
		require.Equal(t, c.want, recoveryPhase(r, 1, func(fleet.VolumeID) volume.Manifest { return disk }))
	}
}

func TestTooLittleTrafficFailsTheRun(t *testing.T) {
	judge := func(ops ...history.Op) []string {
		var traffic tally
		traffic.add(ops, time.Minute)
		return traffic.problems()
	}
	good := history.Op{End: 1, Answered: true}
	require.Empty(t, judge(good, history.Op{End: 2 * time.Minute}))
	require.Len(t, judge(), 1)
	require.Len(t, judge(good, history.Op{End: 1}), 1)
	require.Len(t, judge(good, history.Op{Start: time.Second, End: 2 * time.Second, Answered: true}), 1)
}
