package agent

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
)

// leastBreak is the shortest break in service that is remembered, so that an election does not
// displace an outage that no operator has heard of yet.
const leastBreak = 3 * time.Second

// service follows when a volume's members served, across their restarts and generations.
type service struct {
	last time.Time
	// from and to are the latest break that has ended.
	from, to api.Stamp
	// refuses is set while its member answers no client, whatever its leader and its lease.
	refuses bool
	// adopted is set if its member outlived the last agent, and missed once it has been seen not to serve.
	adopted, missed bool
	// found is set if the latest break is only the time before this agent, and the member did not come back from one at its end.
	// It is also set if the member was promoted then.
	found bool
	// learns is set from when its member is seen to be a learner until it serves. The cluster had other voters
	// meanwhile, which may have left since, so that time shows no outage.
	learns bool
}

func (s *service) adopt() { s.adopted = true }

// recall takes the last agent's word, unless the member outlived that, and so may have served since.
func (s *service) recall(last time.Time) {
	if !s.adopted && s.last.IsZero() {
		s.last = last
	}
}

// see takes a member's state, and the one before it. It serves nobody while it is barred, or applies nothing of what is committed.
func (s *service) see(self fleet.MemberID, old, state message.MemberState, now time.Time) {
	if peer, listed := state.Membership.Find(self); listed && peer.Learner {
		s.learns = true
	}
	barred, waits := state.Corrupt || state.Barred, state.Applied < state.Commit && state.Applied == old.Applied
	if state.Serving(self) && !state.Alarm && !state.Frozen && !barred && !waits {
		s.served(now.Add(-state.Quiet))
	} else if s.last.IsZero() {
		s.missed = true
	}
	s.refuses = barred || waits && now.Sub(s.last) >= leastBreak
}

func (s *service) served(now time.Time) {
	switch {
	case s.learns:
		s.from, s.to, s.found, s.learns = 0, api.StampOf(now), true, false
	case now.Sub(s.last) >= leastBreak:
		s.from, s.to, s.found = api.StampOf(s.last), api.StampOf(now), s.last.IsZero() && s.adopted && !s.missed
	case s.to == 0: // its machine restarted quickly
		s.to, s.found = api.StampOf(now), true
	}
	if now.After(s.last) {
		s.last = now
	}
}

// latestBreak has no end while it lasts.
func (s *service) latestBreak(serving bool) (from, to api.Stamp) {
	if s.learns {
		return 0, 0
	} else if !serving || s.refuses {
		return api.StampOf(s.last), 0
	}
	return s.from, s.to
}
