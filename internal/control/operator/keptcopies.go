package operator

import (
	"context"
	"log/slog"
	"time"

	"requorum/internal/control/admin"
	"requorum/internal/core/fleet"
)

// uploadEvery is how often kept copies are looked for on drained machines.
const uploadEvery = 5 * time.Second

// uploadKept takes them to the backup store, one cluster at a time, and only while no cluster is down.
func (o *Operator) uploadKept(ctx context.Context, people *admin.Server) {
	every(ctx, uploadEvery, func() {
		if len(o.store.CachedSettings().Drained) == 0 {
			return
		}
		for r := range o.store.Each {
			if !o.crew.calm.Load() || r.Phase != fleet.Open || r.Blocked != nil || r.Dispute != "" || !o.crew.mayWork(r.Cluster) {
				continue
			}
			limited, cancel := context.WithTimeout(ctx, longTimeout)
			err := people.UploadKept(limited, r.Cluster)
			cancel()
			if err != nil && ctx.Err() == nil {
				slog.Warn("a kept copy stays on a drained machine, since it was not uploaded", "cluster", r.Spec.Name, "error", err)
			}
		}
	})
}
