package operator

import (
	"cmp"
	"context"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
)

// givenUp returns the questions for the members that an override leaves behind. They may have woken while their
// agents hang, and nothing else would then show what they commit (rule 10).
func (l look) givenUp(ctx context.Context, answers map[fleet.VolumeID]*plan.Seen) (questions []func()) {
	was, found := l.cluster.GivenUp()
	if !found {
		return nil
	}
	for _, m := range was.Members {
		s, id := answers[m.Volume], was.Identity(m)
		if s == nil || m.Role == fleet.Joining || s.Testimony != nil && s.Testimony.Fault == nil && s.Testimony.SealedThrough >= was.Generation {
			continue
		}
		addr, machine := cmp.Or(s.Where.Address, m.Address).Control, cmp.Or(s.Where.Machine, m.Machine)
		if now := l.cluster.Member(m.Volume); addr == "" || now != nil && now.ID != m.ID {
			continue
		}
		questions = append(questions, func() {
			limit, _ := l.w.o.hints.timeFor(machine)
			state, err := l.state(ctx, id, addr, limit, l.w.o.hints.machine(machine).Silent, nil)
			if err == nil && state.Floor.Commit.Term.Generation() == id.Generation() {
				l.w.o.hints.mergeFloors(id.UID, fleet.Floors{id.FloorKey(): state.Floor})
			}
			s.StillServes = err == nil && state.Serving(m.ID)
		})
	}
	return questions
}
