package control_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// unarchived is added to a scenario in which only a volume may be a base.
const unarchived = "\nagentFlags: [--archive-every=0]"

// No override is given, so the checker allows no lost write, no gap in a watch and no leap in revision.
func TestEveryVolumeIsLostAndNoWriteIs(t *testing.T) {
	t.Parallel()
	rebuilt := func(s *stage, was fleet.Cluster) fleet.Origin {
		s.recovered(was)
		c := s.certificate("a")
		require.Nil(s, c.Override)
		require.Equal(s, fleet.FromArchive, c.Path())
		s.whole("")
		return c.Origin
	}
	t.Run("a burnt zone and then the lone voter, before any snapshot", func(t *testing.T) {
		play(t, exposed(`{name: a, THREE}`, `{name: a, data: 200KB, generation: new}`), func(s *stage) {
			was := s.aloneIn("z1", sim.Lose)
			s.eventually(s.archived) // up to where the lone voter's mirror begins
			must(s.Client("a").Put(s.ctx, "alone/last", ""))(s)
			s.kill(sim.Lose, string(was.Member(was.Origin.Source).Machine))
			s.heal()
			require.Empty(s, rebuilt(s, was).Backup.Key)
			s.expectKeys("a", "alone/", aloneWrites+1)
		})
	})
	t.Run("all three at once, after a snapshot", func(t *testing.T) {
		play(t, exposed(`{name: a, mirror: all}`, `{name: a, data: 2MB, generation: new}`), func(s *stage) {
			was, client := s.mirrored("a"), s.Client("a")
			must(s.try("backup", "a"))(s)
			lease := must(client.Grant(s.ctx, 60))(s).ID
			first := must(client.Put(s.ctx, "lock", "first", clientv3.WithLease(lease)))(s).Header.Revision
			must(client.KeepAlive(s.ctx, lease))(s)
			s.eventually(s.archived)
			must(client.Put(s.ctx, "lock", "last", clientv3.WithLease(lease)))(s)
			var machines []string
			for _, m := range was.Members {
				machines = append(machines, string(m.Machine))
			}
			s.kill(sim.Lose, machines...)
			require.NotEmpty(s, rebuilt(s, was).Backup.Key)
			for revision, want := range map[int64]string{first: "first", 0: "last"} {
				s.eventually(func() error {
					reply, err := client.Get(s.ctx, "lock", clientv3.WithRev(revision))
					if err == nil {
						require.Len(s, reply.Kvs, 1, "a short lease outlives it")
						require.Equal(s, want, string(reply.Kvs[0].Value))
					}
					return err
				})
			}
		})
	})
}

// A cold recovery rewrites the source's log, and the archive must still go on from where it was.
func TestTheArchiveHasNoGapAfterAColdRecovery(t *testing.T) {
	play(t, `
fleet: {rebalance: false, clusters: [{name: a, mirror: none}]}
groups: [{name: a, generation: new}]`, func(s *stage) {
		s.eventually(s.archived)
		was := s.record("a")
		for i := range aloneWrites {
			must(s.Client("a").Put(s.ctx, fmt.Sprint("unarchived/", i), ""))(s)
		}
		// A joiner's log begins later, and one that came to lead first would leave the gap to a snapshot.
		s.lose(func(c call) bool { return c.effect().kind == string(fleet.AddLearner) })
		s.kill(sim.Keep, string(was.Members[0].Machine), string(was.Members[1].Machine), string(was.Members[2].Machine))
		s.recovered(was)
		require.False(s, s.certificate("a").Origin.Hot)
		s.eventually(s.archived)
		s.heal()
		s.revive("all")
	})
}

// archived makes a write, and waits until the store can restore it with no gap before.
func (s *stage) archived() error {
	reply, err := s.Client("a").Put(s.ctx, "archived", "")
	if err != nil {
		return err
	}
	s.eventually(func() error {
		stored, err := access.Await(s.ctx, s.Admin, api.ListEras, message.ClusterRef{Cluster: "a", UID: s.record("a").UID})
		if eras := stored.Eras; err == nil && (len(eras) != 1 || int64(eras[0].To.Revision) < reply.Header.Revision) {
			err = fmt.Errorf("the store has %+v, and revision %d is wanted", eras, reply.Header.Revision)
		}
		return err
	})
	return nil
}
