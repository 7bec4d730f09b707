package control_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/traffic"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// exposed is a fleet whose clusters each have a majority in z0, and so one mirror. No volume leaves its zone.
func exposed(clusters, groups string) string {
	return fmt.Sprintf(`
fleet: {rebalance: false, world: {volumes: zonal}, topology: {machinesPerRack: 3}, clusters: [%s]}
groups: [%s]`, strings.NewReplacer("THREE", "layout: [z0, z0, z1]", "FIVE", "members: 5, layout: [z0, z0, z0, z1, z2]").Replace(clusters), groups)
}

// byOperators makes no will, so that an operator takes each step of a recovery, and a trap can be set on it.
const byOperators = "\noperatorFlags: [--wills=false]"

// mirrored waits until a cluster is whole, and has the mirrors that it should have and no others. Its result leaves out
// an old copy's tail that the evidence of a cold recovery does not rule out, which is kept for good.
func (s *stage) mirrored(name fleet.ClusterName) (r fleet.Cluster) {
	s.Helper()
	s.eventually(func() error {
		status, err := s.Admin.Status(s.ctx, api.StatusRequest{Detail: true})
		if err != nil {
			return err
		}
		r = s.record(name)
		row := status.Clusters[slices.IndexFunc(status.Clusters, func(row message.Summary) bool { return row.Name == name })]
		history, err := access.Read(s.ctx, s.Admin, api.GetHistory, name)
		if err != nil {
			return err
		}
		r.Mirrors = slices.DeleteFunc(r.Mirrors, func(m fleet.Mirror) bool {
			return m.Keep && m.WasNeeded() && !m.Unsalvaged() && !plan.RulesOutTails(r.UID, m.Of.Generation(), history.Certificates)
		})
		if inForce := len(r.InForce(r.Generation)); inForce == 0 || inForce != len(r.Mirrors) || row.MirrorsDue || len(row.Exposed) > 0 {
			return fmt.Errorf("%s has the mirrors %+v, and is exposed to %v", name, r.Mirrors, row.Exposed)
		}
		return s.isWhole(name)
	})
	return r
}

// certificate returns that of the generation that last opened.
func (s *stage) certificate(name fleet.ClusterName) fleet.Certificate {
	s.Helper()
	var h api.History
	s.eventually(func() (err error) {
		h, err = access.Read(s.ctx, s.Admin, api.GetHistory, name)
		return err
	})
	return h.Certificates[slices.IndexFunc(h.Certificates, func(c fleet.Certificate) bool { return c.Generation == h.Record.Opened })]
}

// membersIn returns the processes of a cluster's members in any of the places.
func (s *stage) membersIn(name fleet.ClusterName, places ...string) []sim.Process {
	return slices.DeleteFunc(s.processes(drill.MemberProcess, places...), func(p sim.Process) bool { return p.Cluster != string(name) })
}

// asOperator returns a client for members, with an operator's certificate.
func (s *stage) asOperator() *http.Client {
	dir := pki.Dir(s.TempDir())
	require.NoError(s, must(s.Fleet.Authority())(s).Issue(dir, pki.Identity{Role: pki.Operator, Name: "test"}))
	client := rpc.NewClient(must(pki.Load(dir))(s), pki.Member)
	s.Cleanup(client.CloseIdleConnections)
	return client
}

// crown makes a member the leader, as an operator would.
func (s *stage) crown(name fleet.ClusterName, p sim.Process) {
	s.Helper()
	client, r, heir := s.asOperator(), s.record(name), fleet.VolumeID(p.Name)
	s.eventually(func() error {
		found, err := s.Members(s.ctx, name, drill.Leader)
		if err != nil || found[0].Volume == heir {
			return err
		}
		leader := *r.Member(found[0].Volume)
		_, err = api.HandOver.Call(s.ctx, client, leader.Address.Control, message.HandOverRequest{Identity: r.Identity(leader), To: r.Member(heir).ID})
		return fmt.Errorf("%s still leads: %w", leader.Volume, err)
	})
}

// disturb is a fault by hand, of which the drill is told.
func (s *stage) disturb(members []sim.Process, fault func()) {
	var victims []drill.Member
	for _, p := range members {
		victims = append(victims, drill.Member{Volume: fleet.VolumeID(p.Name)})
	}
	require.NoError(s, s.Harm(s.ctx, victims, func() error { fault(); return nil }))
}

// The zone burns, so only the mirrors can make a majority.
func TestASurvivorThatLagsLeadsOrWakesLate(t *testing.T) {
	play(t, exposed(`{name: lags, THREE}, {name: leads, THREE}, {name: late, THREE}, {name: five, FIVE}`,
		`{name: lags, data: 1MB, generation: new}, {name: leads, generation: new}, {name: late, generation: new}, {name: five, generation: new}`), func(s *stage) {
		was, survivors := map[fleet.ClusterName]fleet.Cluster{}, map[fleet.ClusterName][]sim.Process{}
		for _, name := range s.Clusters("") {
			was[name], survivors[name] = s.mirrored(name), s.membersIn(name, "z1", "z2")
		}
		s.crown("leads", survivors["leads"][0])
		s.crown("lags", s.membersIn("lags", "z0")[0])
		asleep := slices.Concat(survivors["lags"], survivors["late"])
		s.disturb(asleep, func() { send(syscall.SIGSTOP, asleep) })
		// More than the sockets hold, so that the survivor can't find it there when it wakes.
		const backlog = 40
		leader := s.dial("lags", s.membersIn("lags", "z0")[0])
		for i := range backlog {
			must(leader.Put(s.ctx, fmt.Sprint("backlog/", i), strings.Repeat("x", 1<<20)))(s)
		}
		s.kill(sim.Lose, "z0")
		send(syscall.SIGCONT, survivors["lags"])
		time.AfterFunc(2500*time.Millisecond, func() { send(syscall.SIGCONT, survivors["late"]) })

		for name, r := range was {
			s.recovered(r)
			c := s.certificate(name)
			s.Logf("%s: %s, with the tail %+v", name, c.Path(), c.Origin.Tail)
			if name == "late" { // it may be taken for hung, and restarted
				continue
			}
			require.Equal(s, fleet.HotOnMirrors, c.Path(), name)
			source := survivors[name][slices.IndexFunc(survivors[name], func(p sim.Process) bool { return p.Name == string(c.Origin.Source) })]
			require.True(s, slices.ContainsFunc(s.membersIn(name, "all"), func(p sim.Process) bool { return p.PID == source.PID }), "%s was restarted", source.Name)
		}
		require.NotEmpty(s, s.certificate("lags").Origin.Tail)
		s.expectKeys("lags", "backlog/", backlog)
		s.eventually(func() error {
			v, err := s.Admin.Verify(s.ctx, "leads")
			if err == nil && !v.OK {
				return errors.New(v.Problem)
			}
			return err
		})
	})
}

// dial returns a client of one member's own address.
func (s *stage) dial(name fleet.ClusterName, p sim.Process) *clientv3.Client {
	client := must(traffic.Dial([]string{p.ClientURL}, must(must(s.Admin.Tenant(s.ctx, name))(s).TLS())(s)))(s)
	s.Cleanup(func() { _ = client.Close() })
	return client
}

func (s *stage) expectKeys(name fleet.ClusterName, prefix string, want int) {
	s.Helper()
	var got int64
	s.eventually(func() error {
		ctx, cancel := context.WithTimeout(s.ctx, traffic.Timeout)
		defer cancel()
		reply, err := s.Client(name).Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		if err == nil {
			got = reply.Count
		}
		return err
	})
	require.EqualValues(s, want, got, "keys of %s under %s", name, prefix)
}

// loyalClients write only at the members that they began with. Their result stops them, and checks that
// the cluster has every write that they were told of.
func (s *stage) loyalClients(name fleet.ClusterName, members []sim.Process) (check func()) {
	ctx, stop := context.WithCancel(s.ctx)
	var acknowledged sync.Map
	var all sync.WaitGroup
	for _, p := range members {
		client := s.dial(name, p)
		all.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				ctx, cancel := context.WithTimeout(ctx, traffic.Timeout)
				key := fmt.Sprint("loyal/", p.Name, "/", i)
				if _, err := client.Put(ctx, key, ""); err == nil {
					acknowledged.Store(key, true)
				}
				cancel()
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	return func() {
		stop()
		all.Wait()
		for _, kv := range must(s.Client(name).Get(s.ctx, "loyal/", clientv3.WithPrefix(), clientv3.WithKeysOnly()))(s).Kvs {
			acknowledged.Delete(string(kv.Key))
		}
		for key := range acknowledged.Range {
			s.Errorf("%s acknowledged %s, and lost it", name, key)
		}
	}
}

// The majority's members wake at one step of their cluster's recovery, and go on with their clients.
// Their agents stay paused, so nobody can tell them anything.
func TestAMajorityThatWasOnlyPausedGoesOnWithItsClients(t *testing.T) {
	steps := around([]moment{before, after}, "seal", "seal-mirror", "carry")
	play(t, exposed(fmt.Sprintf(`{name: a, count: %d, THREE}`, len(steps)), `{name: a, generation: any}`)+byOperators, func(s *stage) {
		was, majority := map[fleet.ClusterName]fleet.Cluster{}, map[fleet.ClusterName][]sim.Process{}
		wakeAt, owner := map[fleet.ClusterName]*traps{}, map[fleet.MirrorID]fleet.ClusterName{}
		var checks []func()
		for i, name := range s.Clusters("") {
			was[name], majority[name], wakeAt[name] = s.mirrored(name), s.membersIn(name, "z0"), arm(steps[i])
			owner[was[name].Mirrors[0].ID] = name
			checks = append(checks, s.loyalClients(name, majority[name]))
		}
		s.lose(func(c call) bool {
			e := c.effect()
			name := e.volume.Cluster()
			if e.mirror != "" {
				name = owner[e.mirror]
			}
			if wakeAt[name] != nil && wakeAt[name].spring(fmt.Sprint(c.Moment, " ", e.kind)) {
				send(syscall.SIGCONT, majority[name])
				time.Sleep(300 * time.Millisecond) // for them to commit what they still can
			}
			return false
		})
		asleep := s.processes(drill.MemberProcess, "z0")
		agents := s.processes(drill.AgentProcess, "z0")
		s.disturb(asleep, func() { send(syscall.SIGSTOP, slices.Concat(agents, asleep)) })
		for name, r := range was {
			s.recovered(r)
			require.Empty(s, wakeAt[name].left(), name)
		}
		time.Sleep(3 * time.Second)
		send(syscall.SIGCONT, agents)
		s.whole("")
		for _, check := range checks {
			check()
		}
	})
}

// The old volumes are then the only bases, and the lone voter's mirror the only evidence.
func TestALoneVoterIsLostAfterItsFirstWrites(t *testing.T) {
	play(t, exposed(`{name: a, THREE}`, `{name: a, data: 200KB, generation: new}`)+unarchived, func(s *stage) {
		was := s.aloneIn("z1", sim.Keep)
		s.kill(sim.Lose, string(was.Member(was.Origin.Source).Machine))
		s.heal()
		s.revive("z0")
		s.recovered(was)
		require.Nil(s, s.certificate("a").Override)
		s.expectKeys("a", "alone/", aloneWrites)
	})
}

func TestWithNoBaseLeftAMirrorIsSalvaged(t *testing.T) {
	play(t, exposed(`{name: a, THREE}`, `{name: a, generation: new}`)+unarchived, func(s *stage) {
		was := s.aloneIn("z1", sim.Keep)
		s.kill(sim.Lose, string(was.Member(was.Origin.Source).Machine))
		s.heal()
		require.Empty(s, s.blocked("a").Source)
		var lines string
		s.eventually(func() (err error) {
			if lines, err = s.try("salvage", "a"); err != nil && strings.Contains(err.Error(), "are in no backup or mirror") {
				return nil // the store has nothing from before the mirror
			}
			return fmt.Errorf("it names no gap: %w", err)
		})
		require.Equal(s, aloneWrites, strings.Count(lines, `"key":"alone/`), lines)
		s.revive("z0")
		s.recovered(was)
	})
}

const aloneWrites = 20

// aloneIn kills z0, lets no learner join the survivor, and writes to it. It returns the record then.
func (s *stage) aloneIn(zone string, volumes sim.Volumes) fleet.Cluster {
	first := s.mirrored("a")
	s.lose(func(c call) bool { return c.effect().kind == string(fleet.AddLearner) })
	s.kill(volumes, "z0")
	s.recovered(first)
	for i := range aloneWrites {
		must(s.Client("a").Put(s.ctx, fmt.Sprint("alone/", i), ""))(s)
	}
	r := s.record("a")
	require.Contains(s, r.Member(r.Origin.Source).Machine, zone)
	return r
}

// try runs a command, and returns what it printed.
func (s *stage) try(args ...string) (string, error) {
	var complaint strings.Builder
	cmd := exec.CommandContext(s.ctx, must(os.Executable())(s), append(args, "--dir", s.Fleet.Dir)...)
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, &complaint)
	}
	return string(out), err
}
