package member

import (
	"context"
	"io"
	"log/slog"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/mirror"
	"requorum/internal/core/strain"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/mirrored"
	"requorum/internal/node/promised"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
)

// alignMirrors puts the log behind the mirrors that the volume notes, and returns when each holds what
// the volume does. Raft could otherwise acknowledge, with no save, an entry that a mirror lacks (rule 12).
func (m *member) alignMirrors(ctx context.Context) error {
	log, state, err := interposeLog(m.node, m.dataDir())
	if err != nil {
		return err
	}
	log.saves.doubt, log.saves.long = m.aside.doubt, strain.LeastWait
	log.note = promised.Note{Path: m.Promises, Of: m.Identity}
	log.note.Raise(fleet.PromiseOf(log.hard.Term, log.hard.Vote, log.last)) // it can acknowledge those with no save
	log.tally = &m.intake.Tally
	m.changing.Lock()
	manifest := m.manifest.Load()
	log.set = mirrored.New(mirrored.Config{
		Log: storedLog{log.memory, m.dataDir()}, Volume: startingVolume{m, log}, Dial: m.dialKeeper, Changed: m.seeStanding,
		Floor:          m.Mirrored,
		Answered:       log.tally.AddMirrored,
		Prove:          func() error { return m.lock.Prove(m.node.identity()) },
		BeforeAligning: m.awaitLastOfCarry,
		Opened:         func() bool { return m.notes.lease() != 0 },
		Enough:         m.node.port.laps.enough,
		Shared:         m.node.port.share.hearKeeper,
	}, manifest.Identity, state, manifest.Mirrors)
	m.log.Store(log)
	m.changing.Unlock()

	if err = log.set.Aligned(ctx); fleet.ReasonOf(err) == fleet.Behind {
		// It stays up to say so. A restart would only find the same.
		slog.Warn("this member waits to be recovered from its mirror, or for a quorum without it", "error", err)
		m.gate.Wake()
		err = log.set.AlignedOrReleased(ctx)
	}
	etcdhooks.RestartRaft(m.node.EtcdServer, log.memory.Log) // with whatever a mirror has added
	m.node.prepareToRejoin()
	return err
}

// awaitLastOfCarry holds a new mirror back until a carry has begun its last save, so that the alignment includes that and
// runs beside it. A mirror that was aligned sooner would sync each of the carry's saves in turn, and the carry would wait for each.
func (m *member) awaitLastOfCarry(ctx context.Context) {
	if m.isBooted() && m.node.port.frozen() {
		ctx, cancel := context.WithTimeout(ctx, api.AlignWait/2)
		defer cancel()
		m.log.Load().set.AwaitEntryAfter(ctx, m.node.identity().Generation().FirstTerm()) // or it is aligned all the same
	}
}

func (m *member) dialKeeper(ctx context.Context, address string, ref mirror.Ref) (io.ReadWriteCloser, error) {
	return api.KeeperLink.Link(ctx, m.keepers, address, ref)
}

// mirrors describes those that the volume notes.
func (m *member) mirrors() (all []message.MirrorStatus) {
	if log := m.log.Load(); log != nil {
		return m.markDownKeepers(log.set.Status())
	}
	for _, noted := range m.manifest.Load().Mirrors.Waits {
		all = append(all, message.MirrorStatus{ID: noted.ID})
	}
	return all
}

// shutBy tells an operator that a start which waits for a mirror can lack no acknowledged write.
func (m *member) shutBy() fleet.Index {
	if log := m.log.Load(); log != nil {
		return log.shutBy
	}
	return 0
}

// stalled is how long the member has been held up by a mirror.
func (m *member) stalled() (longest time.Duration) {
	for _, s := range m.mirrors() {
		if s.Stalls {
			longest = max(longest, s.Waited)
		}
	}
	return longest
}

func (m *member) tellMirrors(ctx context.Context, req message.MirrorsRequest) (message.MemberState, error) {
	if err := m.noteMirrors(req.Identity, req.Notes); err != nil {
		return message.MemberState{}, err
	}
	m.awaitMirrors(ctx, req.Notes)
	return m.stateOf(req.Identity)
}

// noteMirrors waits for nothing but the volume, so a member that is stalled or starting can be released.
func (m *member) noteMirrors(id fleet.Identity, notes fleet.MirrorNotes) error {
	m.changing.Lock()
	defer m.changing.Unlock()
	next, err := m.updateManifest(func(was volume.Manifest) (volume.Manifest, *fleet.Refusal) { return was.Note(id, notes) })
	if log := m.log.Load(); log != nil && err == nil {
		log.set.Note(id, next.Mirrors)
		m.seeStanding()
	}
	return err
}

// awaitMirrors gives the mirrors that the notes name a moment to be aligned.
func (m *member) awaitMirrors(ctx context.Context, notes fleet.MirrorNotes) {
	m.awaitAligned(ctx, notes, 0, api.AlignWait)
}

// awaitFirstMirror is for a generation that opens on any one of them. The others are nearly always just behind it.
func (m *member) awaitFirstMirror(ctx context.Context, notes fleet.MirrorNotes) {
	m.awaitAligned(ctx, notes, max(len(notes.Waits)-1, 0), api.AlignWait)
	m.awaitAligned(ctx, notes, 0, api.AlignWait/10)
}

// awaitAligned returns once all but so many of them are aligned, or the time is up.
func (m *member) awaitAligned(ctx context.Context, notes fleet.MirrorNotes, allBut int, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for ctx.Err() == nil {
		changed := m.gate.Changed()
		unaligned := slices.DeleteFunc(m.mirrors(), func(s message.MirrorStatus) bool { return s.Aligned || !notes.Names(s.ID) })
		if len(unaligned) <= allBut {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
