package gateway

import (
	"time"

	"requorum/internal/wire/api"
)

const (
	tick = 50 * time.Millisecond
	// A member that has said nothing for lateAfter gets no new connection. After silentAfter it loses those
	// that it has, which is as soon as its peers would elect another leader.
	lateAfter, silentAfter = 2 * api.ReadinessEvery, time.Second
	// electionLag is how much later than its leader a follower may be ready.
	electionLag = 200 * time.Millisecond
	// When a quorum is lost, one survivor can go on saying that it is ready for longer than another, for an election time-out.
	staleInElection = 2500 * time.Millisecond
	// rejoinWait is how long a frozen member has to follow another into the new generation, and answer the calls that it holds.
	rejoinWait = 2 * time.Second
	// Members that wake together may be of a generation that has been replaced. They say that they are
	// ready until a write stalls, or an operator reaches them, which takes less than doubtFor.
	doubtFor = 5 * time.Second
	// In a cluster that is overloaded, each member is ready now and then. One is better only steadyAfter it was last slow.
	steadyAfter = 5 * time.Second
)

// word is the last that a member said. Its times are the gateway's own, counted in ticks.
type word struct {
	readiness api.Readiness
	// heard is when it said that, and since is when it began to, with no silence between.
	heard, since time.Duration
	// wasReady is when it last said that it was ready.
	wasReady time.Duration
	// served is when it last said that, or that it was slow.
	served time.Duration
	// doubted is when doubtFor has passed since its last silence.
	doubted time.Duration
	// caughtUp is when one that was ready before that silence no longer goes by the heartbeats that it slept through.
	caughtUp time.Duration
	// steady is when steadyAfter has passed.
	steady time.Duration
	// answered is when it last sent a client anything.
	answered time.Duration
}

func (w word) then(readiness api.Readiness, now time.Duration) word {
	// One that has been silent since before it was followed may have slept too, unless it is only starting.
	if (w.readiness != 0 || readiness == api.IsReady) && now-w.heard >= silentAfter {
		w.doubted = now + doubtFor
		if w.readiness == api.IsReady {
			w.caughtUp = now + staleInElection
		}
	}
	if readiness == api.IsSlow || w.busy(now) {
		w.steady = now + steadyAfter
	}
	if w.readiness != readiness || !w.alive(now) {
		w.since = now
	}
	w.readiness, w.heard = readiness, now
	if readiness == api.IsReady {
		w.wasReady = now
	}
	if readiness == api.IsReady || readiness == api.IsSlow {
		w.served = now
	}
	return w
}

func (w word) alive(now time.Duration) bool { return w.readiness != 0 && now-w.heard <= lateAfter }
func (w word) ready(now time.Duration) bool { return w.readiness == api.IsReady && w.alive(now) }
func (w word) slow(now time.Duration) bool  { return w.readiness == api.IsSlow && w.alive(now) }

func (w word) trusted(now time.Duration) bool { return w.ready(now) && now >= w.doubted }

// busy is true of a member that is too late with its word, and yet has answered clients since that was due.
func (w word) busy(now time.Duration) bool {
	return now-w.heard >= silentAfter && w.answered-w.heard > lateAfter && now-w.answered < silentAfter
}

// strained is true of a member that answers late, by its own word or for want of one.
func (w word) strained(now time.Duration) bool {
	return w.busy(now) || w.readiness == api.IsSlow && now-w.heard < silentAfter
}

// yields reports whether a member's clients would be better off with another member. Where they would
// not, they keep their connections: a survivor's watches then outlive a recovery.
func (w word) yields(to word, now time.Duration) bool {
	if w.strained(now) {
		return to.trusted(now) && now >= to.steady
	}
	if now-w.heard >= silentAfter {
		return to.alive(now)
	}
	if w.readiness == api.IsReady || !to.ready(now) {
		return false
	}
	// One that became ready later has a quorum that this one is not part of.
	overtaken := to.since > w.since
	switch w.readiness {
	case api.IsSick:
		return true
	case api.IsFrozen:
		return to.heard-max(to.since, w.since) >= rejoinWait
	}
	return now >= max(to.steady, to.caughtUp) && now-to.since >= electionLag && (overtaken || to.heard-w.since >= staleInElection)
}
