package kubernetes

import (
	"context"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// behindDdde32ba has the controller reach the fleet only through an operator that lacks the call for a deletion after a backup.
func (s shop) behindDdde32ba() {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: s.bed.Address})
	proxy.Transport = rpc.NewClient(s.bed.Credentials(pki.Admin, person), pki.Operator).Transport
	mux, creds := http.NewServeMux(), s.bed.Credentials(pki.Operator, "op1")
	mux.Handle("/", proxy)
	mux.Handle(api.DeleteBackedUp.Path, http.NotFoundHandler())
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(s.t, err)
	go func() { _ = rpc.Serve(s.t.Context(), l, creds, mux) }() // a failure fails every call
	dir := s.t.TempDir()
	require.NoError(s.t, access.Write(dir, []string{l.Addr().String()}, s.bed.Authority, person))
	s.fleet, err = access.Open(dir)
	require.NoError(s.t, err)
	s.t.Cleanup(s.fleet.Close)
}

func TestADeletionThatAnOperatorIsTooOldForLeavesNoBackup(t *testing.T) {
	s, backups := startDeleting(t), new(atomic.Int32)
	s.bed.OnBackUp(func(context.Context, api.BackUpRequest) (fleet.Backup, error) {
		backups.Add(1)
		return fleet.Backup{}, nil
	})
	s.behindDdde32ba()
	require.EventuallyWithT(t, func(c *assert.CollectT) { // an operator that is slow is passed over
		before := backups.Load()
		require.EqualError(c, s.backUpAndDelete(t.Context(), s.object()), api.TooOldToDelete("an operator", "shop").Error())
		require.Equal(c, before, backups.Load(), "the try has left a backup")
	}, time.Minute, 10*time.Millisecond)
	require.False(t, s.bed.Record("shop").Deleting)
}
