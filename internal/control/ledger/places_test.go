package ledger

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/bubble"
)

func TestASiteThatRestartsWithOnePlaceAwayDecidesUnaided(t *testing.T) {
	bubble.Parallel(t, testASiteThatRestartsWithOnePlaceAwayDecidesUnaided)
}

func testASiteThatRestartsWithOnePlaceAwayDecidesUnaided(t *testing.T) {
	b := newHeldBed(t)
	dir := b.restartWithStore(t)
	b.stop(0, 1, 2)
	b.holders[2].away.Store(true)
	b.start(0, 1)
	b.ready(0)
	require.NoError(t, os.Rename(dir, dir+".away"))
	require.NoError(t, b.open(patience), "two zones need no store")

	b.stop(0, 1)
	b.holders[2].away.Store(false)
	b.start(0, 1, 2)
	require.NoError(t, b.open(patience), "the store is the one place that is away")
}

func TestMachinesThatHaveLostTheirFloorsVouchForNoLedger(t *testing.T) {
	bubble.Parallel(t, testMachinesThatHaveLostTheirFloorsVouchForNoLedger)
}

func testMachinesThatHaveLostTheirFloorsVouchForNoLedger(t *testing.T) {
	b := newHeldBed(t)
	b.goBack()
	for i := range 2 {
		b.holders[i].mu.Lock()
		b.holders[i].floor = fleet.LedgerFloor{}
		b.holders[i].mu.Unlock()
	}
	b.holders[2].away.Store(true)
	b.start(0, 1, 2)
	b.waitsFor(Wait{Places: []place.Name{"zone m0", "zone m1", "zone m2"}, Starting: true})
	require.Error(t, b.open(2*time.Second), "it has asked them many times by now")

	require.Equal(t, fleet.OutOfReach, fleet.ReasonOf(b.rebuild(RebuildRequest{Reason: "they are gone"})))
	require.NoError(t, b.rebuild(RebuildRequest{Reason: "they are gone", ConfirmedStopped: true}))
	b.whole()
	require.NoError(t, b.open(patience))
}

// For a while one is at the address that is listed for another, as a pod may be.
func TestAStartFindsItsHoldersAtNewAddresses(t *testing.T) {
	bubble.Parallel(t, testAStartFindsItsHoldersAtNewAddresses)
}

func testAStartFindsItsHoldersAtNewAddresses(t *testing.T) {
	b := newHeldBed(t)
	b.decide("a")
	b.stop(0, 1, 2)
	moved := [2]*machine{{floor: b.holders[0].held()}, {floor: b.holders[1].held()}}
	b.sendAway(true)
	b.start(0, 1, 2)
	b.waitsFor(Wait{Places: []place.Name{"zone m0", "zone m1", "zone m2"}, Starting: true})
	first, second := b.serve("m0", moved[0]), b.serve("m1", moved[1])
	b.scheduler.change(func(all []scheduling.Machine) []scheduling.Machine {
		all[0].Agent, all[1].Agent = first, first
		return all
	})
	b.waitsFor(Wait{Places: []place.Name{"zone m1", "zone m2"}, Starting: true})
	b.scheduler.change(func(all []scheduling.Machine) []scheduling.Machine {
		all[1].Agent = second
		return all
	})
	require.NoError(t, b.open(patience))
}

func TestAZoneThatIsRemovedIsNoLongerWaitedFor(t *testing.T) {
	bubble.Parallel(t, testAZoneThatIsRemovedIsNoLongerWaitedFor)
}

func testAZoneThatIsRemovedIsNoLongerWaitedFor(t *testing.T) {
	b := newHeldBed(t)
	dir := b.restartWithStore(t)
	b.holders[2].away.Store(true)
	b.scheduler.change(func(all []scheduling.Machine) []scheduling.Machine { return slices.Delete(all, 2, 3) })
	b.hasPlaces("zone m0", "zone m1", place.Store)
	b.stop(0, 1, 2)
	require.NoError(t, os.Rename(dir, dir+".away"))
	b.start(0, 1, 2)
	b.ready(0, 1, 2)
	require.NoError(t, b.open(patience))
}

func TestAnOperatorOutsideTwoZonesIsAPlace(t *testing.T) {
	bubble.Parallel(t, testAnOperatorOutsideTwoZonesIsAPlace)
}

func testAnOperatorOutsideTwoZonesIsAPlace(t *testing.T) {
	b := newHeldBed(t)
	b.scheduler.change(func(all []scheduling.Machine) []scheduling.Machine { return all[:2] })
	b.decide("a")
	b.stop(0, 1, 2)
	for i := range b.configs {
		b.configs[i].Zones = fleet.OperatorZones{"op0": "m0", "op1": "m1", "op2": "elsewhere"}
	}
	b.start(0, 1, 2)
	b.hasPlaces("zone m0", "zone m1", "operator op2")
	b.holds("a")
	b.stop(1)
	b.holders[1].away.Store(true)
	b.holders[2].away.Store(true)
	require.NoError(t, b.open(patience))

	// op2 may now be on an old disk, and have forgotten what it decided with op1 and the other zone.
	b.stop(0, 2)
	b.start(0, 2)
	b.waitsFor(Wait{Places: []place.Name{"operator op2", "zone m1"}, Starting: true})
	b.holders[1].away.Store(false)
	require.NoError(t, b.open(patience))
}

func TestTheLastReleasesHoldersAreThePlacesAtAnUpgrade(t *testing.T) {
	bubble.Parallel(t, testTheLastReleasesHoldersAreThePlacesAtAnUpgrade)
}

func testTheLastReleasesHoldersAreThePlacesAtAnUpgrade(t *testing.T) {
	b := newHeldBed(t)
	b.decide("a")
	machines, _ := b.scheduler.Machines(t.Context())
	b.scheduler.change(func([]scheduling.Machine) []scheduling.Machine { return nil }) // so that no places are chosen again
	listed := map[fleet.MachineID]map[string]string{}
	for _, m := range machines {
		listed[m.ID] = map[string]string{"zone": string(m.Zone), "agent": m.Agent}
	}
	value, err := encode(listed, "")
	require.NoError(t, err)
	_, _, err = b.stores[0].write(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{putOp(holdersKey, value), deleteOp(oneKey(placesKey))}})
	require.NoError(t, err)
	b.stop(0, 1, 2)
	b.holders[1].away.Store(true)
	b.holders[2].away.Store(true)
	b.start(0, 1, 2)
	b.waitsFor(Wait{Places: []place.Name{"zone m1", "zone m2"}, Starting: true})
	b.holders[1].away.Store(false)
	require.NoError(t, b.open(patience))
	b.hasPlaces("zone m0", "zone m1", "zone m2")
}

func TestADrainHandsOverTheFloor(t *testing.T) {
	bubble.Parallel(t, testADrainHandsOverTheFloor)
}

func testADrainHandsOverTheFloor(t *testing.T) {
	b := newHeldBed(t)
	b.decide("a")
	old := []fleet.MachineID{"m0", "m1", "m2"}
	needs := func() string {
		duty, err := b.stores[0].Needs(t.Context(), "m0", func(id fleet.MachineID) bool { return !slices.Contains(old, id) })
		require.NoError(t, err)
		return duty
	}
	require.NotEmpty(t, needs())
	for _, zone := range old {
		agent := b.serve("new-"+string(zone), new(machine))
		b.scheduler.change(func(all []scheduling.Machine) []scheduling.Machine {
			return append(all, scheduling.Machine{ID: "new-" + zone, Zone: fleet.Zone(zone), Agent: agent, Ready: true})
		})
	}
	require.NoError(t, b.stores[0].UpdateSettings(t.Context(), func(s *fleet.Settings) { s.Drained = old }))
	require.Eventually(t, func() bool {
		p, _, err := get[places](t.Context(), b.stores[0], placesKey)
		return err == nil && !slices.ContainsFunc(p.Holders(), func(h place.Holder) bool { return slices.Contains(old, h.Machine) })
	}, patience, 10*time.Millisecond)
	require.Empty(t, needs())
	b.sendAway(true)
	require.NoError(t, b.open(patience))
}
