package member

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/membershippb"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/livegate"
	"requorum/internal/node/pace"
	"requorum/internal/node/walfile"
)

// published are the IDs whose names are in a stopped member's log.
func (p *process) published() (ids []fleet.MemberID) {
	disk, err := etcddir.Read(p.dataDir())
	require.NoError(p.c.t, err)
	require.NoError(p.c.t, walfile.Locate(p.dataDir()).Entries(disk.Log, func(e walfile.Entry, _ []byte) error {
		if r := new(pb.InternalRaftRequest); proto.Unmarshal(e.Payload, r) == nil && r.ClusterMemberAttrSet != nil {
			ids = append(ids, fleet.MemberID(r.ClusterMemberAttrSet.Member_ID))
		}
		return nil
	}))
	return ids
}

func TestTheNameOfAStrangerInTheLogEndsNoMember(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	named := &membershippb.ClusterMemberAttrSetRequest{Member_ID: 77, MemberAttributes: &membershippb.Attributes{Name: "stranger"}}
	p.forwardEntry(pbutil.MustMarshalMessage(&pb.InternalRaftRequest{Header: new(pb.RequestHeader), ClusterMemberAttrSet: named}))
	c.put(p.client(), "k", "v")
	p.kill()
	require.Contains(t, p.published(), fleet.MemberID(77))
	serve(time.Hour, p.run())
	p.bury(p.client())
	p.kill()
	serve(time.Hour, p.run())
	require.Equal(t, "v", c.get(p.client(), "k"))
}

func TestAJoinerThatRejoinsPublishesOnlyItsNewID(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	k, source, joiner := c.newKeeper(), members[1], c.create(fleet.AsEmpty).run()
	first := joiner.Identity.Member
	origin, _ := k.leadAlone(source, k.attach(members[0]))
	require.NoError(t, joiner.rejoin(source, origin))
	source.join(joiner)
	time.Sleep(livegate.Patience + time.Second) // etcd tries again after that
	source.kill()
	require.NotContains(t, source.published(), first)
}

func TestALeaderThatRejoinedBeforeItsFirstMarkFillsAnEmptyMember(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	k, source, second := c.newKeeper(), members[1], members[2]
	old, client := k.attach(members[0]), second.client()
	for i := range 3 {
		c.put(client, fmt.Sprint(i), strings.Repeat("v", 400<<10))
	}
	time.Sleep(BatchInterval + 3*pace.ChoreEvery) // for the entries to leave the memory, and reach the database
	members[0].kill()
	second.freeze(1)
	origin, _ := k.leadAlone(source, old)
	require.NoError(t, second.rejoin(source, origin))
	source.join(second)
	eventually(t, func() error { // the source may end before it answers
		if from := second.state().Membership; len(from) > 1 {
			for _, p := range []*process{source, second} {
				_ = p.propose(fleet.Proposal{Change: fleet.Change{Kind: fleet.Remove, Member: source.Identity.Member}, From: from})
			}
			return fmt.Errorf("the members were %v", from)
		}
		return nil
	})
	second.await(func(s message.MemberState) bool { return s.Leader == second.Identity.Member })
	empty := second.join(second.joiner().run())
	serve(time.Hour, empty)
	require.Len(t, c.get(empty.client(), "0"), 400<<10)
}

func TestOnlyAStrangerOutlivesAPanicInACall(t *testing.T) {
	call := func(stranger bool) (err error) {
		defer refuseAsStranger(func() bool { return stranger }, &err)
		panic("failed to find local ID in cluster members")
	}
	require.Equal(t, errStranger, call(true))
	require.Panics(t, func() { _ = call(false) })
}
