package operator

import (
	"context"
	"log/slog"
	"maps"
	"time"

	"requorum/internal/control/admin"
	"requorum/internal/core/fleet"
)

// The command that waits for a restore stores what that gave up, and gets givenUpFirst to do so. The cluster's owner then
// tries, at times that double, for as long as the restore can be undone.
const givenUpFirst = 5 * time.Second

func (o *Operator) finishRestores(ctx context.Context, people *admin.Server) {
	type opening struct {
		uid fleet.ClusterUID
		at  int64
	}
	// due is the age at which each is next tried.
	due := map[opening]time.Duration{}
	every(ctx, givenUpFirst, func() {
		maps.DeleteFunc(due, func(of opening, _ time.Duration) bool { return time.Since(time.UnixMicro(of.at)) > undoFor })
		for r := range o.store.Each {
			if len(r.Losses) == 0 || r.Phase != fleet.Open || r.Deleting || o.peers.owner(r.Spec.Name) != o.id {
				continue
			}
			opened, found := r.LastOverride()
			key, age := opening{r.UID, opened.At.UnixMicro()}, time.Since(opened.At)
			if !found || age < max(givenUpFirst, due[key]) || age >= undoFor {
				continue
			}
			limited, cancel := context.WithTimeout(ctx, longTimeout)
			err := people.FinishRestores(limited, r.Cluster, time.Now().Add(-undoFor))
			cancel()
			if due[key] = undoFor; err != nil && ctx.Err() == nil {
				due[key] = 2 * age
				slog.Warn("the last writes that a restore gave up may not be in the store", "cluster", r.Spec.Name, "error", err)
			}
		}
	})
}
