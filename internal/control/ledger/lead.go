package ledger

import (
	"context"

	"requorum/internal/core/fleet"
)

// LeadInsteadOf asks for the lead if it is with a replica that is unfit, since every decision waits for the leader.
func (s *Store) LeadInsteadOf(ctx context.Context, unfit func(fleet.OperatorID) bool) error {
	server, err := s.replica.serving()
	if err != nil {
		return err
	}
	for name := range s.replica.peers {
		if leader := server.Lead(); leader != 0 && unfit(name) && s.replica.seatOf(server, name).ID == fleet.MemberID(leader) {
			return server.MoveLeader(ctx, leader, uint64(server.MemberID()))
		}
	}
	return nil
}
