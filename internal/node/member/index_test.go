package member

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
	"requorum/internal/node/fatal"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// flipping is set in the environment of a member whose index has "victim" as "victio", once "flip" has been put.
const flipping = "TEST_FLIPPING"

func init() {
	if os.Getenv(flipping) == "" {
		return
	}
	var indexed []byte // etcd keeps the bytes of a key's first request
	vetEntry = func(r *pb.InternalRaftRequest, kv mvcc.KV, leases lease.Lessor) error {
		if key := r.GetPut().GetKey(); string(key) == "victim" && indexed == nil {
			indexed = key
		} else if string(key) == "flip" {
			indexed[len(indexed)-1] |= 2
		}
		return fatal.Entry(r, kv, leases)
	}
}

// withWrongIndex returns the first of some voters.
func withWrongIndex(t *testing.T, voters int) *process {
	c := newCluster(t)
	members := []*process{c.create(fleet.AsSource).runWith(flipping)}
	for range voters - 1 {
		members = append(members, members[0].join(c.create(fleet.AsEmpty).run()))
	}
	serve(time.Hour, members...)
	client := members[0].client()
	c.put(client, "victim", "v")
	c.put(client, "flip", "")
	return members[0]
}

func TestAFullComparisonFindsAWrongIndex(t *testing.T) {
	t.Parallel()
	for name, compacted := range map[string]bool{"in the history": false, "before a compaction": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := withWrongIndex(t, 1)
			if compacted {
				eventually(t, func() error { return errOf(p.client().Compact(p.c.context(), p.c.put(p.client(), "other", ""))) })
			}
			_, err := api.Hash.Call(p.c.contextFor(soon), p.c.operator, p.Address.Control, api.HashRequest{Identity: p.Identity})
			require.Error(t, err, "it sees nothing wrong")
			p.requireEndsAndMends()
		})
	}
}

func TestASoundIndexPassesWhateverOneRevisionDidToAKey(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	client := p.client()
	// etcd sees no overlap with a deletion that has no end.
	put, remove := clientv3.OpPut("k", "v"), clientv3.OpDelete("a", clientv3.WithFromKey())
	for _, ops := range [][]clientv3.Op{{put, remove}, {put}, {remove, put}, {put, remove}, {put}} {
		eventually(t, func() error { return errOf(client.Txn(c.context()).Then(ops...).Commit()) })
	}
	for revision := range int64(5) {
		eventually(t, func() error { // a compaction whose call timed out may still overtake it
			return errOf(api.Hash.Call(c.context(), c.operator, p.Address.Control, api.HashRequest{Identity: p.Identity}))
		})
		p.awaitScrub(message.Lineup{Generation: 1, Voters: uint64(revision)})
		_, _ = client.Compact(c.context(), revision+2) // the hash must pass either way
	}
}

func TestAListOfKeysByAWrongIndexEnds(t *testing.T) {
	t.Parallel()
	p := withWrongIndex(t, 1)
	p.c.put(p.client(), "victim", "v") // so that the index has it under both names
	require.NoError(t, errOf(api.NoteDispute.Call(p.c.context(), p.c.operator, p.Address.Control, p.Identity)))
	admin := rpc.NewClient(p.c.issue(pki.Admin, "admin"), pki.Member)
	if list, err := api.ListKeys.Open(p.c.contextFor(soon), admin, p.Address.Control, p.Identity); err == nil {
		defer list.Close()
		read, _ := io.CopyN(io.Discard, list, 1<<16)
		require.Less(t, read, int64(1<<16), "it lists two keys for ever")
	}
	p.requireEndsAndMends()
}

func (p *process) requireEndsAndMends() {
	select {
	case <-p.exited:
	case <-time.After(soon):
		require.Fail(p.c.t, "it goes on with a wrong index")
	}
	serve(time.Hour, p.run())
	client := p.client()
	p.c.put(client, "other", "")
	require.Equal(p.c.t, "v", p.c.get(client, "victim"))
}

func TestAMemberWithAWrongIndexGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	p := withWrongIndex(t, 3)
	var result error
	client := p.client()
	eventually(t, func() error {
		reply, err := client.Get(p.c.context(), "victim")
		if err == nil && len(reply.Kvs) == 0 {
			result = errors.New("an acknowledged key is missing")
		}
		return err
	})
	known.Bug{Name: "a-wrong-index-answers", Symptom: "key is missing"}.Always(t, result)
}
