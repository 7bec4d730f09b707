package member

import (
	"bufio"
	"cmp"
	"context"
	"os"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/mirror"
	"requorum/internal/node/pace"
	"requorum/internal/node/volume"
	"requorum/internal/wire/saves"
)

// carrying is one attempt to take the member into a generation. It goes on if its caller gives up.
type carrying struct {
	cancel context.CancelFunc
	// err is set before done is closed.
	done chan struct{}
	err  error
}

// carry makes a frozen member the only voter of a new generation (rule 14).
func (m *member) carry(ctx context.Context, req message.CarryRequest) (message.MemberState, error) {
	attempt, err := m.enterGeneration(req)
	if err != nil {
		return message.MemberState{}, err
	}
	select {
	case <-attempt.done:
	case <-ctx.Done():
		return message.MemberState{}, ctx.Err()
	}
	if attempt.err != nil {
		return message.MemberState{}, attempt.err
	}
	m.awaitFirstMirror(ctx, req.Mirrors)
	s, err := m.stateOf(req.To)
	if err == nil && s.Frozen {
		return message.MemberState{}, fleet.Refuse(fleet.Sealed, "generation %d has been sealed", req.To.Generation())
	}
	s.Proved = true
	return s, err
}

// enterGeneration puts the generation on the volume, before any mirror of it is made, and begins the rest.
func (m *member) enterGeneration(req message.CarryRequest) (*carrying, error) {
	m.changing.Lock()
	defer m.changing.Unlock()
	g, log := req.To.Generation(), m.log.Load()
	repeated := m.node.identity() == req.To
	switch {
	case !m.isBooted() || repeated && m.carrying == nil || !repeated && !m.node.port.frozen():
		return nil, fleet.Refuse(fleet.Mismatch, "this is not the process of member %s that was frozen", req.From.Member)
	case !repeated:
		if err := checkBase(log.set.State(), req.Origin); err != nil {
			return nil, err
		}
	}
	var beside errgroup.Group
	if req.Certificate != nil && !repeated {
		beside.Go(func() error { return volume.WriteCertificate(m.Volume, req.To, *req.Certificate) })
	}
	next, err := m.updateManifest(func(was volume.Manifest) (volume.Manifest, *fleet.Refusal) {
		return was.Carry(req.From, req.To, req.Mirrors)
	})
	if err := cmp.Or(err, beside.Wait()); err != nil {
		return nil, err
	}
	m.notes.enter(req.To)
	m.node.self.Store(&req.To)
	log.set.Enter(req.To)
	log.set.Attest(req.Certificate)
	log.set.BeginAfter(req.StandbysFrom)
	log.set.Note(req.To, next.Mirrors)
	m.seeStanding()
	if !repeated || m.carrying.failed() {
		ctx, cancel := context.WithCancel(context.Background())
		attempt := &carrying{cancel: cancel, done: make(chan struct{})}
		m.carrying = attempt
		go func() {
			defer close(attempt.done)
			attempt.err = m.lead(ctx, g, req.Origin)
			if attempt.err != nil && ctx.Err() != nil {
				attempt.err = fleet.Refuse(fleet.Sealed, "generation %d has been sealed", g)
			}
		}()
	}
	return m.carrying, nil
}

func (c *carrying) failed() bool {
	select {
	case <-c.done:
		return c.err != nil
	default:
		return false
	}
}

// tailStart is the entry that the source must have for the tail to follow.
func tailStart(origin fleet.Origin) fleet.Position {
	if len(origin.Tail) > 0 {
		return origin.Tail[0].After
	}
	return origin.Log.Last
}

// checkBase repeats the planner's judgement. Raft would ignore an append below its commit, with no error.
func checkBase(s mirror.State, origin fleet.Origin) error {
	commit, _ := s.Log.At(max(s.Hard.Commit, s.Log.Base.Index))
	if !origin.Log.Holds(commit) || !s.Log.Holds(tailStart(origin)) {
		return fleet.Refuse(fleet.Mismatch, "the log has committed %v and ends at %v, and the history goes from %v to %v", commit, s.Log.Last, tailStart(origin), origin.Log.Last)
	}
	return nil
}

// lead plays a leader of the generation's first term, whose one follower is this member. That forges no
// vote and no acknowledgement. Each message names that term, so a later freeze shuts them all out.
func (m *member) lead(ctx context.Context, g fleet.Generation, origin fleet.Origin) error {
	term := g.FirstTerm()
	opening, err := m.topUp(g, origin)
	if err != nil {
		return err
	}
	opening.Entries = append(opening.Entries, mirror.Entry{Term: term})
	for _, change := range origin.Opening {
		entry, err := encodeChange(change)
		if err != nil {
			return err
		}
		opening.Entries = append(opening.Entries, mirror.Entry{Term: term, Kind: uint8(entry.GetType()), Data: entry.GetData()})
	}
	last := opening.Last()
	if err := m.node.append(g, opening, 0); err != nil {
		return err
	}
	// etcd applies entries before it saves them, so they are committed only once they are saved. A heartbeat
	// would commit whatever the log has at that index, and an empty append checks the term.
	if err := m.log.Load().await(ctx, func(_ fleet.Term, saved fleet.Position) bool { return saved.Compare(last) >= 0 }); err != nil {
		return err
	}
	if err := m.node.append(g, mirror.Save{After: last}, last.Index); err != nil {
		return err
	}
	if err := m.node.awaitApplied(ctx, last.Index); err != nil {
		return err
	}
	if members := m.node.membership(); len(members.Voters()) != 1 || members.Voters()[0] != m.node.id() {
		return fleet.Refuse(fleet.Invalid, "the generation's opening entries leave the membership %v", members)
	}
	// Raft drops the request until it has itself noted that the removals were applied.
	if err := pace.Poll(ctx, func() (bool, error) {
		if fleet.Term(raftStatus().GetTerm()) > term {
			return true, nil
		}
		err := m.node.inject(g, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), Term: new(uint64(term))})
		return fleet.Term(raftStatus().GetTerm()) > term, err
	}); err != nil {
		return err
	}
	// The leader's own first entry is the proof that it can commit.
	if err := m.node.awaitApplied(ctx, last.Index+1); err != nil {
		return err
	}
	if raftStatus().RaftState != raft.StateLeader || !m.node.port.thaw(g) {
		return fleet.Refuse(fleet.Sealed, "generation %d has been sealed", g)
	}
	m.seeStanding()
	return nil
}

// putOffVote leaves a frozen member's vote for itself to the next save, which has its first entry as leader. It otherwise
// returns the hard state that a save must write. Nobody hears of that vote: the member is mute until the entry is committed.
func (l *mirroredLog) putOffVote(hard *raftpb.HardState, entries []*raftpb.Entry) (_ *raftpb.HardState, putOff bool) {
	if raft.IsEmptyHardState(hard) && l.owed != nil {
		hard = l.owed
	}
	l.owed = nil
	if len(entries) == 0 && l.installing == nil && l.port.frozen() && l.hard.Vote == l.self {
		if saved, _, _ := l.progress(); saved < l.hard.Term {
			l.owed = hard
		}
	}
	return hard, l.owed != nil
}

// topUp appends the tail that the agent has stored, and Raft overwrites whatever conflicts with it. It returns the last
// piece instead of appending that, so that one save takes both it and the opening entries.
func (m *member) topUp(g fleet.Generation, origin fleet.Origin) (last mirror.Save, _ error) {
	if len(origin.Tail) == 0 {
		return mirror.Save{After: origin.Log.Last}, nil
	}
	file, err := os.Open(volume.TailPath(m.Volume))
	if err != nil {
		return last, fleet.Refuse(fleet.NotFound, "the tail was not stored: %v", err)
	}
	defer file.Close()
	commit := fleet.Index(raftStatus().GetCommit())
	last.After = origin.Log.Last
	for save, err := range saves.ReadTail(bufio.NewReader(file), tailStart(origin), origin.Log.Last) {
		if err != nil {
			return last, err
		}
		if save.After.Index < commit {
			known := min(int(commit-save.After.Index), len(save.Entries))
			save.After, save.Entries = mirror.Save{After: save.After, Entries: save.Entries[:known]}.Last(), save.Entries[known:]
		}
		if save.Last() == origin.Log.Last {
			last = save
		} else if err := m.node.append(g, save, 0); err != nil {
			return last, err
		}
	}
	return last, nil
}

func (n *node) append(g fleet.Generation, save mirror.Save, commit fleet.Index) error {
	return n.inject(g, &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: new(uint64(g.FirstTerm())), Entries: entriesOf(save), Commit: new(uint64(commit)),
		LogTerm: new(uint64(save.After.Term)), Index: new(uint64(save.After.Index)),
	})
}

// inject hands a frozen member's Raft a message from an ID of the generation that no member ever has.
func (n *node) inject(g fleet.Generation, m *raftpb.Message) error {
	m.From, m.To = new(uint64(fleet.NewMemberID(g, 0))), new(uint64(n.id()))
	return n.port.Node.Step(context.Background(), m) // Raft's own goroutine waits for nothing
}

func (n *node) awaitApplied(ctx context.Context, i fleet.Index) error {
	select {
	case <-n.ApplyWait(uint64(i)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
