package ledger

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/bubble"
)

// overtaken is a scheduler that lets something else happen before its first answer.
type overtaken struct {
	noVolumes
	meanwhile func()
}

func (s overtaken) Machines(context.Context) ([]scheduling.Machine, error) {
	s.meanwhile()
	return nil, nil
}

// A replica that finds no places sets out to choose the first. The leader may choose them meanwhile, and begin to change them.
func TestAStartDoesNotWaitForAChangeOfPlacesThatAnotherReplicaBegan(t *testing.T) {
	bubble.Parallel(t, func(t *testing.T) {
		b, started := newBed(t, 1), make(chan struct{})
		b.configs[0].Scheduler = overtaken{meanwhile: sync.OnceFunc(func() {
			<-started
			var machines []scheduling.Machine
			for _, zone := range []fleet.Zone{"a", "b", "c"} {
				machines = append(machines, scheduling.Machine{ID: fleet.MachineID(zone), Zone: zone, Agent: b.host + ":1", Ready: true})
			}
			set := place.Site{Machines: machines}.Ideal(nil)
			assert.NotEmpty(t, set)
			leader := &confirmation{server: b.stores[0].replica.state.Load().server}
			written, err := leader.swap(t.Context(), placesKey, 0, places{Record: place.Record{Now: set, Was: set}})
			assert.True(t, written, err)
		})}
		began := time.Now()
		b.start(0)
		close(started)
		require.Eventually(t, func() bool { return b.stores[0].replica.open.Load() != nil }, patience, time.Millisecond)
		require.Less(t, time.Since(began), 2*holderTimeout)
	})
}
