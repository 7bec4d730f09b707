package leases

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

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
	transport := toLeader{nil, http.DefaultTransport, elections.Receive, func(string) bool { return deposed.Load() }}
	require.ErrorIs(t, errOf(leasehttp.RenewHTTP(ctx, 1, silent.URL+leasehttp.LeasePrefix, transport)), context.Canceled)
	require.True(t, deposed.Load())
}

const soon = time.Minute

func errOf[T any](_ T, err error) error { return err }

func TestOnlyAnEarlyRenewalIsMarkedAsOne(t *testing.T) {
	marked := make(chan bool, 1)
	leader := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { marked <- r.Header.Get(EarlyHeader) != "" }))
	defer leader.Close()
	transport := toLeader{nil, http.DefaultTransport, func() <-chan struct{} { return nil }, func(string) bool { return false }}
	for early, ctx := range map[bool]context.Context{false: t.Context(), true: context.WithValue(t.Context(), onlyExtend{}, true)} {
		_, _ = leasehttp.RenewHTTP(ctx, 1, leader.URL+leasehttp.LeasePrefix, transport) // the reply is empty
		require.Equal(t, early, <-marked)
	}
}
