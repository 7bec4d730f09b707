package keeper

import (
	"bufio"
	"context"
	"errors"
	"io"
	"time"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/durable"
	"requorum/internal/durable/budget"
	"requorum/internal/wire/api"
	"requorum/internal/wire/saves"
)

// Serve is the keeper's end of a member's link. It returns, and closes the link, when the link fails, a
// newer one replaces it, or the mirror is sealed. The caller has checked whose cluster the peer is of.
func (k *Keeper) Serve(ctx context.Context, ref mirror.Ref, link io.ReadWriteCloser) error {
	defer link.Close()
	defer context.AfterFunc(ctx, func() { link.Close() })()
	salt, in := saves.SaltOf(ref.ID), bufio.NewReader(link)
	account := budget.Open(diskshare.Tenant)
	m, answer, err := k.take(ctx, ref, link)
	for err == nil {
		if err := salt.WriteAnswer(link, answer); err != nil {
			return err
		}
		var frame saves.Frame
		if frame, err = salt.Read(in); err != nil {
			return err
		}
		account.SpaceSyncs()
		err = account.Sync(int64(len(frame)), func() (err error) {
			answer, err = k.save(m, link, frame)
			return err
		})
		answer.Share = account.Share()
	}
	refusal, ok := errors.AsType[*fleet.Refusal](err)
	if !ok {
		refusal = fleet.Refuse(fleet.Unchecked, "%v", err)
	}
	return errors.Join(err, salt.WriteAnswer(link, saves.Answer{Refusal: refusal}))
}

// take makes a link the mirror's only one, if the ledger allows that.
func (k *Keeper) take(ctx context.Context, ref mirror.Ref, link io.Closer) (*kept, saves.Answer, error) {
	if !validID.MatchString(string(ref.ID)) {
		return nil, saves.Answer{}, fleet.Refuse(fleet.Invalid, "%q is no mirror's ID", ref.ID)
	}
	m := k.make(ref)
	standing, err := k.standing(ctx, m, ref)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.recheck()
	switch {
	case err != nil:
		return nil, saves.Answer{}, err
	case m.ended:
		return nil, saves.Answer{}, fleet.Refuse(fleet.Sealed, "mirror %s is sealed", ref.ID)
	case !standing.Live:
		return nil, saves.Answer{}, fleet.Refuse(fleet.Denied, "the ledger does not show mirror %s of %s as live on %s", ref.ID, ref.Of.Volume, k.config.Machine)
	case !standing.Admits(m.fault == nil && m.ref == ref && len(m.segments) > 0):
		return nil, saves.Answer{}, fleet.Refuse(fleet.Empty, "%s has lost mirror %s", k.config.Machine, ref.ID)
	}
	if m.fault != nil || m.ref != ref { // the member's volume has all that counts
		if err := m.remove(); err != nil {
			return nil, saves.Answer{}, err
		}
	}
	m.ref, m.live = ref, standing
	m.hear(link)
	return m, saves.Answer{Hello: &mirror.Hello{Hard: m.state.Hard, Log: m.state.Log, From: standing.From}}, nil
}

// standing asks the ledger once in a mirror's life here. From then on only a seal ends it, and so the
// member can start again while there is no ledger.
func (k *Keeper) standing(ctx context.Context, m *kept, ref mirror.Ref) (mirror.Standing, error) {
	m.awaitExpected()
	m.mu.Lock()
	known, same := m.live, m.ref == ref
	m.mu.Unlock()
	if known.Live && same {
		return known, nil
	}
	standings, err := k.ask(ctx, []mirror.Ref{ref})
	if err != nil {
		return mirror.Standing{}, err
	}
	return standings[0], nil
}

func (k *Keeper) save(m *kept, link io.Closer, frame saves.Frame) (saves.Answer, error) {
	save, err := frame.Save()
	if err != nil {
		return saves.Answer{}, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.link != link {
		return saves.Answer{}, fleet.Refuse(fleet.Sealed, "mirror %s is sealed, or hears a newer connection", m.ref.ID)
	}
	if refusal := m.state.Takes(save); refusal != nil {
		return saves.Answer{}, refusal
	}
	if m.atSegmentEnd() && k.measure(m) {
		return saves.Answer{}, durable.ErrNoRoom
	}
	defer k.syncs.endSince(api.Now())
	if err := m.append(frame, save); err != nil {
		return saves.Answer{}, err
	}
	m.heard = time.Now()
	return saves.Answer{Base: m.state.Log.Base.Index, Full: m.crowds || m.bytes() >= k.config.FullBytes}, nil
}
