package modelled

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/mirror"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// What the model assumes of a hot recovery's verbs: their syncs in series, and etcd's campaign.
const (
	syncTime   = time.Millisecond
	freezeTime = 4 * syncTime
	noteTime   = 3 * syncTime
	carryTime  = 6*syncTime + 20*time.Millisecond
	// entryBytes is what a tail carries for each entry.
	entryBytes = 4 << 10
	// stallAfter is how long a member waits for a mirror before its agent reports that.
	stallAfter = 500 * time.Millisecond
)

// replica is an aligned mirror. Its cluster's lock guards it.
type replica struct {
	of         fleet.Identity
	keeper     *machine
	from       fleet.Index
	last       fleet.Position
	membership fleet.Membership
	sealed     bool
}

// stalled reports whether the member waits for a mirror that will not answer.
func (v *volume) stalled() bool {
	for _, link := range v.notes.Waits {
		if r := v.cluster.mirrors[link.ID]; r != nil && (r.sealed || r.keeper.dead()) {
			return true
		}
	}
	return false
}

// mirrorStatus is what the member says of its mirrors.
func (v *volume) mirrorStatus() (all []message.MirrorStatus) {
	for _, link := range v.notes.Waits {
		s := message.MirrorStatus{ID: link.ID}
		if r := v.cluster.mirrors[link.ID]; r != nil {
			if s.Aligned, s.Base = true, r.from; r.keeper.dead() {
				s.Stalls, s.Waited = true, time.Since(*r.keeper.model.fault.Load())
			}
		}
		all = append(all, s)
	}
	return all
}

func (m *machine) handleMirrors(mux *http.ServeMux) {
	api.NoteMirrors.Handle(mux, func(ctx context.Context, r message.MirrorsRequest) (*message.MemberState, error) {
		time.Sleep(noteTime)
		state, err := m.note(ctx, r.Identity, r.Notes)
		return &state, err
	})
	api.Carry.Handle(mux, m.carry)
	api.TestifyMirror.Handle(mux, m.testifyMirror)
	api.ReadTail.HandleStream(mux, func(_ context.Context, r api.TailRequest, w http.ResponseWriter) error {
		_, err := w.Write(make([]byte, entryBytes*(r.Stretch.Last.Index-r.Stretch.After.Index)))
		return err
	})
	api.PutTail.HandleUpload(mux, func(_ context.Context, body io.Reader) (none rpc.None, _ error) {
		var r api.PutTailRequest
		in := bufio.NewReader(body)
		head, err := in.ReadBytes('\n')
		if err == nil {
			err = json.Unmarshal(head, &r)
		}
		if err != nil {
			return none, err
		}
		if n, err := io.Copy(io.Discard, in); err != nil || n != int64(entryBytes*(r.Last.Index-r.After.Index)) {
			return none, fleet.Refuse(fleet.Mismatch, "the tail has %d bytes", n)
		}
		return m.change(r.To.Volume, syncTime, func(v *volume) error { v.tail = r.Last; return nil })
	})
}

// note merges a member's notes, and aligns each new mirror once its keeper has asked the ledger.
func (m *machine) note(ctx context.Context, id fleet.Identity, notes fleet.MirrorNotes) (state message.MemberState, _ error) {
	var unaligned []fleet.MirrorLink
	if err := m.on(id.Volume, asMember(id, func(v *volume) error {
		v.notes = v.notes.Merge(notes)
		for _, link := range v.notes.Waits {
			if v.cluster.mirrors[link.ID] == nil {
				unaligned = append(unaligned, link)
			}
		}
		return nil
	})); err != nil {
		return state, err
	}
	ctx, cancel := context.WithTimeout(ctx, api.AlignWait)
	defer cancel()
	aligned := map[fleet.MirrorID]*replica{}
	for _, link := range unaligned {
		// Either of the operators that outlive the fault: a real keeper passes over one that is silent.
		keeper, operator := m.model.byID[link.Keeper], m.operators[operatorIn(1+rand.IntN(zones-1))]
		if standings, err := api.JudgeMirrors.Call(ctx, keeper.client, operator, []mirror.Ref{{ID: link.ID, Of: id}}); err == nil && standings[0].Live && !keeper.dead() {
			time.Sleep(noteTime)
			aligned[link.ID] = &replica{of: id, keeper: keeper, from: standings[0].From}
		}
	}
	_, err := m.change(id.Volume, 0, asMember(id, func(v *volume) error {
		for mirror, r := range aligned {
			r.last, r.membership, v.cluster.mirrors[mirror] = v.last, v.membership, r
			m.model.mirrored.Store(mirror, v.cluster)
		}
		v.cluster.advance(time.Now())
		state = v.state()
		return nil
	}))
	return state, err
}

func (m *machine) carry(ctx context.Context, r message.CarryRequest) (message.MemberState, error) {
	time.Sleep(carryTime)
	err := m.on(r.To.Volume, func(v *volume) error {
		switch last := r.Origin.Log.Last; {
		case v.identity == r.To:
			return nil
		case !v.frozen || v.identity != r.From || v.last != last && v.tail != last:
			return fleet.Refuse(fleet.Mismatch, "%s is not frozen at %v", r.To.Volume, last)
		}
		v.identity, v.frozen, v.leased, v.notes = r.To, false, false, fleet.MirrorNotes{}
		v.begin(r.Origin.Log.Last.Index, v.where.Address.PeerURL())
		return nil
	})
	if err != nil {
		return message.MemberState{}, err
	}
	state, err := m.note(ctx, r.To, r.Mirrors)
	state.Proved = state.Leader != 0
	return state, err
}

func (m *machine) testifyMirror(_ context.Context, req message.TestifyMirrorRequest) (fleet.MirrorTestimony, error) {
	time.Sleep(syncTime)
	t := fleet.MirrorTestimony{ID: req.ID, Machine: m.ID, Fault: fleet.Refuse(fleet.Empty, "there is no such mirror")}
	found, ok := m.model.mirrored.Load(req.ID)
	if !ok {
		return t, nil
	}
	c := found.(*cluster)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advance(time.Now())
	r := c.mirrors[req.ID]
	r.sealed = r.sealed || req.Seal
	t.Of, t.Sealed, t.Fault, t.Disk = r.of, r.sealed, nil, c.disk(r.of, r.last, r.membership)
	t.Disk.Revision = 0
	return t, nil
}
