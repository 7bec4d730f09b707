package member

import (
	"context"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func (m *member) noteSick(_ context.Context, lasting time.Duration) (rpc.None, error) {
	m.pulse.sickUntil.Store(int64(api.Now().Add(lasting)))
	return rpc.None{}, nil
}

// inSickPlace reports whether the operators find that the network of its rack or zone loses or delays packets.
func (m *member) inSickPlace() bool { return api.Now() < api.Uptime(m.pulse.sickUntil.Load()) }

// ignoreLeader takes a leader for dead until another is elected, which needs no word from one that is hard to reach.
// To Raft that is only lost messages, so nothing changes unless a majority does the same.
func (m *member) ignoreLeader(ctx context.Context, id fleet.Identity, leader fleet.MemberID) error {
	if err := m.expectBooted(id); err != nil || fleet.MemberID(m.node.Lead()) != leader || leader == id.Member {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), detect.Timeout)
	defer cancel()
	h := &m.node.port.hearing
	h.ignored.Store(uint64(leader))
	defer h.ignored.Store(0)
	h.mu.Lock()
	h.leader = api.Now().Add(-detect.Timeout)
	h.mu.Unlock()
	if pace.Poll(ctx, func() (bool, error) { return m.node.HasLeader() && fleet.MemberID(m.node.Lead()) != leader, nil }) != nil {
		return fleet.Refuse(fleet.Behind, "no member was elected in place of %s", leader)
	}
	return nil
}

func (h *hearing) ignores(id fleet.MemberID) bool { return id != 0 && h.ignored.Load() == uint64(id) }
