package gateway

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
	"requorum/internal/wire/api"
)

// zoned is a pool whose members say only what a test has them say. Each one's addresses are its number.
type zoned struct {
	*pool
	members []*backend
	asked   asks
}

func newZoned(t *testing.T, own fleet.Zone, zones ...fleet.Zone) zoned {
	z := zoned{asked: make(asks, 1000)}
	z.pool = newPool(t.Context(), "shop", &http.Client{Transport: z.asked}, false)
	for i, zone := range zones {
		b := &backend{rank: rankOf(zone, own, zones), from: map[string]bool{}}
		z.members, z.backends[fleet.Address{Client: fmt.Sprint(i), Peer: fmt.Sprint(i), Control: fmt.Sprint("member:", i)}] = append(z.members, b), b
	}
	z.pass(tick)
	return z
}

// pass lets time go by in which every member is ready.
func (z zoned) pass(d time.Duration) {
	for range d / tick {
		for _, b := range z.members {
			z.hearNews(b, api.News{Readiness: api.IsReady})
		}
		z.advance()
	}
	synctest.Wait()
}

// picks returns the members that new clients are given.
func (z zoned) picks() []string {
	seen := map[string]bool{}
	for range 200 {
		if address, _, _, woken := z.pick(); woken == nil {
			seen[address] = true
		}
	}
	return slices.Sorted(maps.Keys(seen))
}

func TestClientsGoToTheirOwnZoneOrElseOutsideTheMajoritys(t *testing.T) {
	for _, c := range []struct {
		own   fleet.Zone
		zones []fleet.Zone
		want  []string
	}{
		{"b", []fleet.Zone{"a", "b", "c"}, []string{"1"}},
		{"a", []fleet.Zone{"a", "a", "b"}, []string{"0", "1"}},
		{"c", []fleet.Zone{"a", "a", "b"}, []string{"2"}},
		{"", []fleet.Zone{"a", "a", "a", "b", "c"}, []string{"3"}}, // of the survivors, the heir
		{"", []fleet.Zone{"a", "b", "c"}, []string{"0", "1", "2"}},
		{"b", []fleet.Zone{"a", "a", "a"}, []string{"0", "1", "2"}},
	} {
		synctest.Test(t, func(t *testing.T) { require.Equal(t, c.want, newZoned(t, c.own, c.zones...).picks(), "%+v", c) })
	}
}

func TestTheLeaderIsPreferredOnlyAmongTheBestPlaced(t *testing.T) {
	for own, want := range map[fleet.Zone]string{"": "1", "a": "0", "b": "1"} {
		synctest.Test(t, func(t *testing.T) {
			z := newZoned(t, own, "a", "b", "b", "c", "c")
			z.hearNews(z.members[1], api.News{Readiness: api.IsReady, Leads: true})
			require.Equal(t, []string{want}, z.picks())
		})
	}
}

func TestAFarMemberIsBetterThanASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZoned(t, "a", "a", "b", "c")
		z.hear(z.members[0], api.IsSlow)
		require.Equal(t, []string{"1", "2"}, z.picks())
	})
}

func TestClientsAreInvitedBackToTheirZoneOnceAndNeverCut(t *testing.T) {
	for was, wait := range map[api.Readiness]time.Duration{api.IsSick: returnAfter, api.IsSlow: steadyAfter + returnAfterSlow} {
		synctest.Test(t, func(t *testing.T) {
			z := newZoned(t, "a", "a", "b")
			z.hear(z.members[0], was)
			_, far, connections, _ := z.pick()
			z.note(far, "gateway:7")
			z.pass(wait - tick)
			require.Empty(t, z.asked)
			z.pass(3 * returnAfter)
			require.Len(t, z.asked, 1)
			require.Equal(t, []string{"gateway:7"}, <-z.asked)
			require.NoError(t, connections.Err())
		})
	}
}

func TestAVerdictMovesClientsWithNoTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZoned(t, "a", "a", "a", "b")
		dead, survivor := z.members[0], z.members[2]
		z.picks()
		connections := dead.connections
		z.hearNews(survivor, api.News{Readiness: api.IsWaiting, Down: []string{"0", "1"}})
		require.Error(t, connections.Err())
		z.hear(dead, api.IsReady)
		require.Empty(t, z.picks(), "one that is only cut off from its peers still says that it is ready")
		_, _, _, woken := z.pick()
		z.hearNews(survivor, api.News{Readiness: api.IsReady})
		<-woken
		require.Equal(t, []string{"2"}, z.picks(), "the dead stay so when the verdict is no longer told")
		z.pass(doubtFor + tick)
		require.Equal(t, []string{"0", "1"}, z.picks())
	})
}

func TestAGatewayThatStalledWithItsZoneKeepsItsClientsThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZoned(t, "a", "a", "a", "b")
		woken, dead, survivor := z.members[0], z.members[1], z.members[2]
		z.picks()
		kept, cut := woken.connections, dead.connections
		time.Sleep(stalledAfter)
		z.hearNews(survivor, api.News{Readiness: api.IsWaiting, Down: []string{"0", "1"}})
		for range api.ReadinessEvery/tick + 1 {
			z.advance()
			z.hear(woken, api.IsReady)
			z.hearNews(survivor, api.News{Readiness: api.IsReady, Down: []string{"1"}})
		}
		require.NoError(t, kept.Err())
		require.Error(t, cut.Err())
	})
}

func TestAMemberThatRefusesConnectionsIsPassedOver(t *testing.T) {
	b := newBed(t)
	near, far := b.member("near"), b.member("far")
	route := routeTo("shop", near, far)
	route.Zones = []fleet.Zone{"a", "b"}
	b.start(Config{Zone: "a"}, route)
	require.Eventually(t, func() bool { return reached(b.dial(route.Listen)) == "near" }, patience, glance)

	near.Client = newAddress()
	closed := routeTo("shop", near, far)
	closed.Zones = route.Zones
	b.start(Config{Zone: "a"}, closed)
	require.Equal(t, "far", reached(b.dial(closed.Listen)))
}

func TestAGatewayOutsideAZoneThatOnlyStallsKeepsItsConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZoned(t, "", "a", "b", "c")
		stalled, survivor := z.members[0], z.members[1]
		z.picks()
		connections := stalled.connections
		z.hearNews(survivor, api.News{Readiness: api.IsReady, Down: []string{"0"}})
		z.pass(2 * tick)
		known.Bug{Name: "a-stall-cuts-other-zones-connections", Symptom: context.Canceled.Error()}.Always(t, connections.Err())
	})
}

func TestACrowdIsSpreadOverTheMembersThatAreEquallyWellPlaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZoned(t, "", "a", "a", "a", "b", "c")
		z.members[3].leads = true
		z.count(crowd)
		require.Equal(t, []string{"3"}, z.picks())
		z.count(1)
		require.Equal(t, []string{"3", "4"}, z.picks())
	})
}
