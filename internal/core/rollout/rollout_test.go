package rollout

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/activity"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
)

const last, next fleet.Program = "0.2/aaaaaaaa", "0.2/bbbbbbbb"

// ready returns clusters whose machines have the new release. The first few are canaries.
func ready(clusters, canaries int) View {
	v := View{Figures: map[fleet.ClusterName]Figures{}}
	for i := range clusters {
		s := Standing{Name: fleet.ClusterName(fmt.Sprintf("c%02d", i)), Programs: []fleet.Program{last}, Whole: true, Offered: true, Behind: true}
		if i < canaries {
			s.Labels = fleet.Labels{"ring": "canary"}
		}
		v.Clusters, v.Figures[s.Name] = append(v.Clusters, s), figures(1000, 4*time.Millisecond, 0)
	}
	return v
}

func figures(writes int, each time.Duration, failed int64) Figures {
	work := activity.Tally{Counts: activity.Counts{Writes: int64(writes), Failed: failed}}
	for range writes {
		work.WriteTimes.Add(each)
	}
	return FiguresOf(work, activity.Histogram{})
}

func started(t *testing.T, selectors ...string) (r Rollout) {
	require.NoError(t, r.Start(Choice{Selectors: selectors}, []fleet.Program{last}))
	return r
}

// restart does what the agents and the planner would.
func restart(r Rollout, v View) {
	for i, s := range v.Clusters {
		if !r.Holds(s.Name) {
			v.Clusters[i].Programs, v.Clusters[i].Behind = []fleet.Program{next}, false
		}
	}
}

// run steers until nothing changes, and returns the size of each wave.
func run(r *Rollout, v View) (waves []int) {
	for changed := true; changed; {
		if *r, changed = r.Steer(v); changed && len(r.Wave) > 0 {
			waves = append(waves, len(r.Wave))
		}
		restart(*r, v)
	}
	return waves
}

func TestOnlyTheChosenMoveAndInWavesThatDouble(t *testing.T) {
	r, v := started(t, "ring=canary"), ready(20, 7)
	require.Equal(t, []int{1, 1, 2, 3}, run(&r, v))
	for i, s := range v.Clusters {
		require.Equal(t, i >= 7, r.Holds(s.Name))
	}
	require.True(t, r.Holds("made-later"))
	require.ErrorContains(t, r.End(v.Clusters), "c07")

	require.NoError(t, r.Start(Choice{}, Running(v.Clusters)))
	require.Equal(t, []int{7, 6}, run(&r, v))
	require.False(t, r.Holds("made-later"))
	require.ErrorContains(t, r.Start(Choice{Selectors: []string{"ring=canary"}}, Running(v.Clusters)), "upgrade finish")
	require.NoError(t, r.End(v.Clusters))
	require.ErrorContains(t, r.Undo(fleet.Version02), "no rollout to undo")
}

func TestAWaveWaitsForItsMachinesItsRestartsAndItsWatch(t *testing.T) {
	r, v := started(t), ready(4, 0)
	v.Clusters[0].Offered, v.Clusters[1].Resting = false, true
	_, changed := r.Steer(View{Clusters: v.Clusters})
	require.False(t, changed, "nothing has been measured to compare with")
	r, _ = r.Steer(v)
	require.Equal(t, []fleet.ClusterName{"c02"}, r.Moved)
	_, changed = r.Steer(v)
	require.False(t, changed, "its members have not been restarted")
	require.Equal(t, []Stage{ForMachines, ForHealth, Restarting, ForTurn}, []Stage{r.StageOf(v.Clusters[0]), r.StageOf(v.Clusters[1]), r.StageOf(v.Clusters[2]), r.StageOf(v.Clusters[3])})
	restart(r, v)
	run(&r, v)
	require.Equal(t, []fleet.ClusterName{"c02", "c03"}, r.Moved)
	require.False(t, r.Everyone)
}

func TestHarmStopsIt(t *testing.T) {
	for why, harm := range map[string]func(*View){
		"keeps crashing":    func(v *View) { v.Crashed, v.Figures = []fleet.ClusterName{"c00"}, nil },
		"was of no use":     func(v *View) { v.Clusters[0].Unwell, v.Figures = "c00.2", nil },
		"median write rose": func(v *View) { v.Figures["c00"] = figures(1000, 20*time.Millisecond, 0) },
		"from 0.0% to 2.0%": func(v *View) { v.Figures["c00"] = figures(980, 4*time.Millisecond, 20) },
	} {
		t.Run(why, func(t *testing.T) {
			r, v := started(t), ready(4, 0)
			r, _ = r.Steer(v)
			restart(r, v)
			harm(&v)
			run(&r, v)
			require.Equal(t, Stopped, r.State)
			require.Contains(t, r.Why, why)
			require.Equal(t, []fleet.ClusterName{"c00"}, r.Moved)
			require.ErrorContains(t, r.Start(Choice{}, nil), "stopped")

			undone := r
			require.NoError(t, undone.Undo(fleet.Version02))
			require.True(t, undone.Holds("c00"))
			require.False(t, undone.Halted(), "the way back needs restarts")
			require.Greater(t, undone.Attempt, r.Attempt, "the crashes so far would hold those up")

			require.NoError(t, r.Resume())
			run(&r, ready(4, 0))
			require.True(t, r.Everyone)
		})
	}
}

func TestNoiseStopsNothing(t *testing.T) {
	for name, pair := range map[string][2]Figures{
		"a quick cluster":       {figures(1000, time.Millisecond, 0), figures(1000, 4*time.Millisecond, 0)},
		"a slow cluster":        {figures(1000, 100*time.Millisecond, 0), figures(1000, 150*time.Millisecond, 0)},
		"a few calls":           {figures(1000, time.Millisecond, 0), figures(3, time.Second, 1)},
		"nothing to compare to": {{}, figures(1000, time.Second, 0)},
		"a tenant at its limit": {figures(500, time.Millisecond, 500), figures(400, time.Millisecond, 600)},
	} {
		require.Empty(t, pair[1].WorseThan(pair[0]), name)
	}
	require.Contains(t, Figures{Waits: 90 * time.Millisecond}.WorseThan(Figures{Waits: time.Millisecond}), "wait for the disk")
}

func TestTheLastReleaseIsNeverGuessed(t *testing.T) {
	var r Rollout
	require.ErrorContains(t, r.Start(Choice{}, []fleet.Program{last, next}), "--from")
	require.ErrorContains(t, r.Start(Choice{From: []fleet.Program{"0.1"}}, []fleet.Program{last, next}), "no member runs")
	require.NoError(t, r.Start(Choice{}, []fleet.Program{"0.1", last, next}))
	require.Equal(t, []fleet.Program{"0.1"}, r.From)
	require.Error(t, r.Undo(fleet.Version02), "no program may be older than the fleet's version")
}

func TestARebuiltLedgerTakesTheNewestCopyAndWaits(t *testing.T) {
	staged := fleet.Staging{From: []fleet.Program{last}, Moved: []fleet.ClusterName{"c00"}}
	r := Restated([]fleet.StagingCopy{{Staging: fleet.Staging{From: staged.From}, Revision: 4}, {Staging: staged, Revision: 9}})
	require.Equal(t, staged, r.Staging)
	require.True(t, r.Halted())
	require.False(t, Restated([]fleet.StagingCopy{{Staging: staged, Revision: 9}, {Revision: 12}}).Active())
}

func TestAClusterStandsAsItsVotersReport(t *testing.T) {
	c := fleet.Cluster{Spec: fleet.Spec{Name: "shop", Members: 2}}
	c.Phase, c.Members = fleet.Open, []fleet.Member{{Volume: "shop.1", Role: fleet.Voter}, {Volume: "shop.2", Role: fleet.Voter}}
	r := Rollout{Staging: fleet.Staging{From: []fleet.Program{"0.1"}}}
	sight := func(_ fleet.MachineID, v fleet.VolumeID) (seen detect.Sighting) {
		seen.Known, seen.Serving = true, true
		if v == "shop.2" { // the other's agent is of 0.1, and names no program
			seen.Program, seen.Installed = next, next
		}
		return seen
	}
	s := r.StandingOf(&c, sight, fleet.Version01, time.Time{})
	require.Equal(t, []fleet.Program{"0.1", next}, s.Programs)
	require.False(t, s.Offered)
	require.Equal(t, Astray, r.StageOf(s))
}
