package member

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// The test stands in for the sender, so that the transfer lasts for as long as it likes.
func TestAMemberIsSlowWhileASnapshotArrives(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	own, err := pki.Load(p.Credentials)
	require.NoError(t, err)
	body, send := io.Pipe()
	defer send.Close()
	post, err := http.NewRequestWithContext(t.Context(), http.MethodPost, p.Address.PeerURL()+rafthttp.RaftSnapshotPrefix, body)
	require.NoError(t, err)
	post.Header.Set("X-Etcd-Cluster-ID", types.ID(p.status().Header.ClusterId).String())
	post.Header.Set("X-Server-Version", version.Version)
	post.Header.Set("X-Min-Cluster-Version", version.MinClusterVersion)
	go (&http.Transport{TLSClientConfig: own.Client(pki.Member)}).RoundTrip(post) //nolint:errcheck // it is given up
	require.NoError(t, binary.Write(send, binary.BigEndian, uint64(1<<16)))

	gateway := rpc.NewClient(c.issue(pki.Platform, "gateway"), pki.Member)
	says := func(want api.Readiness) error {
		ctx, stop := context.WithCancelCause(t.Context())
		_ = api.FollowNews(ctx, gateway, p.Address.Control, api.ReadyRequest{Cluster: "shop"}, func(news api.News) { stop(errors.New(string(rune(news.Readiness)))) })
		if stop(nil); context.Cause(ctx).Error() != string(rune(want)) {
			return fmt.Errorf("it says %w", context.Cause(ctx))
		}
		return nil
	}
	eventually(t, func() error { return errors.Join(errOf(send.Write([]byte{0})), says(api.IsSlow)) })
	// The sender falls silent, and leaves its connection open.
	eventually(t, func() error { return says(api.IsReady) })
}

// slowSync is set in the environment of a member that counts one very slow sync when it gets SIGUSR2.
const slowSync = "TEST_SLOW_SYNC"

func init() {
	if os.Getenv(slowSync) == "" {
		return
	}
	struck, _ := signal.NotifyContext(context.Background(), syscall.SIGUSR2)
	timed := logSyncs
	logSyncs = func() *dto.Metric {
		all := timed()
		if struck.Err() != nil {
			*all.Histogram.SampleCount++
			*all.Histogram.SampleSum += time.Hour.Seconds()
		}
		return all
	}
}

func TestAnIdleMemberIsReadyAgainAfterOneSlowSync(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	p := newCluster(t).create(fleet.AsSource).runWith(slowSync)
	serve(time.Hour, p)
	p.signal(syscall.SIGUSR2)
	p.await(func(s message.MemberState) bool { return s.Latency > time.Minute })
	serve(time.Hour, p)
}

func TestATransferIsOverAsSoonAsItEnds(t *testing.T) {
	var snapshot transfer
	began := api.Now()
	require.False(t, snapshot.underWay(began))
	require.NoError(t, errOf(io.ReadAll(snapshot.of(io.NopCloser(strings.NewReader("part"))))))
	require.True(t, snapshot.underWay(began))
	require.False(t, snapshot.underWay(api.Now().Add(transferSilence)))
	snapshot.end()
	require.False(t, snapshot.underWay(began))
}
