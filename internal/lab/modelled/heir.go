package modelled

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/heir"
	"requorum/internal/core/message"
	"requorum/internal/core/mirror"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// A modelled heir decides with package heir, as a real one does. Its calls to other machines cost their time, and no
// packets, since the operators have no part in them.

// alarmWait is how long an heir waits for its member's alarm, if the word has overtaken the news of the place.
const alarmWait = 250 * time.Millisecond

func (m *machine) handleWills(mux *http.ServeMux) {
	api.MakeStandby.Handle(mux, m.makeStandby)
	api.ShowWill.Handle(mux, func(context.Context, message.Word) (rpc.None, error) { return rpc.None{}, nil })
	api.NameHeir.Handle(mux, func(context.Context, fleet.Identity) (rpc.None, error) { return rpc.None{}, nil }) // the model has no gateway to tell
	api.TellHeir.Handle(mux, m.hearWord)
}

// tenure is new at each start. The model's agents never restart.
func (v *volume) tenure() fleet.Tenure {
	if !v.running {
		return ""
	}
	return fleet.Tenure(fmt.Sprintf("%016x", v.starts))
}

func (m *machine) makeStandby(ctx context.Context, req message.StandbyRequest) (fleet.MirrorTestimony, error) {
	if _, made := m.standbys.Load(req.ID); !made {
		standings, err := m.asker.JudgeMirrors(ctx, []mirror.Ref{mirror.Ref(req)})
		if err != nil {
			return fleet.MirrorTestimony{}, err
		}
		if !standings[0].Live || !standings[0].Admits(false) {
			return fleet.MirrorTestimony{}, fleet.Refuse(fleet.Busy, "the ledger does not show the standby as drafted")
		}
		m.standbys.Store(req.ID, standings[0])
	}
	return m.testifyMirror(ctx, message.TestifyMirrorRequest{ID: req.ID})
}

func (m *machine) hearWord(ctx context.Context, word message.Word) (reply message.HeirReply, _ error) {
	var r *heir.Recovery
	var begun bool
	id := word.Record.Will.Heir.Volume
	for deadline := time.Now().Add(alarmWait); r == nil; time.Sleep(time.Millisecond) {
		if err := m.on(id, func(v *volume) error {
			if v.wills.Tenure() != v.tenure() {
				v.wills.Renew(v.tenure())
			}
			if alarm := v.state().Alarm; alarm || v.heard != nil || time.Now().After(deadline) {
				if r, begun = v.wills.Hear(word, alarm); begun {
					v.heard = make(chan struct{})
				}
			}
			return nil
		}); err != nil {
			return reply, err
		}
	}
	var heard chan struct{}
	_ = m.on(id, func(v *volume) error { heard = v.heard; return nil }) // it was here just now
	if begun {
		if err := m.inherit(context.WithoutCancel(ctx), r); err != nil {
			r.Fail(err.Error())
		}
		close(heard)
	} else if heard != nil {
		<-heard
	}
	return r.Reply(), nil
}

// inherit seals, carries and opens.
func (m *machine) inherit(ctx context.Context, r *heir.Recovery) error {
	seals := r.Seals()
	answers := make(chan func() *message.CarryRequest, len(seals))
	for _, seal := range seals {
		go func() { answers <- m.model.byID[seal.Machine].answer(ctx, seal, r) }()
	}
	var carry *message.CarryRequest
	for i := 0; i < len(seals) && carry == nil; i++ {
		carry = (<-answers)()
	}
	if carry == nil {
		return fleet.Refuse(fleet.Mismatch, "the evidence proves no origin")
	}
	if len(carry.Origin.Tail) > 0 {
		if _, err := m.change(carry.To.Volume, syncTime, func(v *volume) error { v.tail = carry.Origin.Log.Last; return nil }); err != nil {
			return err
		}
	}
	state, err := m.carry(ctx, *carry)
	if err != nil {
		return err
	}
	if !r.Leads(&state) {
		return fleet.Refuse(fleet.Behind, "a standby is not aligned")
	}
	m.takeGrant(api.LeaseGrant{Covers: []fleet.Identity{carry.To}})
	return nil
}

// answer makes one seal, and returns a function that gives the heir its testimony.
func (m *machine) answer(ctx context.Context, seal heir.Seal, r *heir.Recovery) func() *message.CarryRequest {
	if m.dead() {
		return func() *message.CarryRequest { return nil }
	}
	if seal.Mirror != nil {
		t, _ := m.testifyMirror(ctx, *seal.Mirror) // it never fails
		return func() *message.CarryRequest { return r.MirrorTestified(t, time.Now()) }
	}
	t, _ := m.testify(ctx, *seal.Volume) // one that fails is not running, and counts for nothing
	return func() *message.CarryRequest { return r.Testified(t, time.Now()) }
}
