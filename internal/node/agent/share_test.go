package agent_test

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// floorsAs returns a function that asks the machine for a cluster's floors, as the agent of another host.
func (m *machine) floorsAs(name, host string) func(fleet.ClusterUID) fleet.Floors {
	dir := pki.Dir(m.t.TempDir())
	require.NoError(m.t, m.authority.Issue(dir, pki.Identity{Role: pki.Agent, Name: name}, host))
	creds, err := pki.Load(dir)
	require.NoError(m.t, err)
	client := rpc.NewClient(creds, pki.Agent)
	return func(uid fleet.ClusterUID) fleet.Floors {
		ctx, cancel := context.WithTimeout(m.t.Context(), patience)
		defer cancel()
		stream, err := api.FollowFloors.Open(ctx, client, m.Listen, []fleet.ClusterUID{uid})
		require.NoError(m.t, err)
		defer stream.Close()
		var news map[fleet.ClusterUID]fleet.Floors
		require.NoError(m.t, json.NewDecoder(stream).Decode(&news))
		return news[uid]
	}
}

func TestOnlyAClustersOwnAgentsHearItsFloors(t *testing.T) {
	w := newWorld(t)
	w.eachOperator(func(o *operator) { o.lease, o.sharers["uid-shop"] = time.Hour, []string{w.address()} })
	m := w.newMachine()
	c := m.create("shop")
	c.write(1)
	fellow, stranger := m.floorsAs("fellow", w.host), m.floorsAs("stranger", "stranger.invalid")
	w.eventually("a fellow hears", func() bool { return len(fellow(c.id.UID)) > 0 })
	require.Empty(t, stranger(c.id.UID))
}

func TestANewMembersAgentHearsFloorsBeforeTheNextLease(t *testing.T) {
	w := newWorld(t)
	w.eachOperator(func(o *operator) { o.lease = time.Hour })
	m := w.newMachine()
	c := m.create("shop")
	c.write(1)
	w.eachOperator(func(o *operator) { o.sharers[c.id.UID] = []string{w.address()} })
	newcomer := m.floorsAs("newcomer", w.host)
	w.eventually("it hears", func() bool { return len(newcomer(c.id.UID)) > 0 })
}

func TestAKeeperHearsEveryFloorFromItsMembersAgent(t *testing.T) {
	w := newWorld(t)
	first, second := w.newMachine(), w.newMachine()
	w.eachOperator(func(o *operator) { o.sharers["uid-shop"] = []string{first.Listen, second.Listen} })
	c, mirrored := first.create("shop"), second.attachAs(identity("shop", 2, 1))
	mirrored.resume(mirrored.firstRewrite())
	c.write(1)
	link := fleet.MirrorLink{ID: "mirror", Keeper: "keeper", Address: w.address()}
	// The agent notes the mirror before it tells the member, which waits for a keeper that does not listen.
	_, _ = call(second, api.NoteMirrors, message.MirrorsRequest{Identity: mirrored.id, Notes: fleet.MirrorNotes{Waits: []fleet.MirrorLink{link}}})
	keeper := second.floorsAs("keeper", "keeper.invalid")
	w.eventually("it hears the other member's", func() bool { return keeper(c.id.UID)[c.id.FloorKey()].Revision > 0 })
	require.Empty(t, first.floorsAs("keeper", "keeper.invalid")(c.id.UID))
}
