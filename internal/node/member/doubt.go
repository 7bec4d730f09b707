package member

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// A member doubts a peer when a client is kept waiting, and that peer has gone unheard meanwhile. The client may be its own,
// another voter's, or one that a gateway has given to the peer. It then asks the peer for a sign of life, and if none comes:
//
//   - It tells its agent, which has the operators ask the peer's machine too (detect.Lost).
//   - If the peer is its leader, it takes part in electing another. That fails no write, since lost proposals are repeated (rule 20),
//     and nothing changes unless a majority misses the leader.
//
// A member whose own disk keeps a client waiting has the others doubt it, and sends its clients to them.

// doubts has those of one member.
type doubts struct {
	// proposed has a token after each proposal. raised has the peers that other voters have asked this one to doubt.
	proposed chan struct{}
	raised   chan fleet.MemberID
	// silentLeader has left its question unanswered for too long.
	silentLeader atomic.Uint64
	// diskHangs is set while a save of the member's own is overdue.
	diskHangs atomic.Bool
	// confessed is the beginning of the last save for which it had itself doubted. Only watchWaits uses it.
	confessed api.Uptime

	mu sync.Mutex
	// open has the peers that are being asked. Each is true once its answer is late.
	open    map[fleet.MemberID]bool
	leaders detect.Habit
}

// prepare must be called before the server starts.
func (d *doubts) prepare() {
	const moreThanVoters = 16
	d.proposed, d.raised, d.open = make(chan struct{}, 1), make(chan fleet.MemberID, moreThanVoters), map[fleet.MemberID]bool{}
}

// A leader that wakes from a pause may have been replaced, and has yet to read that. If it logged a proposal first, its term would not
// end whole, and each comparison that fails when it is proposed again would have an unknown outcome (rule 20). So proposals
// wait for catchUpFor after a tick that was awayAfter late, and after a follower's doubt.
const awayAfter, catchUpFor = 20 * time.Millisecond, 10 * time.Millisecond

// catchUp comes before each proposal. The late tick itself may have yet to run.
func (t *ticks) catchUp(ctx context.Context) {
	if now := api.Now(); now.Sub(api.Uptime(t.due.Load())) >= awayAfter || now.Sub(api.Uptime(t.back.Load())) < catchUpFor {
		pace.Sleep(ctx, catchUpFor)
	}
}

// hearWakeUp takes a follower's request for a heartbeat or, if its Index names a leader, for doubt of that one.
func (p *raftPort) hearWakeUp(m *raftpb.Message) {
	if m.GetIndex() == 0 {
		p.wake()
		p.ticks.back.Store(int64(api.Now()))
		return
	}
	select {
	case p.doubts.raised <- fleet.MemberID(m.GetIndex()):
	default: // it has been asked already
	}
}

// missed returns the peers whose answers are late, in order.
func (d *doubts) missed() (ids []fleet.MemberID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, late := range d.open {
		if late {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// oldestWait is the age of the oldest proposal of this member's own that is still waited for, or zero.
func (p *raftPort) oldestWait() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, waiting := range p.proposals {
		if waiting.data != nil && waiting.ctx.Err() == nil {
			return max(time.Since(waiting.began), 1)
		}
	}
	return 0
}

// watchWaits looks for the cause whenever a proposal waits unusually long. A read that waits ends up as a proposal too.
func (m *member) watchWaits(ctx context.Context) {
	port := &m.node.port
	proposed, due := port.doubts.proposed, (<-chan time.Time)(nil)
	for overdue := false; ; {
		select {
		case <-ctx.Done():
			return
		case id := <-port.doubts.raised:
			m.doubt(ctx, id)
		case <-proposed:
			proposed, due = nil, time.After(detect.Unusual)
		case <-due:
			select {
			case <-port.doubts.proposed: // the look that follows covers it
			default:
			}
			waited := port.oldestWait()
			overdue = m.checkDisk(overdue)
			switch {
			case waited == 0 && !overdue:
				proposed, due = port.doubts.proposed, nil
			case waited > detect.Timeout || port.frozen(): // the time-outs have taken over
				due = time.After(detect.Beat)
			case waited < detect.Unusual:
				due = time.After(detect.Unusual - waited)
			default:
				m.doubtUnheard(ctx)
				due = time.After(2 * detect.StopwatchEvery)
			}
		}
	}
}

// checkDisk reports whether the save in flight is overdue. The disk hangs only if it was so at the last check too,
// since the whole process may have been paused.
func (m *member) checkDisk(was bool) (overdue bool) {
	lasted, patience := m.log.Load().set.Saving()
	overdue = lasted >= patience-2*detect.StopwatchEvery
	if hangs := overdue && was; m.node.port.doubts.diskHangs.Swap(hangs) != hangs {
		m.gate.Announce()
	}
	return overdue
}

// doubtUnheard doubts those that a proposal which has waited may be waiting for.
func (m *member) doubtUnheard(ctx context.Context) {
	h, leader := &m.node.port.hearing, fleet.MemberID(m.node.Lead())
	unheard := slices.DeleteFunc(m.otherVoters(), func(id fleet.MemberID) bool { return h.heardSince(id, api.Now().Add(-detect.Unusual)) })
	_, _, saveBegan := m.log.Load().progress()
	switch _, enough := m.votersBut(unheard); {
	case leader != m.node.id():
		if slices.Contains(unheard, leader) && m.doubt(ctx, leader) {
			m.shareDoubt(leader)
		}
	case saveBegan != 0 && api.Now().Sub(saveBegan) >= detect.Unusual:
		if d := &m.node.port.doubts; d.confessed != saveBegan {
			d.confessed = saveBegan
			m.shareDoubt(leader)
		}
	case !enough:
		for _, id := range unheard {
			m.doubt(ctx, id)
		}
	}
}

func (h *hearing) heardSince(id fleet.MemberID, t api.Uptime) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.of(id).raft > t
}

// shareDoubt has the other voters doubt the leader too, so that their time for it runs out together with this one's.
func (m *member) shareDoubt(leader fleet.MemberID) {
	var asks []*raftpb.Message
	for _, id := range m.otherVoters() {
		if id != leader {
			asks = append(asks, &raftpb.Message{Type: wakeUp.Enum(), From: new(uint64(m.node.id())), To: new(uint64(id)), Term: new(m.node.Term()), Index: new(uint64(leader))})
		}
	}
	m.node.links.Send(asks)
}

// takeDoubt is a gateway's question. Its answer is this member's own sign of life.
func (m *member) takeDoubt(ctx context.Context, req api.DoubtRequest) (none rpc.None, _ error) {
	if own := m.Identity.Volume.Cluster(); req.Cluster != own {
		return none, fleet.Refuse(fleet.Mismatch, "this is a member of %s, not of %s", own, req.Cluster)
	}
	if req.Peer == "" || !m.isBooted() {
		return none, nil
	}
	for _, peer := range m.node.membership() {
		if peering.Address(peer) == req.Peer {
			m.doubt(context.WithoutCancel(ctx), peer.ID)
		}
	}
	return none, nil
}

// doubt reports whether it has begun to ask the peer. A follower asks only its leader, since it hears no other.
func (m *member) doubt(ctx context.Context, id fleet.MemberID) (begun bool) {
	d, leader := &m.node.port.doubts, fleet.MemberID(m.node.Lead())
	if id == m.node.id() || id != leader && leader != m.node.id() || !m.node.Voter() || m.node.port.frozen() {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, open := d.open[id]; open {
		return false
	}
	d.open[id] = false
	go m.awaitSignOfLife(ctx, id, leader)
	return true
}

// awaitSignOfLife returns when the peer is heard or there is another leader, and at the latest when the time-outs take over.
func (m *member) awaitSignOfLife(ctx context.Context, id, leader fleet.MemberID) {
	port, asked := &m.node.port, api.Now()
	d, watch := &port.doubts, detect.StartStopwatch(time.Now())
	patience := d.patience(m.log.Load().set.DiskHabit())
	port.hearing.seek([]fleet.MemberID{id})
	m.askAfter([]fleet.MemberID{id})
	for late := false; pace.Sleep(ctx, detect.StopwatchEvery); {
		now, ran := fleet.MemberID(m.node.Lead()), watch.Read(time.Now())
		if port.hearing.heardSince(id, asked) || now != 0 && now != leader || port.frozen() || ran >= detect.Timeout {
			break
		}
		if !late && ran >= patience/2 {
			late = true
			d.mu.Lock()
			d.open[id] = true
			d.mu.Unlock()
			m.gate.Announce()
		}
		// If its own disk is slow too, it would make no better leader.
		if saving, _ := m.log.Load().set.Saving(); id == leader && ran >= patience && saving < detect.Unusual && d.silentLeader.Swap(uint64(id)) != uint64(id) {
			go m.replaceLeader(ctx)
		}
	}
	d.silentLeader.CompareAndSwap(uint64(id), 0)
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.open, id)
	d.leaders = d.leaders.With(watch.Ran, time.Now())
}

// patience is how long a peer has to answer. It can do that only between two saves, which may take as long as this member's own.
func (d *doubts) patience(ownDisk detect.Habit) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	return d.leaders.Patience(ownDisk.Patience(detect.LeaderWait, now), now)
}
