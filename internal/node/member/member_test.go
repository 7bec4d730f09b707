package member

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/pace"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

func TestAMemberStartsOnlyOnTheVolumeThatItWasTold(t *testing.T) {
	for name, test := range map[string]struct {
		spoil func(*process)
		want  fleet.Reason
	}{
		"sealed":        {func(p *process) { p.writeManifest(volume.Manifest{Identity: p.Identity, SealedThrough: 1}) }, fleet.Sealed},
		"start counter": {func(p *process) { p.Starts++ }, fleet.Mismatch},
		"identity": {func(p *process) {
			p.Identity.UID, p.Credentials = "another", p.c.issue(pki.Member, pki.MemberOf("shop", "another").Name).Dir
		}, fleet.Foreign},
		"another's log": {func(p *process) { p.Identity.Member++; p.writeManifest(volume.Manifest{Identity: p.Identity}) }, fleet.Foreign},
		"no log":        {func(p *process) { require.NoError(p.c.t, os.RemoveAll(p.dataDir())) }, fleet.Empty},
		"no volume":     {func(p *process) { require.NoError(p.c.t, os.RemoveAll(p.Volume)) }, fleet.OutOfReach},
		"in use":        {func(p *process) { p.run() }, fleet.Busy},
		"certificate":   {func(p *process) { p.Credentials = p.c.issue(pki.Member, "bank").Dir }, fleet.Denied},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newCluster(t).create(fleet.AsSource)
			test.spoil(p)
			out, err := p.command().CombinedOutput()
			require.Error(t, err)
			require.True(t, strings.HasPrefix(string(out), string(test.want)+": "), "%s", out)
		})
	}
}

func TestAMemberStopsWhenItsDataIsTakenAway(t *testing.T) {
	for name, take := range map[string]func(*process) error{
		"moved":   func(p *process) error { return os.Rename(p.Volume, p.Volume+".gone") },
		"deleted": func(p *process) error { return os.RemoveAll(datadir.ToWALDir(p.dataDir())) },
		"swapped": func(p *process) error {
			return unix.Renameat2(unix.AT_FDCWD, p.dataDir(), unix.AT_FDCWD, p.c.create(fleet.AsEmpty).dataDir(), unix.RENAME_EXCHANGE)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newCluster(t).form(1)[0]
			require.NoError(t, take(p))
			select {
			case <-p.exited:
			case <-time.After(soon):
				require.Fail(t, "it is still running")
			}
		})
	}
}

func TestFloorsCoverTheLastWriteOfAnIdleCluster(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	written := members[0].state().Commit + 1
	revision := fleet.Revision(c.put(members[1].client(), "k", "v"))
	for _, p := range members {
		stream, err := api.FollowMember.Open(c.context(), c.agent, p.Address.Control, p.Identity)
		require.NoError(t, err)
		var s message.MemberState
		for states := json.NewDecoder(stream); s.Floor.Revision < revision; {
			require.NoError(t, states.Decode(&s))
		}
		require.NoError(t, stream.Close())
		require.Equal(t, revision, s.Floor.Revision)
		require.Positive(t, s.Bytes)
		require.Positive(t, s.Latency)
		disk, err := etcddir.Read(p.dataDir())
		require.NoError(t, err)
		require.True(t, disk.Log.Holds(s.Floor.Commit))
		require.GreaterOrEqual(t, disk.Written.Index, s.Floor.Commit.Index)
		require.GreaterOrEqual(t, s.Floor.Commit.Index, written)
	}

	// An entry that is synced and not committed may yet be replaced, so no floor covers it.
	members[1].kill()
	members[2].kill()
	ctx, cancel := context.WithTimeout(c.context(), time.Second)
	defer cancel()
	_, err := members[0].client().Put(ctx, "k", "never committed")
	require.Error(t, err)
	s := members[0].await(func(s message.MemberState) bool { return s.Leader == 0 })
	require.LessOrEqual(t, s.Floor.Commit.Index, s.Commit)
}

// The log's files are all that survives here, as after a crash at that very moment.
func TestAFloorIsNeverAboveTheLog(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	ctx, stop := context.WithCancel(c.context())
	var load errgroup.Group
	for i := range 8 {
		client := members[i%3].client()
		load.Go(func() error {
			for ctx.Err() == nil {
				_, _ = client.Put(ctx, "k", "v") // a pause may cost it its leader
			}
			return nil
		})
	}
	for i, seen := 0, 0; seen < 30; i++ {
		p := members[i%3]
		floor := p.state().Floor
		p.signal(syscall.SIGSTOP)
		disk, err := etcddir.Read(p.dataDir())
		p.signal(syscall.SIGCONT)
		require.NoError(t, err)
		require.True(t, disk.Log.Holds(floor.Commit), "%v in %+v", floor.Commit, disk.Log)
		require.GreaterOrEqual(t, disk.Written.Index, floor.Commit.Index)
		require.LessOrEqual(t, int64(floor.Revision), int64(floor.Commit.Index), "no entry makes two revisions")
		if floor.Revision > 100 {
			seen++
		}
	}
	stop()
	require.NoError(t, load.Wait())
}

func TestAProposalIsRefusedUnlessAllIsAsItSays(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	members, learner := c.form(2), c.create(fleet.AsEmpty).run()
	leader, earlier := members[0], members[0].state().Membership
	leader.change(fleet.AddLearner, learner)
	now := leader.state().Membership
	learner.await(func(s message.MemberState) bool { return s.Membership.Equal(now) })
	learner.signal(syscall.SIGSTOP)
	promote := fleet.Change{Kind: fleet.Promote, Member: learner.Identity.Member}
	remove := fleet.Change{Kind: fleet.Remove, Member: members[1].Identity.Member}
	add := func(urls ...string) fleet.Change { return fleet.Change{Kind: fleet.AddLearner, Member: 99, URLs: urls} }
	for _, test := range []struct {
		to       *process
		proposal fleet.Proposal
		want     fleet.Reason
	}{
		{members[1], fleet.Proposal{Change: remove, From: now}, fleet.NotLeader},
		{leader, fleet.Proposal{Change: remove, From: earlier}, fleet.Mismatch},
		{leader, fleet.Proposal{Change: promote, From: now}, fleet.Behind},
		{leader, fleet.Proposal{Change: remove, From: now, CaughtUp: promote.Member}, fleet.Behind},
		{leader, fleet.Proposal{Change: fleet.Change{Kind: fleet.AddVoter, Member: 99}, From: now}, fleet.Invalid},
		{leader, fleet.Proposal{Change: add(), From: now}, fleet.Invalid},
		{leader, fleet.Proposal{Change: add("no url"), From: now}, fleet.Invalid},
		{leader, fleet.Proposal{Change: add(learner.Address.PeerURL()), From: now}, fleet.Invalid},
	} {
		err := test.to.propose(test.proposal)
		require.Equal(t, test.want, fleet.ReasonOf(err), "%+v: %v", test.proposal.Change, err)
	}
	require.Equal(t, now, leader.state().Membership)

	learner.signal(syscall.SIGCONT)
	leader.change(fleet.Promote, learner)
	require.Len(t, leader.state().Membership.Voters(), 3)
}

func TestOnlyOneOfTwoRacingChangesIsMade(t *testing.T) {
	t.Parallel()
	leader := newCluster(t).form(2)[0]
	for round := range 10 {
		from := leader.state().Membership
		results := make(chan error)
		for i := range 4 {
			change := fleet.Change{Kind: fleet.AddLearner, Member: fleet.MemberID(100 + 4*round + i), URLs: []string{newAddress().PeerURL()}}
			go func() { results <- leader.propose(fleet.Proposal{Change: change, From: from}) }()
		}
		made := 0
		for range 4 {
			if <-results == nil {
				made++
			}
		}
		require.Equal(t, 1, made)
		require.Len(t, leader.state().Membership, len(from)+1)
	}
}

func TestAJoinerIsSentASnapshotAndHashesTheSame(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	leader := c.form(1)[0]
	serve(time.Hour, leader)
	client, ctx := leader.client(), c.bulkContext()
	var load errgroup.Group
	load.SetLimit(200)
	for i := range minKeptEntries + 500 {
		load.Go(func() error {
			return pace.Poll(ctx, func() (bool, error) { return errOf(client.Put(ctx, fmt.Sprint(i), "v")) == nil, nil })
		})
	}
	require.NoError(t, load.Wait())
	joiner := leader.join(c.create(fleet.AsEmpty).run())
	serve(time.Hour, joiner)
	require.Equal(t, "v", c.get(joiner.client(), "0"))
	want, err := api.Hash.Call(ctx, c.operator, leader.Address.Control, api.HashRequest{Identity: leader.Identity})
	require.NoError(t, err)
	c.put(client, "later", "v")
	got, err := api.Hash.Call(ctx, c.operator, joiner.Address.Control, api.HashRequest{Identity: joiner.Identity, Revision: want.Revision})
	require.NoError(t, err)
	require.Equal(t, want, got)
}

func TestAVoterMovesAsItselfAndTakesTheLead(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	mover := members[2]
	mover.await(func(s message.MemberState) bool { return len(s.Membership.Voters()) == 3 })
	mover.kill()
	c.put(members[0].client(), "k", "v")
	mover.Address = newAddress()
	members[0].change(fleet.UpdateURL, mover)
	serve(time.Hour, mover.run())
	require.Equal(t, "v", c.get(mover.client(), "k"))
	request := message.HandOverRequest{Identity: members[0].Identity, To: mover.Identity.Member}
	require.NoError(t, errOf(api.HandOver.Call(c.context(), c.operator, members[0].Address.Control, request)))
	mover.change(fleet.Remove, members[0])
	require.Equal(t, []fleet.MemberID{members[1].Identity.Member, mover.Identity.Member}, mover.state().Membership.Voters())
	c.put(mover.client(), "k", "w")
}

func TestALeaderCanRemoveItself(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	leader := members[0]
	removal := fleet.Proposal{Change: fleet.Change{Kind: fleet.Remove, Member: leader.Identity.Member}, From: leader.state().Membership}
	// Its process may end before its reply has left, so the others show the outcome, as they do to an operator.
	eventually(t, func() error {
		if err := leader.propose(removal); err != nil && !made(removal.Change, members[1].state().Membership) {
			return err
		}
		return nil
	})
	c.put(members[1].client(), "k", "v")
	require.Len(t, members[1].state().Membership, 2)
}

// etcd means to answer a message for another member with 403, which the sender would take for its
// own removal. This pins that it answers 500.
func TestAReusedAddressHarmsNobody(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	members[2].kill()
	joiner := c.create(fleet.AsEmpty)
	joiner.Address = members[2].Address
	joiner.run()
	_, err := members[2].look(0)
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(err))
	time.Sleep(3 * time.Second)
	members[0].change(fleet.Remove, members[2])
	serve(time.Hour, members[0].join(joiner))
	c.put(joiner.client(), "k", "v")
}

func TestALeaderKeepsItsPlaceIfItsHeirIsDead(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	leader, heir := members[0], members[1]
	commit := leader.state().Commit
	heir.await(func(s message.MemberState) bool { return s.Applied >= commit })
	before := leader.state().Term
	heir.kill()
	request := message.HandOverRequest{Identity: leader.Identity, To: heir.Identity.Member}
	require.Error(t, errOf(api.HandOver.Call(c.context(), c.operator, leader.Address.Control, request)))
	c.put(leader.client(), "k", "v")
	require.Equal(t, before, leader.state().Term)
}

func TestNobodyIsPromotedOnDeletedFiles(t *testing.T) {
	for name, wiped := range map[string]int{"the leader's": 0, "the learner's": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			pair := append(c.form(1), c.create(fleet.AsEmpty).run())
			leader, learner := pair[0], pair[1]
			leader.change(fleet.AddLearner, learner)
			from := learner.await(func(s message.MemberState) bool { return len(s.Membership) == 2 }).Membership
			require.NoError(t, os.Rename(pair[wiped].dataDir(), filepath.Join(t.TempDir(), "gone")))
			require.Error(t, leader.propose(fleet.Proposal{Change: fleet.Change{Kind: fleet.Promote, Member: learner.Identity.Member}, From: from}))
			require.Len(t, pair[1-wiped].state().Membership.Voters(), 1)
		})
	}
}
