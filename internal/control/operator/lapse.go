package operator

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
)

// lapseEvery is how often the overrides that wait are checked against the reports.
const lapseEvery = 500 * time.Millisecond

// lapseOverrides withdraws the override of a cluster that serves again while it is paused. No worker
// looks at such a cluster, and its override would otherwise wait for the next outage. Reports are enough,
// since they only veto a step (rule 1).
func (o *Operator) lapseOverrides(ctx context.Context) {
	var overridden sync.Map // few clusters are, and a large fleet is too much to go through so often
	o.store.OnChange(func(name fleet.ClusterName) {
		if r, _ := o.store.Peek(name); r.Override != nil {
			overridden.Store(name, true)
		}
	})
	every(ctx, lapseEvery, func() {
		var serving []ledger.Record
		for key := range overridden.Range {
			overridden.Delete(key) // before the record is read, so that no later override is missed
			r, _ := o.store.Peek(key.(fleet.ClusterName))
			if r.Override != nil {
				overridden.Store(key, true)
			}
			// A cluster whose copies differ has a quorum all along.
			if r.Override != nil && r.Dispute == "" && o.peers.owner(r.Spec.Name) == o.id && !o.crew.mayWork(r.Cluster) && !o.hints.survey(r.Cluster).Down() {
				serving = append(serving, *r)
			}
		}
		for _, r := range serving {
			plan := r.Override.Plan
			r.Override, r.Blocked = nil, nil
			if _, err := within(ctx, ledgerTimeout, func(ctx context.Context) (ledger.Record, error) { return o.store.Put(ctx, r, nil) }); err == nil {
				slog.Warn("an override has lapsed, since its cluster serves again", "cluster", r.Spec.Name, "plan", plan)
			}
		}
	})
}
