package member

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// A joiner that can't be filled is left to Raft's snapshot. The source stands for one of release ddde32ba, which has only the first version of the call.
func TestAJoinerAsksASourceOfTheLastReleaseForItsCopy(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	source, joiner := c.create(fleet.AsSource).run(), c.create(fleet.AsEmpty).run()
	source.kill()
	creds, err := pki.Load(source.Credentials)
	require.NoError(t, err)
	var asked atomic.Bool
	old := http.NewServeMux()
	rpc.New[map[string]any, *fleet.Peer]("peer/send-copy", pki.Member).Handle(old, func(context.Context, map[string]any) (*fleet.Peer, error) {
		asked.Store(true)
		return nil, fleet.Refuse(fleet.Empty, "this stand-in has no database")
	})
	l, err := net.Listen("tcp", source.Address.Peer)
	require.NoError(t, err)
	go func() { _ = rpc.Serve(t.Context(), l, creds, old) }() // a failure fails the calls

	const symptom = "does not have the call /v2/peer/send-copy"
	var result error
	eventually(t, func() error { // a handshake may time out
		if result = joiner.fill(false, source); asked.Load() {
			result = nil
		} else if !strings.Contains(fmt.Sprint(result), symptom) {
			return result
		}
		return nil
	})
	known.Bug{Name: "a-copys-new-format-kept-its-old-name", Symptom: symptom}.Always(t, result)
}
