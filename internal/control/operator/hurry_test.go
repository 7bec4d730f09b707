package operator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/wire/api"
)

// threeVoters has a voter on each of the machines a, b and c, and a mirror of the last on k. All have reported.
func threeVoters(t *testing.T) (*hints, fleet.Cluster, func(machine fleet.MachineID, news api.VolumeHint)) {
	h, c := testHints(t), fleet.Cluster{UID: "u", State: fleet.State{Generation: 1, Opened: 1, Phase: fleet.Open}}
	for i, machine := range []fleet.MachineID{"a", "b", "c"} {
		c.Members = append(c.Members, fleet.Member{Volume: fleet.NewVolumeID("x", uint32(i)), ID: fleet.NewMemberID(1, uint32(i)), Role: fleet.Voter, Machine: machine})
	}
	c.Mirrors = []fleet.Mirror{{Of: c.Identity(c.Members[2]), Keeper: "k", State: fleet.InForce}}
	report := func(machine fleet.MachineID, news api.VolumeHint) {
		r := api.Report{Full: true}
		for _, m := range c.Members {
			if news.Volume, news.UID, news.Member, news.Running = m.Volume, c.UID, m.ID, true; m.Machine == machine {
				r.Volumes = append(r.Volumes, news)
			}
		}
		h.take(machine, r, true)
	}
	for _, machine := range []fleet.MachineID{"a", "b", "c", "k"} {
		report(machine, api.VolumeHint{})
	}
	return h, c, report
}

func suspect(h *hints, machines ...fleet.MachineID) {
	p := &picture{machines: map[fleet.MachineID]plan.Machine{}}
	for _, id := range machines {
		p.machines[id] = plan.Machine{Suspect: true}
	}
	h.judge.Sweep(time.Now().Add(detect.Timeout), machines, 0)
	h.picture.Store(p)
}

func TestOnlyAnAlarmAndAnOverdueMajorityTogetherEndALooksWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, c, report := threeVoters(t)
		report("c", api.VolumeHint{Alarm: true})
		require.False(t, h.survey(c).Hurried(), "a member that is cut off speaks only for itself")

		report("c", api.VolumeHint{})
		time.Sleep(h.timing().LateAfter())
		suspect(h, "a", "b")
		require.False(t, h.survey(c).Hurried(), "their members may live on without their agents")
		require.True(t, h.survey(c).ExpectsAlarm())
		time.Sleep(detect.Timeout + 3*detect.Beat)
		require.False(t, h.survey(c).ExpectsAlarm(), "so they are asked in the end")

		report("c", api.VolumeHint{Alarm: true})
		require.True(t, h.survey(c).Hurried())
	})
}

func TestAStalledMemberIsAskedForProofUnlessItsKeeperIsOverdue(t *testing.T) {
	h, c, report := threeVoters(t)
	report("c", api.VolumeHint{Stalled: true})
	require.False(t, h.survey(c).Hurried(), "a lone voter with a full mirror must still be repaired")
	report("c", api.VolumeHint{Stalled: true, Overdue: true})
	require.True(t, h.survey(c).Hurried(), "the member has asked for the mirror's replacement")
	report("c", api.VolumeHint{Stalled: true})
	suspect(h, "k")
	require.True(t, h.survey(c).Hurried())
}

func TestAStartThatWaitsForAnOverdueKeeperEndsNoProof(t *testing.T) {
	h, c, report := threeVoters(t)
	suspect(h, "k")
	report("c", api.VolumeHint{Stalled: true, Starting: true})
	require.False(t, h.survey(c).Hurried(), "only the others' proof releases it")
	report("b", api.VolumeHint{Stalled: true})
	require.False(t, h.survey(c).Hurried(), "that one waits for another keeper")
	c.Mirrors = append(c.Mirrors, fleet.Mirror{Of: c.Identity(c.Members[1]), Keeper: "k", State: fleet.InForce})
	require.True(t, h.survey(c).Hurried())
}

func TestQuestionsAboutFloorsShareOnlyACallThatBeginsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asker floorsAsker
		var calls [][]fleet.ClusterUID
		call := func(uids []fleet.ClusterUID) { calls = append(calls, uids); time.Sleep(time.Second) }
		began := time.Now()
		asker.ask("a", call)
		synctest.Wait()
		asker.ask("b", call)
		<-asker.ask("c", call)
		require.Equal(t, [][]fleet.ClusterUID{{"a"}, {"b", "c"}}, calls)
		require.Equal(t, 2*time.Second, time.Since(began))
	})
}
