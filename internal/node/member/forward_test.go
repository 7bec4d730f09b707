package member

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/pkg/v3/notify"
	"go.etcd.io/etcd/server/v3/lease/leasehttp"
)

func TestARenewalWaitsForASilentLeaderOnlyUntilAnotherLeads(t *testing.T) {
	var deposed atomic.Bool
	elections, over := notify.NewNotifier(), make(chan struct{})
	silent := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		deposed.Store(true)
		elections.Notify()
		<-over
	}))
	defer silent.Close()
	defer close(over)
	ctx, cancel := context.WithTimeout(t.Context(), soon)
	defer cancel()
	transport := toLeader{http.DefaultTransport, elections.Receive, func(string) bool { return deposed.Load() }}
	require.ErrorIs(t, errOf(leasehttp.RenewHTTP(ctx, 1, silent.URL+leasehttp.LeasePrefix, transport)), context.Canceled)
	require.True(t, deposed.Load())
}
