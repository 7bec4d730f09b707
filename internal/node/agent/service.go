package agent

import (
	"time"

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
}

func (s *service) served(now time.Time) {
	if now.Sub(s.last) >= leastBreak {
		s.from, s.to = api.StampOf(s.last), api.StampOf(now)
	}
	if now.After(s.last) {
		s.last = now
	}
}

// latestBreak has no end while it lasts.
func (s *service) latestBreak(serving bool) (from, to api.Stamp) {
	if !serving {
		return api.StampOf(s.last), 0
	}
	return s.from, s.to
}
