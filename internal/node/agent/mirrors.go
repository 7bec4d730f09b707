package agent

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
)

const (
	// maxNoted bounds the members whose mirrors an agent remembers: the newest, many times what a machine can attach.
	maxNoted = 256
	// stalledAfter is how long a mirror must hold its member up for that to be news.
	stalledAfter  = 500 * time.Millisecond
	retellTimeout = api.AlignWait + time.Second
)

// noteMirrors attaches and releases a member's mirrors (rule 12).
func (a *agent) noteMirrors(ctx context.Context, req message.MirrorsRequest) (*message.MemberState, error) {
	if !validID(req.Identity.Volume) {
		return nil, fleet.Refuse(fleet.Invalid, "%q is not a volume ID", req.Identity.Volume)
	}
	notes, unsaved := a.notes.keep(req.Identity, req.Notes)
	a.reached("mirrors: noted")
	p, err := a.processOf(req.Identity)
	if err != nil {
		return nil, unsaved // its next start reads the notes
	}
	state, err := api.TellMirrors.Call(ctx, a.members, p.Address.Control, message.MirrorsRequest{Identity: req.Identity, Notes: notes})
	if unsaved != nil {
		return nil, unsaved
	}
	return &state, err
}

// retell gives a member the notes that it has missed, because it was starting or paused when they came.
// It needs agent.mu.
func (a *agent) retell(p *process) {
	id := p.Identity()
	notes := a.notes.of(id)
	if p.retelling || p.state.Frozen || !Missed(notes, p.state.Mirrors) || a.seals.through(refOf(id)) >= id.Generation() {
		return
	}
	p.retelling = true
	go func() {
		defer a.locked(func() { p.retelling = false })
		ctx, cancel := context.WithTimeout(a.life, retellTimeout)
		defer cancel()
		notes, _ := a.notes.keep(id, notes) // without a save it has only the releases, which need none
		if _, err := api.TellMirrors.Call(ctx, a.members, p.Address.Control, message.MirrorsRequest{Identity: id, Notes: notes}); err != nil {
			slog.Debug("the member has yet to take its mirrors", "volume", id.Volume, "err", err)
		}
		sleep(ctx, api.FollowEvery)
	}()
}

// stalled reports whether a mirror holds the member up, or soon will.
func stalled(mirrors []message.MirrorStatus) bool {
	return slices.ContainsFunc(mirrors, func(m message.MirrorStatus) bool {
		return m.Stalls && m.Waited >= stalledAfter || m.Overdue || m.Down || m.Full || m.Ahead || m.Lost
	})
}

type noted struct {
	Identity fleet.Identity    `json:"identity"`
	Notes    fleet.MirrorNotes `json:"notes"`
}

// notes is the agent's own record of its members' mirrors, oldest first. It outlasts a manifest that is
// rolled back, so that a restart still waits for a mirror in force.
type notes struct{ stateFile[[]noted] }

func loadNotes(path string, owner fleet.MachineID) (*notes, error) {
	n := new(notes)
	return n, n.load(path, owner)
}

// keep adds to a member's notes, and returns all that it may now be told. That is only the releases if
// they could not be saved: a full disk here must not keep a member waiting for a dead keeper.
func (n *notes) keep(id fleet.Identity, more fleet.MirrorNotes) (fleet.MirrorNotes, error) {
	was, all := n.add(id, more)
	if len(all.Waits) == 0 && len(was.Waits) == 0 {
		return all, nil // most members have no mirror, and need not wait for another's save
	}
	if err := n.save(); err != nil {
		return fleet.MirrorNotes{Released: all.Released}, err
	}
	return all, nil
}

// keepLater is keep for an heir's standbys, and leaves the save to the agent's beat. The first manifest of the heir's
// generation names them, so there is none that could be put back and lack them.
func (n *notes) keepLater(id fleet.Identity, standbys fleet.MirrorNotes) (fleet.MirrorNotes, error) {
	_, all := n.add(id, standbys)
	return all, nil
}

// add takes effect at once, and is durable after the next save.
func (n *notes) add(id fleet.Identity, more fleet.MirrorNotes) (was, all fleet.MirrorNotes) {
	n.mu.Lock()
	defer n.mu.Unlock()
	was = n.ofLocked(id)
	all = was.Merge(more)
	if !all.Equal(was) {
		// Its earlier generations are sealed, and never start again.
		kept := append(slices.DeleteFunc(n.value, func(old noted) bool {
			return old.Identity == id || refOf(old.Identity) == refOf(id) && old.Identity.Generation() < id.Generation()
		}), noted{id, all})
		n.value, n.dirty = kept[max(len(kept)-maxNoted, 0):], true
	}
	return was, all
}

func (n *notes) of(id fleet.Identity) fleet.MirrorNotes {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.ofLocked(id)
}

func (n *notes) ofLocked(id fleet.Identity) fleet.MirrorNotes {
	if i := slices.IndexFunc(n.value, func(old noted) bool { return old.Identity == id }); i >= 0 {
		return n.value[i].Notes
	}
	return fleet.MirrorNotes{}
}
