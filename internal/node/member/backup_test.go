package member

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestABackupNeverTakesTheRestOfAQuota(t *testing.T) {
	require.EqualValues(t, 10, mostGrowth(fleet.Room{File: 980, Quota: 1000}))
	require.Positive(t, mostGrowth(fleet.Room{File: 1100, Quota: 1000}))
}

func TestABackupThatWaitsForTheStoreEndsOnceTheDatabaseHasGrown(t *testing.T) {
	ended := make(chan error, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		began := time.Now()
		defer interruptWhen(r.Context(), w, func() bool { return time.Since(began) > time.Second/4 })()
		var err error
		for part := make([]byte, 1<<20); err == nil; {
			_, err = w.Write(part)
		}
		ended <- err
	}))
	defer server.Close()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, errOf(conn.Write([]byte("GET / HTTP/1.0\r\n\r\n"))))
	require.Eventually(t, func() bool { return len(ended) > 0 }, soon, time.Millisecond)
	require.ErrorIs(t, <-ended, os.ErrDeadlineExceeded)
}
