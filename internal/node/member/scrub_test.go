package member

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/turns"
	"requorum/internal/wire/api"
)

var someLineup = message.Lineup{Generation: 1, Voters: 1}

func (p *process) sumRows(at int64, lineup message.Lineup) (message.HashReply, error) {
	return api.SumRows.Call(p.c.contextFor(soon), p.c.operator, p.Address.Control, message.SumRequest{Identity: p.Identity, Revision: fleet.Revision(at), Lineup: lineup})
}

func (p *process) awaitScrub(lineup message.Lineup) {
	eventually(p.c.t, func() error {
		reply, err := p.sumRows(1, lineup)
		if err == nil && reply.Scrubbed != lineup {
			err = errors.New("it has not been scrubbed")
		}
		return err
	})
}

func TestAComparisonReadsNoRowAndOnlyAScrubVouchesForTheDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.create(fleet.AsSource)
	machine := p.onMachine()
	serve(time.Hour, p.run())
	client := p.client()
	revision := c.put(client, "account", rightValue)
	p.bury(client)
	p.awaitScrub(someLineup)
	before, err := p.sumRows(revision, someLineup)
	require.NoError(t, err)

	neighbours, taken := turns.Try(machine, turns.Scrub, false)
	require.True(t, taken)
	p.alter(rightValue, wrongValue)
	after, err := p.sumRows(revision, message.Lineup{Generation: 2, Voters: 1})
	require.NoError(t, err)
	require.True(t, after.Like(before))
	require.Zero(t, after.Scrubbed, "the scrub from before a recovery counts after it")
	neighbours.End()
	p.requireCondemned()
}

func TestSumsShowADifferenceAndOutlastCompactions(t *testing.T) {
	t.Parallel()
	sumsOf := func(earlier, atTheCompaction string) (replies []message.HashReply) {
		c := newCluster(t)
		members := c.form(2)
		serve(time.Hour, members...)
		client := members[0].client()
		asked := c.put(client, "k", earlier)
		compacted := c.put(client, "other", atTheCompaction)
		eventually(t, func() error { return errOf(client.Compact(c.context(), compacted)) })
		last := c.put(client, "other", "")
		for _, p := range members {
			eventually(t, func() error { return errOf(p.client().Get(c.context(), "k")) })
			reply, err := p.sumRows(asked, someLineup)
			require.NoError(t, err)
			require.EqualValues(t, [2]int64{compacted, last}, [2]int64{int64(reply.Compacted), int64(reply.Revision)})
			replies = append(replies, reply)
		}
		return replies
	}
	one := sumsOf("one", "one")
	require.True(t, one[0].Like(one[1]))
	require.NotEqual(t, one[0].Hash, sumsOf("another", "one")[0].Hash)
	require.NotEqual(t, one[0].Hash, sumsOf("one", "another")[0].Hash)
}

func TestAScrubFindsAWrongIndex(t *testing.T) {
	t.Parallel()
	for _, compacted := range []bool{false, true} {
		t.Run(fmt.Sprint("compacted: ", compacted), func(t *testing.T) {
			t.Parallel()
			p := withWrongIndex(t, 1)
			if compacted {
				eventually(t, func() error {
					return errOf(p.client().Compact(p.c.context(), p.c.put(p.client(), "other", ""), clientv3.WithCompactPhysical()))
				})
			}
			reply, _ := p.sumRows(1, someLineup) // it may end before it answers
			require.Zero(t, reply.Scrubbed)
			p.requireEndsAndMends()
		})
	}
}
