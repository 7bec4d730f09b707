package operator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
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
		require.False(t, h.hurried(c), "a member that is cut off speaks only for itself")

		report("c", api.VolumeHint{})
		time.Sleep(h.timing().LateAfter())
		suspect(h, "a", "b")
		require.False(t, h.hurried(c), "their members may live on without their agents")
		require.True(t, h.expectsAlarm(c))
		time.Sleep(detect.Timeout + 3*detect.Beat)
		require.False(t, h.expectsAlarm(c), "so they are asked in the end")

		report("c", api.VolumeHint{Alarm: true})
		require.True(t, h.hurried(c))
		ws := newWaits(t.Context())
		lost, heard := ws.on(t.Context(), "a"), ws.on(t.Context(), "c")
		ws.cutShort(h, c)
		require.Error(t, lost.Err())
		require.Error(t, ws.proof.Err())
		require.NoError(t, heard.Err())
	})
}

func TestAStalledMemberIsAskedForProofUnlessItsKeeperIsOverdue(t *testing.T) {
	h, c, report := threeVoters(t)
	report("c", api.VolumeHint{Stalled: true})
	require.False(t, h.hurried(c), "a lone voter with a full mirror must still be repaired")
	suspect(h, "k")
	require.True(t, h.hurried(c))
}

func TestAStartThatWaitsForAnOverdueKeeperEndsNoProof(t *testing.T) {
	h, c, report := threeVoters(t)
	suspect(h, "k")
	report("c", api.VolumeHint{Stalled: true, Starting: true})
	require.False(t, h.hurried(c), "only the others' proof releases it")
	report("b", api.VolumeHint{Stalled: true})
	require.True(t, h.hurried(c))
}

func TestALateReplyOfAnAbandonedGenerationProvesNothing(t *testing.T) {
	_, c, _ := threeVoters(t)
	source := c.Members[2]
	seen := plan.Observation{Cluster: c, Volumes: map[fleet.VolumeID]plan.Seen{source.Volume: {Agent: &message.VolumeState{Identity: c.Identity(source)}}}}
	seen.Cluster.Generation, seen.Cluster.Lineage = 3, 1
	runsAs(c.Identity(source).In(2, 1), fleet.MirrorNotes{}, message.MemberState{Proved: true})(&seen)
	require.Nil(t, seen.Volumes[source.Volume].Member)

	runsAs(c.Identity(source).In(3, 1), fleet.MirrorNotes{}, message.MemberState{Proved: true})(&seen)
	require.True(t, seen.Volumes[source.Volume].Member.Proved)
	require.EqualValues(t, 3, seen.Volumes[source.Volume].Agent.Identity.Generation())
}

func TestACommandThatHasYetToLeaveBringsNoSecondLook(t *testing.T) {
	w := newWorker(nil, "x")
	w.jobs[lane{kind: schedulerLane}] = &job{state: running}
	require.False(t, w.commanding())
	w.jobs[lane{kind: "carry"}] = &job{state: queued}
	require.True(t, w.commanding())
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
