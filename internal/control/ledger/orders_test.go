package ledger

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/lab/slow"
)

func pauseFleet(s *fleet.Settings) (bool, error) {
	changed := s.Pause == nil
	s.Pause = &fleet.Pause{By: "ada", Until: time.Now().Add(time.Hour)}
	return changed, nil
}

func (b *heldBed) draw() fleet.Order {
	ticket, err := b.stores[0].Ticket(b.t.Context())
	require.NoError(b.t, err)
	return fleet.Order{Ticket: ticket, About: []fleet.Subject{"pause"}}
}

func TestATicketFromBeforeARebuildChangesNothing(t *testing.T) {
	bubble.Parallel(t, testATicketFromBeforeARebuildChangesNothing)
}

func testATicketFromBeforeARebuildChangesNothing(t *testing.T) {
	b := newHeldBed(t)
	b.decide("a")
	late := b.draw()
	b.stop(0, 1, 2)
	b.wipe(0, 1, 2)
	b.start(0, 1, 2)
	require.NoError(t, b.rebuild(RebuildRequest{Reason: "every disk is lost", ConfirmedStopped: true}))
	b.whole()

	_, err := b.stores[0].CarryOnSettings(t.Context(), late, pauseFleet)
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(err))
	settings, err := b.stores[0].Settings(t.Context())
	require.NoError(t, err)
	require.Nil(t, settings.Pause)
	adopt := func(o fleet.Order) error {
		_, err := b.stores[0].UpdateAdoption(t.Context(), "shop", fleet.Event{}, func(r *adoption.Record) error { r.Ordered = o.Ticket; return nil })
		return err
	}
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(adopt(late)))
	require.NoError(t, adopt(b.draw()))
	_, err = b.stores[0].CarryOnSettings(t.Context(), b.draw(), pauseFleet)
	require.NoError(t, err)
}

func TestARepeatedOrderIsNotAcknowledgedUntilTwoPlacesHoldTheFirst(t *testing.T) {
	slow.Test(t)
	bubble.Parallel(t, testARepeatedOrderIsNotAcknowledgedUntilTwoPlacesHoldTheFirst)
}

func testARepeatedOrderIsNotAcknowledgedUntilTwoPlacesHoldTheFirst(t *testing.T) {
	b := newHeldBed(t)
	dir := b.restartWithStore(t)
	b.ready(0, 1, 2)
	first, second := b.draw(), b.draw()
	// With no place, reads rest on every operator's word. That counts only some time after their restart.
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		b.sendAway(true)
		require.NoError(c, os.Rename(dir, dir+".away"))
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if _, _, err := get[places](ctx, b.stores[0], placesKey); !assert.NoError(c, err) {
			b.sendAway(false)
			require.NoError(c, os.Rename(dir+".away", dir))
			time.Sleep(time.Second)
		}
	}, patience, 10*time.Millisecond)

	for _, o := range []fleet.Order{first, second} {
		// The first try writes the pause, and a later one finds it.
		for found, began := false, time.Now(); !found; {
			require.Less(t, time.Since(began), 5*patience, "the ledger answers no read")
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := b.stores[0].CarryOnSettings(ctx, o, func(s *fleet.Settings) (bool, error) {
				found = s.Pause != nil
				return pauseFleet(s)
			})
			cancel()
			require.Error(t, err)
		}
	}
	b.sendAway(false)
	require.NoError(t, os.Rename(dir+".away", dir))
	require.Eventually(t, func() bool {
		_, err := b.stores[0].CarryOnSettings(t.Context(), second, pauseFleet)
		return err == nil
	}, patience, 10*time.Millisecond)
}
