package proposing

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const (
	// stepWait bounds the wait for Raft to take a batch, which it does at once unless it has lost its leader.
	stepWait = 100 * time.Millisecond
	// A batch has at most batchBytes. Beyond that a save's time is in its bytes, and Raft's own bounds must see each proposal.
	batchBytes = 1 << 20
)

// Step hands Raft a message.
type Step = func(context.Context, *raftpb.Message) error

// Gathering hands Raft the proposals of a short time as one. Raft saves the first proposal that it gets by itself,
// so all others that were released at the same moment would wait for a second save, and for its mirrors.
type Gathering struct {
	mu sync.Mutex
	// open is nil unless proposals are being gathered.
	open *batch
}

type batch struct {
	end       *time.Timer
	raft      Step
	proposals []*raftpb.Message
	bytes     int
	// taken is set before done is closed.
	done  chan struct{}
	taken bool
}

// For gathers proposals until so long from now, together with any that have been gathered already.
func (g *Gathering) For(d time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open == nil {
		b := &batch{done: make(chan struct{})}
		g.open, b.end = b, time.AfterFunc(d, func() { g.handOver(b) })
	} else if g.open.end.Stop() {
		g.open.end.Reset(d)
	}
}

func (g *Gathering) handOver(b *batch) {
	defer close(b.done)
	g.mu.Lock()
	g.open = nil
	g.mu.Unlock()
	if len(b.proposals) == 0 {
		return
	}
	first := b.proposals[0]
	all := &raftpb.Message{Type: first.Type, From: first.From, To: first.To, Term: first.Term}
	for _, m := range b.proposals {
		all.Entries = append(all.Entries, m.Entries...)
	}
	ctx, cancel := context.WithTimeout(context.Background(), stepWait)
	defer cancel()
	b.taken = b.raft(ctx, all) == nil
}

// Before returns a step like Raft's own, for a proposal that names its term. That can't reach Raft after the step has failed.
func (g *Gathering) Before(raft Step) Step {
	return func(ctx context.Context, m *raftpb.Message) error { return g.step(ctx, m, raft) }
}

func (g *Gathering) step(ctx context.Context, m *raftpb.Message, raft Step) error {
	if b := g.join(m, raft); b != nil {
		select {
		case <-b.done:
		case <-ctx.Done():
			if g.leave(b, m) {
				return ctx.Err()
			}
			<-b.done
		}
		if b.taken {
			return nil
		}
	}
	return raft(ctx, m)
}

// join returns nil if the proposal must go by itself.
func (g *Gathering) join(m *raftpb.Message, raft Step) *batch {
	g.mu.Lock()
	defer g.mu.Unlock()
	b := g.open
	if b == nil || len(b.proposals) > 0 && b.proposals[0].GetTerm() != m.GetTerm() || b.bytes+proto.Size(m) > batchBytes {
		return nil
	}
	b.raft, b.proposals, b.bytes = raft, append(b.proposals, m), b.bytes+proto.Size(m)
	return b
}

// leave reports false if the batch is on its way already.
func (g *Gathering) leave(b *batch, m *raftpb.Message) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open != b {
		return false
	}
	b.proposals = slices.DeleteFunc(b.proposals, func(other *raftpb.Message) bool { return other == m })
	return true
}
