package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// An operator that has not answered after operatorsWithin is passed over, so that one which is down stops no deletion.
const operatorsWithin = 2 * time.Second

// checkOperators refuses a deletion if an operator would destroy the writes that follow its last backup, as one of
// release ddde32ba does. Any may come to own the cluster.
func (s *Server) checkOperators(ctx context.Context, name fleet.ClusterName) error {
	ctx, cancel := context.WithTimeout(ctx, operatorsWithin)
	defer cancel()
	client := rpc.NewClient(s.Credentials, pki.Operator)
	defer client.CloseIdleConnections()
	var (
		mu     sync.Mutex
		old    []fleet.OperatorID
		asking sync.WaitGroup
	)
	for id, address := range s.OperatorAddresses {
		asking.Go(func() {
			if lacks, _ := api.DeleteBackedUp.IsMissing(ctx, client, address); lacks {
				mu.Lock()
				defer mu.Unlock()
				old = append(old, id)
			}
		})
	}
	if asking.Wait(); len(old) > 0 {
		return api.TooOldToDelete("the operator "+string(slices.Min(old)), name)
	}
	return nil
}
