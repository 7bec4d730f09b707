package ledger

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/wire/pki"
)

const patience = time.Minute

// bed is a ledger whose replicas run in the test's process.
type bed struct {
	t         testing.TB
	authority *pki.Authority
	configs   []Config
	stores    []*Store
	// host is the bed's own, so that nothing takes a replica's port while it is stopped.
	host string
}

// room bounds the tests that have a bed. One for each core would starve each other on a busy machine.
var (
	room     = make(chan struct{}, 8)
	admitted sync.Map
)

func awaitRoom(t testing.TB) {
	if bubble.Inside() {
		return // its clock waits for it
	}
	if _, second := admitted.LoadOrStore(t, nil); !second {
		room <- struct{}{}
		t.Cleanup(func() { admitted.Delete(t); <-room })
	}
}

func newHost() string {
	return fmt.Sprintf("127.%d.%d.%d", 200+rand.N(50), rand.N(256), 1+rand.N(254))
}

func newBed(t testing.TB, replicas int) *bed {
	awaitRoom(t)
	root := t.TempDir()
	authority, err := pki.CreateAuthority(filepath.Join(root, "authority"))
	require.NoError(t, err)
	b := &bed{t: t, authority: authority, stores: make([]*Store, replicas)}
	b.host = newHost()
	operators := map[fleet.OperatorID]string{}
	for i := range replicas {
		name := fmt.Sprintf("op%d", i)
		operators[fleet.OperatorID(name)] = fmt.Sprintf("%s:%d", b.host, 17000+10*i)
		b.configs = append(b.configs, Config{Dir: filepath.Join(root, name), Credentials: b.credentials(pki.Operator, name), Peers: operators})
	}
	for _, cfg := range b.configs {
		require.NoError(t, Create(cfg.Dir, fleet.OperatorID(cfg.Credentials.Identity.Name), operators))
	}
	// A condition that has timed out may still be looking at the stores.
	t.Cleanup(func() { (&bed{stores: slices.Clone(b.stores)}).stop(b.all()...) })
	return b
}

func running(t testing.TB, replicas int) *bed {
	b := newBed(t, replicas)
	b.start(b.all()...)
	b.ready(b.all()...)
	for _, s := range b.stores { // on a starved machine, the first election can outlast a call
		require.Eventually(t, func() bool { return s.Sync(t.Context()) == nil }, patience, time.Millisecond)
	}
	return b
}

func (b *bed) credentials(role pki.Role, name string) *pki.Credentials {
	dir := pki.Dir(b.t.TempDir())
	require.NoError(b.t, b.authority.Issue(dir, pki.Identity{Role: role, Name: name}, b.host))
	creds, err := pki.Load(dir)
	require.NoError(b.t, err)
	return creds
}

func (b *bed) all() (all []int) {
	for i := range b.configs {
		all = append(all, i)
	}
	return all
}

func (b *bed) start(replicas ...int) {
	for _, i := range replicas {
		var err error
		b.stores[i], err = Start(context.Background(), b.configs[i])
		require.NoError(b.t, err)
	}
}

// stop closes them together, or the last could take the ledger over.
func (b *bed) stop(replicas ...int) {
	var closing sync.WaitGroup
	for _, i := range replicas {
		if b.stores[i] != nil {
			closing.Go(b.stores[i].Close)
			b.stores[i] = nil
		}
	}
	closing.Wait()
}

func (b *bed) ready(replicas ...int) {
	b.t.Helper()
	for _, i := range replicas {
		select {
		case <-b.stores[i].Ready():
		case <-time.After(patience):
			require.FailNow(b.t, "a replica never became ready", "op%d", i)
		}
	}
}

func (b *bed) leader() (leader int) {
	require.Eventually(b.t, func() bool {
		for i, s := range b.stores {
			if s == nil {
				continue
			}
			if server, err := s.replica.serving(); err == nil && server.Leader() == server.MemberID() {
				leader = i
				return true
			}
		}
		return false
	}, patience, time.Millisecond)
	return leader
}

func newRecord(name string) Record {
	return Record{Cluster: fleet.NewCluster(fleet.ClusterUID("uid-"+name), fleet.Spec{Name: fleet.ClusterName(name), Members: 3})}
}

func (b *bed) put(replica int, name string) Record {
	b.t.Helper()
	r, err := b.stores[replica].Put(b.t.Context(), newRecord(name), nil)
	require.NoError(b.t, err)
	return r
}
