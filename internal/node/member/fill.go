package member

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
	"requorum/internal/node/sums"
	"requorum/internal/node/threads"
	"requorum/internal/node/turns"
	"requorum/internal/wire/rpc"
)

const (
	// A joiner looks for a free turn at both ends every turnPoll. After turnWait it asks to be told its sources afresh.
	turnPoll, turnWait = 50 * time.Millisecond, 10 * time.Second
	// copyStages are the network, the proof, the index and the disk.
	copyStages = 4
)

// filling has a member's copies that are under way.
type filling struct {
	asking sync.Mutex
	// wanted is set from when the sources are asked until one's copy begins to arrive.
	wanted atomic.Pointer[wantedCopy]
	// arriving is set while it is written, and installing while it is installed.
	arriving, installing atomic.Pointer[arrival]
	sendsTo              atomic.Pointer[fleet.Peer]
	// source is the member that was last asked for a copy, or sent a snapshot.
	source atomic.Uint64
}

func (f *filling) keepPages(db *sums.Backend) {
	if a := f.installing.Load(); a != nil {
		a.keepPages(db)
	}
}

type wantedCopy struct {
	ctx   context.Context
	turn  turns.Turn
	class diskshare.Class
	ended chan error
	// in is set once it has ended well.
	in *incoming
}

// machineDir is the agent's directory, which all of a machine's members share. It is empty if there is no agent.
func (c Config) machineDir() string {
	if c.Promises == "" {
		return ""
	}
	return filepath.Dir(filepath.Dir(c.Promises))
}

func (m *member) tryTurn(way turns.Way, urgent bool) (turns.Turn, bool) {
	if m.machineDir() == "" {
		return turns.Turn{}, true
	}
	return turns.Try(m.machineDir(), way, urgent)
}

// fill gets a copy of the database from the first source that is free while this machine is.
func (m *member) fill(ctx context.Context, req message.FillRequest) (none rpc.None, _ error) {
	if err := m.expectJoiner(req.Identity); err != nil {
		return none, err
	}
	if m.holdSnapshots() {
		return none, fleet.Refuse(fleet.Diverged, "this copy is kept for a person to choose from")
	}
	if !m.filling.asking.TryLock() {
		return none, fleet.Refuse(fleet.Busy, "a copy has been asked for already")
	}
	defer m.filling.asking.Unlock()
	for began := time.Now(); ; {
		err := m.askSources(ctx, req)
		if errors.Is(err, errNotFirst) {
			req.Urgent = false
		}
		if fleet.ReasonOf(err) != fleet.Busy || time.Since(began) > turnWait || !pace.Sleep(ctx, turnPoll) {
			return none, err
		}
	}
}

// askSources holds this machine's turn only while it asks, so that a busy source holds up no other copy.
func (m *member) askSources(ctx context.Context, req message.FillRequest) error {
	turn, taken := m.tryTurn(turns.In.For(req.Small), req.Urgent)
	if !taken {
		return fleet.Refuse(fleet.Busy, "its machine is receiving another copy")
	}
	defer turn.End()
	wanted := &wantedCopy{ctx: ctx, turn: turn, class: classOfCopy(req.Urgent), ended: make(chan error, 1)}
	m.filling.wanted.Store(wanted)
	passedOn, err := m.orderCopy(ctx, req)
	if err == nil {
		select {
		case err = <-wanted.ended:
			wanted.ended <- err
		case <-time.After(turnWait):
			err = fleet.Refuse(fleet.OutOfReach, "its source has sent nothing")
		}
	}
	if m.filling.wanted.Swap(nil) != nil {
		return err
	}
	if err := <-wanted.ended; err != nil && passedOn { // which uses up none of its tries
		return fleet.Refuse(fleet.Busy, "another joiner's copy could not be passed on: %v", err)
	} else if err != nil {
		return err
	}
	return m.installCopy(context.WithoutCancel(ctx), wanted.in, passedOn || len(req.Sources) > 1)
}

// errNotFirst says that another joiner is getting the cluster's second database, so this one's copy is not urgent after all.
var errNotFirst = fleet.Refuse(fleet.Busy, "its source is sending a copy to another joiner")

// orderCopy returns once a source has begun to send, or else a joiner that one is busy with. It is refused as Busy if any source was.
func (m *member) orderCopy(ctx context.Context, req message.FillRequest) (passedOn bool, failure error) {
	failure = fleet.Refuse(fleet.Invalid, "no source was named")
	self, sources := m.node.identity(), slices.Clone(req.Sources)
	for i := 0; i < len(sources); i++ {
		if len(sources[i].URLs) == 0 {
			continue
		}
		m.filling.source.Store(uint64(sources[i].ID))
		busyWith, err := sendCopy.Call(ctx, m.others.Client, peering.Address(sources[i]), copyRequest{peering.RefOf(self, sources[i].ID), self.Member, m.Address.Peer, req.Urgent, req.Small, req.AnyOrder})
		switch {
		case busyWith != nil && req.Urgent:
			return false, errNotFirst
		case busyWith != nil:
			failure = errSourcesBusy
			if !slices.ContainsFunc(sources, func(p fleet.Peer) bool { return p.ID == busyWith.ID }) {
				sources = append(sources, *busyWith)
			}
		case err == nil:
			return i >= len(req.Sources), nil
		case fleet.ReasonOf(failure) != fleet.Busy:
			failure = err
		}
	}
	return false, failure
}

// takeCopy stores the copy that was asked for, and has its keys indexed meanwhile. The peer port ends it if its source falls silent.
func (m *member) takeCopy(_ context.Context, body io.Reader) (none rpc.None, err error) {
	c := m.filling.wanted.Swap(nil)
	if c == nil {
		return none, fleet.Refuse(fleet.Mismatch, "member %s has asked for no copy", m.node.id())
	}
	defer func() { c.ended <- err }()
	defer c.turn.End()
	in, err := openCopy(body)
	if err != nil {
		return none, err
	}
	if err := m.others.Expect(in.heading.To); err != nil {
		return none, err
	}
	defer endTurnIfSlow(c.turn, in.heading.State.Bytes())()
	defer threads.Toil(copyStages)()
	c.in, in.class = in, c.class
	m.disk.receiving.Store(0)
	if err := m.storeCopy(c.ctx, in, c.turn.GivesWay); err != nil {
		m.disk.receiving.Store(0)
		return none, errors.Join(fmt.Errorf("storing the copy: %w", err), m.expectLog())
	}
	return none, nil
}

// installCopy has it checked and installed like a snapshot from the leader. If a follower may have sent it, it is then compared.
func (m *member) installCopy(ctx context.Context, c *incoming, compare bool) error {
	began, at := time.Now(), c.message.GetSnapshot().GetMetadata()
	// Raft takes no snapshot that leaves the member out. The entry that adds it will make it a learner again.
	if own := uint64(m.node.id()); !slices.Contains(at.ConfState.Learners, own) && !slices.Contains(at.ConfState.Voters, own) {
		at.ConfState.Learners = append(at.ConfState.Learners, own)
	}
	m.filling.installing.Store(c.arrival)
	defer m.filling.installing.Store(nil)
	if compare {
		m.node.trusted.Store(false)
		m.node.compared.Store(false)
		defer func() { go m.compareAfresh(ctx) }()
	}
	if err := m.node.takeCommitted(ctx, position(at.GetTerm(), at.GetIndex()), c.message); err != nil {
		m.disk.receiving.Store(0)
		return err
	}
	slog.Info("received a copy", "bytes", m.node.Backend().Size(), "transfer", c.took, "install", time.Since(began), "indexedMeanwhile", m.node.sums.Backend().Table == c.table,
		"inFileOrder", c.heading.Order.OfFile(), "diskIdle", c.starved, "gaveWay", c.gaveWay)
	return nil
}

// withoutJoiner takes the member out of a snapshot's learners again, unless it has been added. A log that names
// a member which its database never had is taken for another database's.
func withoutJoiner(snapshot *raftpb.Snapshot, self fleet.MemberID, known fleet.Membership) *raftpb.Snapshot {
	at := slices.Index(snapshot.GetMetadata().GetConfState().GetLearners(), uint64(self))
	if _, added := known.Find(self); added || at < 0 {
		return snapshot
	}
	snapshot = proto.CloneOf(snapshot)
	state := snapshot.Metadata.ConfState
	state.Learners = slices.Delete(state.Learners, at, at+1)
	return snapshot
}
