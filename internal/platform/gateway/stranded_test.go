package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

func TestOnlyClientsWhoseMembersAreAllSilentAreStranded(t *testing.T) {
	var stranded bool
	g := newGateway(t.Context(), Config{Stranded: func() { stranded = true }})
	p, last := newPool(t.Context(), "shop", nil, false), new(backend)
	p.backends = map[fleet.Address]*backend{{Client: "dead"}: {}, {Client: "last"}: last}
	g.pools["shop"], p.clients = p, 1
	for range 2 * lateAfter / tick {
		p.hear(last, api.IsFrozen)
		g.advance()
	}
	require.False(t, stranded, "one member still speaks")
	p.clients = 0
	for range lateAfter / tick {
		g.advance()
	}
	require.False(t, stranded, "nobody waits")
	p.clients = 1
	g.advance()
	require.True(t, stranded)
}
