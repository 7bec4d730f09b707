package control_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill/traffic"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// try makes a call until it succeeds, each time under a limit.
func try[T any](s *stage, call func(context.Context) (T, error)) (reply T) {
	s.Helper()
	s.eventually(func() (err error) {
		ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
		defer cancel()
		reply, err = call(ctx)
		return err
	})
	return reply
}

func must[T any](v T, err error) func(*stage) T {
	return func(s *stage) T {
		s.Helper()
		require.NoError(s, err)
		return v
	}
}

// connect returns a client of a cluster that the drill may not know, as a user if one is named.
func (s *stage) connect(name fleet.ClusterName, user string) *clientv3.Client {
	tenant := try(s, func(ctx context.Context) (access.Tenant, error) { return s.Admin.Tenant(ctx, name) })
	c := try(s, func(context.Context) (*clientv3.Client, error) {
		return clientv3.New(clientv3.Config{
			Endpoints: tenant.Endpoints, TLS: must(tenant.TLS())(s), Username: user, Password: user, DialTimeout: 5 * time.Second, Logger: zap.NewNop(),
		})
	})
	s.Cleanup(func() { _ = c.Close() })
	return c
}

// create adds a cluster that has no recorded traffic.
func (s *stage) create(spec fleet.Spec) fleet.Cluster {
	try(s, func(ctx context.Context) (api.Applied, error) {
		return s.Admin.Apply(ctx, api.ApplyRequest{Specs: []fleet.Spec{spec}})
	})
	s.eventually(func() error { return s.isWhole(spec.Name) })
	return s.record(spec.Name)
}

func TestAuthLeasesAndAlarmsSurviveARecovery(t *testing.T) {
	play(t, `
fleet: {rebalance: false, topology: {machinesPerRack: 2}, clusters: [{name: a, layout: [z0, z0, z1]}]}
groups: [{name: a, generation: new}]`, func(s *stage) {
		ctx, root := s.ctx, s.Client("a")
		must(root.UserAdd(ctx, "root", "root"))(s)
		must(root.UserGrantRole(ctx, "root", "root"))(s)
		must(root.RoleAdd(ctx, "app"))(s)
		must(root.RoleGrantPermission(ctx, "app", "app/", "app0", clientv3.PermissionType(clientv3.PermReadWrite)))(s)
		must(root.UserAdd(ctx, "alice", "alice"))(s)
		must(root.UserGrantRole(ctx, "alice", "app"))(s)
		must(root.AuthEnable(ctx))(s)
		_, refused := s.connect("a", "").Put(ctx, "other", "1")
		require.ErrorIs(s, refused, rpctypes.ErrUserEmpty, "a certificate alone is no user")
		s.eventually(func() error {
			if v, err := s.Admin.Verify(ctx, "a"); !v.OK {
				return fmt.Errorf("verify with auth on: %s, %w", v.Problem, err)
			}
			return nil
		})
		alice := s.connect("a", "alice")
		held, dropped := must(alice.Grant(ctx, 3600))(s).ID, must(alice.Grant(ctx, 8))(s).ID
		must(alice.Put(ctx, "app/held", "1", clientv3.WithLease(held)))(s)
		must(alice.Put(ctx, "app/dropped", "1", clientv3.WithLease(dropped)))(s)

		s.create(fleet.Spec{Name: "full", Members: 3, Layout: []string{"z0", "z0", "z1"}, Tuning: fleet.Tuning{QuotaBytes: 1 << 20}})
		full, stored := s.connect("full", ""), int64(0)
		for ; ; stored++ {
			if _, err := full.Put(ctx, fmt.Sprint("k", stored), strings.Repeat("x", 50<<10)); err != nil {
				require.ErrorIs(s, err, rpctypes.ErrNoSpace)
				break
			}
		}
		overQuota := func(want ...fleet.ClusterName) {
			s.eventually(func() error {
				status, err := s.Admin.Status(ctx, api.StatusRequest{})
				if err == nil && !slices.Equal(status.NoSpace, want) {
					return fmt.Errorf("status shows %v over quota, not %v", status.NoSpace, want)
				}
				if n := status.Counts; err == nil && (n.Full != len(want) || n.Writable+n.Full > n.Clusters) {
					return fmt.Errorf("status counts %+v, with %v over quota", n, want)
				}
				return err
			})
		}
		overQuota("full")

		was := s.record("a")
		s.kill(sim.Keep, "z0r0")
		s.recovered(was)
		s.whole("")
		s.eventually(func() error { return s.isWhole("full") })

		get := func(c *clientv3.Client, key string) *clientv3.GetResponse {
			return try(s, func(ctx context.Context) (*clientv3.GetResponse, error) {
				return c.Get(ctx, key, clientv3.WithPrefix())
			})
		}
		require.EqualValues(s, held, get(alice, "app/held").Kvs[0].Lease)
		asked := time.Now()
		renewed := try(s, func(ctx context.Context) (*clientv3.LeaseKeepAliveResponse, error) {
			return alice.KeepAliveOnce(ctx, held)
		})
		require.LessOrEqual(s, renewed.TTL, int64(3600))
		require.InDelta(s, 3600, renewed.TTL, time.Since(asked).Round(time.Second).Seconds(), "only a delay is taken off")
		_, err := alice.Put(ctx, "other", "1")
		require.ErrorIs(s, err, rpctypes.ErrPermissionDenied)
		s.eventually(func() error {
			if get(alice, "app/dropped").Count > 0 {
				return errors.New("a lease that nobody renews has not run out")
			}
			return nil
		})

		require.Greater(s, s.record("full").Opened, fleet.Generation(1))
		require.GreaterOrEqual(s, get(full, "k").Count, stored)
		overQuota("full")
		_, err = full.Put(ctx, "more", "1")
		require.ErrorIs(s, err, rpctypes.ErrNoSpace)
		// The alarm names a member of the old generation, and the usual cure must still lift it.
		must(full.Compact(ctx, must(full.Delete(ctx, "k", clientv3.WithPrefix()))(s).Header.Revision, clientv3.WithCompactPhysical()))(s)
		for _, m := range s.record("full").Members {
			try(s, func(ctx context.Context) (*clientv3.DefragmentResponse, error) {
				return full.Defragment(ctx, m.Address.ClientURL())
			})
		}
		must(full.AlarmDisarm(ctx, &clientv3.AlarmMember{}))(s)
		try(s, func(ctx context.Context) (*clientv3.PutResponse, error) { return full.Put(ctx, "more", "1") })
		overQuota()
	})
}

// A machine with room for one volume has two addresses, so they soon pass to another tenant. The
// drill's pinned clients go on calling a's first addresses, and a's members their old peer.
func TestAnOldAddressPassesToAnotherTenant(t *testing.T) {
	play(t, `
fleet: {rebalance: false, topology: {machinesPerRack: 3, volumesPerMachine: 1}, clusters: [{name: a, layout: [z0, z0, z1]}]}
groups: [{name: a, generation: new}]`, func(s *stage) {
		old := s.record("a").Members[0]
		tenant := must(s.Admin.Tenant(s.ctx, "a"))(s)
		s.outage("a")
		for i := 0; ; i++ {
			require.Less(s, i, 3, "the address was not given out again")
			other := s.create(fleet.Spec{Name: fleet.ClusterName(fmt.Sprint("b", i)), Members: 3, Layout: []string{string(old.Machine), "z1", "z2"}})
			if other.Members[0].Address == old.Address {
				stray := must(traffic.Dial([]string{old.Address.ClientURL()}, must(tenant.TLS())(s)))(s)
				defer stray.Close()
				ctx, cancel := context.WithTimeout(s.ctx, 2*time.Second)
				defer cancel()
				_, err := stray.Put(ctx, "stray", "1")
				require.Error(s, err)
				s.outage("a")
				s.eventually(func() error { return s.isWhole(other.Spec.Name) })
				require.Equal(s, other.Generation, s.record(other.Spec.Name).Generation)
				require.Zero(s, must(s.connect(other.Spec.Name, "").Get(s.ctx, "", clientv3.WithPrefix()))(s).Count)
				return
			}
			must(access.Change(s.ctx, s.Admin, api.Delete, api.DeleteRequest{Cluster: other.Spec.Name, UID: other.UID, NoLastWrites: true}))(s)
			// Every operator must see the room again, though only one deleted the volumes.
			s.eventually(func() error {
				client, operators := s.Admin.Direct()
				for _, addr := range operators {
					view, err := api.GetOverview.Call(s.ctx, client, addr, struct{}{})
					volumes := 0
					for _, m := range view.Machines {
						volumes += m.Volumes
					}
					if err != nil || volumes != 3 {
						return errors.Join(err, fmt.Errorf("%s counts %d volumes", addr, volumes))
					}
				}
				return nil
			})
		}
	})
}
