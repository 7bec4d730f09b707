package agent

import (
	"context"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// tellDown passes an operator's word on to the members. Each operator says the same, and a member hears it once.
func (a *agent) tellDown(_ context.Context, words map[fleet.VolumeID]message.Down) (rpc.None, error) {
	hurry()
	a.mu.Lock()
	defer a.mu.Unlock()
	for id, down := range words {
		s := a.slots[id]
		if s == nil || s.proc == nil || s.proc.down.Equal(down) && time.Since(s.proc.toldDown) < detect.Beat/2 {
			continue
		}
		p := s.proc
		p.down, p.toldDown = down, time.Now()
		go func() {
			ctx, cancel := context.WithTimeout(a.life, pushTimeout)
			defer cancel()
			_, _ = api.NoteDown.Call(ctx, a.members, p.Address.Control, down) // or else it waits for its own time-outs
		}()
	}
	return rpc.None{}, nil
}
