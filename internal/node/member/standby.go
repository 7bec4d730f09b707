package member

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/standby"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// This file is a member's part in having a standby in another fleet (rule 26). With none, nothing here runs.

// A member that serves proves its quorum after proveEvery, and one that is shut asks the others after borrowEvery.
const proveEvery, borrowEvery = standby.Grace / 10, 200 * time.Millisecond

// borrowTime asks another member how long it may still serve unasked.
var borrowTime = rpc.New[peering.Ref, time.Duration]("peer/borrow-time", pki.Member)

// standbyWatch holds a process's permission.
type standbyWatch struct {
	permission atomic.Pointer[standby.Permission]
	// process tells this one's clock from any other's.
	process uint64

	// telling is held while an operator's word is taken. version is that of the newest record behind one.
	telling sync.Mutex
	version int64

	mu sync.Mutex
	// minder is started once the member has booted, and has a standby.
	minder func()
}

func (w *standbyWatch) open(dir string) error {
	w.process = rand.Uint64()
	has, err := volume.HasStandby(dir)
	if has {
		w.permission.Store(&standby.Permission{Fate: fleet.StandbyFollows})
	}
	return err
}

func (w *standbyWatch) load() (none standby.Permission) {
	if p := w.permission.Load(); p != nil {
		return *p
	}
	return none
}

func (w *standbyWatch) run(minder func()) {
	w.change(func(p standby.Permission) standby.Permission {
		w.minder = minder
		return p
	})
}

func (w *standbyWatch) change(to func(standby.Permission) standby.Permission) {
	w.mu.Lock()
	defer w.mu.Unlock()
	p := to(w.load())
	if w.permission.Store(&p); p.Fate.Binds() && w.minder != nil {
		go w.minder()
		w.minder = nil
	}
}

// permit changes the permission, and wakes the calls that wait if that opens or shuts the gate.
func (m *member) permit(to func(standby.Permission) standby.Permission) {
	w := &m.node.standby
	was := w.load().Refusal(api.Now())
	if w.change(to); was != w.load().Refusal(api.Now()) { //nolint:errorlint // neither is wrapped
		m.gate.Announce()
	}
}

func (m *member) hearOfStandby(_ context.Context, word api.StandbyWord) (none api.StandbyHeard, _ error) {
	if err := m.expect(word.Identity); err != nil {
		return none, err
	}
	w := &m.node.standby
	w.telling.Lock()
	defer w.telling.Unlock()
	if word.Version < w.version {
		return none, fleet.Refuse(fleet.Mismatch, "%s has heard from a later record", word.Identity.Volume)
	}
	if w.version = word.Version; word.Fate.Binds() != w.load().Fate.Binds() {
		if err := volume.NoteStandby(m.Volume, word.Fate); err != nil {
			return none, err
		}
	}
	m.permit(func(p standby.Permission) standby.Permission {
		if p = p.Told(word.Fate, api.Now()); word.ReadAfter.Process == w.process {
			p = p.Answered(word.ReadAfter.At)
		}
		return p
	})
	return api.StandbyHeard{Now: api.MemberClock{Process: w.process, At: api.Now()}, Shut: w.load().Refusal(api.Now()) != nil}, nil
}

// mindStandby keeps the permission from running out while the cluster serves, whether or not the other region answers.
func (m *member) mindStandby(ctx context.Context) {
	for wait := time.Duration(0); pace.Sleep(ctx, wait); {
		p, began := m.node.standby.load(), api.Now()
		switch wait = proveEvery; {
		case p.Fate != fleet.StandbyFollows:
		case p.Left(began) == 0:
			m.borrow(ctx)
			wait = borrowEvery
		case m.gate.Enter(ctx) == nil:
			m.permit(func(p standby.Permission) standby.Permission { return p.Proved(began, api.Now()) })
		default:
			wait = borrowEvery
		}
	}
}

func (m *member) borrow(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, peering.TellWait)
	defer cancel()
	asked := api.Now()
	m.others.Each(func(address string, ref peering.Ref) {
		if left, err := borrowTime.Call(ctx, m.others.Client, address, ref); err == nil {
			m.permit(func(p standby.Permission) standby.Permission { return p.Lent(asked, left) })
		}
	})
}

func (m *member) lendTime(_ context.Context, ref peering.Ref) (time.Duration, error) {
	if err := m.others.Expect(ref); err != nil {
		return 0, err
	}
	return m.node.standby.load().Left(api.Now()), nil
}
