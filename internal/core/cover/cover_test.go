package cover

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func place(name string) Place {
	return Place{fleet.Zone(name[:2]), fleet.Rack(name[2:4]), fleet.MachineID(name)} // rack names repeat across zones
}

// cluster reads a list of machines. One that begins with "-" is out of reach.
func cluster(layout string) (members []Member, voters Voters) {
	for i, name := range strings.Fields(layout) {
		name, away := strings.CutPrefix(name, "-")
		members, voters = append(members, Member{ID: fleet.MemberID(i + 1), At: place(name), InReach: !away}), append(voters, fleet.MemberID(i+1))
	}
	return members, voters
}

func offers(members []Member, zones int) (all []Offer) {
	var machines, places []Place
	for _, m := range members {
		places = append(places, m.At)
	}
	for n := range zones * 9 {
		machines = append(machines, place(fmt.Sprintf("z%dr%dm%d", n/9, n/3%3, n%3)))
	}
	for _, m := range members {
		if m.InReach {
			all = append(all, Offer{Member: m.ID, Keeper: slices.MinFunc(machines, func(a, b Place) int { return Rank(a, m.At, places) - Rank(b, m.At, places) })})
		}
	}
	return all
}

func with(members []Member, chosen []Offer) []Member {
	members = slices.Clone(members)
	for _, o := range chosen {
		members[o.Member-1].Keepers = []Place{o.Keeper}
	}
	return members
}

func TestEachPolicyTakesTheFewestMirrorsThatItPromises(t *testing.T) {
	for layout, want := range map[string][3]int{ // exposed, all, none
		"z0r0m0 z1r0m0 z2r0m0":                 {0, 3, 0},
		"z0r0m0 z0r1m0 z1r0m0":                 {1, 3, 0},
		"z0r0m0 z0r1m0 z0r2m0":                 {2, 3, 0},
		"z0r0m0 z0r0m1 z0r2m0":                 {2, 3, 0},
		"z0r0m0 z0r1m0 z0r2m0 z1r0m0 z2r0m0":   {1, 5, 0},
		"z0r0m0 z0r1m0 z0r2m0 z0r2m1 z1r0m0":   {2, 5, 0},
		"-z0r0m0 z1r0m0 z2r0m0":                {2, 2, 0},
		"-z0r0m0 -z0r1m0 z1r0m0 z1r1m0 z2r0m0": {3, 3, 0},
		"z0r0m0":                               {1, 1, 1},
	} {
		members, voters := cluster(layout)
		for i, policy := range []fleet.MirrorPolicy{fleet.MirrorExposed, fleet.MirrorAll, fleet.MirrorNone} {
			require.Len(t, Choose(policy, members, offers(members, 3), voters), want[i], "%s under %s", layout, policy)
		}
	}
}

func TestExposedCoversEveryLossInBothMembershipsOfARemoval(t *testing.T) {
	for _, size := range []int{3, 5} {
		for zones := 2; zones <= 3; zones++ {
			for n := range 6 * 6 * 6 * 6 {
				layout := "z0r0m0"
				for i := 1; i < size; i, n = i+1, n/6 {
					layout += fmt.Sprintf(" z%dr%dm%d", n%6/2%zones, n%2, i)
				}
				members, voters := cluster(layout)
				chosen := Choose(fleet.MirrorExposed, members, offers(members, zones), voters, voters[1:])
				require.Empty(t, Exposed(with(members, chosen), voters, voters[1:]), layout)
			}
		}
	}
}

func TestAMemberAndItsMirrorsCountOnce(t *testing.T) {
	members, voters := cluster("z0r0m0 z1r0m0 z1r1m0")
	members[0].Keepers = []Place{place("z2r0m0"), place("z2r1m0")}
	require.Equal(t, []Loss{{Zone, Place{Zone: "z1"}}}, Exposed(members, voters))
}

func TestAKeeperGoesWhereNoMemberIs(t *testing.T) {
	members, _ := cluster("z0r0m0 z0r1m0 z1r0m0")
	require.Equal(t, fleet.Zone("z2"), offers(members, 3)[0].Keeper.Zone)
	require.Equal(t, place("z1r1m0"), offers(members, 2)[0].Keeper)
}
