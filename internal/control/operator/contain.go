package operator

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"time"

	"golang.org/x/time/rate"

	"requorum/internal/core/plan"
	"requorum/internal/core/reconcile"
)

// stacks spaces the logs of panics, since a cluster that causes one is looked at again every second.
var stacks = rate.Sometimes{First: 3, Interval: time.Minute}

// contain turns a panic in a decision about one cluster into an error. Left alone, it would end this
// operator and its ledger replica, and then each one that took the cluster over. Only pure functions
// belong here: they hold no lock, and leave nothing half done.
func contain[T any](log *slog.Logger, decide func() T) (_ T, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
			stacks.Do(func() { log.Error("the planner failed", "error", err, "stack", string(debug.Stack())) })
		}
	}()
	return decide(), nil
}

// contained returns a planner whose failure stops work on one cluster alone.
func contained(log *slog.Logger, planner reconcile.Planner) reconcile.Planner {
	return func(seen plan.Observation, memory plan.Memory) plan.Decision {
		decision, err := contain(log, func() plan.Decision { return planner(seen, memory) })
		if err != nil {
			return plan.Halt(seen, err)
		}
		return decision
	}
}
