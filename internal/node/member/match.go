package member

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/notify"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/fatal"
	"requorum/internal/node/pace"
	"requorum/internal/node/sums"
)

// These borrow two types that Raft drops when they come from a peer.
// A question's Index is an entry, and an answer's Context is a mark. Tests replace them.
var (
	markQuestion = raftpb.MsgStorageAppend
	markAnswer   = raftpb.MsgStorageAppendResp
)

// vetEntry is replaced by tests, to make a copy skip a write.
var vetEntry = fatal.Entry

var errUnmatched = errors.New("no other voter has shown that it has the same data as this member")

// matcher holds each reply back until another voter has shown the same mark as this copy. A copy that a bug has made wrong passes
// its checksums, and would otherwise answer until it is compared. The matcher raises no alarm: that is left to the comparison.
type matcher struct {
	member *member
	// wanted has a token while a reply may be waiting.
	wanted chan struct{}
	// progress has the voter that has just matched a later change.
	progress chan fleet.MemberID
	// shortlist has the voter that was the first to match a recent change. Only run uses it.
	shortlist gate.Shortlist
	// news tells the replies to look again.
	news *notify.Notifier
	// byCalls is set while questions get no match. callers has a *markCalls for each voter.
	byCalls atomic.Bool
	callers sync.Map
}

func newMatcher(m *member) *matcher {
	return &matcher{member: m, wanted: make(chan struct{}, 1), progress: make(chan fleet.MemberID, 1), news: notify.NewNotifier()}
}

// noteAttempt comes before anything can refuse an entry, since the other copies may not refuse it.
func (n *node) noteAttempt(r *pb.InternalRaftRequest) {
	if !keepsMark(r) {
		entry, _ := etcdhooks.ConsistentIndex(n.EtcdServer).ConsistentApplyingIndex()
		n.sums.Backend().Attempt(fleet.Index(entry), !keepsRights(r))
	}
}

// keepsMark is true of the kinds of entry that change no copy's mark. A barrier is one, so reads alone cause no questions.
func keepsMark(r *pb.InternalRaftRequest) bool {
	return r.Alarm != nil || r.Range != nil || r.LeaseCheckpoint != nil || r.Authenticate != nil || r.AuthStatus != nil ||
		r.AuthUserGet != nil || r.AuthUserList != nil || r.AuthRoleGet != nil || r.AuthRoleList != nil ||
		r.ClusterMemberAttrSet != nil || r.ClusterVersionSet != nil
}

// keepsRights is true of the kinds of entry that change only keys and leases.
func keepsRights(r *pb.InternalRaftRequest) bool {
	return r.Put != nil || r.DeleteRange != nil || r.Txn != nil || r.Compaction != nil || r.LeaseGrant != nil || r.LeaseRevoke != nil
}

// AwaitMatch returns once another voter has had all that a reply can show, or there is no other.
func (n *node) AwaitMatch(ctx context.Context, reply any) error {
	var db *sums.Backend
	var shown sums.Change
	// A stream sends one message at a time, so a busy watch would never keep up if each waited for the latest change.
	events, _ := reply.(*pb.WatchResponse)
	revision := fleet.Revision(events.GetHeader().GetRevision())
	for {
		news := n.port.matcher.news.Receive()
		if current := n.sums.Backend(); current != db {
			db = current
			shown, _ = db.LastChange()
		}
		if matched := db.Matched(); matched.Covers(shown) || revision > 0 && revision <= matched.Revision || len(n.port.matcher.member.otherVoters()) == 0 {
			return nil
		} else if n.Barred() {
			return gate.ErrBarred
		}
		pace.Signal(n.port.matcher.wanted)
		select {
		case <-news:
		case <-ctx.Done():
			return errUnmatched
		}
	}
}

// expectMatched lets a learner vote only with a copy that two voters have. It would otherwise match the wrong one that it was
// made from. A lone voter has nobody to ask, and a cluster that is shut answers nobody.
func (m *member) expectMatched(ctx context.Context, learner fleet.MemberID) error {
	if len(m.otherVoters()) == 0 || m.node.Barred() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	theirs, err := m.sampleOf(ctx, learner)
	if err != nil {
		return fleet.Refuse(fleet.Behind, "learner %s has not given its mark: %v", learner, err)
	} else if ours, known := m.node.sums.Backend().MarkAt(theirs.Index); known && ours.Differs(theirs.Mark) {
		return fleet.Refuse(fleet.Behind, "learner %s differs from the leader at entry %d", learner, theirs.Index)
	} else if err := m.node.AwaitMatch(ctx, nil); err != nil {
		return fleet.Refuse(fleet.Behind, "learner %s must wait: %v", learner, err)
	}
	return nil
}

// run asks one question at a time, which all replies share.
func (x *matcher) run(ctx context.Context) {
	for {
		select {
		case <-x.wanted:
			x.askVoters(ctx)
			x.news.Notify()
		case <-ctx.Done():
			return
		}
	}
}

// askVoters returns at the first progress, when the voters may have changed, or when it is time to ask again.
func (x *matcher) askVoters(life context.Context) {
	m, changed := x.member, x.member.gate.Changed()
	ctx, cancel := context.WithTimeout(life, askAgain)
	defer cancel()
	db := m.node.sums.Backend()
	change, entry := db.LastChange()
	if db.Matched().Covers(change) || m.node.awaitApplied(ctx, entry) != nil {
		return
	}
	if _, later := db.LastChange(); later <= fleet.Index(m.node.AppliedIndex()) { // the rest of its batch
		entry = later
	}
	first, rest := x.shortlist.Split(m.otherVoters())
	asked := time.Now()
	x.ask(life, first, entry)
	var late <-chan time.Time
	if len(rest) > 0 {
		late = time.After(x.shortlist.Patience())
	}
	for {
		select {
		case <-late:
			x.shortlist.Forget()
			x.ask(life, rest, entry)
			continue
		case voter := <-x.progress:
			if len(rest) == 0 {
				x.shortlist.Choose([]fleet.MemberID{voter}, time.Since(asked))
			}
		case <-changed:
		case <-ctx.Done():
			x.byCalls.Store(true)
		}
		return
	}
}

// ask wants each voter's mark of an entry.
func (x *matcher) ask(life context.Context, voters []fleet.MemberID, entry fleet.Index) {
	for _, voter := range voters {
		x.send(voter, &raftpb.Message{Type: markQuestion.Enum(), Index: new(uint64(entry))})
		if x.byCalls.Load() {
			go x.call(life, voter)
		}
	}
}

// send names the generation by a term, so that a member of any other ignores the message.
func (x *matcher) send(to fleet.MemberID, m *raftpb.Message) {
	n := x.member.node
	if g := n.port.generation(); g != 0 {
		m.From, m.To, m.Term = new(uint64(n.id())), new(uint64(to)), new(uint64(g.FirstTerm()))
		n.links.Send([]*raftpb.Message{m})
	}
}

// hear takes a message of this generation, and reports whether it was the matcher's.
func (x *matcher) hear(m *raftpb.Message) bool {
	switch m.GetType() {
	case markQuestion:
		go x.answer(fleet.MemberID(m.GetFrom()), fleet.Index(m.GetIndex()))
	case markAnswer:
		go func() { // Raft's messages must not wait for the table's lock
			var theirs sums.Mark
			if _, err := binary.Decode(m.Context, binary.BigEndian, &theirs); err == nil && x.match(fleet.MemberID(m.GetFrom()), theirs, nil) {
				x.byCalls.Store(false)
			}
		}()
	default:
		return false
	}
	return true
}

// answer gives the mark of an entry. A member that is far behind it, or far past it, gives that of its own last one.
func (x *matcher) answer(to fleet.MemberID, entry fleet.Index) {
	n := x.member.node
	ctx, cancel := context.WithTimeout(context.Background(), askAgain/2)
	defer cancel()
	behind := n.awaitApplied(ctx, entry) != nil
	mark, ok := n.sums.Backend().MarkAt(entry)
	if behind || !ok {
		applied := fleet.Index(n.AppliedIndex()) // first, since an install replaces the backend
		mark, ok = n.sums.Backend().MarkAt(applied)
	}
	if ok {
		encoded, _ := binary.Append(nil, binary.BigEndian, mark) // it has only numbers
		x.send(to, &raftpb.Message{Type: markAnswer.Enum(), Context: encoded})
	}
}

func (x *matcher) match(voter fleet.MemberID, theirs sums.Mark, keys *sums.KeySum) bool {
	db := x.member.node.sums.Backend()
	before := db.Matched()
	same := db.Match(theirs, keys)
	if db.Matched() != before {
		select {
		case x.progress <- voter:
		default:
		}
		x.news.Notify()
	}
	return same
}

// call asks as a comparison does, which every release answers. A voter has one call at a time, and one more that waits for its turn.
// Each outlasts the replies that it was for, since to cancel it would cost the connection.
func (x *matcher) call(life context.Context, voter fleet.MemberID) {
	found, _ := x.callers.LoadOrStore(voter, new(markCalls))
	c := found.(*markCalls)
	if c.queued.Swap(true) {
		return
	}
	c.turn.Lock()
	defer c.turn.Unlock()
	c.queued.Store(false)
	db := x.member.node.sums.Backend()
	change, _ := db.LastChange()
	brief, cancel := context.WithTimeout(life, askAgain)
	defer cancel()
	_ = pace.Poll(brief, func() (bool, error) { // or it is called again
		if !db.Matched().Covers(change) {
			theirs, err := x.member.sampleOf(life, voter)
			if err != nil {
				<-brief.Done() // a dead voter is not dialled for each write
				return false, err
			}
			x.match(voter, theirs.Mark, theirs.Keys)
		}
		return db.Matched().Covers(change), nil
	})
}

type markCalls struct {
	turn   sync.Mutex
	queued atomic.Bool
}
