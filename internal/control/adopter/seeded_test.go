package adopter

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"iter"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
)

// This simulation runs the real decisions and the real tap against etcd's own Raft. Attempts die or are only
// taken for dead at any step, messages are lost, late and repeated, and old members restart, campaign and are cut off.

var seeds = flag.Int("seeds", 200, "how many adoptions to simulate")

// weakening names a rule that a run does without.
type weakening string

const (
	everySeatSpeaks   weakening = "every seat speaks"
	seatsAreInherited weakening = "an attempt keeps the seats of the one before"
	anyAttemptDecides weakening = "an attempt that was superseded may decide"
	aSeatTooFew       weakening = "the fence lacks a seat"
	noMarks           weakening = "the copy takes whatever it is fed"
	noDoubt           weakening = "a rebuilt ledger's record is believed"
	anyOpening        weakening = "the copy takes an opening after a later mark"
)

func TestSeededAdoptions(t *testing.T) {
	t.Parallel()
	ends, crashes := map[adoption.Stage]int{}, map[adoption.Action]bool{}
	count := *seeds
	if testing.Short() {
		count /= 10
	}
	for seed := range count {
		w := simulate(uint64(seed), "")
		require.Empty(t, w.breach, "seed %d", seed)
		ends[w.record.Stage]++
		for _, action := range w.crashes {
			crashes[action] = true
		}
	}
	t.Log(ends)
	require.Greater(t, ends[adoption.Adopted], count/2)
	for _, action := range []adoption.Action{
		adoption.Reserve, adoption.AddSeat, adoption.NameSeat, adoption.Promote, adoption.RemoveSeat, adoption.MakeCopy, adoption.FillGap,
		adoption.CaughtUp, adoption.Compare, adoption.PutUpFence, behindTheFence, adoption.Open, adoption.Finish,
	} {
		require.True(t, crashes[action] || testing.Short(), "no attempt died while %s", action)
	}
}

// rebuilding is added to a seed whose ledger is also lost, and rebuilt from any of its earlier states.
const rebuilding = 1 << 32

func TestSeededAdoptionsWithRebuiltLedgers(t *testing.T) {
	t.Parallel()
	count, found := *seeds, map[bool]int{}
	if testing.Short() {
		count /= 10
	}
	for seed := range count {
		w := simulate(rebuilding+uint64(seed), "")
		require.Empty(t, w.breach, "seed %d", seed)
		require.Equal(t, w.opened, w.record.Stage == adoption.Adopted, "seed %d", seed)
		for _, opened := range w.inquiries {
			found[opened]++
		}
	}
	require.Len(t, found, 2, "copies are found both open and shut behind a fence")
}

func TestTheSeedsCatchEachWeakenedRule(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it searches")
	}
	for weak, breach := range map[weakening]string{
		everySeatSpeaks: oldLostAWrite, seatsAreInherited: twoWritable, anyAttemptDecides: twoWritable, aSeatTooFew: twoWritable, noMarks: copyDiffers,
		noDoubt: twoWritable, anyOpening: twoWritable,
	} {
		t.Run(string(weak), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(500) {
				if weak == noDoubt || weak == anyOpening {
					seed += rebuilding
				}
				if strings.HasPrefix(simulate(seed, weak).breach, breach) {
					t.Log("caught by seed", seed)
					return
				}
			}
			t.Fatal("no seed caught it")
		})
	}
}

const (
	oldLostAWrite = "the old cluster lost a committed entry"
	twoWritable   = "the old cluster has a write that the open copy lacks"
	copyDiffers   = "the copy is not a prefix of the old cluster"

	behindTheFence adoption.Action = "comparing behind the fence"
)

type world struct {
	*rand.Rand
	weak     weakening
	old      []*oldNode
	wire     []*raftpb.Message
	record   adoption.Record
	attempts []*simAttempt
	// applied is every entry that an old member has applied, writes the clients' among them, and members the last membership.
	applied []*raftpb.Entry
	writes  []string
	members []adoption.Member
	// The copy has a note until it opens. fed are the batches on their way to it.
	note    *adoption.Copy
	opened  bool
	copied  []string
	fed     [][]fedEntry
	serial  int
	crashes []adoption.Action
	breach  string
	// past has the states of the record that a disk of the ledger may be left with, and inquiries what copies have said of their opening.
	past      []adoption.Record
	inquiries []bool
	// opening is one that is on its way, and may stay so for long.
	opening *fedEntry
}

type fedEntry struct {
	adoption.Mark
	data string
}

func simulate(seed uint64, weak weakening) (w *world) {
	w = &world{Rand: rand.New(rand.NewPCG(seed, 0)), weak: weak, record: adoption.Record{UID: "new", Stage: adoption.Copying}}
	defer func() {
		for _, a := range w.attempts {
			a.end()
		}
		if failure := recover(); failure != nil { // Raft's own checks
			w.breach = fmt.Sprint(oldLostAWrite, ": ", failure)
		}
	}()
	w.found(1 + 2*[]int{0, 1, 1, 1, 2}[w.IntN(5)])
	const stormy, calm = 6000, 60_000
	abortAt, every := w.IntN(4*stormy), 100+w.IntN(600)
	for step := 0; w.breach == ""; step++ {
		settled := w.record.Stage == adoption.Adopted || w.record.Stage == adoption.Aborted
		switch {
		case step == abortAt:
			_ = w.record.Abort(&fleet.Refusal{})
		case step < stormy && seed >= rebuilding && (w.IntN(1500) == 0 || w.inRareStep() && w.IntN(20) == 0):
			w.rebuildLedger()
		case step < stormy && w.opening != nil && w.IntN(300) == 0:
			w.take(*w.opening)
			w.opening = nil
		case step < stormy && w.IntN(every) == 0, step < stormy && w.inRareStep() && w.IntN(12) == 0:
			w.strikeAttempt()
		case step < stormy && w.IntN(100) == 0:
			w.strikeOld()
		case step == stormy:
			w.heal()
		case step > stormy && settled:
			w.tempt()
			return w
		case step > stormy+calm:
			w.breach = fmt.Sprint("it is stuck while ", w.attempts[len(w.attempts)-1].doing)
		}
		w.step(step < stormy)
	}
	return w
}

func (w *world) step(stormy bool) {
	w.record.AskCutover()
	if !slices.ContainsFunc(w.attempts, func(a *simAttempt) bool { return w.record.HeldBy(a.known) }) && !w.record.Idle(fleet.Cluster{UID: "new"}) {
		w.beginAttempt()
	}
	switch n := w.old[w.IntN(len(w.old))]; w.IntN(12) {
	case 0:
		_ = n.Propose([]byte(w.unique("write")))
	case 1, 2:
		if n.BasicStatus().RaftState == raft.StateLeader {
			n.Tick()
		} else if w.IntN(8) == 0 && !slices.ContainsFunc(w.old, func(o *oldNode) bool { return o.BasicStatus().RaftState == raft.StateLeader && !o.cut }) {
			_ = n.Campaign()
		}
	case 3, 4, 5:
		w.feedCopy(stormy)
	default:
		if len(w.attempts) > 0 {
			w.advance(w.attempts[w.IntN(len(w.attempts))])
		}
	}
	for range 1 + len(w.wire)/4 {
		w.deliver(stormy)
	}
	for _, n := range w.old {
		w.drain(n)
	}
	if n := len(w.copied); n > len(w.writes) || n > 0 && w.copied[n-1] != w.writes[n-1] {
		w.breach = copyDiffers
	} else if w.opened && n != len(w.writes) {
		w.breach = twoWritable
	}
}

func (w *world) unique(kind string) string {
	w.serial++
	return fmt.Sprint(kind, " ", w.serial)
}

func (w *world) inRareStep() bool {
	rare := []adoption.Action{behindTheFence, adoption.Open, adoption.Finish}
	return len(w.attempts) > 0 && slices.Contains(rare, w.attempts[len(w.attempts)-1].doing)
}

// strikeAttempt kills the latest, or has another take over while it runs on or sleeps.
func (w *world) strikeAttempt() {
	if len(w.attempts) == 0 {
		return
	}
	a := w.attempts[len(w.attempts)-1]
	w.crashes = append(w.crashes, a.doing)
	if w.IntN(3) == 0 {
		w.kill(a)
		return
	}
	a.asleep = w.IntN(2) == 0
	w.beginAttempt()
}

// rebuildLedger leaves the attempts running. The record goes back to a recent state or to any, or is lost and recalled by a person.
func (w *world) rebuildLedger() {
	switch n := len(w.past); {
	case n == 0:
		return
	case w.IntN(4) == 0 && len(adoption.Record{UID: "new"}.Forgotten(w.members)) > 0 && w.record.Made:
		w.record = adoption.Record{UID: "new", Stage: adoption.Copying, Made: true}
	default:
		w.record = w.past[n-1-w.IntN([]int{min(n, 3), n}[w.IntN(2)])]
	}
	w.serial++
	if w.weak != noDoubt {
		w.record.Doubt(fleet.Revision(w.serial) * fleet.RevisionsPerRebuild)
	}
}

func (w *world) strikeOld() {
	switch n := w.old[w.IntN(len(w.old))]; w.IntN(6) {
	case 0:
		n.boot()
	case 1:
		_ = n.Campaign()
	case 2:
		n.cut = true
	case 3:
		if _, err := n.log.CreateSnapshot(n.applied, n.conf, nil); err == nil && n.applied > 5 {
			_ = n.log.Compact(n.applied - 3)
		}
	default:
		for _, n := range w.old {
			n.cut = false
		}
	}
}

// heal lets the attempts that were superseded sleep, as if their operators were cut off from everything.
func (w *world) heal() {
	for _, n := range w.old {
		n.cut = false
	}
	for _, a := range w.attempts {
		a.asleep = !w.record.HeldBy(a.known)
	}
}

// tempt wakes those, and has every old member try to lead and write.
func (w *world) tempt() {
	before := len(w.writes)
	for _, a := range w.attempts {
		a.asleep = false
	}
	for step := 0; step < 1500 && w.breach == ""; step++ {
		if step%300 == 0 {
			_ = w.old[step/300%len(w.old)].Campaign()
		}
		w.step(false)
	}
	if w.record.Stage == adoption.Aborted && len(w.writes) == before {
		w.breach = "the old cluster takes no write after the abort"
	}
}

type oldNode struct {
	*raft.RawNode
	id      uint64
	log     *raft.MemoryStorage
	conf    *raftpb.ConfState
	applied uint64
	members []adoption.Member
	// cut keeps it from the other real members, though not from the seats.
	cut bool
}

// storage gives a restarted member the membership that it has applied.
type storage struct {
	*raft.MemoryStorage
	conf *raftpb.ConfState
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hard, _, err := s.MemoryStorage.InitialState()
	return hard, s.conf, err
}

func (w *world) found(voters int) {
	conf := new(raftpb.ConfState)
	for id := uint64(1); id <= uint64(voters); id++ {
		conf.Voters, w.members = append(conf.Voters, id), append(w.members, adoption.Member{ID: fleet.MemberID(id), Name: "old"})
	}
	w.applied, w.serial = []*raftpb.Entry{nil, {Term: new(uint64(1))}}, 100
	for _, id := range conf.Voters {
		n := &oldNode{id: id, log: raft.NewMemoryStorage(), conf: conf, applied: 1, members: w.members}
		_ = n.log.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: conf}})
		_ = n.log.SetHardState(&raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(1))})
		n.boot()
		w.old = append(w.old, n)
	}
}

func (n *oldNode) boot() {
	// Raft draws its time-outs from no seed, so only the simulation starts elections.
	n.RawNode, _ = raft.NewRawNode(&raft.Config{
		ID: n.id, Storage: storage{n.log, n.conf}, Applied: n.applied, ElectionTick: math.MaxInt32, HeartbeatTick: 1, PreVote: true,
		MaxInflightMsgs: 64, MaxSizePerMsg: 1 << 10, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
}

func (w *world) drain(n *oldNode) {
	for n.HasReady() {
		ready := n.Ready()
		if !raft.IsEmptySnap(ready.Snapshot) {
			_ = n.log.ApplySnapshot(ready.Snapshot)
			for n.conf = ready.Snapshot.Metadata.ConfState; n.applied < ready.Snapshot.Metadata.GetIndex(); n.applied++ {
				n.members, _ = membersAfter(n.members, w.applied[n.applied+1])
			}
		}
		if !raft.IsEmptyHardState(ready.HardState) {
			_ = n.log.SetHardState(ready.HardState)
		}
		_ = n.log.Append(ready.Entries)
		w.wire = append(w.wire, ready.Messages...)
		for _, e := range ready.CommittedEntries {
			w.apply(n, e)
		}
		n.Advance(ready)
	}
}

func (w *world) apply(n *oldNode, e *raftpb.Entry) {
	var change *raftpb.ConfChange
	n.applied = e.GetIndex()
	if n.members, change = membersAfter(n.members, e); change != nil {
		n.conf = n.ApplyConfChange(change)
	}
	if n.applied < uint64(len(w.applied)) {
		if !proto.Equal(e, w.applied[n.applied]) {
			w.breach = oldLostAWrite
		}
		return
	}
	w.applied, w.members = append(w.applied, e), n.members
	if strings.HasPrefix(string(e.Data), "write") {
		w.writes = append(w.writes, string(e.Data))
	}
}

// membersAfter refuses the changes that etcd does.
func membersAfter(members []adoption.Member, e *raftpb.Entry) ([]adoption.Member, *raftpb.ConfChange) {
	if url, name, names := strings.Cut(string(e.Data), " is named "); names {
		if i := slices.IndexFunc(members, func(m adoption.Member) bool { return slices.Contains(m.Peers, url) }); i >= 0 {
			members = slices.Clone(members)
			members[i].Name = name
		}
	}
	c := new(raftpb.ConfChange)
	if e.GetType() != raftpb.EntryConfChange || proto.Unmarshal(e.Data, c) != nil {
		return members, nil
	}
	members, url := slices.Clone(members), string(c.Context)
	i := slices.IndexFunc(members, func(m adoption.Member) bool { return uint64(m.ID) == c.GetNodeId() || slices.Contains(m.Peers, url) })
	switch {
	case (i < 0) == (url == ""):
		c.NodeId = nil
	case i < 0:
		members = append(members, adoption.Member{ID: fleet.MemberID(c.GetNodeId()), Learner: c.GetType() == raftpb.ConfChangeAddLearnerNode, Peers: []string{url}})
	case c.GetType() == raftpb.ConfChangeRemoveNode:
		members = slices.Delete(members, i, i+1)
	default:
		members[i].Learner = false
	}
	return members, c
}

func (w *world) deliver(stormy bool) {
	if len(w.wire) == 0 {
		return
	}
	i := 0
	if stormy && w.IntN(4) == 0 {
		i = w.IntN(len(w.wire))
	}
	m := proto.CloneOf(w.wire[i])
	w.wire = slices.Delete(w.wire, i, i+1)
	isReal := func(id uint64) bool { return id <= uint64(len(w.old)) }
	switch from, to := m.GetFrom(), m.GetTo(); {
	case stormy && w.IntN(25) == 0, isReal(from) && isReal(to) && (w.old[from-1].cut || w.old[to-1].cut):
	case isReal(to):
		_ = w.old[to-1].Step(m)
	default:
		for _, a := range w.attempts {
			if answer, speaks := a.speakers[fleet.MemberID(to)]; speaks && !a.asleep {
				w.wire = append(w.wire, answer(m)...)
			}
		}
	}
	if m.GetType() == raftpb.MsgSnap {
		w.old[m.GetFrom()-1].ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
	}
}

// feedCopy applies a batch, which may stay on its way and come again.
func (w *world) feedCopy(stormy bool) {
	if len(w.fed) == 0 || w.note == nil {
		return
	}
	i := w.IntN(len(w.fed))
	for _, e := range w.fed[i] {
		w.take(e)
	}
	if !stormy || w.IntN(5) > 0 {
		w.fed = slices.Delete(w.fed, i, i+1)
	}
}

func (w *world) take(e fedEntry) {
	if w.note == nil {
		return
	}
	w.serial++
	if w.weak == noMarks || w.weak == anyOpening && e.Opens {
		e.After = w.note.Link
	}
	note, taken := w.note.Take(e.Mark, fleet.Index(w.serial))
	w.note = &note
	if taken && e.Opens {
		w.note, w.opened = nil, true
	} else if taken && strings.HasPrefix(e.data, "write") {
		w.copied = append(w.copied, e.data)
	}
}

// simAttempt makes the calls that an attempt does. It learns of the record only by writing it.
type simAttempt struct {
	*world
	known    adoption.Record
	tap      *tap
	speakers map[fleet.MemberID]func(*raftpb.Message) []*raftpb.Message
	compared bool
	doing    adoption.Action
	asleep   bool
	// resume runs it up to its next call of pause.
	resume func() (struct{}, bool)
	end    func()
	yield  func(struct{}) bool
}

type killed struct{}

func (w *world) beginAttempt() {
	w.record.Claim("op")
	if w.weak == seatsAreInherited {
		w.record.Seats = slices.Clone(w.record.Seats)
		for i := range w.record.Seats {
			w.record.Seats[i].Attempt = w.record.Attempt
		}
	}
	a := &simAttempt{world: w, known: w.record, tap: newTap(func() bool { return true })}
	if w.weak == seatsAreInherited { // the leader sends them nothing twice
		a.tap.begin(fleet.Position{})
	}
	a.resume, a.end = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if why := recover(); why != nil && why != (killed{}) {
				panic(why)
			}
		}()
		for a.yield = yield; a.known.Owner != ""; {
			a.pass()
		}
	})
	w.attempts = append(w.attempts, a)
}

func (w *world) kill(a *simAttempt) {
	a.end()
	w.attempts = slices.DeleteFunc(w.attempts, func(b *simAttempt) bool { return a == b })
}

func (w *world) advance(a *simAttempt) {
	if a.asleep {
		a = w.attempts[len(w.attempts)-1]
	}
	if a.asleep {
		return
	}
	if w.note != nil && len(w.fed) < 3 {
		a.tap.begin(w.note.At)
		var batch []fedEntry
		last := w.note.Link
		for _, e := range a.tap.next(w.note.At.Index) {
			batch = append(batch, fedEntry{adoption.Mark{After: last, Link: adoption.Link(w.Uint64()), At: e.Position}, string(e.Data)})
			last = batch[len(batch)-1].Link
		}
		if len(batch) > 0 {
			w.fed = append(w.fed, batch)
		}
	}
	if _, goesOn := a.resume(); !goesOn {
		w.kill(a)
	}
}

func (a *simAttempt) pause() {
	if !a.yield(struct{}{}) {
		panic(killed{})
	}
}

func (a *simAttempt) await(done func() bool) bool {
	for range 40 {
		if done() {
			return true
		}
		a.pause()
	}
	return false
}

func (a *simAttempt) change(change func(*adoption.Record)) {
	uncommitted := a.known
	change(&uncommitted)
	a.past = append(a.past, uncommitted)
	a.pause()
	if !a.record.HeldBy(a.known) && (a.weak != anyAttemptDecides || a.doing != behindTheFence) {
		panic(killed{})
	}
	change(&a.record)
	a.known, a.past = a.record, append(a.past, a.record)
	a.pause()
}

// barrier returns a member that has applied a new entry, or nil.
func (a *simAttempt) barrier() *oldNode {
	n, data := a.old[a.IntN(len(a.old))], a.unique("barrier")
	from := n.applied
	_ = n.Propose([]byte(data))
	if !a.await(func() bool {
		return slices.ContainsFunc(a.applied[from:n.applied+1], func(e *raftpb.Entry) bool { return string(e.Data) == data })
	}) {
		return nil
	}
	return n
}

func (a *simAttempt) sit(m adoption.Membership) {
	a.speakers = map[fleet.MemberID]func(*raftpb.Message) []*raftpb.Message{}
	for _, s := range m.Seats {
		if slices.Contains(m.Speakers(), s.ID) || a.weak == everySeatSpeaks {
			a.speakers[s.ID] = (*tap)(nil).replies
			if s.Attempt == a.known.Attempt {
				a.speakers[s.ID] = a.tap.replies
			}
		} else if s.Learner {
			a.speakers[s.ID] = func(m *raftpb.Message) []*raftpb.Message { return listOf(echo(m)) }
		}
	}
}

func (a *simAttempt) look() (seen adoption.Seen) {
	if a.record.HeldBy(a.known) {
		a.known = a.record
	}
	if !a.known.Stage.Seated() {
		return seen
	}
	if a.note == nil {
		a.tap.begin(fleet.Position{})
	}
	if a.barrier() != nil {
		seen.Old = a.members
	}
	if a.known.Doubted {
		if a.note == nil && !a.opened {
			seen.Copy = adoption.Missing
		}
		return seen
	}
	old := a.known.Split(seen.Old)
	if seen.Old == nil {
		views := make([]adoption.Membership, len(a.old))
		for i, n := range a.old {
			views[i] = a.known.Split(n.members)
		}
		old = slices.MaxFunc(views, func(x, y adoption.Membership) int { return widthOf(a.known, x) - widthOf(a.known, y) })
	}
	if len(a.known.Forgotten(old.Real)) > 0 {
		a.change(func(r *adoption.Record) { r.Recall(old.Real) })
		return a.look()
	}
	a.sit(old)
	seen.Tapped, _, _ = a.tap.standing(0)
	if seen.Compared = a.compared; a.note != nil {
		_, gap, lag := a.tap.standing(a.note.At.Index)
		seen.Copy = adoption.ProgressOf(fleet.Cluster{State: fleet.State{Phase: fleet.Open}}, *a.note, gap, lag)
	}
	return seen
}

func (a *simAttempt) pass() {
	seen := a.look()
	step, old := adoption.Next(a.known, seen), a.known.Split(seen.Old)
	if a.weak == aSeatTooFew && step.Action == adoption.Promote && old.Votes() == len(a.old)-1 {
		step.Action = adoption.PutUpFence
	}
	a.doing = step.Action
	a.pause()
	n, change := a.old[a.IntN(len(a.old))], &raftpb.ConfChange{NodeId: new(uint64(step.Seat.ID)), Type: raftpb.ConfChangeAddNode.Enum()}
	switch step.Action {
	case adoption.Reserve:
		a.change(func(r *adoption.Record) { r.Reserve(a.unique("port")) })
	case adoption.AddSeat:
		a.serial++
		change.NodeId, change.Context, change.Type = new(uint64(a.serial)), []byte(step.Seat.URL), raftpb.ConfChangeAddLearnerNode.Enum()
		a.change(func(*adoption.Record) {})
		a.propose(n, change)
	case adoption.Promote:
		a.change(func(*adoption.Record) {})
		a.propose(n, change)
	case adoption.RemoveSeat:
		change.Type = raftpb.ConfChangeRemoveNode.Enum()
		a.propose(n, change)
	case adoption.NameSeat:
		_ = n.Propose([]byte(step.Seat.URL + " is named " + a.known.SeatName(step.Seat.Rank)))
	case adoption.MakeCopy, adoption.FillGap:
		if last := len(a.applied) - 1; !a.opened && (a.note == nil) == (step.Action == adoption.MakeCopy) {
			a.note = &adoption.Copy{Link: adoption.Link(a.Uint64()), At: fleet.Position{Term: fleet.Term(a.applied[last].GetTerm()), Index: fleet.Index(last)}}
			a.copied = slices.Clone(a.writes)
		}
		a.change(func(r *adoption.Record) { r.Made = true })
	case adoption.CaughtUp:
		a.change((*adoption.Record).CatchUp)
	case adoption.Compare:
		a.compared = true
	case adoption.PutUpFence:
		a.fence()
	case adoption.Open:
		a.open()
	case adoption.Inquire:
		a.inquire()
	case adoption.Resume:
		a.change(func(r *adoption.Record) { r.Resolve(false) })
	case adoption.PutOff:
		a.change(func(r *adoption.Record) { r.PutOff(step.Cause) })
		panic(killed{})
	case adoption.Finish:
		a.change(func(r *adoption.Record) { r.Finish(0) })
	case adoption.Discard:
		a.change((*adoption.Record).Forget)
	}
}

func (a *simAttempt) open() {
	if a.note != nil {
		opening := fedEntry{Mark: adoption.Mark{After: a.note.Link, Opens: true}}
		a.change(func(*adoption.Record) {})
		a.opening = &opening
		a.pause()
		a.take(opening)
	}
	if a.opened {
		a.change(func(r *adoption.Record) { r.Finish(0) })
	}
}

func (a *simAttempt) inquire() {
	if a.note != nil {
		a.take(fedEntry{Mark: adoption.Mark{After: a.note.Link, Link: adoption.Link(a.Uint64()), At: a.note.At}})
	}
	opened := a.opened
	a.inquiries = append(a.inquiries, opened)
	a.change(func(r *adoption.Record) { r.Resolve(opened) })
}

func (a *simAttempt) propose(n *oldNode, change *raftpb.ConfChange) {
	before := n.conf
	_ = n.ProposeConfChange(change)
	a.await(func() bool { return n.conf != before })
}

func (a *simAttempt) fence() {
	f := adoption.Fence{Attempt: a.known.Attempt, Applied: map[fleet.MemberID]fleet.Index{}}
	witness := a.barrier()
	if witness == nil {
		return
	}
	f.Barrier, f.Old = fleet.Index(witness.applied), a.known.Split(a.members)
	a.barrier() // as comparing the users does
	for _, n := range a.old {
		f.Applied[fleet.MemberID(n.id)] = fleet.Index(n.applied)
	}
	witness = a.barrier()
	if witness == nil {
		return
	}
	f.Proof = fleet.Index(witness.applied)
	f.Seal, a.doing = a.tap.seal(), behindTheFence
	a.await(func() bool { return fleet.Index(witness.applied) >= f.Seal.Last.Index })
	f.Witnessed = fleet.Index(witness.applied)
	if f.Stands() == nil || a.weak == aSeatTooFew {
		a.tap.learn(f.Witnessed)
	}
	if a.await(func() bool { return a.note != nil && a.note.At.Index >= f.Seal.Last.Index }) {
		f.Copied = a.note.At
	}
	a.change(func(r *adoption.Record) {
		if r.Decide(f) != nil && r.Stage == adoption.Following && a.weak == aSeatTooFew && f.Copied == f.Seal.Last && f.Witnessed == f.Copied.Index {
			r.Stage = adoption.Opening
		}
	})
	if a.known.Stage != adoption.Opening {
		a.tap.unseal()
	}
}

func TestADeadAttemptsSeatVotesAgainWithoutASnapshot(t *testing.T) {
	const seat = 100
	w := &world{Rand: rand.New(rand.NewPCG(0, 0))}
	w.found(3)
	leader := w.old[0]
	settle := func(err error) {
		require.NoError(t, err)
		for range 5 {
			leader.Tick()
			for w.drain(leader); len(w.wire) > 0; {
				w.deliver(false)
				for _, n := range w.old {
					w.drain(n)
				}
			}
		}
	}
	settle(leader.Campaign())
	settle(leader.ProposeConfChange(&raftpb.ConfChange{NodeId: new(uint64(seat)), Type: raftpb.ConfChangeAddNode.Enum(), Context: []byte("port")}))
	settle(leader.Propose([]byte("write 1")))
	_, err := leader.log.CreateSnapshot(leader.applied, leader.conf, nil)
	settle(cmp.Or(err, leader.log.Compact(leader.applied)))

	w.old[2].cut = true
	w.attempts = []*simAttempt{{speakers: map[fleet.MemberID]func(*raftpb.Message) []*raftpb.Message{seat: func(m *raftpb.Message) []*raftpb.Message {
		if m.GetType() == raftpb.MsgSnap { // its port has gone
			return nil
		}
		return (*tap)(nil).replies(m)
	}}}}
	settle(leader.Propose([]byte("write 2")))
	require.Equal(t, []string{"write 1", "write 2"}, w.writes)
}
