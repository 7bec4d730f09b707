package cli

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/client"
	"requorum/internal/control/founding"
	"requorum/internal/core/fleet"
	"requorum/internal/platform/hosts"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAnOperatorThatHasMovedGetsACertificateForItsAddress(t *testing.T) {
	site := hosts.Site(t.TempDir())
	authority, err := pki.CreateAuthority(site.Authority())
	require.NoError(t, err)
	require.NoError(t, authority.Issue(site.Credentials(), pki.Identity{Role: pki.Operator, Name: "op1"}, "127.0.0.2"))
	for _, host := range []string{"127.0.0.2", "127.0.0.3"} {
		_, err := certify(site, hosts.Part{Operator: &hosts.Operator{Peers: map[fleet.OperatorID]string{"op0": "127.0.0.1:7300", "op1": host + ":7300"}}})
		require.NoError(t, err)
		creds, err := pki.Load(site.Credentials())
		require.NoError(t, err)
		require.Equal(t, []string{host}, creds.Hosts)
	}
}

func TestTheAPIFollowsAnOperatorFromHostToHost(t *testing.T) {
	keys, portal := pki.Dir(t.TempDir()), t.TempDir()
	authority, err := pki.CreateAuthority(string(keys))
	require.NoError(t, err)
	first, err := kernel.Listen("127.0.0.1:0") // it never answers
	require.NoError(t, err)
	defer first.Close()
	part := hosts.Part{Operator: &hosts.Operator{Peers: map[fleet.OperatorID]string{"op0": first.Addr().String()}}}
	require.NoError(t, access.Write(portal, part.Operator.Addresses(), authority, "dana"))
	running, err := client.Open(portal)
	require.NoError(t, err)
	defer running.Close()

	for move := range byte(2) {
		commands, err := access.Open(portal)
		require.NoError(t, err)
		site, host := hosts.Site(t.TempDir()), net.IPv4(127, 90+move, byte(os.Getpid()>>8), byte(os.Getpid())).String()
		require.NoError(t, founding.Replacement(site, "op0", keys, part, commands.Moves(), host, ""))
		address, err := certify(site, part)
		require.NoError(t, err)
		creds, err := pki.Load(site.Credentials())
		require.NoError(t, err)
		require.Equal(t, []string{"127.0.0.1", host}, creds.Hosts)
		moves := rpc.MovesOf(creds.Dir)
		l, err := kernel.Listen(moves.Follow(address))
		require.NoError(t, err)
		mux := movedOperator(moves)
		mux.HandleFunc("/api/", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{"uid": %q}`, host) })
		go func() { _ = rpc.Serve(t.Context(), l, creds, mux) }()

		_, err = commands.Plan(moves)
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			command, err := access.Open(portal)
			if err != nil {
				return false
			}
			defer command.Close()
			_, err = access.Read(t.Context(), command, api.Ping, rpc.None{})
			return err == nil && command.Moves()[address].Host == host
		}, time.Minute, 50*time.Millisecond)
		later := t.TempDir()
		_, err = access.Grant(portal, later, string(keys), pki.Identity{Role: pki.Provisioner, Name: "later"})
		require.NoError(t, err)
		fresh, err := client.Open(later)
		require.NoError(t, err)
		for _, c := range []*client.Client{running, fresh} {
			require.Eventually(t, func() bool {
				got, err := c.Get(t.Context(), "shop")
				return err == nil && got.UID == host
			}, time.Minute, 50*time.Millisecond)
		}
		fresh.Close()
	}
}
