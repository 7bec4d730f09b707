package etcddir

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
)

func grantEntry(id, ttl int64) *raftpb.Entry {
	return asEntry(&pb.InternalRaftRequest{LeaseGrant: &pb.LeaseGrantRequest{ID: id, TTL: ttl}})
}

func revokeEntry(id int64) *raftpb.Entry {
	return asEntry(&pb.InternalRaftRequest{LeaseRevoke: &pb.LeaseRevokeRequest{ID: id}})
}

func lockEntry(key string, id int64) *raftpb.Entry {
	return asEntry(&pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte(key), Lease: id}})
}

func askedBy(user string, r *pb.InternalRaftRequest) *raftpb.Entry {
	r.Header = &pb.RequestHeader{Username: user}
	return asEntry(r)
}

// lostEntry is the nth after the last that is kept.
func lostEntry(kept fleet.Position, n int, e *raftpb.Entry) fleet.LeaseLog {
	return leaseLogOf(entry{Position: fleet.Position{Term: kept.Term, Index: kept.Index + fleet.Index(n)}, payload: e.GetData()}, true)
}

// overrideOf is a target that gives up a generation, and revokes the leases of up to a minute.
func (n *node) overrideOf(g fleet.Generation) Target {
	target := n.target(fleet.AsSource, g+1, uint32(g)+1, n.read().Log)
	target.Origin.MinRevision, target.Origin.Committed, target.Origin.After = 1000*fleet.Revision(g), target.Origin.Log.Last, g
	target.Origin.Revoke = fleet.Revocation{UpTo: time.Minute, After: g}
	return target
}

func TestAnOverrideEndsTheLongLeasesThatLostEntriesReleased(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.put("plain", 1, 1)
	n.stop()
	kept := n.appendTail(grantEntry(1, 3600), lockEntry("released", 1), grantEntry(2, 3600), lockEntry("held", 2),
		grantEntry(3, 3600), lockEntry("granted again", 3)).Log.Last
	target := n.overrideOf(1)
	target.Lost = NewLostLeases(kept)
	for i, e := range []*raftpb.Entry{revokeEntry(2), revokeEntry(1), revokeEntry(3), grantEntry(3, 3600)} { // the first is not a lost one
		e.Term, e.Index = new(uint64(kept.Term)), new(uint64(kept.Index)+uint64(i))
		raw, err := proto.Marshal(e)
		require.NoError(t, err)
		require.NoError(t, target.Lost.AddEntries([][]byte{raw}))
	}
	var keys []string
	for _, kv := range n.become(target).start().ready().get("").Kvs {
		keys = append(keys, string(kv.Key))
	}
	require.Equal(t, []string{"held", "plain0"}, keys)
	wait, err := LongestRevoked(n.etcd.Server.Backend())
	require.NoError(t, err)
	require.Zero(t, wait, "nobody holds a lease that was released")
}

func TestAnOverrideEndsALeaseOnlyIfItsRevocationWasPermitted(t *testing.T) {
	t.Parallel()
	type request = pb.InternalRaftRequest
	as := func(user string, r *request) *raftpb.Entry {
		r.Header = &pb.RequestHeader{Username: user, AuthRevision: 100}
		return asEntry(r)
	}
	revoke := func(user string) *raftpb.Entry { return as(user, &request{LeaseRevoke: &pb.LeaseRevokeRequest{ID: 1}}) }
	enable := func() *raftpb.Entry { return as("root", &request{AuthEnable: &pb.AuthEnableRequest{}}) }
	forbid := func() *raftpb.Entry {
		return as("root", &request{AuthUserRevokeRole: &pb.AuthUserRevokeRoleRequest{Name: "bob", Role: "bob"}})
	}
	for name, c := range map[string]struct {
		authOff, held bool
		lost          []*raftpb.Entry // nil is a gap
	}{
		"permitted":          {lost: []*raftpb.Entry{lockEntry("lock", 1), revoke("bob")}},
		"by root":            {lost: []*raftpb.Entry{forbid(), nil, revoke("root")}},
		"with auth off":      {authOff: true, lost: []*raftpb.Entry{forbid(), lockEntry("secret", 1), revoke("eve")}},
		"a refused grant":    {lost: []*raftpb.Entry{grantEntry(1, 3600), revoke("bob")}},
		"denied all along":   {held: true, lost: []*raftpb.Entry{revoke("eve")}},
		"a role was taken":   {held: true, lost: []*raftpb.Entry{forbid(), revoke("bob")}},
		"a key was attached": {held: true, lost: []*raftpb.Entry{lockEntry("secret", 1), revoke("bob")}},
		"auth was enabled":   {held: true, authOff: true, lost: []*raftpb.Entry{enable(), revoke("eve")}},
		"after a gap":        {held: true, authOff: true, lost: []*raftpb.Entry{nil, revoke("eve")}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := alone(t, "a")
			n.put("plain", 1, 1)
			n.stop()
			tail := []*raftpb.Entry{grantEntry(1, 3600), lockEntry("lock", 1)}
			for _, user := range []string{"root", "bob"} {
				tail = append(tail, as("root", &request{AuthUserAdd: &pb.AuthUserAddRequest{Name: user, Options: &authpb.UserAddOptions{NoPassword: true}}}),
					as("root", &request{AuthRoleAdd: &pb.AuthRoleAddRequest{Name: user}}),
					as("root", &request{AuthUserGrantRole: &pb.AuthUserGrantRoleRequest{User: user, Role: user}}))
			}
			tail = append(tail, as("root", &request{AuthRoleGrantPermission: &pb.AuthRoleGrantPermissionRequest{
				Name: "bob", Perm: &authpb.Permission{PermType: authpb.Permission_READWRITE, Key: []byte("lock")},
			}}))
			if !c.authOff {
				tail = append(tail, enable())
			}
			kept := n.appendTail(tail...).Log.Last
			target := n.overrideOf(1)
			target.Lost = NewLostLeases(kept, fleet.TenantLease{ID: 1})
			for i, e := range c.lost {
				if e != nil {
					target.Lost.Add(lostEntry(kept, i+1, e))
				}
			}
			left, err := Leases(n.become(target).dir, LeaseQuery{UpTo: time.Minute})
			require.NoError(t, err)
			require.Equal(t, c.held, left.KeptCount == 1)
			require.Equal(t, c.held, n.start().ready().etcd.Server.KV().Rev() == int64(target.Origin.MinRevision), "etcd itself must agree")
		})
	}
}

// A member that has yet to apply the enabling of auth logs a revocation with no login, which is then denied.
func TestAGapMayHideTheFirstEnablingOfAuth(t *testing.T) {
	t.Parallel()
	addRoot := asEntry(&pb.InternalRaftRequest{AuthUserAdd: &pb.AuthUserAddRequest{Name: rootUser}})
	for name, c := range map[string]struct {
		held bool
		lost []*raftpb.Entry // nil is a gap
	}{
		"all of it":         {true, []*raftpb.Entry{nil, nil, nil, revokeEntry(1)}},
		"in pieces":         {true, []*raftpb.Entry{nil, lockEntry("lock", 1), nil, nil, revokeEntry(1)}},
		"its last steps":    {true, []*raftpb.Entry{addRoot, nil, nil, revokeEntry(1)}},
		"too short a gap":   {false, []*raftpb.Entry{nil, nil, revokeEntry(1)}},
		"after the release": {false, []*raftpb.Entry{revokeEntry(1), nil, nil, nil, addRoot}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := alone(t, "a")
			n.put("plain", 1, 1)
			n.stop()
			kept := n.appendTail(grantEntry(1, 3600), lockEntry("lock", 1)).Log.Last
			target := n.overrideOf(1)
			target.Lost = NewLostLeases(kept, fleet.TenantLease{ID: 1})
			for i, e := range c.lost {
				if e != nil {
					target.Lost.Add(lostEntry(kept, i+1, e))
				}
			}
			left, err := Leases(n.become(target).dir, LeaseQuery{UpTo: time.Minute})
			require.NoError(t, err)
			require.Equal(t, c.held, left.KeptCount == 1)
		})
	}
}

func TestALeaseThatBeganInLostEntriesIsWaitedForOrListed(t *testing.T) {
	t.Parallel()
	kept := fleet.Position{Term: 1, Index: 10}
	lost := NewLostLeases(kept, fleet.TenantLease{ID: 1, TTL: 7200}, fleet.TenantLease{ID: 2, TTL: 7200})
	for i, e := range []*raftpb.Entry{
		lockEntry("under an old lease", 1), grantEntry(2, 59), // refused, since it exists
		grantEntry(3, 50), revokeEntry(3), grantEntry(4, 20),
		askedBy("bob", &pb.InternalRaftRequest{LeaseGrant: &pb.LeaseGrantRequest{ID: 5, TTL: 30}}),
		askedBy("eve", &pb.InternalRaftRequest{LeaseRevoke: &pb.LeaseRevokeRequest{ID: 5}}), // perhaps denied
		grantEntry(6, 600), lockEntry("lock", 6), grantEntry(7, 900), lockEntry("released", 7), revokeEntry(7),
	} {
		lost.Add(lostEntry(kept, i+1, e))
	}
	var found fleet.TenantLeases
	lost.Describe(&found, time.Minute)
	require.Equal(t, fleet.TenantLeases{LongestLost: 30, LostCount: 2, Lost: []fleet.TenantLease{
		{ID: 6, TTL: 600, Keys: []string{"lock"}, KeyCount: 1}, {ID: 1, TTL: 7200, Keys: []string{"under an old lease"}, KeyCount: 1},
	}}, found)
	require.Equal(t, 10*time.Minute, lost.longest(time.Hour))
}

// A revocation needs the right to write every key of the lease, whoever granted it.
func TestALostLeaseIsWaitedForIfItHasAnotherUsersKey(t *testing.T) {
	t.Parallel()
	for writer, want := range map[string]time.Duration{"bob": 0, rootUser: 30 * time.Second} {
		kept := fleet.Position{Term: 1, Index: 10}
		lost := NewLostLeases(kept)
		for i, e := range []*raftpb.Entry{
			askedBy("bob", &pb.InternalRaftRequest{LeaseGrant: &pb.LeaseGrantRequest{ID: 1, TTL: 30}}),
			askedBy(writer, &pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte("lock"), Lease: 1}}),
			askedBy("bob", &pb.InternalRaftRequest{LeaseRevoke: &pb.LeaseRevokeRequest{ID: 1}}),
		} {
			lost.Add(lostEntry(kept, i+1, e))
		}
		require.Equal(t, want, lost.longest(time.Minute), writer)
	}
}

func TestOnlyACommittedRemnantReleasesALease(t *testing.T) {
	t.Parallel()
	dir := synthetic(t, 1, func(w *script) {
		w.save(1, 1, w.entries(1, 1, 2, 3)...)
		for index := uint64(3); index <= 4; index++ {
			e := revokeEntry(int64(index))
			e.Term, e.Index = new(uint64(1)), &index
			w.save(1, index-1, e)
		}
	})
	flip(t, dir, "key2.")
	found := NewLostLeases(fleet.Position{Term: 1, Index: 1})
	remnants, err := RemnantLeaseLogs(dir, found.After())
	require.NoError(t, err)
	found.Add(remnants...)
	require.Equal(t, []loggedRevoke{{Lease: 3, Auth: lostAuth{Missing: 1}, At: fleet.Position{Term: 1, Index: 3}}}, found.revocations())
}

// After a rebuild of the ledger, the first override's generation passes for one that opened.
func TestASecondOverrideWaitsForWhatTheFirstMayNotHave(t *testing.T) {
	t.Parallel()
	for unwaited, want := range map[bool]time.Duration{true: 50 * time.Second, false: 0} {
		n := alone(t, "a")
		n.put("plain", 1, 1)
		n.stop()
		n.appendTail(grantEntry(1, 50))
		n.become(n.overrideOf(1)).start().ready().stop()
		second := n.overrideOf(2)
		second.Origin.Unwaited = unwaited
		wait, err := LongestRevoked(n.become(second).start().ready().etcd.Server.Backend())
		require.NoError(t, err)
		require.Equal(t, want, wait)
	}
}

// The other cluster's generation 1 would pass for this one's, and a salvage would go by its revisions.
func TestASourceFromASnapshotForgetsWhatAnotherOverrideKept(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.put("plain", 1, 1)
	n.stop()
	require.EqualValues(t, 1, n.override(n.read().Commit).Revisions.Of)
	n.stop()
	target := n.target(fleet.AsSource, 1, 7, fleet.Log{})
	target.Snapshot = filepath.Join(t.TempDir(), "snapshot")
	require.NoError(t, WriteSnapshot(n.dir, n.read().Log.Last, target.Snapshot))
	n.dir = filepath.Join(t.TempDir(), "fresh")
	kept, err := KeptRevisions(n.become(target).start().ready().etcd.Server.Backend())
	require.NoError(t, err)
	require.Zero(t, kept)
}

// Without its feature gate, stock etcd renews a lease only as far as the checkpoint.
func TestARescuedDirectoryHasNoCheckpoint(t *testing.T) {
	t.Parallel()
	for _, applied := range []bool{true, false} {
		n := alone(t, "a")
		n.put("plain", 1, 1)
		n.stop()
		n.appendTail(grantEntry(7, 7200),
			asEntry(&pb.InternalRaftRequest{LeaseCheckpoint: &pb.LeaseCheckpointRequest{Checkpoints: []*pb.LeaseCheckpoint{{ID: 7, Remaining_TTL: 600}}}}))
		if applied {
			n.start().ready().stop()
		}
		log := n.read().Log
		c, err := Place{Dir: n.dir}.Open(true)
		require.NoError(t, err)
		rescued := newNode(t, "b")
		require.NoError(t, c.Stage(rescued.dir, rescued.target(fleet.AsSource, 2, 1, log), log.Last.Index))
		c.Close()
		require.NoError(t, Publish(rescued.dir))
		left, err := rescued.start().ready().client.TimeToLive(t.Context(), 7)
		require.NoError(t, err)
		require.Greater(t, left.TTL, int64(3600), "applied: %v", applied)
	}
}

func TestAReleaseInAHistoryThatWasGivenUpBeforeEndsNoLease(t *testing.T) {
	at := func(g fleet.Generation, i fleet.Index) fleet.Position {
		return fleet.Position{Term: g.FirstTerm(), Index: i}
	}
	found := NewLostLeases(at(1, 10))
	found.Add(fleet.LeaseLog{After: at(1, 10), Last: at(1, 30), Events: []fleet.LeaseEvent{
		{At: at(1, 15), Kind: fleet.LeaseRevoked, Lease: 1}, {At: at(1, 16), Kind: fleet.LeaseRevoked, Lease: 2},
	}})
	require.Len(t, found.revocations(), 2)
	found.Add(fleet.LeaseLog{After: at(2, 16), Last: at(2, 20)})
	require.Equal(t, []loggedRevoke{{Lease: 1, At: at(1, 15)}}, found.revocations(), "the second generation went on from between them")
}
