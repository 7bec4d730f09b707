package member

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	changeTimeout = 5 * time.Second
	catchUpWait   = 2 * time.Second
	// A leader nudges a learner after firstNudge, then half as often each time, until Raft's own
	// heartbeats are as quick.
	firstNudge, lastNudge = 5 * time.Millisecond, 100 * time.Millisecond
)

// awaitEntry returns when the learner has applied a committed entry, and durably holds it.
var awaitEntry = rpc.New[entryRequest, rpc.None]("peer/await-entry", pki.Member)

type entryRequest struct {
	peering.Ref
	Index fleet.Index `json:"index"`
}

func (m *member) expectLeader(id fleet.Identity) error {
	if err := m.expectBooted(id); err != nil {
		return err
	}
	if !m.node.leads() {
		return fleet.Refuse(fleet.NotLeader, "member %s does not lead", id.Member)
	}
	return nil
}

// propose makes one membership change (rule 9).
func (m *member) propose(ctx context.Context, req message.ProposeRequest) (none rpc.None, err error) {
	if err := m.expectLeader(req.Identity); err != nil {
		return none, err
	}
	if rpc.Caller(ctx).Role == pki.Agent && (req.Proposal.Kind != fleet.AddLearner || rpc.Caller(ctx).Name != string(m.Machine)) {
		return none, fleet.Refuse(fleet.Denied, "only a member's own agent may ask it for a change, and only to add a learner")
	}
	if m.proposing.Swap(true) {
		return none, fleet.Refuse(fleet.Busy, "another membership change is in progress")
	}
	defer m.proposing.Store(false)
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	// Once a barrier is applied, so is every earlier change, even one whose proposer gave up.
	if err := m.node.Barrier(ctx); err != nil {
		return none, fleet.Refuse(fleet.Busy, "the leader has not applied its whole log: %v", err)
	}
	term, commit := fleet.Term(m.node.Term()), fleet.Index(m.node.CommittedIndex())
	if err := m.expectLeader(req.Identity); err != nil {
		return none, err
	}
	p, before := req.Proposal, m.node.membership()
	if !before.Equal(p.From) {
		return none, fleet.Refuse(fleet.Mismatch, "the membership is %v, not %v", before, p.From)
	}
	entry, err := changeEntry(p.Change, before)
	if err != nil {
		return none, err
	}
	// Raft drops a change until it has itself noted that the last one was applied.
	if _, err := awaitSaved(ctx, uint64(commit)); err != nil {
		return none, err
	}
	if p.Kind == fleet.Promote {
		p.CaughtUp = p.Member
	}
	if p.CaughtUp != 0 {
		if err := m.catchUp(ctx, before, p.CaughtUp, commit); err != nil {
			return none, err
		}
	}
	if p.Kind == fleet.Promote {
		if err := m.expectMatched(ctx, p.Member); err != nil {
			return none, err
		}
	}
	if peer, _ := before.Find(p.Member); p.Kind == fleet.Remove && !peer.Learner {
		if err := awaitRemaining(ctx, before, p.Member, commit); err != nil {
			return none, err
		}
		m.warnOfRemoval(ctx, peer)
	}
	if err := m.expectLog(); err != nil {
		return none, err
	}
	return none, m.commitChange(ctx, p, entry, term)
}

// awaitRemaining refuses to remove a voter until a majority of the others have acknowledged this leader's entry.
// The one that leaves may be the only one that it hears.
func awaitRemaining(ctx context.Context, members fleet.Membership, leaver fleet.MemberID, commit fleet.Index) error {
	remaining := slices.DeleteFunc(members.Voters(), func(id fleet.MemberID) bool { return id == leaver })
	ctx, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	if pace.Poll(ctx, func() (bool, error) {
		progress := raftStatus().Progress
		current := slices.DeleteFunc(slices.Clone(remaining), func(id fleet.MemberID) bool { return fleet.Index(progress[uint64(id)].Match) < commit })
		return len(current) >= fleet.Majority(len(remaining)), nil
	}) != nil {
		return fleet.Refuse(fleet.Behind, "without member %s, no majority has acknowledged entry %d", leaver, commit)
	}
	return nil
}

func (m *member) commitChange(ctx context.Context, p fleet.Proposal, entry *raftpb.Entry, term fleet.Term) error {
	// etcd's own calls would forward the change to a new leader, whose membership nobody checked.
	// Raft drops a proposal that names a term unless this member still leads in it.
	proposal := &raftpb.Message{Type: raftpb.MsgProp.Enum(), Term: new(uint64(term)), Entries: []*raftpb.Entry{entry}}
	if err := m.node.tell(ctx, m.node.id(), proposal); err != nil {
		return err
	}
	err := pace.Poll(ctx, func() (bool, error) {
		if leads := m.node.leads(); made(p.Change, m.node.membership()) {
			return true, nil
		} else if !leads {
			return false, errors.New("the member no longer leads")
		}
		return false, nil
	})
	if err != nil {
		return fmt.Errorf("the change may yet be committed: %w", err)
	}
	if p.Kind == fleet.AddLearner {
		m.nudge(ctx, p.Member)
	}
	m.seeStanding()
	return nil
}

// made reports whether a membership shows the change.
func made(c fleet.Change, in fleet.Membership) bool {
	switch peer, present := in.Find(c.Member); c.Kind {
	case fleet.Remove:
		return !present
	case fleet.Promote:
		return present && !peer.Learner
	default:
		return present && slices.Equal(peer.URLs, c.URLs)
	}
}

// changeEntry returns a change as etcd logs it, if etcd would accept it.
func changeEntry(c fleet.Change, from fleet.Membership) (*raftpb.Entry, error) {
	switch peer, present := from.Find(c.Member); {
	case c.Kind == fleet.AddLearner && !present && c.Member != 0:
	case c.Kind == fleet.Promote && peer.Learner:
	case c.Kind == fleet.Remove && present && (peer.Learner || len(from.Voters()) > 1):
	case c.Kind == fleet.UpdateURL && present:
	default:
		return nil, fleet.Refuse(fleet.Invalid, "can't %s member %s in the membership %v", c.Kind, c.Member, from)
	}
	if c.Kind == fleet.AddLearner || c.Kind == fleet.UpdateURL {
		// Every member would crash on applying a malformed URL, and again at each boot.
		if _, err := types.NewURLs(c.URLs); err != nil {
			return nil, fleet.Refuse(fleet.Invalid, "the URLs of member %s: %v", c.Member, err)
		}
		for _, other := range from {
			if other.ID != c.Member && slices.ContainsFunc(c.URLs, func(u string) bool { return slices.Contains(other.URLs, u) }) {
				return nil, fleet.Refuse(fleet.Invalid, "member %s has the URLs %v already", other.ID, other.URLs)
			}
		}
	}
	return encodeChange(c)
}

func encodeChange(c fleet.Change) (*raftpb.Entry, error) {
	body := membership.ConfigChangeContext{Member: membership.Member{ID: types.ID(c.Member)}}
	var kind raftpb.ConfChangeType
	switch c.Kind {
	case fleet.AddLearner:
		kind, body.IsLearner, body.PeerURLs = raftpb.ConfChangeAddLearnerNode, true, c.URLs
	case fleet.Promote:
		kind, body.IsPromote = raftpb.ConfChangeAddNode, true
	case fleet.Remove:
		kind = raftpb.ConfChangeRemoveNode
	case fleet.UpdateURL:
		kind, body.PeerURLs = raftpb.ConfChangeUpdateNode, c.URLs
	default:
		return nil, fleet.Refuse(fleet.Invalid, "a running member can't %s", c.Kind)
	}
	text, err := json.Marshal(body)
	if err != nil {
		return nil, err
	}
	entryType, data, err := raftpb.MarshalConfChange(&raftpb.ConfChange{Type: kind.Enum(), NodeId: new(uint64(c.Member)), Context: text})
	return &raftpb.Entry{Type: entryType.Enum(), Data: data}, err
}

// catchUp asks the learner itself (rule 6). The leader's record of its progress says nothing of
// what it has applied, or of whether it is still running.
func (m *member) catchUp(ctx context.Context, members fleet.Membership, id fleet.MemberID, commit fleet.Index) error {
	learner, _ := members.Find(id)
	if !learner.Learner {
		return fleet.Refuse(fleet.Invalid, "member %s is not a learner in %v", id, members)
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	go func() {
		for d := firstNudge; d < lastNudge && pace.Sleep(ctx, d); d *= 2 {
			m.nudge(ctx, id)
		}
	}()
	if _, err := awaitEntry.Call(ctx, m.others.Client, peering.Address(learner), entryRequest{peering.RefOf(m.node.identity(), id), commit}); err != nil {
		return fleet.Refuse(fleet.Behind, "learner %s has not applied entry %d: %v", id, commit, err)
	}
	return nil
}

// nudge makes the leader send a learner what it lacks now. Its first message is often lost, since
// Raft learns of the learner before the transport does, and Raft would wait for a heartbeat's reply.
// A learner's reply counts toward no quorum.
func (m *member) nudge(ctx context.Context, learner fleet.MemberID) {
	_ = m.node.tell(ctx, learner, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum()}) // only a short cut
}

func (m *member) holdEntry(ctx context.Context, req entryRequest) (none rpc.None, err error) {
	if err := m.others.Expect(req.Ref); err != nil {
		return none, err
	}
	select {
	case <-m.node.ApplyWait(uint64(req.Index)):
	case <-ctx.Done():
		return none, ctx.Err()
	}
	// A learner that came with data of its own neither votes nor takes a voter's seat until that has been compared.
	// A lone voter does not wait for a compaction to end, which may take a minute.
	if err := pace.Poll(ctx, func() (bool, error) {
		return m.node.compared.Load() || m.node.sweeping.Load() && len(m.otherVoters()) == 1, nil
	}); err != nil {
		return none, fleet.Refuse(fleet.Behind, "its copy has yet to be compared")
	}
	// etcd may apply an entry before it has written it.
	if _, err := m.log.Load().awaitMirrored(ctx, uint64(req.Index)); err != nil {
		return none, err
	}
	return none, m.expectLog()
}
