package headroom

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

const ms = time.Millisecond

func on(machines ...fleet.MachineID) []fleet.MachineID { return machines }

func TestNewMembersTakeTurnsOnlyWhereTenantsFillAMachine(t *testing.T) {
	line := Line{}
	line.Note("idle", "c", Easy)
	for _, at := range on("a", "b", "c") {
		line.Note(at, "c", Busy)
	}
	all := []Newcomer{
		{Volume: "fourth", Voters: 3, Priority: 9, Machines: on("a")},
		{Volume: "third", Voters: 2, Machines: on("idle", "a")},
		{Volume: "dear third", Voters: 2, Priority: 1, Machines: on("a", "idle")},
		{Volume: "behind a copy", Voters: 2, Priority: 5, Machines: on("a", "b")},
		{Volume: "copying", Begun: true, Voters: 4, Machines: on("b")},
		{Volume: "apart", Voters: 4, Machines: on("c")},
		{Volume: "free", Voters: 4, Machines: on("idle")},
	}
	require.Equal(t, 3, line.Admit(all))
	require.Equal(t, Line{"a": {Worst: Busy, Turn: "dear third"}, "b": {Worst: Busy, Turn: "copying"}, "c": {Worst: Busy, Turn: "apart"}}, line)
	require.Zero(t, line.TurnOf("free", on("idle")))
	require.Equal(t, Turn{Paced: true, Worst: Busy}, line.TurnOf("not counted yet", on("c")))
}

func TestTheWaitGrowsWithTheClustersWhoseCallsFailAndEnds(t *testing.T) {
	line := Line{}
	wait := func() time.Duration { return line.TurnOf("v", on("a", "b")).Wait() }
	line.Note("a", "busy", Busy)
	require.Equal(t, 2*time.Second, wait())
	line.Note("b", "late", Late)
	require.Equal(t, 5*time.Second, wait())
	line.Note("a", "flooder", Failing)
	line.Note("b", "flooder", Failing)
	require.Equal(t, 15*time.Second, wait())
	for _, name := range "0123456789" {
		line.Note("b", fleet.ClusterName(name), Failing)
	}
	require.Equal(t, time.Minute, wait())
}

func TestAMembersLevelFollowsItsCallsAndLapses(t *testing.T) {
	for name, c := range map[string]struct {
		every, took, timeout time.Duration
		want                 Level
	}{
		"a few calls":                    {100 * ms, 100 * ms, time.Second, Easy},
		"many quick ones":                {ms, 2 * ms, time.Second, Easy},
		"many at a time":                 {2 * ms, 50 * ms, time.Second, Busy},
		"a third of their time-out":      {5 * ms, 100 * ms, 250 * ms, Late},
		"long, though they can wait":     {5 * ms, 600 * ms, 0, Late},
		"too few to say that it is load": {20 * ms, 900 * ms, time.Second, Easy},
	} {
		var g Gauge
		now := time.Hour
		for ; now < time.Hour+5*time.Second; now += c.every {
			g.Answered(c.took, c.timeout, now)
		}
		require.Equal(t, c.want, g.Level(now), name)
		require.Equal(t, c.want, g.Level(now+time.Second), name)
		require.Equal(t, Easy, g.Level(now+4*time.Second), name)
	}
	var g Gauge
	for range leastCalls {
		g.Missed(0, time.Hour)
	}
	require.Equal(t, Failing, g.Level(time.Hour+time.Second))
}
