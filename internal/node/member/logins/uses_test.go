package logins

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/known"
)

func TestATokenThatNobodyUsesEnds(t *testing.T) {
	began := time.Now()
	l, after := uses{began: began}, func(idles float64) time.Time { return began.Add(time.Duration(idles * float64(TokenIdle))) }
	require.True(t, l.note("busy", true, after(0.5)) && l.note("idle", true, after(0.5)) && l.note("busy", true, after(1.4)), "the others are told")
	require.False(t, l.note("busy", true, after(1.5)) || l.note("elsewhere", false, after(1.5)))
	require.True(t, l.state("busy", after(2)).Live && l.state("elsewhere", after(2)).Live)
	for _, serial := range []string{"idle", "unknown"} {
		require.False(t, mayBeLive([]loginState{l.state(serial, after(2)), {}}), serial)
	}
	require.False(t, mayBeLive([]loginState{l.state("elsewhere", after(2.6)), {}}), "the other is silent, and may know of no later use")
	require.True(t, mayBeLive([]loginState{l.state("elsewhere", after(2.6)), {Live: true}}))
}

func TestAnInheritedTokenEndsWhenItWouldHave(t *testing.T) {
	began := time.Now()
	after := func(idles float64) time.Time { return began.Add(time.Duration(idles * float64(TokenIdle))) }
	elder := uses{began: began}
	elder.note("old", false, began)
	elder.note("recent", false, after(2))
	elder.note("recent", true, after(2.1))
	elder.note("own", true, after(2.1))
	heir := uses{began: after(2.5)}
	heir.note("own", true, after(2.5))
	heir.inherit(elder.bequest(time.Time{}, after(2.5)), after(2.5))

	require.True(t, heir.state("old", after(2.5)).Ended)
	require.True(t, heir.state("unknown", after(2.5)).Ended)
	require.True(t, heir.state("recent", after(3.09)).Live)
	require.True(t, heir.state("recent", after(3.11)).Ended)
	require.True(t, heir.state("own", after(3.49)).Live)

	young, next := uses{began: after(2)}, uses{began: after(2.5)}
	next.inherit(young.bequest(time.Time{}, after(2.5)), after(2.5))
	require.Zero(t, next.state("unknown", after(2.9)), "nobody knows yet")
}

func TestATokenIsLiveAfterARestartExactlyIfItWasUsedLately(t *testing.T) {
	began := time.Now().Truncate(time.Second)
	after := func(idles float64) time.Time { return began.Add(time.Duration(idles * float64(TokenIdle))) }
	l := uses{began: began}
	idle, justEnded, used := NewSerial(1, began), NewSerial(1, began), NewSerial(1, began)
	l.note(idle, true, began)
	l.note(justEnded, false, after(0.99))
	l.note(used, true, after(1.01))
	l.note("1-UNDATED", true, after(1.01))
	l.note("1-AHEAD", true, after(9))
	require.NotContains(t, l.noted().Used, idle, "its date says as much")

	restarted := uses{began: after(2)}
	restarted.inherit(l.noted().bequest(after(2)), after(2))
	for _, serial := range []string{idle, justEnded, NewSerial(1, after(0.99)), "1-UNUSED", "1-AHEAD"} {
		require.Equal(t, loginState{Ended: true}, restarted.state(serial, after(2)), serial)
	}
	for _, serial := range []string{used, "1-UNDATED"} {
		require.True(t, restarted.state(serial, after(2)).Live, serial)
		require.True(t, restarted.state(serial, after(2.02)).Ended, serial)
	}
}

func TestAFreshTokenIsLiveAtAMemberThatWasNeverTold(t *testing.T) {
	now := time.Now()
	survivor := uses{began: now.Add(-2 * TokenIdle)}
	for _, made := range []time.Time{now.Add(-TokenIdle * 9 / 10), now.Add(time.Second)} {
		require.True(t, mayBeLive([]loginState{survivor.state(NewSerial(1, made), now), {Ended: true}}), made)
	}
}

func TestAnUpgradeRevivesNoTokenOfAnEarlierRelease(t *testing.T) {
	now := time.Now()
	upgraded := uses{began: now}
	var result error
	if state := upgraded.state("1-UNDATED", now); mayBeLive([]loginState{state, state, state}) {
		result = errors.New("nobody knows of a use, and it is taken")
	}
	known.Bug{Name: "an-upgrade-revives-undated-tokens", Symptom: "it is taken"}.Always(t, result)
}

func TestAUseJustBeforeACrashKeepsItsTokenLive(t *testing.T) {
	made := time.Now().Truncate(time.Second)
	l, serial, used := uses{began: made}, NewSerial(1, made), made.Add(untoldFor()/2)
	l.note(serial, true, made)
	noted := l.noted()
	if news := l.note(serial, true, used); news {
		noted = l.noted()
	}
	restarted, later := uses{began: used}, used.Add(TokenIdle-time.Second)
	restarted.inherit(noted.bequest(used), used)
	require.True(t, l.state(serial, later).Live)
	var result error
	if !restarted.state(serial, later).Live {
		result = errors.New("it ends early")
	}
	known.Bug{Name: "a-crash-forgets-a-tokens-last-use", Symptom: "it ends early"}.Always(t, result)
}
