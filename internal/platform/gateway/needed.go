package gateway

import (
	"time"

	"requorum/internal/wire/api"
)

// stallWait is as long as the operators wait for one silent machine, before they recover a cluster that needs it.
const stallWait = 2 * time.Second

// cannotDoWithout reports whether a member that is late is one of only two that served, and the other has had to wait for it.
// No other member could then answer its clients, and to cut them off would only fail the calls that it answers when it wakes.
// A recovery ends that wait, since it freezes the other. It needs mu.
func (p *pool) cannotDoWithout(b *backend) bool {
	if b.alive(p.now) || b.served == 0 || p.now-b.served >= stallWait {
		return false
	}
	var partner *backend
	for _, other := range p.backends {
		if other == b || other.served == 0 || b.served-other.served >= stallWait {
			continue
		} else if partner != nil {
			return false
		}
		partner = other
	}
	// The other may be the first to say that the wait is over.
	return partner != nil && (partner.readiness == api.IsWaiting || partner.readiness == api.IsReady && partner.since >= b.served)
}
