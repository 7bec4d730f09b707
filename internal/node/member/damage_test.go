package member

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/sums"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const rightValue, wrongValue = "amount=1000", "amount=9000"

// alter changes bytes of the database in place, once they are there, as rot would.
func (p *process) alter(from, to string) {
	p.c.t.Helper()
	path := etcddir.DatabasePath(p.dataDir())
	eventually(p.c.t, func() error {
		content, err := os.ReadFile(path)
		if err == nil && !bytes.Contains(content, []byte(from)) {
			err = fmt.Errorf("%q is not in the database yet", from)
		}
		return err
	})
	content, err := os.ReadFile(path)
	require.NoError(p.c.t, err)
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(p.c.t, err)
	defer f.Close()
	for at := 0; bytes.Contains(content[at:], []byte(from)); at += len(from) {
		at += bytes.Index(content[at:], []byte(from))
		_, err := f.WriteAt([]byte(to), int64(at))
		require.NoError(p.c.t, err)
	}
}

// bury fills pages after what was last written and commits them, so that nothing writes it again.
func (p *process) bury(client *clientv3.Client) {
	for i := range 12 {
		p.c.put(client, fmt.Sprint("filler", i), strings.Repeat("x", 2000))
	}
	for range 2 {
		_, err := api.Hash.Call(p.c.context(), p.c.operator, p.Address.Control, api.HashRequest{Identity: p.Identity})
		require.NoError(p.c.t, err)
		p.c.put(client, "filler", "")
	}
}

func (p *process) requireCondemned() {
	p.c.t.Helper()
	select {
	case <-p.exited:
	case <-time.After(soon):
		require.FailNow(p.c.t, "the member goes on")
	}
	require.True(p.c.t, volume.Doubted(p.Volume))
	require.Equal(p.c.t, fleet.Damaged, fleet.ReasonOf(etcddir.Scrub(p.dataDir())))
}

func TestAValueThatRotsUnderARunningMemberIsNeverUsed(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	type use func(context.Context, *process, *clientv3.Client, pb.KVClient) error
	key := []byte("balance")
	get := func(ctx context.Context, _ *process, _ *clientv3.Client, kv pb.KVClient) error {
		return errOf(kv.Range(ctx, &pb.RangeRequest{Key: key}))
	}
	for name, use := range map[string]use{
		"a read": get,
		"a comparison": func(ctx context.Context, _ *process, _ *clientv3.Client, kv pb.KVClient) error {
			return errOf(kv.Txn(ctx, &pb.TxnRequest{
				Compare: []*pb.Compare{{Key: key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(wrongValue)}}},
				Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("order")}}}},
			}))
		},
		"a put that keeps the value": func(ctx context.Context, _ *process, _ *clientv3.Client, kv pb.KVClient) error {
			return errOf(kv.Put(ctx, &pb.PutRequest{Key: key, IgnoreValue: true}))
		},
		"a compaction that deletes it": func(ctx context.Context, p *process, client *clientv3.Client, kv pb.KVClient) error {
			return errOf(kv.Compact(ctx, &pb.CompactionRequest{Revision: p.c.put(client, string(key), "new"), Physical: true}))
		},
		"a read after a compaction that keeps it": func(ctx context.Context, p *process, client *clientv3.Client, kv pb.KVClient) error {
			_, _ = kv.Compact(ctx, &pb.CompactionRequest{Revision: p.c.put(client, "filler0", ""), Physical: true}) // it may meet the damage itself
			return get(ctx, p, client, kv)
		},
		"a defragmentation": func(ctx context.Context, p *process, _ *clientv3.Client, _ pb.KVClient) error {
			return errOf(pb.NewMaintenanceClient(p.dial(p.c.tenant)).Defragment(ctx, &pb.DefragmentRequest{}))
		},
		"a watch": func(ctx context.Context, p *process, _ *clientv3.Client, _ pb.KVClient) error {
			watch, err := pb.NewWatchClient(p.dial(p.c.tenant)).Watch(ctx)
			if err == nil {
				err = watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: key, StartRevision: 1}}})
			}
			for reply := new(pb.WatchResponse); err == nil && len(reply.Events) == 0; {
				reply, err = watch.Recv()
			}
			return err
		},
		"a tenant's snapshot": func(ctx context.Context, p *process, _ *clientv3.Client, _ pb.KVClient) error {
			stream, err := pb.NewMaintenanceClient(p.dial(p.c.tenant)).Snapshot(ctx, &pb.SnapshotRequest{})
			for reply := (&pb.SnapshotResponse{RemainingBytes: 1}); err == nil && reply.RemainingBytes > 0; {
				reply, err = stream.Recv()
			}
			return err
		},
		"a backup": func(ctx context.Context, p *process, _ *clientv3.Client, _ pb.KVClient) error {
			stream, err := api.SnapshotMember.Open(ctx, p.c.agent, p.Address.Control, p.Identity)
			if err != nil {
				return err
			}
			defer stream.Close()
			return errOf(io.Copy(io.Discard, stream))
		},
		"a person's comparison": func(ctx context.Context, p *process, _ *clientv3.Client, _ pb.KVClient) error {
			admin := rpc.NewClient(p.c.issue(pki.Admin, "admin"), pki.Member)
			return errOf(api.SumAndScrub.Call(ctx, admin, p.Address.Control, api.HashRequest{Identity: p.Identity}))
		},
		"the operator's comparison": func(ctx context.Context, p *process, _ *clientv3.Client, _ pb.KVClient) error {
			return errOf(api.Hash.Call(ctx, p.c.operator, p.Address.Control, api.HashRequest{Identity: p.Identity}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			p := c.form(1)[0]
			serve(time.Hour, p)
			client, kv := p.client(), pb.NewKVClient(p.dial(c.tenant))
			c.put(client, string(key), rightValue)
			p.bury(client)
			p.alter(rightValue, wrongValue)
			require.Error(t, use(c.context(), p, client, kv))
			p.requireCondemned()

			p.start().requireCondemned() // nor will it boot
		})
	}
}

// An install gives most parts of etcd a backend of their own, so this is done on a member that has had one.
func TestARoleThatRotsGrantsNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	leader := c.form(1)[0]
	serve(time.Hour, leader)
	client, ctx := leader.client(), c.context()
	require.NoError(t, errOf(client.RoleAdd(ctx, "reader")))
	require.NoError(t, errOf(client.RoleGrantPermission(ctx, "reader", "/public/", "/public0", clientv3.PermissionType(clientv3.PermRead))))
	leader = c.restore(leader)
	joiner := leader.join(c.createIn(2, fleet.AsEmpty).run())
	serve(time.Hour, leader, joiner)
	joiner.bury(joiner.client())
	// Each commit moves the role's page, so one that is under way can leave a sound copy behind the alteration.
	for tries := 1; ; tries++ {
		joiner.alter("/public/", "/PUBLIC/")
		role, err := pb.NewAuthClient(joiner.dial(c.tenant)).RoleGet(ctx, &pb.AuthRoleGetRequest{Role: "reader"})
		if err != nil {
			break
		}
		require.Equal(t, "/public/", string(role.Perm[0].Key))
		require.Less(t, tries, 3, "the rot is never noticed")
	}
	joiner.requireCondemned()
}

// restore stops a member and makes it the source of an override, which every joiner must take a snapshot of.
func (c *cluster) restore(old *process) *process {
	old.kill()
	p := c.place(2)
	require.NoError(c.t, os.CopyFS(p.Volume, os.DirFS(old.Volume)))
	disk, err := etcddir.Read(p.dataDir())
	require.NoError(c.t, err)
	return p.rewrite(fleet.AsSource, fleet.Origin{Log: disk.Log, MinRevision: 1000}).run()
}

func (c *cluster) createIn(g fleet.Generation, kind fleet.RewriteKind) *process {
	p := c.place(g)
	require.NoError(c.t, os.Mkdir(p.Volume, 0o700))
	return p.rewrite(kind, fleet.Origin{})
}

func TestADamagedLeaderCompletesNoSnapshot(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	leader := c.form(1)[0]
	serve(time.Hour, leader)
	client := leader.client()
	c.put(client, "balance", rightValue)
	leader.bury(client)
	leader = c.restore(leader)
	leader.alter(rightValue, wrongValue)
	joiner := c.createIn(2, fleet.AsEmpty).run()
	leader.change(fleet.AddLearner, joiner)
	leader.requireCondemned()
	require.Zero(t, joiner.state().Applied)
	received, err := filepath.Glob(filepath.Join(joiner.dataDir(), "member", "snap", "*.snap.db"))
	require.NoError(t, err)
	require.Empty(t, received)
}

// resumWithItsHistory makes the sums fit the rows, and keeps the running sum that an adoption would begin anew.
func (p *process) resumWithItsHistory() {
	t, path := p.c.t, etcddir.DatabasePath(p.dataDir())
	editDigest := func(change func(fields map[string]json.RawMessage)) {
		db, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true})
		require.NoError(t, err)
		defer db.Close()
		require.NoError(t, db.Update(func(tx *bbolt.Tx) error {
			bucket, key, fields := tx.Bucket([]byte("requorum.sums")), []byte("digest"), map[string]json.RawMessage{}
			require.NoError(t, json.Unmarshal(bytes.Clone(bucket.Get(key)[crc32.Size:]), &fields))
			change(fields)
			text, err := json.Marshal(fields)
			require.NoError(t, err)
			sum := crc32.Update(uint32(len(key)), crc32.MakeTable(crc32.Castagnoli), slices.Concat(key, text))
			return bucket.Put(key, append(binary.BigEndian.AppendUint32(nil, sum), text...))
		}))
	}
	var history json.RawMessage
	editDigest(func(fields map[string]json.RawMessage) { history = fields["history"] })
	require.NoError(t, sums.Resum(path))
	editDigest(func(fields map[string]json.RawMessage) { fields["history"] = history })
}

// The wrong copy takes the other branch of a transaction. By the time that anyone looks, the key has been
// overwritten and its history compacted, so both copies hold exactly the same rows.
func TestSoundCopiesThatOnceDifferedShutTheCluster(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	client, ctx, wrong := members[0].client(), c.context(), members[2]
	c.put(client, "balance", rightValue)
	wrong.bury(client)
	wrong.kill()
	wrong.resumWithItsHistory()
	serve(time.Hour, wrong.run())
	require.False(t, wrong.state().Corrupt, "new sums alone are no difference")

	wrong.kill()
	wrong.alter(rightValue, wrongValue)
	wrong.resumWithItsHistory()

	_, err := client.Txn(ctx).If(clientv3.Compare(clientv3.Value("balance"), "=", rightValue)).
		Then(clientv3.OpPut("paid", "yes")).Else(clientv3.OpPut("paid", "no")).Commit()
	require.NoError(t, err)
	c.put(client, "balance", "0")
	require.NoError(t, errOf(client.Compact(ctx, c.put(client, "paid", "later"), clientv3.WithCompactPhysical())))
	wrong.run()
	for _, p := range members {
		p.await(func(s message.MemberState) bool { return s.Corrupt })
		require.Error(t, errOf(pb.NewKVClient(p.dial(c.tenant)).Range(ctx, &pb.RangeRequest{Key: []byte("paid"), Serializable: true})))
	}
}
