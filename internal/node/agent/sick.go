package agent

import (
	"context"
	"sync"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// sickWordLife is how long an operator's word that this machine's place is sick counts. Lines to such a place break, and are slow to open.
const sickWordLife = 3 * rpc.LineSilence

// sickness has when each operator last said that the place is sick, unless it has taken that back.
type sickness struct{ said sync.Map }

func (s *sickness) holds() bool {
	for _, at := range s.said.Range {
		if time.Since(at.(time.Time)) < sickWordLife {
			return true
		}
	}
	return false
}

// hearOfPlace takes an operator's word.
func (a *agent) hearOfPlace(operator int, sick bool) {
	if !sick {
		a.sickness.said.Delete(operator)
		return
	}
	a.sickness.said.Store(operator, time.Now())
	a.spreadSickness()
}

// spreadSickness tells the members, for a little longer than until it is next called.
func (a *agent) spreadSickness() {
	if !a.sickness.holds() {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.slots {
		if p := s.proc; p != nil {
			go func() {
				ctx, cancel := context.WithTimeout(a.life, pushTimeout)
				defer cancel()
				_, _ = api.NoteSick.Call(ctx, a.members, p.Address.Control, detect.Grace) // it is told again
			}()
		}
	}
}
