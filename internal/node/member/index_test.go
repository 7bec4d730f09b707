package member

import (
	"bytes"
	"errors"
	"io"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/rows"
	"requorum/internal/lab/known"
	"requorum/internal/node/boltfile"
	"requorum/internal/node/fatal"
	"requorum/internal/node/keystore"
	"requorum/internal/node/keystore/index"
	"requorum/internal/node/sums"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// flipping is set in the environment of a member in whose memory a bit of the key "victim" flips, when "flip" is put.
const flipping = "TEST_FLIPPING"

func init() {
	if os.Getenv(flipping) == "" {
		return
	}
	vetEntry = func(r *pb.InternalRaftRequest, kv mvcc.KV, leases lease.Lessor) error {
		if string(r.GetPut().GetKey()) == "flip" {
			survey := reflect.ValueOf(kv).FieldByName("WatchableKV").Interface().(*keystore.Store).Survey()
			defer survey.End()
			for e := range survey.Keys([]byte("victim"), []byte{}, survey.Revision()) {
				e.Key[len(e.Key)-1] |= 2 // a recent entry is given as it is kept
				break
			}
		}
		return fatal.Entry(r, kv, leases)
	}
}

// withWrongIndex returns the first of some voters. Its index has "victim" as "victio", and passes its checksums, as after a bug in making it.
func withWrongIndex(t *testing.T, voters int) *process {
	c := newCluster(t)
	members := c.form(voters)
	serve(time.Hour, members...)
	p := members[0]
	c.put(p.client(), "victim", "v")
	p.bury(p.client())
	p.kill()
	dir := walfile.Locate(p.dataDir())
	builder := index.NewBuilder(dir.Index())
	var list []rows.Row
	require.NoError(t, boltfile.View(dir.DB(), func(f *boltfile.File) error {
		buckets, err := f.Buckets()
		require.NoError(t, err)
		return f.Ascend(buckets["key"], nil, func(name, value []byte) error {
			builder.Add(name, bytes.Replace(value, []byte("victim"), []byte("victio"), 1))
			list = append(list, rows.Row{Place: index.Parse(name, value).Place, Sum: sums.Checksum(name, value)})
			return nil
		})
	}))
	wrong, err := builder.Finish(slices.Values(list))
	require.NoError(t, err)
	defer wrong.Close()
	require.NoError(t, wrong.Save(t.Context()))
	serve(time.Hour, p.run())
	return p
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

func TestAMemberWithAFlippedBitInItsIndexGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.create(fleet.AsSource).runWith(flipping)
	serve(time.Hour, p)
	kv := pb.NewKVClient(p.dial(c.tenant))
	c.put(p.client(), "victim", "v")
	_, _ = kv.Put(c.context(), &pb.PutRequest{Key: []byte("flip")}) // it may end at once
	_, err := kv.Range(c.context(), &pb.RangeRequest{Key: []byte("victim")})
	require.Error(t, err)
	p.requireEndsAndMends()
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
