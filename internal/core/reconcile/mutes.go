package reconcile

import "time"

// spokeLately is how long a member that answered without its agent is expected to do so again.
const spokeLately = 2 * RoutineEvery

// mutes has how each member last took a request, by address. Those that left it unanswered are
// asked in the background, so that the dead slow only one look.
type mutes map[string]speaker

type speaker struct {
	mute, asking bool
	// asked is when a request last timed out, and spoke is when one was last answered.
	asked, spoke time.Time
}

// note takes the outcome of a request. Any time-out counts, even that of a handshake which an earlier one began.
func (ms mutes) note(now time.Time, addr string, err error) {
	s := speaker{mute: timedOut(err), spoke: ms[addr].spoke}
	if s.mute {
		s.asked = now
	} else if err == nil {
		s.spoke = now
	}
	ms[addr] = s
}

// judge reports whether a member is mute and, if so, whether the caller is to ask it again. presume
// makes it so unless it spoke lately, and apart is the least time between two requests.
func (ms mutes) judge(now time.Time, addr string, presume bool, apart time.Duration) (mute, again bool) {
	s := ms[addr]
	mute = s.mute || presume && now.Sub(s.spoke) > spokeLately
	again = mute && !s.asking && now.Sub(s.asked) >= apart
	if again {
		ms[addr] = speaker{mute: true, asking: true, spoke: s.spoke}
	}
	return mute, again
}

// forget is for a member that has just been started.
func (ms mutes) forget(addr string) { ms[addr] = speaker{spoke: ms[addr].spoke} }

// borrow returns a copy that never asks again.
func (ms mutes) borrow() mutes {
	borrowed := mutes{}
	for addr, s := range ms {
		if s.mute {
			borrowed[addr] = speaker{mute: true, asking: true}
		}
	}
	return borrowed
}
