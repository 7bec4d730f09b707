package control_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim"
)

// z2 has two machines, so the one that kept the first generation's mirror keeps one of the lone voter's too.
func TestALoneVoterBurnsAndThenItsKeeper(t *testing.T) {
	play(t, `
fleet: {rebalance: false, world: {volumes: local}, topology: {racksPerZone: 2, machinesPerRack: 1}, clusters: [{name: a, layout: [z0, z0, z1]}]}
groups: [{name: a, generation: new}]`, func(s *stage) {
		keeper := string(s.mirrored("a").Mirrors[0].Keeper)
		s.eventually(s.archived)
		for i := range aloneWrites {
			must(s.Client("a").Put(s.ctx, fmt.Sprint("unarchived/", i), ""))(s)
		}
		was := s.aloneIn("z1", sim.Lose)
		s.eventually(func() error {
			if mirrors := s.record("a").InForce(was.Generation); len(mirrors) != 2 {
				return fmt.Errorf("the lone voter has the mirrors %+v", mirrors)
			}
			return nil
		})
		s.kill(sim.Lose, string(was.Member(was.Origin.Source).Machine), keeper)
		s.heal()
		s.recovered(was)
		require.Equal(s, fleet.FromArchive, s.certificate("a").Path())
		s.expectKeys("a", "unarchived/", aloneWrites)
		s.expectKeys("a", "alone/", aloneWrites)
		s.revive("all")
	})
}

// It opens on one voter, and the store has no snapshot of that generation yet.
func TestAClusterThatWasRebuiltFromTheArchiveBurnsAgainAtOnce(t *testing.T) {
	play(t, exposed(`{name: a, layout: [z0, z0, z0]}`, `{name: a, data: 200KB, generation: new}`), func(s *stage) {
		s.eventually(s.archived)
		was := s.aloneIn("z", sim.Lose)
		s.kill(sim.Lose, string(was.Member(was.Origin.Source).Machine))
		s.heal()
		s.recovered(was)
		require.Equal(s, fleet.FromArchive, s.certificate("a").Path())
		s.expectKeys("a", "alone/", aloneWrites)
	})
}

// The store gets none of the backlog, and the old mirror burns with the voter. So only the successor of a mirror that it opened on has it all.
func TestALoneVoterOpensWithoutItsArchivesBacklogAndThenMirrorsIt(t *testing.T) {
	play(t, `
fleet: {rebalance: false, world: {volumes: local}, topology: {racksPerZone: 2, machinesPerRack: 1}, clusters: [{name: a, layout: [z0, z0, z1]}]}
groups: [{name: a, generation: new}]`, func(s *stage) {
		const backlog = 12
		keeper := string(s.mirrored("a").Mirrors[0].Keeper)
		s.eventually(s.archived)
		s.eventually(s.archived) // by now the operators know of the archive too
		store := filepath.Join(s.Fleet.Dir, "backups")
		require.NoError(s, os.Rename(store, store+".away"))
		before := fleet.Index(must(s.Client("a").Status(s.ctx, s.Client("a").Endpoints()[0]))(s).RaftIndex)
		for i := range backlog {
			must(s.Client("a").Put(s.ctx, fmt.Sprint("unarchived/", i), strings.Repeat("x", 1<<20)))(s)
		}
		was := s.aloneIn("z1", sim.Lose)
		s.eventually(func() error {
			mirrors := s.record("a").InForce(was.Generation)
			if len(mirrors) != 2 || slices.ContainsFunc(mirrors, func(m fleet.Mirror) bool {
				return string(m.Keeper) != keeper && m.From > before
			}) {
				return fmt.Errorf("the lone voter has the mirrors %+v", mirrors)
			}
			return nil
		})
		s.kill(sim.Lose, string(was.Member(was.Origin.Source).Machine), keeper)
		require.NoError(s, os.Rename(store+".away", store))
		s.heal()
		s.recovered(was)
		require.Equal(s, fleet.FromArchive, s.certificate("a").Path())
		s.expectKeys("a", "unarchived/", backlog)
		s.expectKeys("a", "alone/", aloneWrites)
		s.revive("all")
	})
}
