package member

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func hasBooted(s message.MemberState) bool { return s.Booted }

func (p *process) refusesAll() {
	conn := p.dial(p.c.tenant)
	p.c.refuses(p.reads(conn, 1), p.writes(conn, 1))
}

func TestTheAlarmShutsEveryGateAndOutlastsRestarts(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	members := c.form(3)
	serve(time.Hour, members...)
	first, away := members[0], members[2]
	client := first.client()
	c.put(client, "k", "v")
	away.kill()
	require.NoError(t, errOf(api.RaiseAlarm.Call(c.context(), c.operator, first.Address.Control, first.Identity)))
	require.ErrorContains(t, errOf(pb.NewKVClient(client.ActiveConnection()).Range(c.context(), &pb.RangeRequest{Key: []byte("k")})), "copies differ")

	members[1].kill()
	members[1].start().await(hasBooted)
	away.start().await(hasBooted) // it has yet to hear
	for _, p := range members {
		p.grant(time.Hour)
		p.await(func(s message.MemberState) bool { return s.Leader != 0 })
		p.refusesAll()
	}
	err := errOf(api.ClearAlarm.Call(c.context(), c.operator, first.Address.Control, first.Identity))
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(err), "a late request must not open copies that differ")
}

func TestTheAlarmIsClearedBeforeAGenerationOpens(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	require.NoError(t, errOf(api.RaiseAlarm.Call(c.context(), c.operator, p.Address.Control, p.Identity)))
	p.await(func(s message.MemberState) bool { return s.Corrupt })
	require.NoError(t, errOf(api.ClearAlarm.Call(c.context(), c.operator, p.Address.Control, p.Identity)))
	serve(time.Hour, p)
	c.put(p.client(), "k", "v")
}

func TestAMemberThatTheFirstReleaseBarredStaysBarred(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	p.kill()
	id, err := json.Marshal(p.Identity)
	require.NoError(t, err)
	notes := fmt.Appendf(nil, `{"version":1,"identity":%s,"lease":60000000000,"ruling":3,"overwrites":1}`, id)
	require.NoError(t, os.WriteFile(filepath.Join(p.Volume, notesFile), notes, 0o600))
	for range 2 { // the first life writes the notes again
		p.start().await(hasBooted)
		p.grant(time.Hour)
		require.True(t, p.await(leased).Barred)
		p.refusesAll()
		p.kill()
	}
}

func TestAMemberWithNoAlarmShowsItsKeysOnlyOnAnOperatorsWord(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	c.put(p.client(), "k", "v")
	admin, request := rpc.NewClient(c.issue(pki.Admin, "ada"), pki.Member), api.KeyRequest{Identity: p.Identity, Key: []byte("k")}
	require.Error(t, errOf(api.NoteDispute.Call(c.context(), admin, p.Address.Control, p.Identity)))
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(errOf(api.ShowKey.Call(c.context(), admin, p.Address.Control, request))))
	require.NoError(t, errOf(api.NoteDispute.Call(c.context(), c.operator, p.Address.Control, p.Identity)))
	held, err := api.ShowKey.Call(c.context(), admin, p.Address.Control, request)
	require.NoError(t, err)
	require.EqualValues(t, "v", held.Value)
}
