package seeded

import (
	"encoding/binary"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
)

// entry is a log entry together with all that came before it, and the database after applying it.
// Entries form a tree, and equal histories are the same pointer, so a log is just its last entry.
type entry struct {
	fleet.Position
	number   uint64
	parent   *entry
	children []*entry
	raw      *pb.Entry
	payload  *payload
	// committedIn is a generation that the checker knows to have committed it.
	committedIn fleet.Generation

	// repeats is set if its history has its write twice.
	repeats bool
	// rejected is set for a membership change that etcd refuses when it applies it.
	rejected bool
	// history is the number that the last override wrote into the database.
	history fleet.Revision
	// alarm is etcd's CORRUPT alarm, which shuts the gates.
	alarm bool
	// longestLease is the longest TTL that has been granted.
	longestLease time.Duration
	revision     fleet.Revision
	members      fleet.Membership
	removed      []fleet.MemberID
}

// payload is what a proposal asks for. One that asks for nothing is a barrier.
type payload struct {
	write  bool
	change *fleet.Change
	alarm  *bool
	lease  time.Duration
	// done is called by the proposer, when it has applied the entry.
	proposer *process
	done     func(*entry)
	// logged has every entry that a write has become, in any history.
	logged []*entry
}

// history names entries and payloads by number, since Raft carries only bytes.
type history struct {
	root     *entry
	entries  []*entry
	payloads []*payload
	// whole has the terms whose leaders have said that all their entries were committed.
	whole []gate.Sent
}

func (h *history) init() {
	h.root = &entry{revision: 1}
	h.entries = []*entry{h.root}
}

var changeTypes = map[fleet.ChangeKind]pb.ConfChangeType{
	fleet.AddVoter: pb.ConfChangeAddNode, fleet.Promote: pb.ConfChangeAddNode, fleet.AddLearner: pb.ConfChangeAddLearnerNode,
	fleet.Remove: pb.ConfChangeRemoveNode, fleet.UpdateURL: pb.ConfChangeUpdateNode,
}

func confChange(c fleet.Change) *pb.ConfChange {
	return &pb.ConfChange{Type: changeTypes[c.Kind].Enum(), NodeId: new(uint64(c.Member))}
}

// encode returns a proposal whose last eight bytes are the payload's number.
func (h *history) encode(p *payload) *pb.Entry {
	number := binary.BigEndian.AppendUint64(nil, uint64(len(h.payloads)))
	h.payloads = append(h.payloads, p)
	if p.change == nil {
		return &pb.Entry{Data: number}
	}
	// A ConfChange with only its context (field 4) set. Raft reads no more of a proposal.
	return &pb.Entry{Type: pb.EntryConfChange.Enum(), Data: append([]byte{4<<3 | 2, 8}, number...)}
}

// extend returns the history that follows from appending a Raft entry.
func (h *history) extend(parent *entry, raw *pb.Entry) *entry {
	var p *payload
	if data := raw.GetData(); len(data) > 0 {
		p = h.payloads[binary.BigEndian.Uint64(data[len(data)-8:])]
	}
	for _, child := range parent.children {
		if uint64(child.Term) == raw.GetTerm() && child.payload == p && child.raw != nil {
			return child
		}
	}
	e := h.grow(parent, fleet.Term(raw.GetTerm()))
	e.raw, e.payload = raw, p
	switch {
	case p == nil:
	case p.alarm != nil:
		e.alarm = *p.alarm
	case p.lease != 0:
		e.longestLease = max(e.longestLease, p.lease)
	case p.write:
		e.revision++
		e.noteLogged()
	case p.change != nil:
		e.rejected = !e.applyChange(*p.change)
	}
	return e
}

func (h *history) grow(parent *entry, term fleet.Term) *entry {
	e := &entry{
		Position: fleet.Position{Term: term, Index: parent.Index + 1}, number: uint64(len(h.entries)), parent: parent,
		revision: parent.revision, members: parent.members, removed: parent.removed, history: parent.history, alarm: parent.alarm, longestLease: parent.longestLease,
	}
	h.entries, parent.children = append(h.entries, e), append(parent.children, e)
	return e
}

// graft returns the history that follows from appending another's later entries.
func (h *history) graft(parent, other *entry) *entry {
	if other.holds(parent) {
		return other
	}
	for _, e := range other.since(parent.Index) {
		parent = h.extend(parent, e.raw)
	}
	return parent
}

// appendChange writes a membership entry by hand, as a rewrite does.
func (h *history) appendChange(parent *entry, term fleet.Term, c fleet.Change) *entry {
	raw := h.encode(&payload{change: &c})
	raw.Term, raw.Index = new(uint64(term)), new(uint64(parent.Index+1))
	return h.extend(parent, raw)
}

// applyChange follows etcd's ValidateConfigurationChange. It shares no code with package evidence,
// so that each checks the other.
func (e *entry) applyChange(c fleet.Change) bool {
	members, at := slices.Clone(e.members), -1
	for i, peer := range members {
		if peer.ID == c.Member {
			at = i
		} else if len(c.URLs) > 0 && peer.URLs[0] == c.URLs[0] {
			return false
		}
	}
	adds := c.Kind == fleet.AddVoter || c.Kind == fleet.AddLearner
	switch {
	case slices.Contains(e.removed, c.Member), adds != (at < 0), c.Kind == fleet.Promote && !members[at].Learner:
		return false
	case adds:
		members = append(members, fleet.Peer{ID: c.Member, Learner: c.Kind == fleet.AddLearner, URLs: c.URLs}).Sorted()
	case c.Kind == fleet.Promote:
		members[at].Learner = false
	case c.Kind == fleet.UpdateURL:
		members[at].URLs = c.URLs
	default:
		members, e.removed = slices.Delete(members, at, at+1), append(slices.Clip(e.removed), c.Member)
	}
	e.members = members
	return true
}

func (e *entry) change() *fleet.Change {
	if e.payload == nil {
		return nil
	}
	return e.payload.change
}

// at returns the entry of this history at an index, or the last one if it ends before that.
func (e *entry) at(i fleet.Index) *entry {
	for e.Index > i {
		e = e.parent
	}
	return e
}

func (e *entry) holds(other *entry) bool { return e.at(other.Index) == other }

// firstMissing returns the first entry of e's history that the other lacks, or nil.
func (e *entry) firstMissing(from *entry) (missing *entry) {
	for from = from.at(e.Index); e != from; missing, e = e, e.parent {
		if from.Index == e.Index {
			from = from.parent
		}
	}
	return missing
}

// since returns the entries after an index, in order.
func (e *entry) since(i fleet.Index) []*entry {
	all := make([]*entry, e.Index-min(i, e.Index))
	for n := len(all) - 1; n >= 0; n, e = n-1, e.parent {
		all[n] = e
	}
	return all
}

func (e *entry) confState() *pb.ConfState {
	state := &pb.ConfState{AutoLeave: new(false)}
	for _, peer := range e.members {
		if peer.Learner {
			state.Learners = append(state.Learners, uint64(peer.ID))
		} else {
			state.Voters = append(state.Voters, uint64(peer.ID))
		}
	}
	return state
}
