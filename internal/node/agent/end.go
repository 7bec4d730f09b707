package agent

import (
	"requorum/internal/core/message"
)

// endMember ends a volume's member, if it is the one that is meant, and returns when it is dead. It seals
// nothing, and the next start needs a permit.
func (a *agent) endMember(s *slot, meant func(message.Permit) bool, end func(*process)) error {
	var p *process
	a.locked(func() {
		if s.watch != nil && meant(*s.watch) {
			s.watch = nil
		}
		p = s.proc
	})
	if p == nil || !meant(message.Permit{Identity: p.Identity(), Starts: p.Starts}) {
		return nil
	}
	end(p)
	select {
	case <-p.ended:
		return nil
	case <-a.life.Done():
		return a.life.Err()
	}
}
