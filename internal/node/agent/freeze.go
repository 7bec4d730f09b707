package agent

import (
	"context"
	"log/slog"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
)

const (
	// freezePatience is how long a member has to freeze, before it is killed instead.
	freezePatience = 2 * time.Second
	// carryPatience bounds a carry, which holds the volume's turn. A seal ends it sooner, with the process.
	carryPatience = time.Minute
)

// freeze seals a running member without killing it (rule 13). If it reports false, the volume must be
// sealed the other way. It does not wait for the volume's turn: whatever has that and finds a seal, stops the member.
func (a *agent) freeze(s *slot, req message.TestifyRequest) (none fleet.Testimony, frozen bool) {
	began := time.Now()
	var p *process
	var running Running
	a.locked(func() {
		p = s.proc
		if p != nil {
			running = s.facts()
		}
	})
	if p == nil || !MayFreeze(running, req) {
		return none, false
	}
	a.forbid(s, req.VolumeRef, req.Seal)
	a.reached("freeze: recorded")
	ctx, cancel := context.WithTimeout(a.life, freezePatience)
	defer cancel()
	saved := a.saveSeals()
	disk, err := api.Freeze.Call(ctx, a.members, p.Address.Control, api.FreezeRequest{Identity: running.Identity, Through: req.Seal})
	// Its word counts only if its volume is still here, and shows the mark.
	v := a.glanceBriefly(a.life, s)
	id := a.catchUp(s, p, running.Identity, v)
	if why := astray(p, id, v, a.seals.through(req.VolumeRef)); err == nil && (why != "" || id != running.Identity || v.unreadable != nil || !v.manifest.Sealed()) {
		err = fleet.Refuse(fleet.Unsealed, "its volume does not show that it is frozen: %s", why)
	}
	if err != nil {
		if id == running.Identity {
			slog.Warn("the member did not freeze", "volume", s.id, "err", err)
		}
		return none, false
	}
	select {
	case <-saved:
	case <-ctx.Done():
	}
	a.reached("freeze: marked")
	a.locked(func() { p.frozen = p.Identity() == id })
	slog.Info("frozen", "volume", s.id, "through", req.Seal, "last", disk.Log.Last, "took", time.Since(began))
	return fleet.Testimony{
		Volume: s.id, Machine: a.machine, Identity: id, Starts: p.Starts, SealedThrough: v.manifest.SealedThrough, Running: true, Disk: &disk,
		Certificate: volume.ReadCertificate(s.dir, id),
	}, true
}

// saveSeals runs beside a member's own syncs. Without it, the next agent would take the member's mark for another's, and kill it.
// The mark is the seal, and a loss of power ends the member, so the sync is left to the agent's beat.
func (a *agent) saveSeals() <-chan struct{} {
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		_ = a.seals.jot() // that beat reports a failure
	}()
	return saved
}

// carry has a frozen member enter a new generation as its only voter (rule 14).
func (a *agent) carry(ctx context.Context, req message.CarryRequest) (message.MemberState, error) {
	s, release, err := a.use(req.To.Volume)
	if err != nil {
		return message.MemberState{}, err
	}
	defer release()
	return inTurn(ctx, a, s, false, func() (message.MemberState, error) { return a.carryInTurn(s, req, a.notes.keep) })
}

// noteTaker is notes.keep or notes.keepLater.
type noteTaker = func(fleet.Identity, fleet.MirrorNotes) (fleet.MirrorNotes, error)

func (a *agent) carryInTurn(s *slot, req message.CarryRequest, note noteTaker) (state message.MemberState, err error) {
	began := time.Now()
	var p *process
	var was fleet.Identity
	var refusal *fleet.Refusal
	// Under one lock with the seals, so that one which comes now either refuses this or kills the member.
	a.locked(func() {
		p = s.proc
		if p != nil {
			was = p.Identity()
		}
		refusal = MayCarry(was, a.seals.through(refOf(req.To)), req)
		if refusal == nil {
			p.entering = req.To.Generation()
		}
	})
	if refusal != nil {
		return state, refusal
	}
	defer a.locked(func() { p.entering = 0 })
	if req.Mirrors, err = note(req.To, req.Mirrors); err != nil {
		return state, err
	}
	a.reached("carry: noted")
	ctx, cancel := context.WithTimeout(a.life, carryPatience)
	defer cancel()
	if state, err = api.CarryMember.Call(ctx, a.members, p.Address.Control, req); err != nil {
		a.catchUp(s, p, was, a.glanceBriefly(a.life, s)) // it may have got that far
		return state, err
	}
	a.reached("carry: answered")
	a.become(s, p, req.To)
	a.hear(s, p, state)
	s.check.raise()
	go dropTail(s)
	slog.Info("carried", "volume", s.id, "generation", req.To.Generation(), "took", time.Since(began))
	return state, nil
}

// catchUp returns what a process is, given what it was before the view was taken. A carry whose reply
// was lost, or went to an earlier agent, shows only in the manifest.
func (a *agent) catchUp(s *slot, p *process, was fleet.Identity, v view) fleet.Identity {
	if v.unreadable != nil {
		return was
	}
	now := Became(was, p.Starts, v.manifest, a.seals.through(refOf(was)))
	a.become(s, p, now)
	return now
}

// become notes that a process has been carried. It may then be restarted, and needs a lease in its new name.
func (a *agent) become(s *slot, p *process, id fleet.Identity) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !volume.GoesOnAs(p.Identity(), id) {
		return
	}
	p.identity.Store(&id)
	p.frozen, p.pushed, p.state.Leased, p.state.Alarm = false, 0, false, false
	p.watch = &message.Permit{Identity: id, Starts: p.Starts, Tuning: p.Tuning, Limits: p.state.Limits, ClientCA: p.state.ClientCA}
	if s.proc == p && a.seals.through(refOf(id)) < id.Generation() {
		s.watch = p.watch
	}
	a.floors.raise(id, fleet.Floor{Starts: p.Starts})
	a.announce()
}
