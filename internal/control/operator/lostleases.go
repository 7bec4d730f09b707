package operator

import (
	"context"
	"slices"
	"time"

	"requorum/internal/control/leaselogs"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
)

// lostLogsTimeout is for a machine that has just testified, and hangs now. The cluster is down meanwhile.
const lostLogsTimeout = 20 * time.Second

// lostLeaseLogs reads the volumes and mirrors that go on past an override's origin, as its certificate saw them (rule 10).
func (o *Operator) lostLeaseLogs(ctx context.Context, c fleet.Cluster, origin fleet.Origin) (_ []fleet.LeaseLog, restores bool, _ error) {
	if origin.Revoke == (fleet.Revocation{}) {
		return nil, false, nil
	}
	certificates, err := within(ctx, ledgerTimeout, func(ctx context.Context) ([]fleet.Certificate, error) {
		return o.store.Certificates(ctx, c.Spec.Name)
	})
	var parts []fleet.LogPart
	for _, given := range slices.Backward(certificates) { // an override that never opened has retired the witnesses of the first
		if given.Override != nil && given.Case.UID == c.UID && given.Case.Opened == origin.Revoke.After {
			parts = append(parts, evidence.LostLogs(given.Case, origin.End())...)
			restores = restores || given.Override.Restore && origin.Backup != nil && given.Origin.Backup != nil && given.Origin.Backup.Key == origin.Backup.Key
		}
	}
	parts = slices.DeleteFunc(parts, func(part fleet.LogPart) bool { return o.hints.machine(part.Machine).Silent })
	ctx, cancel := context.WithTimeout(ctx, lostLogsTimeout)
	defer cancel()
	return leaselogs.Read(ctx, o.Agents, func(m fleet.MachineID) string { return o.hints.machine(m).Agent }, c.UID, parts), restores, err
}
