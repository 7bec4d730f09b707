package leasing

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAnOperatorWithAWrongClockIsPassedOverForACertificate(t *testing.T) {
	authority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	credentials := func(id pki.Identity) *pki.Credentials {
		dir := pki.Dir(t.TempDir())
		require.NoError(t, authority.Issue(dir, id, "127.0.0.1"))
		creds, err := pki.Load(dir)
		require.NoError(t, err)
		return creds
	}
	serve := func(name string, life time.Duration) string {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		signer, mux, creds := *authority, http.NewServeMux(), credentials(pki.Identity{Role: pki.Operator, Name: name})
		signer.Life = life
		api.SignCertificate.Handle(mux, func(ctx context.Context, req api.SignRequest) (pki.Signed, error) {
			return signer.Sign(req.PublicKey, rpc.Caller(ctx))
		})
		go func() { _ = rpc.Serve(t.Context(), l, creds, mux) }()
		return l.Addr().String()
	}
	addrs := []string{serve("behind", -time.Hour), serve("right", time.Hour)}
	for _, machine := range []fleet.MachineID{"m0", "m1"} { // they begin with different operators
		creds := credentials(pki.Identity{Role: pki.Agent, Name: string(machine)})
		signer := NewOperators(machine, rpc.NewClient(creds, pki.Operator), addrs).Signer(message.VolumeRef{})
		require.EventuallyWithT(t, func(c *assert.CollectT) { // a busy machine may time a call out
			require.NoError(c, creds.Dir.Renew(t.Context(), signer))
		}, time.Minute, 10*time.Millisecond)
		_, expiry := creds.Dir.Deadlines()
		require.WithinDuration(t, time.Now().Add(time.Hour), expiry, 5*time.Minute)
	}
}
