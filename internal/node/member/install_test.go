package member

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/logutil"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.opentelemetry.io/otel/trace"
	"go.uber.org/zap/zapcore"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"

	"requorum/internal/lab/slow"
	"requorum/internal/node/pace"
)

// slowInstall is set in the environment of a member that stops for a while between a snapshot's keys and its roles.
// It names a directory, in which the member leaves a file at each such point.
const slowInstall, heldRead, installing = "TEST_SLOW_INSTALL", "held-read", "installing"

// afterClose is set too if the member is to wait there until its old database has been closed.
const afterClose = "TEST_AFTER_CLOSE"

func init() {
	dir := os.Getenv(slowInstall)
	if dir == "" {
		return
	}
	between, closed := make(chan struct{}), make(chan struct{})
	noteClosed := sync.OnceFunc(func() { close(closed) })
	if os.Getenv(afterClose) == "" {
		noteClosed()
	}
	reached := sync.OnceFunc(func() { close(between) })
	logutil.DefaultZapLoggerConfig.Sampling.Hook = func(e zapcore.Entry, _ zapcore.SamplingDecision) {
		if e.Message == "closed old backend file" {
			noteClosed()
		}
		if e.Message == "restoring alarm store" && os.WriteFile(filepath.Join(dir, installing), nil, 0o600) == nil {
			<-closed
			reached()
			time.Sleep(time.Second)
		}
	}
	traceutil.Tracer = readHolder{traceutil.Tracer, dir, between}
}

// readHolder keeps a marked read, which has passed the gate, until that point.
type readHolder struct {
	trace.Tracer
	dir     string
	between chan struct{}
}

func (h readHolder) Start(ctx context.Context, name string, options ...trace.SpanStartOption) (context.Context, trace.Span) {
	if metadata.ValueFromIncomingContext(ctx, heldRead) != nil && os.WriteFile(filepath.Join(h.dir, heldRead), nil, 0o600) == nil {
		<-h.between
	}
	return h.Tracer.Start(ctx, name, options...)
}

func TestAMemberThatInstallsASnapshotShowsNoKeyByItsOldRoles(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	readDuringAnInstall(t)
}

func TestAMemberOutlivesAReadThatIsJudgedAfterAnInstallHasClosedItsDatabase(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	readDuringAnInstall(t, afterClose+"=1").state()
}

// readDuringAnInstall returns the member that installs, which is started with env.
func readDuringAnInstall(t *testing.T, env ...string) *process {
	c, members := whole(t)
	ctx, first, behind, marks := c.bulkContext(), members[0].client(), members[2], t.TempDir()
	behind.kill()
	behind.Tuning.LogLevel = "info"
	cmd := behind.command()
	cmd.Env = append(append(cmd.Env, env...), slowInstall+"="+marks)
	behind.launch(cmd).state()
	serve(time.Hour, behind)
	require.NoError(t, errors.Join(errOf(first.UserAdd(ctx, "app", "secret")), errOf(first.RoleAdd(ctx, "r")), errOf(first.UserGrantRole(ctx, "app", "r")),
		errOf(first.RoleGrantPermission(ctx, "r", "k", "", clientv3.PermissionType(clientv3.PermRead)))))
	c.enableAuth(first)
	app, root := behind.dial(c.user("app")), members[0].dial(c.user("root"))
	var watch pb.Watch_WatchClient
	eventually(t, func() (err error) {
		if watch, err = pb.NewWatchClient(app).Watch(ctx); err != nil {
			return err
		}
		return ask(watch, createWatch("k", 0))
	})
	read := make(chan *pb.RangeResponse, 1)
	go func() {
		reply, _ := pb.NewKVClient(app).Range(metadata.AppendToOutgoingContext(ctx, heldRead, "1"), &pb.RangeRequest{Key: []byte("k")}) // it may be refused
		read <- reply
	}()
	eventually(t, func() error { return errOf(os.Stat(filepath.Join(marks, heldRead))) })

	behind.signal(syscall.SIGSTOP)
	put := func(key string) error {
		return pace.Poll(ctx, func() (bool, error) {
			return errOf(pb.NewKVClient(root).Put(ctx, &pb.PutRequest{Key: []byte(key)})) == nil, nil
		})
	}
	var load errgroup.Group
	load.SetLimit(200)
	for range minKeptEntries + 1500 {
		load.Go(func() error { return put("other") })
	}
	require.NoError(t, load.Wait())
	require.NoError(t, errOf(pb.NewAuthClient(root).UserRevokeRole(ctx, &pb.AuthUserRevokeRoleRequest{Name: "app", Role: "r"})))
	require.NoError(t, put("k"))
	behind.signal(syscall.SIGCONT)

	eventually(t, func() error { return errOf(os.Stat(filepath.Join(marks, installing))) })
	events, _ := watch.Recv() // its stream may end
	assert.Empty(t, events.GetEvents(), "the watch")
	assert.Empty(t, (<-read).GetKvs(), "the read")
	return behind
}
