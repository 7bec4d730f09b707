package rpc_test

import (
	"context"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestALinkOutlivesItsCallAndCarriesBytesBothWays(t *testing.T) {
	mux, echo, ended := http.NewServeMux(), rpc.New[string, rpc.None]("echo", pki.Operator), make(chan struct{})
	echo.HandleLink(mux, func(_ context.Context, greeting string) (func(io.ReadWriteCloser), error) {
		if greeting == "" {
			return nil, fleet.Refuse(fleet.Denied, "no greeting")
		}
		return func(link io.ReadWriteCloser) {
			defer close(ended)
			_, _ = io.WriteString(link, greeting) // the other end checks what comes
			_, _ = io.Copy(link, link)
		}, nil
	})
	creds, addr := serve(t, mux)
	client := rpc.NewLinkClient(creds, pki.Operator)

	_, err := echo.Link(t.Context(), client, addr, "")
	require.Equal(t, fleet.Denied, fleet.ReasonOf(err))

	call, end := context.WithCancel(t.Context())
	link, err := echo.Link(call, client, addr, "hello ")
	require.NoError(t, err)
	end()
	_, err = io.WriteString(link, "again")
	require.NoError(t, err)
	got := make([]byte, len("hello again"))
	_, err = io.ReadFull(link, got)
	require.NoError(t, err)
	require.Equal(t, "hello again", string(got))
	require.NoError(t, link.Close())
	<-ended
}
