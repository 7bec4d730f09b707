package place

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

var history = fleet.LedgerHistory{Fleet: "f", Starts: []fleet.LedgerStart{{ID: fleet.StartID{Name: "first"}, Revision: 10}, {ID: fleet.StartID{Name: "second"}, Revision: 20}}, Revision: 30}

// zonesOf has a zone for each string, and a holder for each letter. A dot is one that is silent.
func zonesOf(zones ...string) (Record, Floors) {
	replies := map[rune]fleet.LedgerFloor{
		'Y': history.Floor(), 'y': {Fleet: "f", Start: fleet.StartID{Name: "first"}, Revision: 19}, '0': {},
		'r': {Fleet: "f", Start: fleet.StartID{Name: "before a rebuild"}, Revision: 9}, 'o': {Fleet: "other", Start: fleet.StartID{Name: "first"}, Revision: 99},
		'n': {Fleet: "f", Start: fleet.StartID{Name: "first"}, Revision: 20}, 'N': {Fleet: "f", Start: fleet.StartID{Name: "second"}, Revision: 31},
	}
	set, floors := Set{}, Floors{}
	for z, zone := range zones {
		for i, said := range zone {
			name, holder := Name(rune('a'+z)), Holder{Machine: fleet.MachineID(fmt.Sprint(z, i))}
			set[name] = append(set[name], holder)
			if said != '.' {
				floors[holder] = replies[said]
			}
		}
	}
	return Record{Now: set}, floors
}

func TestWhatThePlacesSayOfALedgerThatStarts(t *testing.T) {
	for zones, want := range map[string]string{
		"yyy. yyy. ....": "confirmed", "y y .": "confirmed", "yy yy 00": "confirmed", "yyyy yyyy yyyn": "confirmed",
		"y. y. yy": "confirmed", "yy.. yy.. yyyy": "confirmed",
		"yyyy yy.. ....": "[b c]", "y y . .": "[c d]", "y. y. y.": "[a b c]", "y 0 r o": "[b c d]", "y n .": "[b c]",
		"yyyN yyyn yyyy": "old",
	} {
		r, floors := zonesOf(strings.Fields(zones)...)
		got := fmt.Sprint(r.Unread(history, floors))
		if why, _ := Refute(history, floors); why != "" {
			got = "old"
		}
		require.Equal(t, want, strings.Replace(got, "[]", "confirmed", 1), zones)
	}
}

func TestHowFarThePlacesHoldALedger(t *testing.T) {
	for zones, want := range map[string]int64{
		"YY.. YY.. Y...": 30, "YY.. YY.. ....": 0, "Y. YY ..": 30, "Y. .Y ..": 0, "YYYY Yyy. ....": 19, "YYYY Y... Y...": 0, "Y n r o 0": 0,
	} {
		r, floors := zonesOf(strings.Fields(zones)...)
		require.Equal(t, want, r.Held(history, floors), zones)
	}
}

// Each holder either has a decision, or lacks it and says so. If two places have it, no copy without it is confirmed.
func TestEveryDecisionMeetsEveryStart(t *testing.T) {
	before := history
	before.Revision = 29
	for _, sizes := range [][]int{{1, 1, 1}, {2, 3, 4}, {4, 4, 4, 1}, {1, 2, 2, 3, 1}} {
		var zones []string
		for _, n := range sizes {
			zones = append(zones, strings.Repeat(".", n))
		}
		r, _ := zonesOf(zones...)
		holders := r.Holders()
		for subset := range 1 << len(holders) {
			have, vouch := Floors{}, Floors{}
			for i, holder := range holders {
				if subset>>i&1 == 1 {
					have[holder] = history.Floor()
				} else {
					vouch[holder] = before.Floor()
				}
			}
			require.Equal(t, r.Held(history, have) == history.Revision, len(r.Unread(before, vouch)) > 0, "%v: %b", sizes, subset)
		}
	}
}

func TestTheStoreVouchesOnlyWithAllItsFloors(t *testing.T) {
	_, floors := zonesOf("YyN")
	current, earlier, lacked := floors[Holder{Machine: "0 0"}], floors[Holder{Machine: "0 1"}], floors[Holder{Machine: "0 2"}]
	require.Equal(t, current, Stored(history, []fleet.LedgerFloor{current, earlier}, true))
	require.Equal(t, lacked, Stored(history, []fleet.LedgerFloor{current, lacked}, false))
	require.Zero(t, Stored(history, []fleet.LedgerFloor{current}, false))
	require.Zero(t, Stored(history, []fleet.LedgerFloor{current, {}}, true), "one is damaged")
	require.Zero(t, Stored(history, nil, true), "it was emptied")
}

// siteOf has a machine for each word, whose letters are its zone and rack.
func siteOf(machines string, store bool, operators ...string) Site {
	s := Site{Store: store, Operators: fleet.OperatorZones{}}
	for _, id := range strings.Fields(machines) {
		s.Machines = append(s.Machines, scheduling.Machine{ID: fleet.MachineID(id), Zone: fleet.Zone(id[:1]), Rack: fleet.Rack(id[:2]), Agent: id, Ready: true})
	}
	for i, zone := range operators {
		s.Operators[fleet.OperatorID(fmt.Sprint("op", i))] = zone
	}
	return s
}

func TestThePlacesOfEachShapeOfSite(t *testing.T) {
	for _, c := range []struct {
		site Site
		want []Name
	}{
		{siteOf("a1 b1 c1", true, "a", "b", "d"), []Name{Store, "zone a", "zone b", "zone c"}},
		{siteOf("a1 b1 c1", false), []Name{"zone a", "zone b", "zone c"}},
		{siteOf("a1 b1", true, "a", "b", "c"), []Name{"operator op2", Store, "zone a", "zone b"}},
		{siteOf("a1 b1", true, "a", "b", "a"), []Name{Store, "zone a", "zone b"}},
		{siteOf("a1 a2 b1", false), []Name{"rack a1", "rack a2", "rack b1"}},
		{siteOf("a1 a1x a2", true, "a", "b", "c"), []Name{"rack a1", "rack a2", Store}},
		{siteOf("a1 a1x", true), []Name{"machine a1", "machine a1x", Store}},
		{siteOf("a1", true, "a", "b", "c"), nil},
	} {
		require.Equal(t, c.want, slices.Sorted(maps.Keys(c.site.Ideal(nil))), "%v", c.site)
	}
}

func TestAZoneKeepsItsDeadHoldersUntilOthersAreReady(t *testing.T) {
	site := siteOf("a1 a1x a1y a1z a2 a3 b1 c1", true)
	now := site.Ideal(nil)
	require.Len(t, now["zone a"], holdersPerZone)
	require.True(t, now.Has(Holder{Machine: "a2"}) && now.Has(Holder{Machine: "a3"}), "every rack has one")
	for i := range 6 {
		site.Machines[i].Ready = false
	}
	require.Equal(t, now, site.Ideal(now))
	site.Machines[0].Ready = true
	require.Equal(t, []Holder{{Machine: "a1"}}, site.Ideal(now)["zone a"])
}

func TestNoChangeBeginsThatEitherSetCannotHold(t *testing.T) {
	site := siteOf("a1 b1 c1 d1", false)
	r := Record{Now: siteOf("a1 b1 c1", false).Ideal(nil)}
	answering := Floors{{Machine: "a1"}: history.Floor(), {Machine: "b1"}: history.Floor()}
	require.Equal(t, r.Now, site.Wanted(r.Now, history, answering), "a newcomer must have a floor first")
	answering[Holder{Machine: "d1"}] = history.Floor()
	wanted := site.Wanted(r.Now, history, answering)
	next, changed := r.Changed(wanted, history, answering)
	require.True(t, changed)
	require.Equal(t, Record{Now: site.Ideal(nil), Was: r.Now}, next)
	delete(answering, Holder{Machine: "b1"})
	_, changed = r.Changed(wanted, history, answering)
	require.False(t, changed)
}
