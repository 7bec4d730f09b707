package member

import (
	"context"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/gate"
)

// A term is whole if all of its entries were committed, as after a hand-over. A proposal that was lost in such a term
// is in no log, so no override can apply it. Only the term's leader can know that, and it tells the others.

// wholeTerm borrows a type that Raft drops when it comes from a peer. LogTerm names the term.
const wholeTerm = raftpb.MsgStorageApplyResp

// keptWholeTerms is more than one call outlasts.
const keptWholeTerms = 16

type wholeTerms struct {
	mu sync.Mutex
	// led is the last entry that this process has sent or saved as a leader, until that term has been judged.
	led   fleet.Position
	known []gate.Sent
}

// noteSent is needed beside noteSaved, since a later leader may replace an entry that has been sent and not yet saved.
func (w *wholeTerms) noteSent(messages []*raftpb.Message) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, m := range messages {
		if last := position(m.GetTerm(), m.GetIndex()+uint64(len(m.Entries))); m.GetType() == raftpb.MsgApp && last.Compare(w.led) > 0 {
			w.led = last
		}
	}
}

func (w *wholeTerms) noteSaved(entries []*raftpb.Entry) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, e := range entries {
		if fleet.Term(e.GetTerm()) == w.led.Term {
			w.led.Index = max(w.led.Index, fleet.Index(e.GetIndex()))
		}
	}
}

// endedWhole returns, once, the term that this process led if it is whole, and otherwise zero. The log has a committed entry of the given term.
func (w *wholeTerms) endedWhole(committed fleet.Term, termAt func(index uint64) (uint64, error)) fleet.Term {
	w.mu.Lock()
	led := w.led
	over := led.Term != 0 && led.Term < committed
	if over {
		w.led = fleet.Position{}
	}
	w.mu.Unlock()
	if !over {
		return 0
	} else if term, err := termAt(uint64(led.Index)); err != nil || !gate.EndedWhole(led, fleet.Term(term)) {
		return 0
	}
	w.learn(led.Term)
	return led.Term
}

func (w *wholeTerms) learn(term fleet.Term) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.known = append(w.known[max(0, len(w.known)-keptWholeTerms):], gate.SentIn(term))
}

// cover reports whether each of those proposals was sent in a term that is known to be whole.
func (w *wholeTerms) cover(lost []gate.Sent) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return gate.InNoLog(lost, w.known)
}

// vouchForTerm tells the others if the last term that this member led has turned out whole.
func (m *member) vouchForTerm(ctx context.Context) {
	n := m.node
	terms := n.Terms()
	// Once Raft's loop has done with an entry of a later term, it has sent and saved all of that one.
	if _, err := awaitSaved(ctx, n.CommittedIndex()); err != nil || !terms.Committed() {
		return
	}
	whole := n.port.whole.endedWhole(terms.Applied, m.log.Load().memory.Term)
	if whole == 0 || !m.gate.MayVouch() {
		return
	}
	for _, peer := range n.membership() {
		if peer.ID != n.id() {
			n.port.forward(&raftpb.Message{
				Type: wholeTerm.Enum(), From: new(uint64(n.id())), To: new(uint64(peer.ID)), Term: new(uint64(terms.Applied)), LogTerm: new(uint64(whole)),
			})
		}
	}
}
