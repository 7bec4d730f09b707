package acceptance

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"requorum/internal/core/adoption"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/api"
)

// adoptingOnHosts starts an operator and three machines. The gateway has joined, and does not run.
func adoptingOnHosts(t *testing.T) (u user, operator, gatewayDir string, stop func()) {
	u, host, sites := onHosts(t)
	u.run("init", "--operator", "a="+host+":5000", "--backup-url", t.TempDir(), "--endpoint", host+":{port}")
	operator = filepath.Join(u.dir, "operators", "op0")
	stop = u.serve(operator, "--lease", "2s")
	u.eventually(func(t *assert.CollectT) { report[[]hosts.MachineState](t, u, "machines") })
	token := u.file(u.run("token"))
	for i, zone := range []string{"a", "b", "c"} {
		dir := filepath.Join(sites, zone)
		u.run("join", dir, "--token-file", token, "--name", "in-"+zone, "--zone", zone, "--host", host, "--port", fmt.Sprint(5100+300*i))
		u.serve(dir)
	}
	u.run("join", filepath.Join(sites, "gateway"), "--token-file", token, "--gateway", "--name", "clients", "--bind", host)
	return u, operator, filepath.Join(sites, "gateway"), stop
}

func TestAdoptionsOnPlainHostsOutliveTheLedger(t *testing.T) {
	t.Parallel()
	u, operator, gatewayDir, stop := adoptingOnHosts(t)
	gateway := exec.Command(u.binary, "serve", gatewayDir)
	background(t, gateway)
	program := ownEtcd(t)
	old, other, caught := u.startOld(program, 1, false), u.startOld(program, 1, false), u.startOld(program, 1, false)
	u.run("adopt", "start", "caught", "--from", caught.urls[0], "--wait", "0")
	u.run("adopt", "start", "other", "--from", other.urls[0])
	m := u.follow(old)

	// A gateway that stops would otherwise wait for this stream, with every cluster's port closed.
	watches, err := pb.NewWatchClient(u.dialShop("").ActiveConnection()).Watch(t.Context(), grpc.WaitForReady(true))
	require.NoError(t, err)
	require.NoError(t, watches.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("quiet")}}}))
	_, err = watches.Recv()
	require.NoError(t, err)
	require.NoError(t, gateway.Process.Signal(syscall.SIGTERM))
	news, err := watches.Recv()
	if err == nil { // a copy that has yet to be fed the watch's first revision reports its progress first
		require.True(t, len(news.GetEvents()) == 0 && !news.GetCreated() && !news.GetCanceled(), "%v", news)
		_, err = watches.Recv()
	}
	require.ErrorContains(t, err, "its gateway is stopping")
	_ = gateway.Wait()
	u.serve(gatewayDir)

	// The ledger is rebuilt from a disk that knows nothing of a cutover.
	ledger, earlier := filepath.Join(operator, "ledger"), filepath.Join(t.TempDir(), "ledger")
	stop()
	must(t, exec.Command("cp", "-a", "--sparse=always", ledger, earlier))
	stop = u.serve(operator, "--lease", "2s")
	u.eventually(func(t *assert.CollectT) { u.mustRun(t, "adopt", "cutover", "other") })
	stop()
	require.NoError(t, os.RemoveAll(ledger))
	require.NoError(t, os.Rename(earlier, ledger))
	stop = u.serve(operator, "--lease", "2s")
	u.eventually(func(t *assert.CollectT) {
		u.mustRun(t, "ledger", "rebuild", "--accept-data-loss", "--reason", "its disk was put back")
	})
	u.eventually(func(t *assert.CollectT) {
		require.Equal(t, adoption.Adopted, report[[]api.Adoption](t, u, "adopt", "status", "other")[0].Stage)
	})
	u.requireExit(3, "has been cut over", "adopt", "abort", "other")
	require.Error(t, other.write())

	// Then from no disk at all, and the adoption that was under way goes on with the same copy.
	m.awaitMore(20)
	u.run(u.adoptStart(old)...)
	u.eventually(func(t *assert.CollectT) {
		require.Equal(t, adoption.Follow, u.adoption(t).Doing)
	})
	u.run("adopt", "cutover", "caught", "--wait", "0")
	caught.awaitVotes(1) // so that it has no quorum without the operator
	stop()
	u.rebuildFromNothing(operator, "--lease", "2s")
	u.eventually(func(t *assert.CollectT) {
		require.NoError(t, caught.write(), "its votes are given back unasked")
		u.mustRun(t, "adopt", "status", "shop")
	})
	u.run("adopt", "start", "caught", "--from", caught.urls[0])
	u.run("adopt", "cutover", "caught")
	u.requireExit(2, "only under a new name", "adopt", "start", "other", "--from", old.urls[0])
	u.run(u.adoptStart(old)...)
	// Its cutover stopped the old member, so nothing shows that this is the cluster which was adopted.
	u.requireExit(2, "only under a new name", "adopt", "start", "other", "--from", other.urls[0])
	u.eventually(func(t *assert.CollectT) {
		require.Equal(t, adoption.Adopted, report[[]api.Adoption](t, u, "adopt", "status", "other")[0].Stage)
	})
	u.cutOver(old, m)
	require.Error(t, other.write())
}

// The new members never had the old cluster's peer keys, so only a person can resume it.
func TestACopyWhoseAdoptionWasLostIsListedAsBlocked(t *testing.T) {
	t.Parallel()
	u, operator, _, stop := adoptingOnHosts(t)
	old := u.startOld(ownEtcd(t), 1, true)
	u.run(u.adoptStart(old)...)
	stop()
	u.rebuildFromNothing(operator, "--lease", "2s")
	awaitState := func(want message.State) {
		u.eventually(func(t *assert.CollectT) {
			rows := report[[]message.Summary](t, u, "list")
			require.Len(t, rows, 1)
			require.Equal(t, want, rows[0].State)
		})
	}
	u.eventually(func(t *assert.CollectT) {
		out, _ := u.try("explain", "shop")
		require.Contains(t, out, "adopt start")
	})
	awaitState(message.Blocked)
	var result error
	if out, err := u.try("adopt", "status", "shop"); err != nil {
		result = errors.New(out)
	}
	known.Bug{Name: "a-lost-adoption-with-peer-keys-does-not-resume", Symptom: "is being adopted"}.Always(t, result)
	u.eventually(func(t *assert.CollectT) { u.mustRun(t, u.adoptStart(old)...) })
	awaitState(message.Healthy)
}
