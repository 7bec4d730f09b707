package acceptance

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"requorum/internal/core/adoption"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
	"requorum/internal/wire/api"
)

const emptyFleet = "topology: {zones: 3, racksPerZone: 2, machinesPerRack: 1, operators: 3}\nrebalance: false\n"

const writerRest = 20 * time.Millisecond

func (u user) adoptStart(old *oldCluster, more ...string) []string {
	return append(append([]string{"adopt", "start", "shop"}, old.from...), more...)
}

func (u user) adoption(t require.TestingT) api.Adoption {
	return report[[]api.Adoption](t, u, "adopt", "status", "shop")[0]
}

func (u user) requireExit(code int, text string, args ...string) {
	u.t.Helper()
	out, err := u.try(args...)
	exit := new(exec.ExitError)
	require.ErrorAs(u.t, err, &exit, out)
	require.Equal(u.t, code, exit.ExitCode(), out)
	require.Contains(u.t, out, text)
}

// follow starts an adoption under load, and then adds clients at the new address. Those at the old one stay.
func (u user) follow(old *oldCluster, more ...string) *mover {
	m, login := u.newMover(), ""
	m.after = old.filledTo
	if old.tls != nil {
		login = "app"
	}
	m.write(u.dial(old.urls, old.tls, login), false, writerRest)
	m.awaitMore(20)
	u.run(u.adoptStart(old, more...)...)
	moved := u.dialShop(login)
	m.hold(moved)
	m.write(moved, true, writerRest)
	m.write(moved, true, writerRest)
	m.awaitMore(50)
	return m
}

// cutOver requires that the new cluster has everything, and that the old one takes no write, even after a restart.
func (u user) cutOver(old *oldCluster, m *mover) {
	u.t.Log(u.run("adopt", "cutover", "shop"))
	m.check(u.dialShop("", "--user", "root"))
	for i := range old.members {
		old.restartAfterCutover(i)
	}
	u.run("verify", "shop")
	for range 2 {
		require.Error(u.t, old.write())
	}
	u.requireExit(3, "has been cut over", "adopt", "abort", "shop")
}

func TestAdoptWithTLSAndAuth(t *testing.T) {
	t.Parallel()
	u := up(t, emptyFleet)
	old := u.startOld(ownEtcd(t), 3, true)
	u.requireExit(3, "can't reach the old cluster", "adopt", "start", "shop", "--from", old.urls[0])
	u.requireExit(2, "give a larger one", u.adoptStart(old, "--quota", "1KiB")...)
	m := u.follow(old)

	// The fleet's own way in is root's, and lends a client nothing.
	_, err := u.dialShop("").Put(t.Context(), "app/anybody", "")
	require.ErrorIs(t, err, rpctypes.ErrUserEmpty)
	_, err = u.dialShop("app").Put(t.Context(), "elsewhere", "")
	require.ErrorIs(t, err, rpctypes.ErrPermissionDenied)
	certified := u.dialShop("", "--user", "app")
	_, err = certified.Put(t.Context(), "elsewhere", "")
	require.ErrorIs(t, err, rpctypes.ErrPermissionDenied)
	_, err = certified.Put(t.Context(), "app/certified", "")
	require.NoError(t, err)
	m.write(certified, true, writerRest)
	_, err = u.dialShop("", "--user", "stranger").Put(t.Context(), "app/certified", "")
	require.ErrorIs(t, err, rpctypes.ErrPermissionDenied)
	root := u.dialShop("", "--user", "root")
	u.run("backup", "shop")
	before, err := root.Put(t.Context(), "elsewhere", "")
	require.NoError(t, err)

	u.cutOver(old, m)
	u.eventually(func(t *assert.CollectT) {
		left, err := root.Get(u.t.Context(), "app/expiring/", clientv3.WithPrefix(), clientv3.WithCountOnly())
		require.NoError(t, err)
		require.Zero(t, left.Count, "leases run out again")
	})
	// The archive replays what was fed, and what is restored from before the cutover is open.
	to := fmt.Sprint(before.Header.Revision)
	u.run("restore", "shop", "--to-revision", to, "--accept-data-loss", "--reason", "a test")
	u.eventually(func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(u.t.Context(), 3*time.Second)
		defer cancel()
		again, err := root.Put(ctx, "elsewhere", "", clientv3.WithPrevKV())
		require.NoError(t, err)
		require.Equal(t, before.Header.Revision, again.PrevKv.GetCreateRevision())
	})
}

func TestAdoptWithAPassword(t *testing.T) {
	t.Parallel()
	u := up(t, emptyFleet)
	old := u.startOld(ownEtcd(t), 1, false)
	old.enableAuth()
	u.run(u.adoptStart(old, "--user", "root", "--password-file", u.file("root"))...)
	u.run("sim", "kill", string(u.adoption(t).Operator)) // the next has only the record
	u.eventually(func(t *assert.CollectT) { u.mustRun(t, "adopt", "cutover", "shop") })
	shop := u.dialShop("root")
	u.eventually(func(t *assert.CollectT) {
		kept, err := shop.Get(u.t.Context(), "direct")
		require.NoError(t, err)
		require.Len(t, kept.Kvs, 1)
	})
}

// awaitVotes returns once so many of the fleet's seats vote in the old cluster.
func (o *oldCluster) awaitVotes(votes int) {
	require.Eventually(o.u.t, func() bool {
		list, err := o.root.MemberList(o.u.t.Context(), clientv3.WithSerializable())
		n := -len(o.members)
		for i := 0; err == nil && i < len(list.Members); i++ {
			if !list.Members[i].IsLearner {
				n++
			}
		}
		return n >= votes
	}, patience, time.Millisecond)
}

// flood makes an etcd from 3.6 on drop all of its log so far.
func (o *oldCluster) flood() {
	var writers errgroup.Group
	writers.SetLimit(100)
	for i := range 6000 {
		writers.Go(func() error {
			_, err := o.root.Put(o.u.t.Context(), fmt.Sprint("flood/", i%500), "")
			return err
		})
	}
	require.NoError(o.u.t, writers.Wait())
}

func TestAdoptionOutlivesOperatorsAndTheOldLog(t *testing.T) {
	t.Parallel()
	u := up(t, emptyFleet)
	old := u.startOld(ownEtcd(t), 3, false)
	m := u.follow(old)
	operators := []string{"op0", "op1", "op2"}
	for _, op := range operators {
		u.run("sim", "kill", op)
	}
	old.flood()
	m.awaitMore(300) // among which leases come and go
	for _, op := range operators {
		u.run("sim", "revive", op)
	}
	u.eventually(func(t *assert.CollectT) {
		out, err := u.try("adopt", "cutover", "shop", "--wait", "0")
		require.NoError(t, err, out)
	})

	// The operator falls asleep when the old cluster can't do without it, and wakes when all is over.
	old.awaitVotes(2)
	sleeper := string(u.adoption(t).Operator)
	old.awaitVotes(3)
	u.run("sim", "pause", sleeper)
	u.eventually(func(t *assert.CollectT) { require.Equal(t, adoption.Adopted, u.adoption(t).Stage) })
	u.run("sim", "resume", sleeper)
	u.cutOver(old, m)
}

func TestAbortAndAFileOfAdoptions(t *testing.T) {
	t.Parallel()
	u, program := up(t, emptyFleet), ownEtcd(t)
	old, other := u.startOld(program, 3, false), u.startOld(program, 1, false)
	m := u.follow(old)
	u.requireExit(3, "already being adopted, as shop", "adopt", "start", "again", "--from", old.urls[0])
	u.requireExit(3, "other settings", "adopt", "start", "shop", "--from", old.urls[0], "--quota", "2GiB")
	u.run("adopt", "cutover", "shop", "--wait", "0")
	old.awaitVotes(1)
	old.kill(0) // so that the cutover can't finish first
	require.Contains(t, u.run("adopt", "abort", "shop", "--wait", "0"), "Abort")
	old.start(0)
	require.Contains(t, u.run("adopt", "abort", "shop"), "Clients reach it through shop")
	old.requireAsItWas()
	m.check(old.root)
	u.requireExit(3, "aborted it", "adopt", "cutover", "shop")
	require.Regexp(t, "(?s)began its adoption from .*ordered its cutover.*aborted its adoption", u.run("events", "shop"))

	file := u.file(fmt.Sprintf("clusters:\n- {name: shop, from: [%q]}\n- {name: other, members: 5, from: [%q]}\n", old.urls[1], other.urls[0]))
	u.run("adopt", "start", "-f", file)
	u.run("adopt", "abort", "other")
	other.requireAsItWas()
	u.eventually(func(t *assert.CollectT) { require.Len(t, report[[]message.Summary](t, u, "list"), 1) })
	u.run("adopt", "start", "-f", file)
	shop := u.dialShop("")
	quiet := shop.Watch(t.Context(), "quiet", clientv3.WithCreatedNotify())
	<-quiet
	require.NoError(t, old.write())
	last, err := old.root.Put(t.Context(), "last", "")
	require.NoError(t, err)
	_, err = old.root.Compact(t.Context(), last.Header.Revision)
	require.NoError(t, err)
	require.Equal(t, 2, strings.Count(u.run("adopt", "cutover", "-f", file), "takes writes"))
	kept, err := shop.Get(t.Context(), "last")
	require.NoError(t, err)
	require.Equal(t, last.Header.Revision, kept.Kvs[0].ModRevision)
	require.Less(t, kept.Header.Revision, last.Header.Revision+1000, "a name that was used before makes no leap")
	_, err = shop.Put(t.Context(), "quiet", "")
	require.NoError(t, err)
	for news := <-quiet; len(news.Events) == 0; news = <-quiet {
		require.True(t, news.IsProgressNotify(), "a watch that has been quiet since before a compaction resumes too: %v", news.Err())
	}

	saved := filepath.Join(t.TempDir(), "shop.db")
	u.run("adopt", "export", "shop", saved, "--for", "3.7")
	piped := must(t, exec.Command("sh", "-c", `cat "$1" | "$0" import piped /dev/stdin --wait 0 --dir "$2"`, u.binary, saved, u.dir))
	require.Contains(t, piped, "Imported piped at revision")
}

func TestACutoverIsPutOffIfRootsPasswordChanges(t *testing.T) {
	t.Parallel()
	u := up(t, emptyFleet)
	old := u.startOld(ownEtcd(t), 3, false)
	old.enableAuth()
	old.root = u.dial(old.urls[1:], nil, "root")
	u.run(u.adoptStart(old, "--user", "root", "--password-file", u.file("root"))...)
	u.run("adopt", "cutover", "shop", "--wait", "0")
	// Every change of the users spoils the fence, so the cutover can't finish first.
	changing, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for changing.Err() == nil {
			_, _ = old.root.RoleAdd(changing, "app") // it exists
		}
	}()
	old.awaitVotes(1)
	_, err := old.root.UserChangePassword(t.Context(), "root", "another")
	require.NoError(t, err)
	stop()
	u.requireExit(3, "repeat `requorum adopt start`", "adopt", "cutover", "shop")
	u.eventually(func(t *assert.CollectT) {
		u.mustRun(t, u.adoptStart(old, "--user", "root", "--password-file", u.file("another"))...)
		u.mustRun(t, "adopt", "cutover", "shop")
	})
	_, err = u.dialShop("").Authenticate(t.Context(), "root", "another")
	require.NoError(t, err)
}

func TestACopysArchiveHasWhatItsAddressAcknowledged(t *testing.T) {
	t.Parallel()
	u := up(t, emptyFleet)
	u.run(u.adoptStart(u.startOld(ownEtcd(t), 1, false))...)
	shop := u.dialShop("")
	put := func() (revision int64) {
		u.eventually(func(t *assert.CollectT) {
			reply, err := shop.Put(u.t.Context(), "k", "")
			require.NoError(t, err)
			revision = reply.Header.Revision
		})
		return revision
	}
	put()
	u.eventually(func(t *assert.CollectT) { u.mustRun(t, "backup", "shop") })
	u.run("adopt", "abort", "shop") // after which the copy is fed nothing
	var result error
	if out, err := u.try("restore", "shop", "--to-revision", fmt.Sprint(put()), "--as", "again"); err != nil {
		result = errors.New(out)
	}
	known.Bug{Name: "a-copys-routine-backups-lag", Symptom: "can't restore that moment"}.Always(t, result)
}
