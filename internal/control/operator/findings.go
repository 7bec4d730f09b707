package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/reconcile"
)

// Only a reconciler writes a cluster's record. Whatever else the operator learns of a cluster, it hands to one as a
// plan.Finding. Any operator may do so, whether or not the cluster is its own.

// report has a finding decided on, against the record as it is now.
func (o *Operator) report(ctx context.Context, name fleet.ClusterName, f plan.Finding) error {
	for {
		r, err := within(ctx, ledgerTimeout, func(ctx context.Context) (ledger.Record, error) { return o.store.Get(ctx, name) })
		if err != nil {
			return err
		}
		if err := o.reportOn(ctx, r, f); !errors.Is(err, errRecordChanged) {
			return err
		}
	}
}

var errRecordChanged = errors.New("its record has changed")

// reportOn is for a finding that holds only for one version of the record. It returns once the decision is stored
// and its steps have ended, with the planner's refusal or else the first failure.
func (o *Operator) reportOn(ctx context.Context, r ledger.Record, f plan.Finding) (failure error) {
	w := newWorker(o, r.Spec.Name, plan.Next)
	unfinished := map[fleet.VolumeID]bool{}
	w.show = func(effect reconcile.Effect) {
		switch e := effect.(type) {
		case reconcile.Decided:
			if e.Decision.Refusal != nil {
				failure = e.Decision.Refusal
			}
			for _, s := range e.Decision.Steps {
				unfinished[s.Volume] = true
			}
		case reconcile.Passed:
			if fleet.ReasonOf(e.Err) == fleet.Mismatch {
				e.Err = fmt.Errorf("%w: %w", errRecordChanged, e.Err)
			}
			failure = cmp.Or(failure, e.Err)
		case reconcile.StepEnded:
			delete(unfinished, e.Step.Volume)
			if e.Err != nil && failure == nil {
				failure = stepFailure{e.Step.Volume, e.Err}
			}
		}
	}
	w.run(ctx, reconcile.Note{Record: fromLedger(&r), Finding: f})
	for v := range unfinished { // a step that is given up has no end
		failure = cmp.Or[error](failure, stepFailure{v, cmp.Or(ctx.Err(), errSilent)})
	}
	if !w.finished {
		return cmp.Or(failure, ctx.Err())
	}
	return failure
}

var errSilent = errors.New("its machine fell silent")

// stepFailure is the failure of a step that followed from a finding.
type stepFailure struct {
	volume fleet.VolumeID
	cause  error
}

func (f stepFailure) Error() string { return fmt.Sprintf("%s: %v", f.volume, f.cause) }
func (f stepFailure) Unwrap() error { return f.cause }
