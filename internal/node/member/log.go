package member

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/pkg/v3/notify"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/keptlog"
	"requorum/internal/node/mirrored"
	"requorum/internal/node/promised"
	"requorum/internal/node/tally"
	"requorum/internal/node/threads"
	"requorum/internal/wire/api"
)

// mirroredLog stands in for etcd's log on disk, so that each save waits for the mirrors too (rule 12).
type mirroredLog struct {
	storage.Storage
	memory  memoryLog
	dataDir string
	self    fleet.MemberID
	members func() fleet.Membership
	leads   func() bool
	tally   *tally.Counter
	port    *raftPort
	offers  *offers
	set     *mirrored.Set
	saved   *notify.Notifier
	held    heldMarks
	// saves times those that have entries, and syncs the volume's part in them.
	saves, syncs timedWaits
	// shutBy is the last entry at the start, if the CORRUPT alarm was up by then.
	shutBy fleet.Index
	// hard is the last that Raft gave. installing is a snapshot from the leader, which counts only with
	// the next save. Raft's loop alone uses them.
	hard       mirror.Hard
	installing *mirror.Config
	// owed is a vote that putOffVote has left to the next save.
	owed  *raftpb.HardState
	note  promised.Note
	zeros zeros
	// bulky is signalled each time that bulk bytes of entries have been saved. since counts them.
	bulky chan struct{}
	bulk  atomic.Int64
	since int64

	mu sync.Mutex
	// term and last are those of the last save that returned. began is when the one in flight did, if there is one.
	term    fleet.Term
	last    fleet.Position
	began   api.Uptime
	promise fleet.Promise
}

// interposeLog must be called before the server starts. It returns the state that the volume holds.
func interposeLog(n *node, dataDir string) (*mirroredLog, mirror.State, error) {
	slot := etcdhooks.Storage(n.EtcdServer)
	memory := memoryLog{keptlog.New(etcdhooks.MemoryLog(n.EtcdServer), dataDir, n.Cfg.SnapshotCatchUpEntries)}
	hard, _, err := memory.InitialState()
	if err != nil {
		return nil, mirror.State{}, err
	}
	index, term := schema.ReadConsistentIndex(n.Backend().ReadTx())
	config := &mirror.Config{At: position(term, index), Membership: n.membership()}
	_, removed := schema.NewMembershipBackend(n.Logger(), n.Backend()).MustReadMembersFromBackend()
	for id := range removed {
		config.Removed = append(config.Removed, fleet.MemberID(id))
	}
	slices.Sort(config.Removed)

	base := uint64(memory.Base())
	baseTerm, err1 := memory.Term(base)
	last, err2 := memory.LastIndex()
	entries, err3 := memory.between(base, last, math.MaxUint64)
	whole, err := saveOf(entries)
	if err := cmp.Or(err1, err2, err3, err); err != nil {
		return nil, mirror.State{}, err
	}
	whole.Hard, whole.After, whole.Config = hardOf(hard), position(baseTerm, base), config
	state := mirror.State{}.Apply(whole)
	l := &mirroredLog{Storage: *slot, memory: memory, dataDir: dataDir, self: n.id(), members: n.membership, leads: n.leads, port: &n.port, offers: &n.offers, saved: notify.NewNotifier(), hard: whole.Hard, term: whole.Hard.Term, last: state.Log.Last}
	l.bulky = make(chan struct{}, 1)
	l.bulk.Store(n.Cfg.QuotaBackendBytes / quotaPart)
	if n.endsAlarmed(index, entries) {
		l.shutBy = max(config.At.Index, state.Log.Last.Index)
	}
	*slot = l
	return l, state, nil
}

// SaveSnap is called both for a mark of the member's own, which the memory has already, and for a
// snapshot from the leader.
func (l *mirroredLog) SaveSnap(snapshot *raftpb.Snapshot) error {
	at := position(snapshot.GetMetadata().GetTerm(), snapshot.GetMetadata().GetIndex())
	own, err := l.memory.Snapshot()
	if err != nil {
		return err
	}
	known := l.members
	if uint64(at.Index) > own.GetMetadata().GetIndex() {
		members, removed, err := etcddir.Received(l.dataDir, at.Index)
		if err != nil {
			return err
		}
		l.port.sawSnapshot()
		l.installing, known = &mirror.Config{At: at, Membership: members, Removed: removed}, func() fleet.Membership { return members }
	}
	return l.Storage.SaveSnap(withoutJoiner(snapshot, l.self, known()))
}

// awaitDisk is a variable so that a test can make the disk slow.
var awaitDisk = threads.Block

func (l *mirroredLog) Save(hard *raftpb.HardState, entries []*raftpb.Entry) error {
	defer l.port.unsaved.endSave()
	if !raft.IsEmptyHardState(hard) {
		l.hard = hardOf(hard)
	} else if len(entries) == 0 && l.installing == nil {
		return nil // etcd asks after each heartbeat
	}
	if len(entries) > 0 && !l.port.frozen() {
		l.port.share.account.SpaceSyncs()
	}
	hard, putOff := l.putOffVote(hard, entries)
	if putOff {
		return nil
	}
	save, err := saveOf(entries)
	if err != nil {
		return err
	}
	save.Hard, save.Config, l.installing = l.hard, l.installing, nil
	if save.Config != nil {
		save.After = save.Config.At
	}
	if len(save.Changes) > 0 {
		l.offers.changed.Store(uint64(save.Last().Index))
	}
	l.mu.Lock()
	l.began = api.Now()
	l.mu.Unlock()
	// A follower goes on with its own clients meanwhile, and acks holds its acknowledgements. A carry
	// has none to hold: it commits what has been saved.
	saveEverywhere := l.set.SaveAhead
	if l.port.frozen() {
		saveEverywhere = l.set.Save
	}
	timed := tally.Save{Entries: len(entries), Leads: l.leads(), Began: time.Now()}
	if len(entries) > 0 {
		l.saves.begin()
		defer l.saves.end()
	}
	err = saveEverywhere(save, func() error {
		if len(entries) > 0 {
			l.syncs.begin()
			defer l.syncs.end()
		}
		defer func() { timed.Synced = time.Now() }()
		write := func() error {
			l.zeros.before(l.Storage, entries)
			return l.Storage.Save(hard, entries)
		}
		if err := l.port.share.save(entries, func() error { return awaitDisk(write) }); err != nil || save.Config == nil {
			return err
		}
		return l.Sync() // a boot ignores the snapshot until the commit index is on disk too
	})
	if err != nil {
		return err
	}
	timed.Ended = time.Now()
	l.tally.AddSave(timed)
	l.mu.Lock()
	l.began, l.term = 0, save.Hard.Term
	if len(entries) > 0 || save.Config != nil {
		l.last = save.Last()
	}
	promise := fleet.PromiseOf(save.Hard.Term, save.Hard.Vote, l.last)
	l.promise = promise
	l.mu.Unlock()
	l.note.Raise(promise)
	l.saved.Notify()
	l.port.whole.noteSaved(entries)
	l.port.laps.saved(entries)
	l.port.unapplied.saved(entries, save.Config != nil)
	l.since += dataBytes(entries)
	if l.since > l.bulk.Load() {
		select {
		case l.bulky <- struct{}{}:
			l.since = 0
		default:
		}
	}
	return nil
}

// progress returns the term and the last entry that are synced, and when the save in flight began, if any.
// The mirrors may lack a follower's last few entries, but not the term, nor anything that a frozen member has saved.
func (l *mirroredLog) progress() (fleet.Term, fleet.Position, api.Uptime) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.term, l.last, l.began
}

// promised is zero until the first save.
func (l *mirroredLog) promised() fleet.Promise {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.promise
}

// await returns once its progress satisfies the condition.
func (l *mirroredLog) await(ctx context.Context, enough func(fleet.Term, fleet.Position) bool) error {
	for {
		saved := l.saved.Receive()
		if term, last, _ := l.progress(); enough(term, last) {
			return nil
		}
		select {
		case <-saved:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// awaitMirrored is awaitSaved for an entry that the mirrors must hold too. A freeze ends the wait
// for those, and has stepped Raft's term by then, so the state has the term that is read afterwards.
func (l *mirroredLog) awaitMirrored(ctx context.Context, index uint64) (raft.Status, error) {
	status, err := awaitSaved(ctx, index)
	if err != nil || status.HardState == nil { // Raft has stopped
		return status, err
	}
	mark, _ := l.set.Newest()
	err = l.set.Await(ctx, mark)
	status.Term = new(raftStatus().GetTerm())
	return status, err
}

func position(term, index uint64) fleet.Position {
	return fleet.Position{Term: fleet.Term(term), Index: fleet.Index(index)}
}

func hardOf(h *raftpb.HardState) mirror.Hard {
	return mirror.Hard{Term: fleet.Term(h.GetTerm()), Vote: fleet.MemberID(h.GetVote()), Commit: fleet.Index(h.GetCommit())}
}

// saveOf returns a save of the entries, with only the index of After.
func saveOf(entries []*raftpb.Entry) (save mirror.Save, _ error) {
	save.Entries = make([]mirror.Entry, len(entries))
	for i, e := range entries {
		save.After.Index = fleet.Index(entries[0].GetIndex() - 1)
		save.Entries[i] = mirror.Entry{Term: fleet.Term(e.GetTerm()), Kind: uint8(e.GetType()), Data: e.GetData()}
		if e.GetType() == raftpb.EntryConfChange {
			change, err := etcddir.ChangeIn(e)
			if err != nil {
				return save, err
			}
			save.Changes = append(save.Changes, change)
		}
	}
	return save, nil
}

// memoryLog is Raft's log, as the mirrors read it.
type memoryLog struct{ *keptlog.Log }

func (l memoryLog) Base() fleet.Index {
	first, _ := l.FirstIndex() // never fails
	return fleet.Index(first - 1)
}

func (l memoryLog) Entries(after, last fleet.Index, bytes int64) ([]mirror.Entry, error) {
	entries, err := l.between(uint64(after), uint64(last), uint64(bytes))
	if err != nil {
		return nil, err
	}
	save, err := saveOf(entries)
	return save.Entries, err
}

func (l memoryLog) between(after, last, bytes uint64) ([]*raftpb.Entry, error) {
	if after == last {
		return nil, nil
	}
	return l.Log.Entries(after+1, last+1, bytes)
}
