package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/access"
)

// smallHosts is one operator and three machines, with no gateway.
type smallHosts struct {
	user
	store, operator string
	machines        []string
	// stop has a function for each part's directory.
	stop map[string]func()
}

var smallHostsFlags = []string{"--lease", "2s", "--backup-every", "0"}

// onSmallHosts takes a thousand ports, from the given one.
func onSmallHosts(t *testing.T, port int) smallHosts {
	u, host, sites := onHosts(t)
	return u.startSmallHosts(host, sites, port)
}

func (u user) startSmallHosts(host, sites string, port int) smallHosts {
	t := u.t
	h := smallHosts{user: u, store: t.TempDir(), operator: filepath.Join(u.dir, "operators", "op0"), stop: map[string]func(){}}
	u.run("init", "--operator", fmt.Sprint("a=", host, ":", port), "--backup-url", h.store, "--endpoint", host+":{port}")
	h.stop[h.operator] = u.serve(h.operator, smallHostsFlags...)
	u.eventually(func(t *assert.CollectT) { report[[]hosts.MachineState](t, u, "machines") })
	token := u.file(u.run("token"))
	for i, zone := range []string{"a", "b", "c"} {
		dir := filepath.Join(sites, zone)
		u.run("join", dir, "--token-file", token, "--name", "in-"+zone, "--zone", zone, "--host", host, "--port", fmt.Sprint(port+100+300*i))
		h.machines, h.stop[dir] = append(h.machines, dir), u.serve(dir)
	}
	return h
}

func (h smallHosts) create() {
	h.run("apply", "-f", h.file("clusters: [{name: shop}]"))
	h.await(message.Healthy, 1)
}

func (h smallHosts) awaitNone() {
	h.eventually(func(t *assert.CollectT) { require.Empty(t, report[[]message.Summary](t, h.user, "list")) })
}

// saveCopy returns a function that makes a directory what it is now.
func (u user) saveCopy(dir string) (putBack func()) {
	saved := u.t.TempDir()
	require.NoError(u.t, os.CopyFS(saved, os.DirFS(dir)))
	return func() {
		require.NoError(u.t, os.RemoveAll(dir))
		require.NoError(u.t, os.CopyFS(dir, os.DirFS(saved)))
	}
}

func (h smallHosts) members() *clientv3.Client { return h.membersOf("shop") }

func (h smallHosts) membersOf(cluster string) *clientv3.Client {
	tenant := report[access.Tenant](h.t, h.user, "env", cluster)
	config, err := tenant.TLS()
	require.NoError(h.t, err)
	etcd, err := clientv3.New(clientv3.Config{Endpoints: tenant.Members, TLS: config, Logger: zap.NewNop()})
	require.NoError(h.t, err)
	h.t.Cleanup(func() { _ = etcd.Close() })
	return etcd
}

// rebuild starts the stopped operator with no ledger, and with whatever list of volumes it has.
func (h smallHosts) rebuild() {
	require.NoError(h.t, os.RemoveAll(filepath.Join(h.operator, "ledger")))
	h.stop[h.operator] = h.serve(h.operator, smallHostsFlags...)
	h.eventually(func(t *assert.CollectT) {
		out, err := h.try("ledger", "rebuild", "--accept-data-loss", "--reason", "its disk died")
		require.NoError(t, err, out)
	})
}

// savedRows returns the operator's list of volumes, once it has those that the machines do.
func (h smallHosts) savedRows() (text []byte) {
	h.eventually(func(t *assert.CollectT) {
		text, _ = os.ReadFile(filepath.Join(h.operator, "hosts.json")) // empty fails below
		volumes, _ := filepath.Glob(filepath.Join(filepath.Dir(h.machines[0]), "*", "volumes", "shop.*"))
		require.Len(t, volumes, 3)
		for _, v := range volumes {
			require.Contains(t, string(text), filepath.Base(v))
		}
	})
	return text
}

func TestDeletingARevivedClusterSparesItsUnreadNamesake(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 7000)
	h.create()
	forgetTheRest := h.saveCopy(filepath.Join(h.store, "shop"))
	h.run("delete", "shop", "--destroy-data", "--no-backup")
	h.awaitNone()
	h.create()
	h.put(h.members(), "later")
	h.savedRows()
	for _, stop := range h.stop {
		stop()
	}
	forgetTheRest()

	h.rebuild()
	h.await(message.Blocked, 0)
	require.Contains(t, h.run("explain", "shop"), "of another cluster of this name")
	h.run("delete", "shop", "--destroy-data", "--confirm-stopped")
	for _, dir := range h.machines {
		h.serve(dir)
	}
	h.eventually(func(t *assert.CollectT) {
		all := report[[]message.Summary](t, h.user, "list")
		volumes, _ := filepath.Glob(filepath.Join(filepath.Dir(h.machines[0]), "*", "volumes", "shop.*"))
		require.True(t, len(volumes) == 0 || len(all) == 1 && all[0].State == message.Healthy)
	})
	h.run("explain", "shop")
	got, err := h.members().Get(t.Context(), "later")
	require.NoError(t, err)
	require.Len(t, got.Kvs, 1)
}

func TestNothingReturnsOfTwoNamesakesThatWereBothDeleted(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 8000)
	h.create()
	forgetDeletion := h.noteRecords()
	rows := h.savedRows()
	for _, again := range []bool{true, false} {
		h.run("delete", "shop", "--destroy-data", "--no-backup")
		if h.awaitNone(); again {
			h.create()
		}
	}
	// The store never heard of the first deletion, and the operator's list of volumes is from before it.
	h.awaitTold(2)
	h.stop[h.operator]()
	forgetDeletion()
	require.NoError(t, os.WriteFile(filepath.Join(h.operator, "hosts.json"), rows, 0o600))

	h.rebuild()
	h.awaitNone()
	h.eventually(func(t *assert.CollectT) {
		for _, m := range report[[]hosts.MachineState](t, h.user, "machines") {
			require.Zero(t, m.Volumes, m.ID)
		}
	})
	h.create()
	require.Greater(t, h.put(h.members(), "new"), int64(1e9), "a client of a deleted one must list again")
}

// awaitTold returns once the store has heard of so many deletions of shop.
func (h smallHosts) awaitTold(deletions int) {
	h.eventually(func(t *assert.CollectT) {
		uids := map[string]bool{}
		for _, path := range h.journalEntries("", "deleted") {
			uid, _, _ := strings.Cut(filepath.Base(path), ".")
			uids[uid] = true
		}
		require.Len(t, uids, deletions)
	})
}

// journalEntries returns the files of one kind in the journal of a cluster named shop, in order. With no UID, it returns those of all.
func (h smallHosts) journalEntries(uid fleet.ClusterUID, kind string) []string {
	paths, _ := filepath.Glob(filepath.Join(h.store, "shop", string(uid)+"*."+kind)) // the pattern is valid
	return paths
}

// noteRecords returns a function that leaves the store with shop's records as they are now, and with no word that it is gone.
func (h smallHosts) noteRecords() (forgetDeletion func()) {
	uid := h.shopUID()
	earlier := h.journalEntries(uid, "record")
	require.NotEmpty(h.t, earlier)
	return func() {
		gone := h.journalEntries(uid, "deleted")
		require.NotEmpty(h.t, gone)
		for _, path := range append(gone, h.journalEntries(uid, "record")...) {
			if !slices.Contains(earlier, path) {
				require.NoError(h.t, os.Remove(path))
			}
		}
	}
}

func TestTheStoreLearnsOfADeletionThatItWasDownFor(t *testing.T) {
	t.Parallel()
	h := onSmallHosts(t, 10000)
	h.create()
	store, err := backup.Open(t.Context(), h.store)
	require.NoError(t, err)
	defer store.Close()
	live, err := store.Holdings(t.Context(), "shop")
	require.NoError(t, err)
	require.Len(t, live, 1)

	mark := filepath.Join(h.store, "requorum-store.txt")
	require.NoError(t, os.Remove(mark))
	h.run("delete", "shop", "--destroy-data", "--no-backup")
	h.awaitNone()
	h.stop[h.operator]()
	require.NoError(t, os.WriteFile(mark, nil, 0o600))
	stop := h.serve(h.operator, smallHostsFlags...)
	h.eventually(func(t *assert.CollectT) {
		holdings, err := store.Holdings(h.t.Context(), "shop")
		require.NoError(t, err)
		require.Len(t, holdings, 1)
		require.True(t, holdings[0].Copy.Record.Deleting, "the store takes it for a live cluster")
	})

	stop()
	require.NoError(t, store.PutRecordCopy(t.Context(), *live[0].Copy)) // an old upload that arrives late
	h.rebuild()
	h.awaitNone()
}
