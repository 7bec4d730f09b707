package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/lab/bubble"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/api"
)

// anchors waits until the store's own note gives it a duty, and has no change of the places under way.
func (s *site) anchors(replica int, duty place.Duty) {
	s.t.Helper()
	store := s.stores[replica]
	require.Eventually(s.t, func() bool {
		stored, _ := store.chains.claim(s.t.Context(), api.ClaimRequest{}, false)
		n, _ := store.packer.readNote(stored.Note)
		return n.Anchor == place.Anchor{Now: duty, Was: duty} && n.Places.Was == nil
	}, patience, 10*time.Millisecond)
}

// powerOff stops a zone's operator and its machine.
func (s *site) powerOff(zone int) {
	s.stop(zone)
	s.away[zone].Store(true)
}

func (s *site) powerOn(zones ...int) {
	for _, zone := range zones {
		s.restartHolder(zone)
		s.away[zone].Store(false)
	}
	s.start(zones...)
}

func TestASmallSiteGoesOnAfterItsZonesLosePowerInTurn(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, back := range map[string][]int{"the last returns": {0}, "the last and the first return": {0, 2}, "the last stays off": {1, 2}} {
		t.Run(name, bubble.Subtest(func(t *testing.T) {
			s := newSite(t, 3, 3)
			s.powerOff(2)
			s.anchors(0, place.InTakeovers)
			s.powerOff(1)
			s.anchors(0, place.InWrites)
			s.has(0)
			a := s.put(0, "a")
			s.powerOff(0)
			s.powerOn(back...)
			s.has(back[0], a)
			s.has(back[len(back)-1], s.put(back[0], "b"))
		}))
	}
}

func TestTheLastZonesOnlyMachineRestarts(t *testing.T) {
	slow.Test(t)
	bubble.Parallel(t, testTheLastZonesOnlyMachineRestarts)
}

func testTheLastZonesOnlyMachineRestarts(t *testing.T) {
	s := newSite(t, 3, 2)
	s.powerOff(1)
	s.anchors(0, place.InWrites)
	s.restartHolder(0)
	s.has(0)
	s.powerOn(1)
	s.anchors(0, place.NoDuty)
}

func TestAZoneWhoseOperatorOutlivesItsMachinesBlocksNoTakeover(t *testing.T) {
	bubble.Parallel(t, testAZoneWhoseOperatorOutlivesItsMachinesBlocksNoTakeover)
}

func testAZoneWhoseOperatorOutlivesItsMachinesBlocksNoTakeover(t *testing.T) {
	s := newSite(t, 3, 3)
	s.stop(0, 1, 2)
	for i := range s.configs {
		s.configs[i].Zones = fleet.OperatorZones{"op0": "m0", "op1": "m1", "op2": "m2"}
	}
	s.start(0, 1, 2)
	s.away[2].Store(true)
	s.settles(3)
	a := s.put(0, "a")
	s.away[1].Store(true)
	s.stop(1, 2)
	s.has(0, a)
}
