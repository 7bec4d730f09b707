package ledger

import (
	"context"
	"fmt"

	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/rpc"
)

// rebuildUnlessRevoked asks the machines first, since this operator may have lost its list with its disk, or missed a revocation.
func (s *Store) rebuildUnlessRevoked(ctx context.Context, req RebuildRequest) (Rebuilt, error) {
	if s.surveyor.Scheduler != nil { // or else the rebuild is refused
		machines, err := orchestrator.EveryMachine(ctx, s.surveyor.Scheduler)
		if err != nil {
			return Rebuilt{}, fmt.Errorf("listing the fleet's machines: %w", err)
		}
		if err := s.surveyor.Revoked(ctx, machines).Check(rpc.CallerCertificate(ctx)); err != nil {
			return Rebuilt{}, err
		}
	}
	return s.rebuild(ctx, req)
}
