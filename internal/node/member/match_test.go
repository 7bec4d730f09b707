package member

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/fatal"
	"requorum/internal/node/pace"
)

// unasked is set in the environment of a member that ignores its peers' questions for marks. They ignore its own.
const unasked = "TEST_UNASKED"

// skipping is set in the environment of a member that denies a transaction or a revocation which names the key "denied", and fails a compare of "failed".
const skipping = "TEST_SKIPPING"

func vetAndSkip(r *pb.InternalRaftRequest, kv mvcc.KV, leases lease.Lessor) error {
	if string(r.GetAuthRoleRevokePermission().GetKey()) == "denied" {
		return auth.ErrPermissionDenied
	}
	for _, compare := range r.GetTxn().GetCompare() {
		switch string(compare.Key) {
		case "denied":
			return auth.ErrPermissionDenied
		case "failed":
			compare.Result = pb.Compare_NOT_EQUAL
		}
	}
	return fatal.Entry(r, kv, leases)
}

func init() {
	if os.Getenv(skipping) != "" {
		vetEntry = vetAndSkip
	}
	if os.Getenv(unasked) != "" {
		markQuestion = raftpb.MsgStorageApply
	}
}

func TestACopyThatSkipsAWriteAnswersNobody(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, tc := range map[string]struct {
		key           string
		wrong, writer int
	}{
		"a follower denies it":             {"denied", 2, 0},
		"the leader fails its compare":     {"failed", 0, 1},
		"its own member denies it":         {"denied", 0, 0},
		"its own member fails its compare": {"failed", 2, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			members := []*process{c.create(fleet.AsSource), c.create(fleet.AsEmpty), c.create(fleet.AsEmpty)}
			wrong := members[tc.wrong].runWith(skipping)
			for _, p := range members {
				if p != wrong {
					p.run()
				}
			}
			serve(time.Hour, members[0], members[0].join(members[1]), members[0].join(members[2]))
			c.put(wrong.client(), "k", "old")

			kv := pb.NewKVClient(members[tc.writer].dial(c.tenant))
			write := &pb.TxnRequest{
				Compare: []*pb.Compare{{Key: []byte(tc.key), TargetUnion: &pb.Compare_Version{}}},
				Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("k"), Value: []byte("new")}}}},
			}
			for deadline := time.Now().Add(soon); !wrong.state().Corrupt; {
				require.True(t, time.Now().Before(deadline), "the alarm is not raised")
				reply, err := kv.Txn(c.context(), write)
				require.NotEqual(t, codes.PermissionDenied, status.Code(err), "it denies a write that took effect")
				if err == nil {
					require.True(t, reply.Succeeded, "it fails a write that took effect")
					require.False(t, wrong.answersWith("k", "old"), "it answers without an acknowledged write")
				}
			}
		})
	}
}

func TestACopyThatSkipsTheEndOfARightSendsNoEventUnderIt(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	members, wrong := c.form(2), c.create(fleet.AsEmpty).runWith(skipping)
	sound := members[0]
	serve(time.Hour, append(members, sound.join(wrong))...)
	ctx, first := c.context(), sound.client()
	require.NoError(t, errors.Join(errOf(first.UserAdd(ctx, "app", "secret")), errOf(first.RoleAdd(ctx, "r")), errOf(first.UserGrantRole(ctx, "app", "r")),
		errOf(first.RoleGrantPermission(ctx, "r", "denied", "", clientv3.PermissionType(clientv3.PermRead)))))
	written := c.put(first, "denied", "v")
	c.enableAuth(first)
	app := wrong.dial(c.user("app"))
	watch := func() error {
		stream, err := pb.NewWatchClient(app).Watch(c.context())
		if err != nil {
			return err
		}
		create := &pb.WatchCreateRequest{Key: []byte("denied"), StartRevision: written}
		_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}) // Recv has the error
		for {
			if reply, err := stream.Recv(); err != nil || len(reply.Events) > 0 {
				return err
			}
		}
	}
	eventually(t, watch)

	admin := pb.NewAuthClient(sound.dial(c.user("root")))
	eventually(t, func() error {
		_, err := admin.RoleRevokePermission(ctx, &pb.AuthRoleRevokePermissionRequest{Role: "r", Key: []byte("denied")})
		if errors.Is(err, rpctypes.ErrGRPCPermissionNotGranted) || sound.state().Corrupt { // an earlier try took effect
			return nil
		}
		return err
	})
	require.Error(t, watch())
}

// The learner skips the same write as its source, which stands for having been filled from it.
func TestNoCopyOfAWrongCopyGetsAVote(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, wrongLeader := range map[string]bool{"the leader is its source": true, "its source no longer leads": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			leader := c.create(fleet.AsSource)
			if wrongLeader {
				leader.runWith(skipping)
			} else {
				leader.run()
			}
			voters := []*process{leader, leader.join(c.create(fleet.AsEmpty).run()), leader.join(c.create(fleet.AsEmpty).run())}
			serve(time.Hour, voters...)
			learner := c.create(fleet.AsEmpty).runWith(skipping)
			leader.change(fleet.AddLearner, learner)
			written := c.put(leader.client(), "k", "old")
			learner.await(func(s message.MemberState) bool { return int64(s.Revision) >= written && !s.Uncompared })
			skipped := voters[1].client().Txn(c.context()).If(clientv3.Compare(clientv3.Version("denied"), "=", 0)).Then(clientv3.OpPut("k", "new"))
			eventually(t, func() error {
				if _, err := skipped.Commit(); err != nil && !voters[1].state().Corrupt {
					return err
				}
				return nil
			})

			promote := fleet.Change{Kind: fleet.Promote, Member: learner.Identity.Member, URLs: []string{learner.peerURL()}}
			err := leader.propose(fleet.Proposal{Change: promote, From: leader.state().Membership})
			require.True(t, err != nil || leader.state().Corrupt, "it votes in a cluster that serves")
		})
	}
}

func TestNoVoterVouchesForTheWrongLeaderWhoseSnapshotItNeeds(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	wrong := c.create(fleet.AsSource).runWith(skipping)
	right, behind := wrong.join(c.create(fleet.AsEmpty).run()), wrong.join(c.create(fleet.AsEmpty).run())
	serve(time.Hour, wrong, right, behind)
	c.put(behind.client(), "k", "old")
	behind.signal(syscall.SIGSTOP)
	kv, ctx := pb.NewKVClient(wrong.dial(c.tenant)), c.bulkContext()
	var load errgroup.Group
	load.SetLimit(200)
	for range minKeptEntries + 1500 {
		load.Go(func() error {
			return pace.Poll(ctx, func() (bool, error) { return errOf(kv.Put(ctx, &pb.PutRequest{Key: []byte("other")})) == nil, nil })
		})
	}
	require.NoError(t, load.Wait())

	// Only the wrong copy takes the branch that writes.
	asking, stop := context.WithCancel(ctx)
	defer stop()
	txn := wrong.client().Txn(asking).If(clientv3.Compare(clientv3.Version("failed"), "=", 0)).Else(clientv3.OpPut("k", "wrong"))
	before, answered := wrong.state().Revision, make(chan error, 1)
	go func() { answered <- pace.Poll(asking, func() (bool, error) { return errOf(txn.Commit()) == nil, nil }) }()
	wrong.await(func(s message.MemberState) bool { return s.Revision > before })
	behind.signal(syscall.SIGCONT)
	wrong.await(func(s message.MemberState) bool { return s.Corrupt })
	stop()
	require.Error(t, <-answered, "it answers with the wrong branch")
}

// The compaction never ends, so no comparison of keys could.
func TestRepliesAreMatchedByAVoterOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	require.True(t, raft.IsLocalMsg(markQuestion) && raft.IsLocalMsg(markAnswer), "Raft must not act on them")
	c := newCluster(t)
	current, earlier := c.form(1)[0], c.create(fleet.AsEmpty).runWith(unasked, endlessCompaction)
	serve(time.Hour, current, current.join(earlier))
	client := current.client()
	var puts []clientv3.Op
	for i := range 100 {
		puts = append(puts, clientv3.OpPut(fmt.Sprint("filler", i), ""))
	}
	for range 15 {
		eventually(t, func() error { return errOf(client.Txn(c.context()).Then(puts...).Commit()) })
	}
	eventually(t, func() error {
		last, err := client.Put(c.context(), "filler", "")
		if err != nil {
			return err
		}
		return errOf(client.Compact(c.context(), last.Header.Revision))
	})
	revision := c.put(client, "k", "v")
	eventually(t, func() error { return errOf(client.Delete(c.context(), "absent")) })
	require.Equal(t, "v", c.get(client, "k"))
	require.NotEmpty(t, (<-client.Watch(c.context(), "k", clientv3.WithRev(revision))).Events)
}
