package member

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/core/standby"
	"requorum/internal/core/ticket"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/tickets"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/api"
)

func (p *process) tellOfStandby(fate fleet.StandbyFate, readAfter api.MemberClock) (heard api.StandbyHeard) {
	eventually(p.c.t, func() (err error) {
		heard, err = api.TellOfStandby.Call(p.c.context(), p.c.operator, p.Address.Control, api.StandbyWord{Identity: p.Identity, Fate: fate, ReadAfter: readAfter})
		return err
	})
	return heard
}

func (c *cluster) allRefuse(members ...*process) {
	for _, p := range members {
		conn := p.dial(c.tenant)
		c.refuses(p.reads(conn, 1), p.writes(conn, 1))
	}
}

func TestASourceThatWasDownServesOnlyOnAFreshAnswer(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	members := c.form(3)
	serve(time.Hour, members...)
	var before api.MemberClock
	for _, p := range members {
		heard := p.tellOfStandby(fleet.StandbyFollows, api.MemberClock{})
		require.False(t, heard.Shut)
		before = heard.Now
	}
	for _, p := range members {
		p.kill()
	}
	for _, p := range members {
		p.start()
		p.grant(time.Hour)
	}
	last := members[2]
	heard := last.tellOfStandby(fleet.StandbyFollows, before)
	require.True(t, heard.Shut, "that answer was for an earlier process")
	c.allRefuse(members...)

	eventually(t, func() error { // the others borrow from it
		heard = last.tellOfStandby(fleet.StandbyFollows, api.MemberClock{})
		last.tellOfStandby(fleet.StandbyFollows, heard.Now)
		_, err := members[0].client().Put(c.context(), "k", "v")
		return err
	})
	last.tellOfStandby(fleet.StandbyPromoted, api.MemberClock{})
	require.True(t, last.tellOfStandby(fleet.StandbyFollows, heard.Now).Shut, "a late answer does not undo a promotion")
	c.allRefuse(last)
}

func TestASourceThatWasPausedAsksBeforeItServes(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	members := c.form(3)
	serve(time.Hour, members...)
	for _, p := range members {
		p.tellOfStandby(fleet.StandbyFollows, api.MemberClock{})
	}
	for _, p := range members[1:] { // the other runs on, with no quorum
		p.signal(syscall.SIGSTOP)
	}
	time.Sleep(standby.PromotionWait)
	for _, p := range members[1:] {
		p.signal(syscall.SIGCONT)
	}
	eventually(t, func() error {
		_, err := members[0].look(time.Second)
		return err
	})
	c.allRefuse(members...)
	for _, p := range members {
		p.tellOfStandby(fleet.StandbyRemoved, api.MemberClock{})
	}
	c.put(members[0].client(), "k", "v")
}

// A source's log has every copy of a write that a gateway sent again (rule 25).
func TestACopyThatIsFedAWriteTwiceUnderOneTicketAppliesItOnce(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	p := c.copyOfOld()
	put, err := proto.Marshal(&pb.InternalRaftRequest{Header: &pb.RequestHeader{ID: 1}, Put: &pb.PutRequest{Key: []byte("k")}})
	require.NoError(t, err)
	var fed [][]byte
	for link := range adoption.Link(2) {
		logged := etcddb.Request(walfile.Entry{Payload: tickets.Attach(put, ticket.Ticket{ID: ticket.ID{1}})})
		request, err := etcddb.Marked(logged, adoption.Mark{After: link, Link: link + 1})
		require.NoError(t, err)
		fed = append(fed, request)
	}
	var state api.CopyState
	eventually(t, func() (err error) {
		state, err = api.FeedCopy.Call(c.context(), c.operator, p.Address.Control, api.FeedCopyRequest{Identity: p.Identity, Requests: fed})
		return err
	})
	require.EqualValues(t, 2, state.Copy.Link)
	require.EqualValues(t, 2, state.Revision)
}
