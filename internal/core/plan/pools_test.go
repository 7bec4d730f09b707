package plan

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// pooled has a machine for each letter, which is its zone. Those in capitals are in the pool gold. Each has a rack of its own.
func pooled(zones string) (all []scheduling.Machine) {
	for i, letter := range strings.Split(zones, "") {
		m := scheduling.Machine{ID: fleet.MachineID(fmt.Sprint(letter, i)), Zone: fleet.Zone(strings.ToLower(letter)), Rack: fleet.Rack(fmt.Sprint("r", i)), Capacity: 10}
		if letter != string(m.Zone) {
			m.Pool = "gold"
		}
		all = append(all, m)
	}
	return all
}

func TestAPoolMustProtectAsMuchAsTheFleet(t *testing.T) {
	for _, each := range []struct {
		zones   string
		members int
		refusal string
	}{
		{"abcABC", 3, ""},
		{"abcAB", 3, "has 2"},
		{"abcAAB", 3, "outside zone a"},
		{"aabbccAABBC", 5, ""},
		{"aabbccAAABC", 5, "outside zone a"},
		{"aaabbbAAB", 3, "if zone a died"},
		{"aaabbbAAABBB", 3, ""},
		{"aaaAAA", 3, ""},
	} {
		refusal := Weakens(fleet.Spec{Name: "shop", Members: each.members, Pool: "gold"}, pooled(each.zones))
		if each.refusal == "" {
			require.Nil(t, refusal, each.zones)
		} else {
			require.ErrorContains(t, refusal, each.refusal, each.zones)
		}
	}
	oneRack := pooled("aaaAAA")
	oneRack[4].Rack = oneRack[3].Rack
	require.ErrorContains(t, Weakens(fleet.Spec{Members: 3, Pool: "gold"}, oneRack), "outside rack r3")
}

func TestMembersAndMirrorsKeepToTheirPool(t *testing.T) {
	machines := map[fleet.MachineID]Machine{}
	for _, m := range pooled("aabbccAABBCC") {
		machines[m.ID] = Machine{Machine: m}
	}
	for pool, homes := range map[fleet.Pool][]fleet.MachineID{"": {"a0", "a1", "b2"}, "gold": {"A6", "A7", "B8"}} {
		c := fleet.Cluster{Spec: fleet.Spec{Name: "shop", Members: 3, Pool: pool, Mirror: fleet.MirrorAll}}
		c.Phase = fleet.Open
		for i, home := range homes {
			c.Members = append(c.Members, fleet.Member{Volume: fleet.VolumeID(fmt.Sprint("shop.", i)), ID: fleet.MemberID(i + 1), Role: fleet.Voter, Machine: home})
		}
		grounds := GroundsOf(pool, machines)
		for nonce := range 20 {
			p := &planner{Observation: Observation{Cluster: c, Machines: grounds.Machines, Zones: grounds.Zones, Nonce: fmt.Sprint(nonce)}, next: c, bound: map[fleet.VolumeID]fleet.MachineID{}}
			standby, _ := p.pickStandby(fleet.Zone("a").Place(), nil)
			chosen := []fleet.MachineID{standby.Machine, p.choose(fleet.Member{Volume: fleet.VolumeID(fmt.Sprint("shop.1", nonce)), Fresh: true})}
			for _, offer := range p.wantedMirrors() {
				chosen = append(chosen, offer.Keeper.Machine)
			}
			require.Len(t, chosen, 5)
			for _, id := range chosen {
				require.Contains(t, machines, id)
				require.Equal(t, pool, machines[id].Pool)
			}
		}
		require.Nil(t, NewTopology(grounds.Machines).Relocation(c, false, time.Time{}))
		other := map[fleet.Pool]fleet.Pool{"": "gold"}[pool]
		require.NotNil(t, NewTopology(GroundsOf(other, machines).Machines).Relocation(c, false, time.Time{}), "its spec has changed")
	}
}
