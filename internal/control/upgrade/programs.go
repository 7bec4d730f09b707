package upgrade

import (
	"context"

	"requorum/client"
	"requorum/internal/core/fleet"
	"requorum/internal/core/rollout"
)

// Programs asks every machine what it can start members with.
func (w *Watch) Programs(ctx context.Context, r rollout.Rollout) ([]client.RolloutMachine, error) {
	found, err := w.take(ctx)
	machines := []client.RolloutMachine{}
	for _, a := range found {
		if a.Kind != machine {
			continue
		}
		m := client.RolloutMachine{Name: a.Name}
		if p := a.Programs; p != nil {
			m.Installed, m.KeepsLast = string(p.Installed), p.KeepsLast && rollout.Names(p.Staging.From) == rollout.Names(r.From)
		} else if a.reply == release01 {
			m.Installed = fleet.Version01.String()
		}
		machines = append(machines, m)
	}
	return machines, err
}

// MayStage refuses a rollout while an operator may run release 0.1, whose grants would tell a machine that there is none.
func (w *Watch) MayStage(ctx context.Context) error {
	u, err := w.Now(ctx)
	for _, part := range append(u.Older, u.Silent...) {
		if part.Kind == operator {
			return fleet.Refuse(fleet.Mismatch, "%s does not answer with release %s: upgrade every operator before you start a rollout", part, u.Release)
		}
	}
	return err
}
