package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/api"
	"requorum/internal/fleet"
)

// The rulings of a dispute's start and of its end.
const barred, cleared fleet.Ruling = 3, 4

func (p *process) rule(ruling fleet.Ruling) {
	require.NoError(p.c.t, errOf(api.Rule.Call(p.c.context(), p.c.operator, p.Address.Control, api.RuleRequest{Identity: p.Identity, Ruling: ruling})))
}

func (p *process) refusesAll() {
	conn := p.dial(p.c.tenant)
	p.c.refuses(p.reads(conn, 1), p.writes(conn, 1))
}

func TestABarOutlastsRestartsUntilALaterRulingLiftsIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	members := c.form(2)
	serve(time.Hour, members...)
	p := members[1]
	c.put(p.client(), "k", "v")
	p.rule(barred)
	p.kill()
	p.start().await(leased) // from the voters
	p.grant(time.Hour)      // one that its agent had from before
	p.rule(barred - 1)
	p.refusesAll()

	p.rule(cleared)
	p.rule(barred)
	require.Equal(t, "v", c.get(p.client(), "k"))
}

func TestALeaseBringsItsRuling(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	lease := api.Lease{Identity: p.Identity, Until: api.Now().Add(time.Hour), Duration: time.Hour, Ruling: barred}
	require.NoError(t, errOf(api.PushLease.Call(c.context(), c.agent, p.Address.Control, lease)))
	p.await(leased)
	p.refusesAll()
	p.kill()
	require.Equal(t, barred, p.start().await(leased).Ruling)
}

func TestAMemberThatMissedARulingCannotRenewItsOwnLease(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	members := c.form(2)
	serve(shortLease, members...)
	members[0].rule(barred)
	members[1].await(unleased)
	members[1].refusesAll()

	members[1].rule(barred)
	members[1].await(leased)
}
