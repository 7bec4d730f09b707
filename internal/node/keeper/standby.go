package keeper

import (
	"context"
	"errors"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
)

// A keeper has two parts in a will (rule 23). It may keep a standby, which is an empty mirror for the heir's generation.
// Or it may keep a mirror of the open generation, which the heir's agent must then be able to seal and read.

// MakeStandby syncs a standby's heading if the ledger shows its will as drafted, and returns the standby's testimony.
// It makes none once the will is made, since an empty standby would then pass for proof that the heir never opened.
func (k *Keeper) MakeStandby(ctx context.Context, ref mirror.Ref) (none fleet.MirrorTestimony, _ error) {
	if !validID.MatchString(string(ref.ID)) {
		return none, fleet.Refuse(fleet.Invalid, "%q is no mirror's ID", ref.ID)
	}
	m := k.make(ref) // before the question, so that a seal which comes meanwhile ends it
	standings, err := k.ask(ctx, []mirror.Ref{ref})
	if err == nil && !standings[0].Live {
		err = fleet.Refuse(fleet.Busy, "the ledger does not show standby %s of %s on %s", ref.ID, ref.Of.Volume, k.config.Machine)
	}
	if err == nil {
		err = m.standBy(ref, standings[0])
	}
	t := k.Testify(ref.ID, false)
	if err := errors.Join(err, k.deleteIf(m, m.vacant)); err != nil {
		return none, err
	}
	return t, nil
}

// vacant reports whether there is nothing to remember of a mirror. It needs the mirror's lock.
func (m *kept) vacant() bool {
	return len(m.segments) == 0 && m.fault == nil && m.link == nil && !m.ended
}

func (m *kept) standBy(ref mirror.Ref, standing mirror.Standing) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.recheck()
	if m.ended || m.fault != nil || m.ref != ref {
		return nil // its testimony says so
	}
	if len(m.segments) == 0 && standing.Admits(false) {
		if err := m.beginStandby(); err != nil {
			return err
		}
	}
	m.live = standing
	return nil
}

// AdmitHeir returns why a machine's agent may not seal or read a mirror, or nil. It asks the ledger only if the last
// answer did not name that machine, so an heir that has called ahead keeps the ledger off its path.
func (k *Keeper) AdmitHeir(ctx context.Context, id fleet.MirrorID, machine fleet.MachineID) error {
	m := k.find(id)
	if m == nil {
		return fleet.Refuse(fleet.Empty, "%s holds no mirror %s", k.config.Machine, id)
	}
	m.mu.Lock()
	ref, heir := m.ref, m.heir
	m.mu.Unlock()
	if heir != machine {
		standings, err := k.ask(ctx, []mirror.Ref{ref})
		if err != nil {
			return err
		}
		heir = standings[0].Heir
		m.noteHeir(heir)
	}
	if heir != machine {
		return fleet.Refuse(fleet.Denied, "no will names %s as the heir that may seal mirror %s", machine, id)
	}
	return nil
}

func (m *kept) noteHeir(heir fleet.MachineID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.heir = heir
}
