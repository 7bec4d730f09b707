package ledger

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// askProgress is answered from memory. The reply is empty unless the replica is rebuilding the ledger.
var askProgress = rpc.New[rpc.None, string]("ledger/progress", pki.Admin, pki.Viewer)

// noteProgress says how far this replica's rebuild has come.
func (r *replica) noteProgress(format string, args ...any) {
	r.progress.Store(new(fmt.Sprintf(format, args...)))
}

func (r *replica) tellProgress(context.Context, rpc.None) (string, error) {
	if progress := r.progress.Load(); progress != nil {
		return fmt.Sprintf("%s is at %s", r.self, *progress), nil
	}
	return "", nil
}

// Progress says how far a rebuild has come. It is empty if no replica that answers is at one.
func (r Remote) Progress(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	all := make([]string, len(r.Operators)+1)
	var asking sync.WaitGroup
	for i, operator := range r.Operators {
		asking.Go(func() {
			if address, err := ledgerAddress(operator); err == nil {
				all[i], _ = askProgress.Call(ctx, r.Client, address, rpc.None{}) // the rebuild's own call reports any failure
			}
		})
	}
	asking.Wait()
	return slices.Max(all)
}
