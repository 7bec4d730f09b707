package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

func TestAVoterThatItsClusterCannotDoWithoutKeepsItsClientsThroughAStall(t *testing.T) {
	// hold has the second member say something for a while, and the first nothing.
	hold := func(z zoned, news api.News, d time.Duration) {
		for range d / tick {
			z.hearNews(z.members[1], news)
			z.advance()
		}
	}
	waits, ready := api.News{Readiness: api.IsWaiting, Down: []string{"0"}}, api.News{Readiness: api.IsReady}
	for name, c := range map[string]struct {
		zones []fleet.Zone
		then  func(zoned)
		kept  bool
	}{
		"it wakes": {[]fleet.Zone{"a", "b"}, func(z zoned) {
			hold(z, waits, silentAfter+4*tick)
			hold(z, ready, api.ReadinessEvery)
			z.pass(stallWait)
		}, true},
		"it never does":            {[]fleet.Zone{"a", "b"}, func(z zoned) { hold(z, waits, stallWait) }, false},
		"the cluster is recovered": {[]fleet.Zone{"a", "b"}, func(z zoned) { hold(z, waits, tick); hold(z, api.News{Readiness: api.IsFrozen}, tick) }, false},
		"the other goes on":        {[]fleet.Zone{"a", "b"}, func(z zoned) { hold(z, api.News{Readiness: api.IsReady, Down: waits.Down}, tick) }, false},
		"a third has served too":   {[]fleet.Zone{"a", "b", "c"}, func(z zoned) { hold(z, waits, tick) }, false},
		"the third died long ago": {[]fleet.Zone{"a", "b", "c"}, func(z zoned) {
			z.members = z.members[:2]
			z.pass(2 * stallWait)
			hold(z, waits, silentAfter)
		}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			z := newZoned(t, "a", c.zones...)
			z.pass(time.Second)
			_, _, connections, _ := z.pick()
			c.then(z)
			require.Equal(t, c.kept, connections.Err() == nil, name)
		})
	}
}

func TestClientsGoToTheHeirAndFollowItToAnotherSurvivor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZoned(t, "", "a", "a", "a", "b", "c")
		name := func(heir, leader int, d time.Duration) {
			for range d / tick {
				for i, b := range z.members {
					z.hearNews(b, api.News{Readiness: api.IsReady, Heir: i == heir, Leads: i == leader})
				}
				z.advance()
			}
			synctest.Wait()
		}
		name(4, 3, tick)
		require.Equal(t, []string{"4"}, z.picks(), "though the other survivor leads")
		_, first, connections, _ := z.pick()
		z.note(first, "gateway:7")
		name(4, 3, 2*returnAfter)
		require.Empty(t, z.asked)

		name(3, 0, 2*returnAfter)
		require.Equal(t, []string{"3"}, z.picks())
		require.Len(t, z.asked, 1)
		require.NoError(t, connections.Err())

		z.count(crowd + 1)
		z.note(first, "gateway:8")
		name(3, 0, 2*returnAfter)
		require.Equal(t, []string{"3", "4"}, z.picks(), "a crowd is spread")
		require.Len(t, z.asked, 1)
	})
}
