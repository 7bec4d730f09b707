package reconcile

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/admission"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
)

func leads(e AskAgent) Event {
	state := &message.VolumeState{Running: true, Address: fleet.Address{Control: string(e.Machine)}}
	return e.Answer(AgentWord{state, &message.MemberState{Leader: e.Identity.Member}}, nil)
}

func TestAnEarlyLookAsksNothingOfTheOverdueAndEndsWithTheAlarm(t *testing.T) {
	g := newRig(t)
	g.decision = closes(g)
	g.lose(detect.Suspect, "a", "b")
	g.step(Start{})
	g.beginLook()
	g.step(leads(one[AskAgent](g)))
	g.sleep(time.Second / 2)
	require.Empty(t, take[AskMember](g))
	require.Empty(t, take[Decided](g))
	one[Release](g)

	g.sightings["c"].Alarm = true
	g.step(Report{})
	require.True(t, one[Decided](g).Seen.Volumes[g.record.Members[2].Volume].Alarm)
}

func TestAnAlarmThatComesInAReportSparesAnEarlyLookASecond(t *testing.T) {
	g := newRig(t)
	closed := g.record.Clone()
	closed.Phase = fleet.Closing
	g.decision = plan.Decision{Record: &closed}
	g.lose(detect.Suspect, "a", "b")
	g.step(Start{})
	g.beginLook()
	g.step(leads(one[AskAgent](g)))
	g.sightings["c"].Alarm = true
	g.step(Report{})
	require.Equal(t, fleet.Closing, one[Write](g).Next.Phase)
}

func TestTheAlarmOfABlockedClusterSparesNoSecondLook(t *testing.T) {
	g := newRig(t)
	g.record.Blocked = &fleet.Block{}
	closed := g.record.Clone()
	closed.Phase = fleet.Closing
	g.decision = plan.Decision{Record: &closed}
	g.lose(detect.Suspect, "a", "b")
	g.sightings["c"].Alarm = true
	g.step(Start{})
	g.beginLook()
	g.step(leads(one[AskAgent](g)))
	g.step(one[FindBackup](g).Answer(nil, nil))
	require.Empty(t, take[Write](g))
}

func TestAnAlarmFromBeforeTheLeadersLastReportSparesNoSecondLook(t *testing.T) {
	g := newRig(t)
	closed := g.record.Clone()
	closed.Phase = fleet.Closing
	g.decision = plan.Decision{Record: &closed}
	g.lose(detect.Suspect, "a", "b")
	g.sightings["a"].Leads, g.sightings["c"].Alarm = true, true
	g.step(Start{})
	g.beginLook()
	g.step(one[AskAgent](g).Answer(AgentWord{&message.VolumeState{Running: true}, &message.MemberState{Alarm: true, Quiet: time.Minute}}, nil))
	require.Empty(t, take[Write](g))
}

func TestAnothersAlarmDoesNotOutweighALeaderThatHasNone(t *testing.T) {
	g := newRig(t)
	for i, on := range []fleet.MachineID{"d", "e"} {
		m := fleet.Member{Volume: fleet.NewVolumeID("x", uint32(3+i)), ID: fleet.NewMemberID(1, uint32(3+i)), Role: fleet.Voter, Machine: on}
		g.record.Members = append(g.record.Members, m)
		g.sightings[on] = &detect.Sighting{Known: true, VolumeHint: message.VolumeHint{Volume: m.Volume, UID: "u", Member: m.ID, Running: true, Alarm: true}}
	}
	closed := g.record.Clone()
	closed.Phase = fleet.Closing
	g.decision = plan.Decision{Record: &closed}
	g.lose(detect.Suspect, "a", "b", "e")
	g.step(Start{})
	g.beginLook()
	asked := take[AskAgent](g)
	g.step(leads(asked[0]))
	g.step(asked[1].Answer(AgentWord{&message.VolumeState{Running: true}, &message.MemberState{Alarm: true}}, nil))
	require.Empty(t, take[Write](g))
}

func TestOnlyAnAlarmAndAnOverdueMajorityTogetherEndALooksWaits(t *testing.T) {
	g := newRig(t)
	g.step(Start{})
	g.sleep(routineDelay)
	g.beginLook()
	asked := take[AskAgent](g)
	g.step(leads(asked[2]))
	proof := one[AskMember](g)
	require.Positive(t, proof.Prove)
	g.sightings["c"].Alarm = true
	g.step(Report{})
	require.Empty(t, take[Cancel](g), "a member that is cut off speaks only for itself")

	g.lose(detect.Suspect, "a", "b")
	g.step(News{})
	require.Equal(t, []Cancel{{asked[0].ID}, {asked[1].ID}, {proof.ID}}, take[Cancel](g))
	require.NotNil(t, one[Decided](g).Seen.Volumes[g.record.Members[2].Volume].Member)
}

func TestAClusterThatGoesDownLeavesTheLineOfThoseThatTakeWrites(t *testing.T) {
	g := newRig(t)
	g.step(Start{})
	g.sleep(routineDelay)
	first := one[AwaitTurn](g)
	require.Equal(t, admission.Repair, first.Request.Class)
	g.step(Report{})
	require.Empty(t, take[Release](g))

	g.lose(detect.Silent, "a", "b")
	g.step(News{})
	require.Equal(t, first.ID, one[Release](g).Turn)
	require.Equal(t, admission.Down, one[AwaitTurn](g).Request.Class)
}

func TestALateReplyOfAnAbandonedGenerationProvesNothing(t *testing.T) {
	c := newRig(t).record.Cluster
	source := c.Members[2]
	seen := plan.Observation{Cluster: c, Volumes: map[fleet.VolumeID]plan.Seen{source.Volume: {Agent: &message.VolumeState{Identity: c.Identity(source)}}}}
	seen.Cluster.Generation, seen.Cluster.Lineage = 3, 1
	runsAs(c.Identity(source).In(2, 1), fleet.MirrorNotes{}, message.MemberState{Proved: true})(&seen)
	require.Nil(t, seen.Volumes[source.Volume].Member)

	runsAs(c.Identity(source).In(3, 1), fleet.MirrorNotes{}, message.MemberState{Proved: true})(&seen)
	require.True(t, seen.Volumes[source.Volume].Member.Proved)
	require.EqualValues(t, 3, seen.Volumes[source.Volume].Agent.Identity.Generation())
}

func TestAWholeClusterIsLookedAtWhenAGraceEnds(t *testing.T) {
	const left = RoutineEvery / 10
	r := newRig(t).r
	pause := r.pace(&decision{Decision: plan.Decision{Verdict: plan.None, Due: r.now.Add(left)}, seen: &plan.Observation{}}, false)
	require.Equal(t, left, pause)
}

func TestOnlyATimeOutMakesAMemberMute(t *testing.T) {
	ms, now := mutes{}, time.Now()
	for _, c := range []struct {
		outcome error
		mute    bool
	}{{os.ErrDeadlineExceeded, true}, {errors.New("refused"), false}, {os.ErrDeadlineExceeded, true}, {nil, false}} {
		ms.note(now, "m", c.outcome)
		mute, _ := ms.judge(now, "m", false, 0)
		require.Equal(t, c.mute, mute, c.outcome)
	}
}

func TestAMuteMemberIsAskedOnceAtATimeAndNotTooOften(t *testing.T) {
	ms, now := mutes{}, time.Now()
	again := func(after time.Duration) bool {
		now = now.Add(after)
		_, again := ms.judge(now, "m", true, time.Second)
		return again
	}
	require.True(t, again(0))
	require.False(t, again(time.Minute), "the request has not ended")
	ms.note(now, "m", os.ErrDeadlineExceeded)
	require.False(t, again(0))
	require.True(t, again(time.Second))

	ms.note(now, "m", nil)
	mute, _ := ms.judge(now, "m", true, time.Second)
	require.False(t, mute, "it lives without its agent")
}

func TestAClosedGenerationIsNotPlannedForUntilAMajorityHasTestified(t *testing.T) {
	g := newRig(t)
	closed, survivor := g.record.Clone(), g.record.Members[2].Volume
	closed.Phase = fleet.Closing
	g.decision = plan.Decision{Record: &closed, Steps: []plan.Step{
		{Volume: survivor, Machine: "c", Testify: &message.TestifyRequest{}},
		{Machine: "d", TestifyMirror: &message.TestifyMirrorRequest{ID: "m"}},
	}}
	g.lose(detect.Suspect, "a", "b")
	g.step(Start{})
	g.beginLook()
	g.step(leads(one[AskAgent](g)))
	g.sightings["c"].Alarm = true
	g.step(Report{})
	one[Decided](g)
	g.record, g.decision = &Record{closed, 2}, plan.Decision{}
	g.step(one[Write](g).Answer(g.record, nil))
	seals := take[Command](g)
	g.step(seals[1].Answer(Reply{Mirror: &fleet.MirrorTestimony{ID: "m", Sealed: true}}, nil))
	require.Empty(t, take[Decided](g))
	g.step(seals[0].Answer(Reply{Testimony: &fleet.Testimony{Volume: survivor}}, nil))
	require.False(t, one[Decided](g).Looked)
}
