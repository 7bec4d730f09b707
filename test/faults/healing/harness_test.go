package healing

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/lab/drill/traffic"
	"requorum/internal/node/backup"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	deadline    = 3 * time.Minute
	pollEvery   = 100 * time.Millisecond
	callTimeout = 3 * time.Second
	// calm is the traffic before the first fault. It outlasts the databases' commit interval.
	calm = 5 * time.Second
)

func TestMain(m *testing.M) { drilltest.Main(m) }

// run runs a scenario, and then the steps, beside at most a few other fleets.
func run(t *testing.T, scenario string, steps ...drill.Step) {
	play(t, drilltest.Scenario(t, scenario), steps...)
}

func play(t *testing.T, sc drill.Scenario, steps ...drill.Step) {
	t.Parallel()
	sc.Faults = append(sc.Faults, steps...)
	drilltest.Pass(t, sc)
}

// cases has what befalls each cluster.
type cases map[fleet.ClusterName]func(patient)

// step runs the cases at once, each as a subtest.
func (c cases) step(t *testing.T) drill.Step {
	return drill.Step{At: calm, Each: func(ctx context.Context, d *drill.Drill, name fleet.ClusterName) error {
		if c[name] != nil {
			t.Run(string(name), func(t *testing.T) {
				// A panic would end the process, and leave every fleet running.
				require.NotPanics(t, func() { c[name](patient{t, ctx, d, name}) })
			})
		}
		return nil
	}}
}

// patient is one cluster in a subtest.
type patient struct {
	*testing.T
	ctx  context.Context
	d    *drill.Drill
	name fleet.ClusterName
}

func (p patient) until(what string, holds func() bool) {
	p.Helper()
	for end := time.Now().Add(deadline); !holds(); time.Sleep(pollEvery) {
		if time.Now().After(end) {
			require.FailNow(p, "it never came about that "+what, "%+v", p.record())
		}
	}
}

// measure logs a time for docs/reference/performance.md. No test depends on one.
func (p patient) measure(what string, from time.Time) {
	p.Logf("time to heal: %s: %s: %.1f s", p.name, what, time.Since(from).Seconds())
}

// record is read from the ledger. An operator's cache may lack what another has just written or shown.
func (p patient) record() fleet.Cluster {
	p.Helper()
	var past api.History
	var err error
	for end := time.Now().Add(deadline); time.Now().Before(end); time.Sleep(pollEvery) {
		past, err = access.Read(p.ctx, p.d.Admin, api.GetHistory, p.name)
		if err == nil {
			break
		}
	}
	require.NoError(p, err)
	return past.Record
}

func (p patient) members(selector string) []drill.Member {
	p.Helper()
	members, err := p.d.Members(p.ctx, p.name, selector)
	require.NoError(p, err)
	return members
}

func (p patient) leader() drill.Member   { return p.members(drill.Leader)[0] }
func (p patient) follower() drill.Member { return p.members(drill.Followers)[0] }

// whole waits for a cluster that is at full size, verified, and rid of its old volumes.
func (p patient) whole() (r fleet.Cluster) {
	p.Helper()
	p.until("it is whole", func() bool {
		r = p.record()
		return r.Settled() && r.IsVerified() && !slices.ContainsFunc(r.Retired, func(old fleet.Retired) bool { return !old.Keep })
	})
	return r
}

// replaced waits until the cluster is at full size without a volume, and then until it is whole.
func (p patient) replaced(v fleet.VolumeID, from time.Time) fleet.Cluster {
	p.Helper()
	p.until(string(v)+" is replaced", func() bool {
		r := p.record()
		return r.Member(v) == nil && r.Settled()
	})
	p.measure("full size", from)
	return p.whole()
}

// order gives one of a person's orders.
func order[Req, Reply any](p patient, m rpc.Method[Req, Reply], req Req) {
	p.Helper()
	_, err := access.Change(p.ctx, p.d.Admin, m, req)
	require.NoError(p, err)
}

func (p patient) pause() {
	order(p, api.SetPause, api.PauseRequest{Cluster: p.name, For: time.Hour, Reason: "a fault is being set up"})
}

func (p patient) resume() { order(p, api.SetPause, api.PauseRequest{Cluster: p.name, Resume: true}) }

func (p patient) replace(v fleet.VolumeID) {
	order(p, api.Replace, api.ReplaceRequest{Volume: v, Reason: "a test"})
}

func (p patient) respecify(change func(*fleet.Spec)) {
	spec := p.record().Spec
	change(&spec)
	order(p, api.Apply, api.ApplyRequest{Specs: []fleet.Spec{spec}})
}

// signal sends a signal to members that may have ended.
func signal(sig syscall.Signal, members ...drill.Member) {
	for _, m := range members {
		if m.PID > 0 {
			_ = syscall.Kill(m.PID, sig)
		}
	}
}

// wipe takes members' logs, and ends their processes.
func (p patient) wipe(members ...drill.Member) {
	p.Helper()
	require.NoError(p, p.d.Harm(p.ctx, members, func() error {
		signal(syscall.SIGSTOP, members...)
		defer signal(syscall.SIGKILL, members...)
		for _, m := range members {
			if err := drill.NoLog.Apply(m.Dir); err != nil {
				return err
			}
		}
		return nil
	}))
}

// starve gives members the CPU for 100 ms in every 800, which is just enough to stay in office.
func (p patient) starve(members ...drill.Member) (stop func()) {
	ctx, cancel := context.WithCancel(p.ctx)
	var done sync.WaitGroup
	done.Go(func() {
		for ctx.Err() == nil {
			signal(syscall.SIGSTOP, members...)
			time.Sleep(700 * time.Millisecond)
			signal(syscall.SIGCONT, members...)
			time.Sleep(100 * time.Millisecond)
		}
	})
	stop = func() { cancel(); done.Wait() }
	p.Cleanup(stop)
	return stop
}

// deposed waits until another member leads.
func (p patient) deposed(leader drill.Member, from time.Time) {
	p.Helper()
	p.until("another member leads", func() bool { return p.leader().Volume != leader.Volume })
	p.measure("another leader", from)
}

// crown makes a member the leader, as an operator would.
func (p patient) crown(v fleet.VolumeID) {
	p.Helper()
	authority, err := p.d.Fleet.Authority()
	require.NoError(p, err)
	dir := pki.Dir(p.TempDir())
	require.NoError(p, authority.Issue(dir, pki.Identity{Role: pki.Operator, Name: "test"}))
	creds, err := pki.Load(dir)
	require.NoError(p, err)
	client, r := rpc.NewClient(creds, pki.Member), p.record()
	defer client.CloseIdleConnections()
	p.until(string(v)+" leads", func() bool {
		leader := *r.Member(p.leader().Volume)
		if leader.Volume != v {
			_, _ = api.HandOver.Call(p.ctx, client, leader.Address.Control, message.HandOverRequest{Identity: r.Identity(leader), To: r.Member(v).ID})
		}
		return leader.Volume == v
	})
}

// dial returns a client of one address, with the credentials that the tenant would get now.
func (p patient) dial(url string) *clientv3.Client {
	p.Helper()
	tenant, err := p.d.Admin.Tenant(p.ctx, p.name)
	require.NoError(p, err)
	config, err := tenant.TLS()
	require.NoError(p, err)
	if url != "" {
		tenant.Endpoints = []string{url}
	}
	client, err := traffic.Dial(tenant.Endpoints, config)
	require.NoError(p, err)
	p.Cleanup(func() { _ = client.Close() })
	return client
}

func (p patient) do(client *clientv3.Client, op clientv3.Op) (clientv3.OpResponse, error) {
	ctx, cancel := context.WithTimeout(p.ctx, callTimeout)
	defer cancel()
	return client.Do(ctx, op)
}

func (p patient) answers(client *clientv3.Client) bool {
	_, err := p.do(client, clientv3.OpGet("any", clientv3.WithSerializable()))
	return err == nil
}

// steps counts the operators' successful steps of one kind on the cluster.
func (p patient) steps(kind string) (n int) {
	p.Helper()
	logs, err := filepath.Glob(filepath.Join(p.d.Fleet.Dir, "logs", "op*"))
	require.NoError(p, err)
	require.NotEmpty(p, logs)
	done := regexp.MustCompile(`done .*step="` + kind + " " + string(p.name) + `\.`)
	for _, path := range logs {
		text, err := os.ReadFile(path)
		require.NoError(p, err)
		n += len(done.FindAll(text, -1))
	}
	return n
}

func (p patient) store() *backup.Store {
	p.Helper()
	store, err := backup.Open(p.ctx, p.d.Fleet.BackupURL())
	require.NoError(p, err)
	p.Cleanup(func() { _ = store.Close() })
	return store
}

func (p patient) backups(uid fleet.ClusterUID) []fleet.Backup {
	p.Helper()
	found, err := p.store().List(p.ctx, backup.Cluster{Name: p.name, UID: uid})
	require.NoError(p, err)
	return found
}

// newcomer waits for a running member that is not on the earlier record.
func (p patient) newcomer(before fleet.Cluster) (m drill.Member) {
	p.Helper()
	p.until("a new member runs", func() bool {
		all := p.members(drill.All)
		i := slices.IndexFunc(all, func(m drill.Member) bool { return m.PID != 0 && before.Member(m.Volume) == nil })
		if i >= 0 {
			m = all[i]
		}
		return i >= 0
	})
	return m
}
