package operator

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/wire/api"
	"requorum/internal/wire/kernel"
)

func TestAHandshakeThatTimesOutIsATimeOut(t *testing.T) {
	l, err := kernel.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	client := &http.Client{Transport: &http.Transport{TLSHandshakeTimeout: time.Millisecond}}
	_, err = api.LookMember.Call(t.Context(), client, l.Addr().String(), api.LookRequest{})
	require.ErrorContains(t, err, "handshake")
	require.True(t, os.IsTimeout(err), "the reconciler takes only that for silence")
}
