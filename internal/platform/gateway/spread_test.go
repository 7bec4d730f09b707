package gateway

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// send has the first member send so many bytes on each of so many connections, between two weighings.
func (z zoned) send(connections int, bytes int64) {
	first := z.members[0]
	if first.links == nil {
		first.links = map[string]*link{}
		for i := range connections {
			first.links[fmt.Sprint("gateway:", i)] = new(link)
		}
	}
	for _, l := range first.links {
		l.sent.Add(bytes)
	}
	z.pass(weighEvery)
}

func TestAFewClientsThatAreSentMuchAreSpreadOverTheMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZoned(t, "", "a", "b", "c")
		z.pass(returnAfter)
		z.send(4, 50<<20)
		require.Len(t, z.asked, 1)
		require.Len(t, <-z.asked, 2)
		z.hearNews(z.members[0], api.News{Readiness: api.IsReady, Leads: true})
		var given []string
		for range 4 {
			address, _, _, _ := z.pick()
			given = append(given, address)
		}
		require.ElementsMatch(t, []string{"1", "2", "0", "0"}, given, "later clients go to the leader again")

		for range 10 { // as if they stayed for their watches
			z.send(4, 50<<20)
		}
		require.Len(t, z.asked, 1)
		require.Len(t, <-z.asked, 2, "no client is invited twice")
	})
}

func TestClientsStayIfTheyAreLightOrAloneOrNoMemberIsAsWellPlaced(t *testing.T) {
	for name, c := range map[string]struct {
		own         fleet.Zone
		connections int
		bytes       int64
	}{"light": {"", 30, 1 << 20}, "little in all": {"", 4, 4 << 20}, "alone": {"", 1, 1 << 30}, "in their own zone": {"a", 4, 50 << 20}} {
		synctest.Test(t, func(t *testing.T) {
			z := newZoned(t, c.own, "a", "b", "c")
			z.pass(returnAfter)
			z.send(c.connections, c.bytes)
			require.Empty(t, z.asked, name)
		})
	}
}

func TestACrowdEndsEvenlySpreadThoughTheLeaderGotItsFirstClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZoned(t, "", "a", "b", "c")
		z.hearNews(z.members[0], api.News{Readiness: api.IsReady, Leads: true})
		for i := range 600 {
			z.count(1)
			_, b, _, _ := z.pick()
			z.note(b, fmt.Sprint("gateway:", i))
		}
		require.InDelta(t, 200, len(z.members[0].from), 15)
	})
}

func TestASlowMemberKeepsACrowdForAsLongAsMovingItWouldTake(t *testing.T) {
	for clients, kept := range map[int]time.Duration{crowd: tick, 200: 2 * time.Second, 5000: crowdPatience} {
		synctest.Test(t, func(t *testing.T) {
			z := newZoned(t, "a", "a", "b")
			z.pass(steadyAfter)
			_, slow, _, _ := z.pick()
			for i := range clients {
				z.note(slow, fmt.Sprint("gateway:", i))
			}
			began := z.now
			for slow.connections != nil && z.now < time.Minute {
				z.hearNews(slow, api.News{Readiness: api.IsSlow})
				z.hearNews(z.members[1], api.News{Readiness: api.IsReady})
				z.advance()
			}
			require.InDelta(t, kept, z.now-began, float64(tick), clients)
		})
	}
}
