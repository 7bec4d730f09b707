package strain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// leader saves without a rest, and weighs itself after each save.
type leader struct {
	Stance
	signs Signs
	now   fleet.Uptime
	// others is the lag of the two other voters, and asks counts the times that they were asked.
	others time.Duration
	asks   int
}

func newLeader() *leader {
	l := &leader{signs: Signs{Saves: new(Waits), Wakes: new(Waits)}, now: fleet.Uptime(time.Hour), others: ms}
	l.save(ms, 2*time.Second)
	return l
}

// save returns how long it took to step aside, or zero.
func (l *leader) save(each, lasting time.Duration) (took time.Duration) {
	for began := l.now; l.now.Sub(began) < lasting; {
		l.now = waitInTurn(l.signs.Saves, l.now, each, 0, 1)
		l.See(l.signs, l.now)
		if l.ShouldAsk(l.now) && !l.Aside(l.now) {
			_, found := Heir(l.Lag(), 3, []Peer{{ID: 2, Lag: l.others}, {ID: 3, Lag: l.others}})
			l.Asked(found, l.now)
			l.asks++
		}
		if took == 0 && l.Aside(l.now) {
			took = l.now.Sub(began)
		}
	}
	return took
}

func TestAMemberStepsAsideWithinHalfASecondAndComesBack(t *testing.T) {
	for _, slow := range []time.Duration{5 * ms, 30 * ms, 100 * ms} {
		l := newLeader()
		require.InDelta(t, 350*ms, l.save(slow, time.Minute), float64(150*ms), slow)
		require.Equal(t, 1, l.asks)
		l.save(ms, firstRest-time.Second)
		require.True(t, l.Aside(l.now))
		l.save(ms, 2*time.Second)
		require.False(t, l.Aside(l.now))

		l.save(slow, time.Second)
		l.save(ms, firstRest+time.Second)
		require.True(t, l.Aside(l.now), "after a relapse it stays away for longer")
	}
}

func TestNobodyMovesForAHiccupOrForAShortWait(t *testing.T) {
	l := newLeader()
	l.others = time.Microsecond
	require.Zero(t, l.save(190*ms, ms)+l.save(ms, time.Second)+l.save(3*ms, time.Minute))
	require.Zero(t, l.asks)
}

func TestNobodyMovesWhileAllAreSlow(t *testing.T) {
	l := newLeader()
	l.others = 30 * ms
	require.Zero(t, l.save(100*ms, time.Minute))
	require.Less(t, l.asks, 15)
	l.others = ms
	require.Positive(t, l.save(100*ms, longestPatience))
}

func TestAMemberThatWasNeverQuickGoesByItsMachine(t *testing.T) {
	l := &leader{signs: Signs{Saves: new(Waits), Wakes: new(Waits)}, now: fleet.Uptime(time.Hour), others: ms}
	require.Zero(t, l.save(20*ms, time.Minute), "its mirror may just be far away")
	l.signs.Warning.Sync = 20 * ms
	require.Positive(t, l.save(20*ms, 20*ms))

	l = newLeader()
	l.signs.Warning.Sync = 20 * ms
	require.Zero(t, l.save(ms, time.Second), "its own volume is quick")
}

func TestAMemberThatIsSlowFromItsOwnLoadStays(t *testing.T) {
	for c, moves := range map[Signs]bool{
		{CPU: 15, Warning: Warning{Delay: 30 * ms, Busy: true}}: false,
		{CPU: 5, Warning: Warning{Delay: 30 * ms, Busy: true}}:  true,
		{CPU: 90, Warning: Warning{Delay: 30 * ms}}:             true,
	} {
		l := newLeader()
		l.signs.CPU, l.signs.Warning = c.CPU, c.Warning
		require.Equal(t, moves, l.save(ms, time.Second) > 0, "%+v", c)
	}
	l := newLeader()
	l.signs.CPU = 90
	require.Positive(t, l.save(30*ms, time.Second), "its disk is slow, and it waits for no core")
}

func TestACrowdMovesOnlyOffAMachineThatIsSlowAndNotBusy(t *testing.T) {
	for warning, moves := range map[Warning]bool{
		{}: false, {Sync: 50 * ms, Busy: true}: false, {Delay: 30 * ms, Busy: true}: false, {Sync: 50 * ms}: true, {Delay: 30 * ms}: true,
	} {
		l := newLeader()
		l.signs.HasCrowd, l.signs.Warning = true, warning
		require.Equal(t, moves, l.save(50*ms, time.Second) > 0, "%+v", warning)
	}
	past := Past{}.After(Reading{Sync: ms, Delay: ms}, Load{}, time.Second)
	_, due := past.Warning(Reading{Sync: ms, CPU: 100}, ms, Load{})
	require.False(t, due)
	warning, _ := past.Warning(Reading{Sync: ms, CPU: 100}, 30*ms, Load{CPU: 30})
	require.Equal(t, Warning{Delay: 30 * ms, Busy: true}, warning)
}

func TestAMemberThatIsStarvedAloneNeedsNoWarning(t *testing.T) {
	for cpu, moves := range map[Percent]bool{5: true, 90: false} {
		l := newLeader()
		l.signs.CPU = cpu
		l.now = waitInTurn(l.signs.Wakes, l.now, ms/10, 50*ms, time.Second)
		require.Zero(t, l.save(ms, ms))
		l.now = waitInTurn(l.signs.Wakes, l.now, 50*ms, 50*ms, 400*ms)
		require.Equal(t, moves, l.save(ms, ms) > 0)
	}
}

func TestAnHeirNeedsAQuickMajority(t *testing.T) {
	quick, slow := func(id fleet.MemberID) Peer { return Peer{ID: id, Lag: ms} }, Peer{ID: 9, Lag: 20 * ms}
	for name, c := range map[string]struct {
		voters  int
		answers []Peer
		heir    fleet.MemberID
	}{
		"one is slow too":      {3, []Peer{quick(2), slow}, 0},
		"one gives no figure":  {3, []Peer{quick(2), {ID: 3}}, 0},
		"two voters":           {2, []Peer{quick(2)}, 0},
		"three of five":        {5, []Peer{slow, {ID: 2, Lag: 2 * ms}, quick(3), quick(4)}, 3},
		"one has no mirror":    {3, []Peer{{ID: 2, Lag: ms, Mirrored: true}, {ID: 3, Lag: 2 * ms}}, 3},
		"one should not lead":  {3, []Peer{{ID: 2, Lag: ms, Unfit: true}, {ID: 3, Lag: ms, Mirrored: true}}, 3},
		"neither should do so": {3, []Peer{{ID: 2, Lag: ms, Unfit: true}, {ID: 3, Lag: ms, Unfit: true}}, 0},
	} {
		heir, found := Heir(40*ms, c.voters, c.answers)
		require.Equal(t, c.heir != 0, found, name)
		require.True(t, !found || heir == c.heir, name)
	}
}
