package reconcile

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
)

func TestAnAttachThatCannotBeWithdrawnKeepsItsMachine(t *testing.T) {
	attach := func(v fleet.VolumeID, m fleet.MachineID) plan.Step {
		return plan.Step{Schedule: scheduling.Attach, Volume: v, Machine: m}
	}
	for state, asked := range map[jobState]int{queued: 2, running: 0, finished: 0} {
		g := newRig(t)
		g.pass(attach("a.1", "m0"))
		one[AwaitTurn](g)
		g.r.jobs[0].state, g.r.effects = state, nil
		g.r.want([]plan.Step{attach("a.1", "m1"), attach("a.2", "m0")})
		g.effects = g.r.effects
		require.Len(t, take[AwaitTurn](g), asked)
	}
}

func TestATurnThatComesAsItsStepIsWithdrawnIsNotUsed(t *testing.T) {
	g := newRig(t)
	g.pass(plan.Step{Schedule: scheduling.Attach, Volume: "a.1", Machine: "m0"})
	turn := one[AwaitTurn](g)
	g.pass()
	require.Contains(t, take[Release](g), Release{turn.ID})
	g.step(turn.Answer(None{}, nil))
	require.Empty(t, take[Schedule](g))
}

func TestACommandThatHasYetToLeaveBringsNoSecondLook(t *testing.T) {
	r := &Reconciler{jobs: []*job{{lane: lane{kind: schedulerLane}, state: running}}}
	require.False(t, r.commanding())
	r.jobs = append(r.jobs, &job{lane: lane{kind: "carry"}, state: queued})
	require.True(t, r.commanding())
}

func TestALostCallIsSentAgainAndASlowOneIsNotCut(t *testing.T) {
	broken, refusal := errors.New("broken"), fleet.Refuse(fleet.Mismatch, "it is gone")
	// A try ends after so long, and its stream may move all the while.
	type try struct {
		took    time.Duration
		err     error
		streams bool
	}
	lost, stream := try{took: time.Hour}, try{took: 20 * time.Second, streams: true}
	for name, c := range map[string]struct {
		first, later try
		calls        int
		took         time.Duration
		err          error
	}{
		"answered":             {try{}, lost, 1, 0, nil},
		"failed":               {try{err: broken}, lost, 1, 0, broken},
		"lost":                 {lost, try{}, 2, ResendAfter, nil},
		"lost, then refused":   {lost, try{err: refusal}, 2, ResendAfter, refusal},
		"slow, and copies die": {try{took: 3 * time.Second}, try{err: broken}, 3, 3 * time.Second, nil},
		"a long stream":        {stream, lost, 1, 20 * time.Second, nil},
		"lost, then a stream":  {lost, stream, 2, ResendAfter + 20*time.Second, nil},
		"never answered":       {lost, lost, 8, 30 * time.Second, os.ErrDeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRig(t)
			g.pass(plan.Step{Class: admission.Down, TestifyMirror: &message.TestifyMirrorRequest{ID: "m"}})
			var calls []Command
			sent := map[CallID]time.Time{}
			for g.r.commanding() {
				for _, e := range take[Command](g) {
					calls, sent[e.ID] = append(calls, e), g.now
				}
				for i, e := range calls {
					switch try, age := map[bool]try{true: c.first, false: c.later}[i == 0], g.now.Sub(sent[e.ID]); {
					case age >= try.took:
						g.step(e.Answer(Reply{Mirror: &fleet.MirrorTestimony{}}, try.err))
					case age >= e.Limit:
						g.step(e.Answer(Reply{}, os.ErrDeadlineExceeded))
					case try.streams:
						g.step(Progress{e.ID})
					}
				}
				g.sleep(ResendAfter / 3)
			}
			ended := one[StepEnded](g)
			require.ErrorIs(t, ended.Err, c.err)
			require.Equal(t, c.took, ended.Took)
			require.Len(t, calls, c.calls)
		})
	}
}

func TestTheStepsThatFollowAnotherNeedItsSuccessAndNoLook(t *testing.T) {
	for _, failure := range []error{nil, fleet.Refuse(fleet.Diverged, "no")} {
		g := stricken(t, func(g *rig) plan.Decision {
			d := closes(g)
			d.Steps[0].Then = []plan.Step{{Volume: d.Steps[0].Volume, Machine: "c", Propose: new(message.ProposeRequest)}}
			return d
		})
		g.store()
		g.step(one[Command](g).Answer(Reply{Testimony: &fleet.Testimony{Volume: g.record.Members[2].Volume}}, failure))
		if failure != nil {
			require.Empty(t, take[Command](g))
			continue
		}
		require.NotNil(t, one[Command](g).Step.Propose)
		require.Empty(t, take[AwaitTurn](g))
	}
}

func TestAStepThatNoClientAwaitsLetsOtherRecoveriesEndFirst(t *testing.T) {
	begun := func(shut int64) *rig {
		g := stricken(t, func(g *rig) plan.Decision {
			d := closes(g)
			d.Steps[0].Unawaited, g.load.Shut = true, shut
			return d
		})
		g.store()
		return g
	}
	require.Len(t, take[Command](begun(0)), 1)

	g := begun(300)
	g.sleep(time.Second)
	g.load.Shut = 1
	g.sleep(time.Second)
	require.Empty(t, take[Command](g), "one gate of the storm's is still shut")
	g.load.Shut = 0
	g.sleep(CalmFor / 4)
	require.Len(t, take[Command](g), 1)

	g = begun(1)
	require.Empty(t, take[Command](g))
	g.sleep(CalmFor / 2)
	require.Len(t, take[Command](g), 1, "one recovery that is stuck holds it up only briefly")
}

func TestAStandbyIsAskedForOnlyInItsTurn(t *testing.T) {
	g := newRig(t)
	asked := func() []fleet.MirrorID {
		seen := plan.Observation{Cluster: g.record.Cluster}
		g.r.complete(&seen, nil)
		return seen.StandbysAsked
	}
	g.pass(plan.Step{Machine: "a", Standby: &message.StandbyRequest{ID: "s"}})
	turn := one[AwaitTurn](g)
	require.Empty(t, take[Command](g))
	require.Empty(t, asked())
	g.step(turn.Answer(None{}, nil))
	one[Command](g)
	require.Equal(t, []fleet.MirrorID{"s"}, asked())
}
