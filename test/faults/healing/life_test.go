package healing

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
)

func TestTheLifeOfACluster(t *testing.T) {
	run(t, `
fleet:
  rebalance: false
  backups: {every: 2s, keep: 3}
  clusters: [{name: quota, quota: 32MB}, {name: compacted, compaction: 1h}, {name: resized}, {name: parent}]
traffic: {writesPerSecond: 80}
groups: [{name: resized, data: 2MB}]
`,
		cases{"quota": raiseQuota, "compacted": shortenHistory, "resized": resize, "parent": importAndDelete}.step(t),
		cases{"resized": drain}.step(t))
}

// retune changes the spec, and checks that each member is restarted once and none is replaced.
func (p patient) retune(tuning fleet.Tuning) {
	before, began := p.whole(), time.Now()
	p.respecify(func(s *fleet.Spec) { s.Tuning = tuning })
	p.until("every member has been restarted", func() bool {
		r := p.record()
		return !slices.ContainsFunc(before.Members, func(m fleet.Member) bool { return r.Member(m.Volume).Starts == m.Starts })
	})
	p.measure("new tuning", began)
	after := p.whole()
	for _, m := range before.Members {
		require.Equal(p, m.Starts+1, after.Member(m.Volume).Starts)
	}
}

func raiseQuota(p patient) {
	client, n := p.d.Client(p.name), 0
	put := func() error {
		n++
		_, err := p.do(client, clientv3.OpPut(fmt.Sprint("big/", n), strings.Repeat("x", 1<<20)))
		return err
	}
	p.until("the quota is reached", func() bool { return errors.Is(put(), rpctypes.ErrNoSpace) })
	p.retune(fleet.Tuning{QuotaBytes: 8 << 30})
	p.until("the alarm is disarmed", func() bool {
		_, err := client.AlarmDisarm(p.ctx, &clientv3.AlarmMember{})
		return err == nil
	})
	for range 10 {
		p.until("it takes more", func() bool { return put() == nil })
	}
}

func shortenHistory(p patient) {
	read := func() error {
		_, err := p.do(p.d.Client(p.name), clientv3.OpGet("any", clientv3.WithRev(1)))
		return err
	}
	p.until("the first revision can be read", func() bool { return read() == nil })
	p.retune(fleet.Tuning{Compaction: 2 * time.Second})
	p.until("it is compacted", func() bool { return errors.Is(read(), rpctypes.ErrCompacted) })
	p.retune(fleet.Tuning{}) // so that the drill can read its log back
}

func resize(p patient) {
	for _, size := range []int{5, 3} {
		began := time.Now()
		p.respecify(func(s *fleet.Spec) { s.Members = size })
		p.until("it has its size", func() bool { return p.record().Settled() })
		p.measure(fmt.Sprint("resized to ", size), began)
		p.whole()
		require.Len(p, p.members(drill.All), size)
	}
}

func drain(p patient) {
	machine, began := p.leader().Machine, time.Now()
	order(p, api.Drain, api.DrainRequest{Machines: []fleet.MachineID{machine}})
	p.until("the machine is empty", func() bool {
		volumes, err := filepath.Glob(filepath.Join(p.d.Fleet.MachineDir(machine).Volumes(), "*"))
		return err == nil && len(volumes) == 0
	})
	p.measure("machine drained", began)
}

// importAndDelete seeds a cluster from another's backup, deletes it, and creates its namesake.
func importAndDelete(p patient) {
	const imported = "imported"
	uid, snapshot, store := p.record().UID, filepath.Join(p.TempDir(), "db"), p.store()
	p.until("a backup is fetched", func() bool {
		found := p.backups(uid)
		return len(found) > 0 && store.Fetch(p.ctx, found[0], snapshot) == nil
	})
	p.name = "child"
	seed, err := store.Put(p.ctx, backup.Cluster{Name: p.name, UID: imported}, snapshot, 0)
	require.NoError(p, err)
	order(p, api.Apply, api.ApplyRequest{Specs: []fleet.Spec{{Name: p.name, Members: 3, Seed: &seed}}})
	uid = p.whole().UID

	p.until("it has three backups", func() bool { return len(p.backups(uid)) >= 3 })
	p.until("the retention gives the seed up", func() bool { return len(p.backups(imported)) == 0 })
	oldest := p.backups(uid)[2]
	p.until("the oldest makes way", func() bool {
		found := p.backups(uid)
		return len(found) == 3 && !slices.Contains(found, oldest)
	})

	former := p.dial("")
	p.until("its tenant is answered", func() bool { return p.answers(former) })
	order(p, api.Delete, api.DeleteRequest{Cluster: p.name, UID: uid, NoLastWrites: true})
	p.until("it is gone", func() bool {
		_, err := p.d.Record(p.ctx, p.name)
		return fleet.ReasonOf(err) == fleet.NotFound
	})
	volumes, err := filepath.Glob(filepath.Join(p.d.Fleet.MachineDir("*").Volumes(), "child.*"))
	require.NoError(p, err)
	require.Empty(p, volumes)
	require.GreaterOrEqual(p, len(p.backups(uid)), 3, "its backups outlive it")

	order(p, api.Apply, api.ApplyRequest{Specs: []fleet.Spec{{Name: p.name, Members: 3}}})
	p.whole()
	require.False(p, p.answers(former), "the old tenant's certificate opens the new cluster")
	current := p.dial("")
	p.until("the new tenant is answered", func() bool { return p.answers(current) })
}
