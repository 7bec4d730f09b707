package seeded

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
)

// Heartbeats are fewer than etcd's, to keep runs short; elections take about as long.
const (
	tickEvery     = 400 * ms
	electionTicks = 3
	// keepLog is etcd's releaseDelayAfterSnapshot.
	keepLog = 30 * time.Second
)

// etcd is a process's Raft node, with the order of writes that etcd's server gives it.
type etcd struct {
	node *raft.RawNode
	// entries is Raft's storage, from the base on. hard may be ahead of the disk in its commit.
	entries []*entry
	hard    hardState
	leader  fleet.MemberID
	// synced and syncedTerm are of the last save that the volume and every mirror has.
	synced     *entry
	syncedTerm fleet.Term
	// state is the database, of which the disk may have an older one. It is ahead of applied while
	// the log is replayed after a restart.
	state   *entry
	applied fleet.Index
	// committed waits to be applied, while the backend stalls.
	committed []*pb.Entry
	stalled   int
	// saving is set while a Ready is in hand, and unblock finishes one that waits for the backend.
	saving  bool
	unblock func()
	// Raft's storage is not compacted while a snapshot is being sent, nor for a while after.
	keepLogUntil time.Duration
	// Raft draws its election time-outs from crypto/rand, so the simulation keeps its own.
	campaignAt time.Duration
}

func (p *process) load() {
	d := p.files.data
	p.entries, p.hard, p.state, p.applied = append([]*entry{d.base}, d.last.since(d.base.Index)...), d.hardState, d.db, d.base.Index
	p.synced, p.syncedTerm = d.last, d.term
}

func (p *process) startRaft(applied fleet.Index) {
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(p.id.Member), ElectionTick: electionTicks, HeartbeatTick: 1, Storage: storage{p}, Logger: quiet{}, Applied: uint64(applied),
		MaxSizePerMsg: p.w.mix.batchBytes, MaxCommittedSizePerReady: 1 << 30, MaxInflightMsgs: 64, CheckQuorum: true, PreVote: true,
	})
	if err != nil {
		panic(err)
	}
	p.node, p.inTouch = node, p.w.now
	p.postponeCampaign()
}

func (p *process) boot() {
	p.startRaft(0)
	p.w.every(p.actor, tickEvery, p.tick)
	p.pump()
	if slices.Equal(p.state.members.Voters(), []fleet.MemberID{p.id.Member}) {
		p.step(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(p.id.Member))})
	}
}

func (p *process) postponeCampaign() {
	p.campaignAt = p.w.now + p.w.between(electionTicks*tickEvery, 2*electionTicks*tickEvery)
}

func (p *process) leads() bool { return p.leader == p.id.Member }

func (p *process) tick() {
	defer p.crashOnPanic()
	switch p.keepInTouch(); {
	case p.frozen():
	case p.node.BasicStatus().RaftState == raft.StateLeader:
		p.node.Tick()
		p.commits = [...]fleet.Index{p.commits[1], p.commits[2], p.commits[3], p.hard.commit}
		p.postponeCampaign()
	default:
		p.node.TickQuiesced() // the only way to age Raft's lease without its own random time-out
		if p.w.now >= p.campaignAt || len(p.state.members) == 1 {
			p.postponeCampaign()
			_ = p.node.Campaign() // a learner refuses
		}
	}
	if p.state != p.files.db && p.w.chance(p.w.mix.flush) {
		p.write(p.commitBackend)
	}
	p.pump()
}

// step hands Raft a message, unless the member is frozen.
func (p *process) step(m *pb.Message) {
	switch {
	case p.frozen():
	case m.GetType() == offer:
		p.countSelf(&p.tally.Offered, m.GetFrom(), m)
	case m.GetType() == pb.MsgProp && p.holds > 0:
		p.heldProposals = append(p.heldProposals, m)
	case m.GetType() == pb.MsgSnap && changesMembers(p.committed): // as in package etcdhooks, which waits for other entries too
		p.w.count("snapshot held for a change of membership")
		p.w.after(p.actor, tickEvery, func() { p.step(m) })
	default:
		p.deliver(m)
	}
}

// deliver ignores what Raft refuses, as etcd does.
func (p *process) deliver(m *pb.Message) {
	if p.dead || p.node == nil {
		return
	}
	defer p.crashOnPanic()
	if t := m.GetType(); (t == pb.MsgApp || t == pb.MsgHeartbeat || t == pb.MsgSnap) && m.GetTerm() >= uint64(p.hard.term) {
		p.postponeCampaign()
		p.inTouch, p.lonely = p.w.now, 0
	}
	_ = p.node.Step(m)
	p.noteProposer(m)
	p.makeOffers()
	p.pump()
}

// pump follows etcd's Ready loop: apply and, if leading, send; then save; then send.
func (p *process) pump() {
	for !p.dead && !p.saving && p.node.HasReady() {
		rd := p.node.Ready()
		p.saving = true
		p.noteSent(rd.Messages)
		if rd.SoftState != nil && p.leader != fleet.MemberID(rd.Lead) {
			if p.leader = fleet.MemberID(rd.Lead); p.leads() {
				p.w.log("%v leads", p)
				p.tookOffice()
				p.w.reached("elected", p.disk, nil)
			}
		}
		if p.leads() {
			p.transmit(rd.Messages)
		}
		snapshot := !raft.IsEmptySnap(rd.Snapshot)
		if !snapshot {
			p.committed = append(p.committed, rd.CommittedEntries...)
			p.apply()
		}
		if !rd.MustSync && !snapshot {
			p.save(rd)
			p.advance(rd)
			continue
		}
		p.mirror(p.saveFor(rd))
		p.w.after(p.actor, p.w.between(ms/2, p.syncTime)+p.slowness(), func() {
			defer p.crashOnPanic()
			if p.save(rd); p.write(func() { p.syncLog(snapshot) }) {
				p.whenMirrored(func() {
					p.notePromise()
					p.synced, p.syncedTerm = p.newest.last, p.hard.term
					p.advance(rd)
					p.pump()
				})
			}
		})
	}
}

func (p *process) snapshotIn(rd raft.Ready) *entry {
	return p.w.history.entries[binary.BigEndian.Uint64(rd.Snapshot.GetData())]
}

func (p *process) hardAfter(rd raft.Ready) hardState {
	if raft.IsEmptyHardState(rd.HardState) {
		return p.hard
	}
	return hardState{fleet.Term(rd.GetTerm()), rd.GetVote(), fleet.Index(rd.GetCommit())}
}

// saveFor is what a Ready adds to the log.
func (p *process) saveFor(rd raft.Ready) save {
	after, snapshot := p.newest.last, !raft.IsEmptySnap(rd.Snapshot)
	if snapshot {
		after = p.snapshotIn(rd)
	} else if len(rd.Entries) > 0 {
		after = after.at(fleet.Index(rd.Entries[0].GetIndex() - 1))
	}
	last := after
	for _, raw := range rd.Entries {
		last = p.w.history.extend(last, raw)
		p.noteLed(last)
	}
	s := saveOf(p.hardAfter(rd), after, last)
	if snapshot {
		s.Config = after.config()
	}
	return s
}

// save puts a Ready into Raft's storage. A hard state that only moves the commit index is not synced.
func (p *process) save(rd raft.Ready) {
	if !raft.IsEmptySnap(rd.Snapshot) {
		e := p.snapshotIn(rd)
		p.entries, p.state, p.applied, p.committed = []*entry{e}, e, e.Index, slices.Clone(rd.CommittedEntries)
		p.files.diverged = rd.Snapshot.GetData()[8] == 1
		if p.files.damage == damagedRow {
			p.files.damage = intact
		}
		p.w.count("snapshot installed")
		p.sawSnapshot()
	}
	if len(rd.Entries) > 0 {
		p.entries = append(p.entries[:p.newest.After.Index+1-p.entries[0].Index], p.newest.last.since(p.newest.After.Index)...)
	}
	if !raft.IsEmptyHardState(rd.HardState) {
		p.hard = p.hardAfter(rd)
		p.saved.Hard.Commit = p.hard.commit
		p.w.committed(p, p.entries[p.hard.commit-p.entries[0].Index])
	}
}

func (p *process) advance(rd raft.Ready) {
	p.apply()
	finish := func() {
		if !p.leads() {
			p.transmit(rd.Messages)
		}
		p.node.Advance(rd)
		p.makeOffers()
		p.saving = false
	}
	// Only a follower waits for membership changes to be applied.
	if len(p.committed) > 0 && !p.leads() && changesMembers(rd.CommittedEntries) {
		p.unblock = finish
	} else {
		finish()
	}
}

func changesMembers(entries []*pb.Entry) bool {
	return slices.ContainsFunc(entries, func(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChange })
}

func (p *process) syncLog(snapshot bool) {
	f := p.files
	f.last, f.hardState = p.entries[len(p.entries)-1], p.hard
	if snapshot {
		f.base, f.db = p.entries[0], p.state
	} else if p.applied > f.base.Index+p.w.mix.logLength && f.last.holds(p.state) {
		f.db, f.base = p.state, f.last.at(min(p.applied-p.w.mix.logLength/2, f.commit))
		if p.w.now >= p.keepLogUntil && uint64(f.base.Index) <= p.node.BasicStatus().Applied {
			p.entries = p.entries[f.base.Index-p.entries[0].Index:]
		}
	}
}

func (p *process) commitBackend() { p.files.db = p.state }

// write changes the disk. A process that can't write dies, as etcd does.
func (p *process) write(change func()) bool {
	if !p.dead && !p.writable() {
		p.exit("a write failed")
	}
	if p.dead {
		return false
	}
	change()
	p.files.remember()
	return true
}

func (p *process) apply() {
	for len(p.committed) > 0 && p.stalled == 0 && !p.dead {
		raw := p.committed[0]
		p.committed, p.applied = p.committed[1:], fleet.Index(raw.GetIndex())
		if p.applied <= p.state.Index {
			continue // the backend has it from before the restart
		}
		e := p.w.history.extend(p.state, raw)
		p.state = e
		p.w.committed(p, e)
		p.sawApplied(e)
		change := e.change()
		if change != nil && !e.rejected {
			p.checkVoters(p.node.ApplyConfChange(confChange(*change)))
			if p.leads() {
				p.w.reached("changed", p.disk, nil)
			}
		}
		if (change != nil || p.w.chance(p.w.mix.flush/4)) && p.w.chance(0.7) && p.writable() {
			p.write(p.commitBackend)
		}
		if e.payload != nil && e.payload.write {
			p.announce(e)
		}
		if e.payload != nil && e.payload.proposer == p && e.payload.done != nil {
			if strike := p.onApply; strike != nil && e.payload.write {
				p.onApply = nil
				p.w.after(nil, 0, strike)
			}
			p.w.after(p.actor, 0, func() { e.payload.done(e) })
		}
		if change != nil && slices.Contains(e.removed, p.id.Member) {
			p.exit("it was removed")
		}
	}
}

// catchUp goes on after the backend has stalled.
func (p *process) catchUp() {
	defer p.crashOnPanic()
	p.apply()
	if finish := p.unblock; finish != nil && p.stalled == 0 {
		p.unblock = nil
		finish()
	}
	p.pump()
}

// transmit sends Raft's messages. Two members are connected if either knows the other's URL.
func (p *process) transmit(messages []*pb.Message) {
	w := p.w
	for _, m := range messages {
		if string(m.Context) == ownCount {
			continue
		}
		if m.GetType() == pb.MsgSnap && p.files.damage == damagedRow { // no snapshot is sent in full unless it is sound
			w.after(p.actor, 0, func() { p.meetsDamagedRow() })
			continue
		}
		if m.GetType() == pb.MsgAppResp && !m.GetReject() && !p.frozen() {
			p.countSelf(&p.tally.Acknowledged, m.GetTo(), m)
		}
		to := p.peer(fleet.MemberID(m.GetTo()))
		arrives := !p.dead && !p.frozen() && to != nil && w.net.carries(p.host, to.host) && len(to.held) < maxBuffered && (w.net.lossy == 0 || !w.chance(0.15))
		arrives = arrives && !to.refuses(m)
		delay := w.latency()
		if w.net.lossy > 0 && w.chance(0.3) {
			delay = w.between(0, 700*ms)
		} else if arrives && !w.net.loose {
			delay = w.inOrder(p.host, to.host, m.GetType() == pb.MsgApp, delay)
		}
		if m.GetType() == pb.MsgSnap {
			if delay = w.between(10*ms, time.Second); w.upkeep.copyTime != 0 && arrives && !to.votes() {
				delay = w.upkeep.copyTime
				to.receiving, to.copyTime = w.now, delay
			}
			if arrives {
				p.keepLogUntil = max(p.keepLogUntil, w.now+delay+keepLog)
			}
			status := map[bool]raft.SnapshotStatus{true: raft.SnapshotFinish, false: raft.SnapshotFailure}[arrives]
			w.after(p.actor, delay, func() { p.node.ReportSnapshot(m.GetTo(), status) })
		}
		if !arrives {
			continue
		}
		w.acknowledged(p, m)
		w.after(to.actor, delay, func() {
			if !slices.Contains(to.state.removed, p.id.Member) {
				to.hear(m)
			} else if p.awake() {
				p.exit("a peer says that it was removed")
			}
		})
	}
}

func (p *process) knows(other *process) bool {
	peer, found := p.state.members.Find(other.id.Member)
	if !found {
		return false
	}
	url, _, _ := strings.Cut(peer.URLs[0], "#")
	return url == other.url
}

// peer finds a process for a member ID. A detached one and its successor may both be there. Each
// takes the stream from the other whenever it dials, which one that is paused or cut off can't do.
func (p *process) peer(id fleet.MemberID) (found *process) {
	dials := func(other *process) bool {
		return other.awake() && (p.w.net.loose || p.w.net.joins(p.host, other.host))
	}
	for _, other := range p.w.processes {
		if other.id.Member == id && other.node != nil && (p.knows(other) || other.knows(p)) {
			if found == nil || !dials(found) || dials(other) && p.w.chance(0.5) {
				found = other
			}
		}
	}
	return found
}

// raftPanic is one of Raft's own checks failing.
type raftPanic string

// crashOnPanic ends the process as a panic would. Only a disk that lied may cause one, or a
// detached process hearing what was meant for its successor.
func (p *process) crashOnPanic() {
	switch r := recover().(type) {
	case nil:
	case raftPanic:
		if !p.w.excused("a detached process's panic", p.detached) && !p.w.inWindow("a panic") {
			p.w.breach("Raft stays sound", "%v: %s", p, r)
		}
		p.w.count("Raft panics")
		p.exit(string(r))
	default:
		panic(r)
	}
}

// storage is what Raft reads of a process.
type storage struct{ *process }

// InitialState takes the membership from the backend, as etcd 3.7 does.
func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(uint64(s.hard.term)), Vote: new(s.hard.vote), Commit: new(uint64(s.hard.commit))}, s.state.confState(), nil
}

func (s storage) Entries(low, high, maxBytes uint64) ([]*pb.Entry, error) {
	const entryBytes = 32
	base := uint64(s.entries[0].Index)
	if low <= base {
		return nil, raft.ErrCompacted
	}
	found := make([]*pb.Entry, min(high-low, max(1, maxBytes/entryBytes)))
	for i := range found {
		found[i] = s.entries[low-base+uint64(i)].raw
	}
	return found, nil
}

func (s storage) Term(i uint64) (uint64, error) {
	switch base := uint64(s.entries[0].Index); {
	case i < base:
		return 0, raft.ErrCompacted
	case i-base < uint64(len(s.entries)):
		return uint64(s.entries[i-base].Term), nil
	}
	return 0, raft.ErrUnavailable
}

func (s storage) FirstIndex() (uint64, error) { return uint64(s.entries[0].Index) + 1, nil }

func (s storage) LastIndex() (uint64, error) { return uint64(s.entries[len(s.entries)-1].Index), nil }

// Snapshot is the database as it is now, which is what etcd sends.
func (s storage) Snapshot() (*pb.Snapshot, error) {
	e, diverged := s.state, map[bool]byte{true: 1}[s.files.diverged]
	return &pb.Snapshot{
		Data:     append(binary.BigEndian.AppendUint64(nil, e.number), diverged),
		Metadata: &pb.SnapshotMetadata{ConfState: e.confState(), Index: new(uint64(e.Index)), Term: new(uint64(e.Term))},
	}, nil
}

// quiet is a logger for Raft that keeps only its panics.
type quiet struct{ raft.Logger }

func (quiet) Debugf(string, ...any)   {}
func (quiet) Infof(string, ...any)    {}
func (quiet) Warningf(string, ...any) {}
func (quiet) Errorf(string, ...any)   {}

func (quiet) Panicf(format string, args ...any) { panic(raftPanic(fmt.Sprintf(format, args...))) }
