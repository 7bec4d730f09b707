package reconcile

import (
	"cmp"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// askGivenUp asks the members that an override leaves behind. They may have woken while their
// agents hang, and nothing else would then show what they commit (rule 10).
func (l *look) askGivenUp() {
	was, found := l.cluster.GivenUp()
	if !found {
		return
	}
	for _, m := range was.Members {
		i := slices.IndexFunc(l.inquiries, func(q *inquiry) bool { return q.volume == m.Volume })
		if i < 0 || m.Role == fleet.Joining {
			continue
		}
		q, id := l.inquiries[i], was.Identity(m)
		if t := q.Testimony; t != nil && t.Fault == nil && t.SealedThrough >= was.Generation {
			continue
		}
		at, machine := cmp.Or(q.Where.Address, m.Address), cmp.Or(q.Where.Machine, m.Machine)
		if now := l.cluster.Member(m.Volume); at.Control == "" || now != nil && now.ID != m.ID {
			continue
		}
		limit, _ := l.r.view.TimeFor(machine)
		l.state(&l.others, addressee{id, at, limit}, l.r.view.Machine(machine).Silent, nil, func(state *message.MemberState, err error) {
			if err == nil {
				l.takeFloor(id, state)
				q.StillServes = state.Serving(m.ID)
			}
		})
	}
}
