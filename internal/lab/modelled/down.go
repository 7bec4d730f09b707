package modelled

import (
	"context"
	"math/rand/v2"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/rpc"
)

// A machine's members act on word of what is down within heedTime, each at its own moment. Those that have lost only
// their leader then elect another in succession.
const heedTime, succession = 10 * time.Millisecond, 20 * time.Millisecond

func (m *machine) tellDown(_ context.Context, words map[fleet.VolumeID]message.Down) (rpc.None, error) {
	for id, down := range words {
		if !down.Early {
			time.AfterFunc(rand.N(heedTime), func() { m.heed(id, down) })
		}
	}
	return rpc.None{}, nil
}

// heed hastens a member's alarm or its election. Its agent hears of each change, as a real one does.
func (m *machine) heed(id fleet.VolumeID, down message.Down) {
	var alarm, elects bool
	_ = m.on(id, func(v *volume) error { // it may have moved
		if v.told || len(down.Members) == 0 {
			return nil
		}
		v.told = true
		g := v.cluster.groups[v.identity.Generation()]
		alarm, elects = v.state().Alarm, g != nil && !g.elected.IsZero()
		if soon := time.Now().Add(succession); elects && soon.Before(g.elected) {
			g.elected = soon
		}
		return nil
	})
	if alarm || elects {
		m.announce()
	}
	if elects {
		time.AfterFunc(succession+commitTime, m.announce)
	}
}
