package operator

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"requorum/internal/control/leaselogs"
	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
)

// lostLogsTimeout is for a machine that has just testified, and hangs now. The cluster is down meanwhile.
const lostLogsTimeout = 20 * time.Second

// longLeasesTimeout leaves time to fetch a backup, and to search it.
const longLeasesTimeout = time.Minute

// lostLeaseLogs reads the volumes and mirrors that go on past an override's origin, as its certificate saw them (rule 10).
func (o *Operator) lostLeaseLogs(ctx context.Context, c fleet.Cluster, agent string, req message.RewriteRequest) (_ []fleet.LeaseLog, restores bool, _ error) {
	origin := req.Origin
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
	var kept func() []fleet.TenantLease
	if !restores { // which applies no release
		kept = func() []fleet.TenantLease { return o.longLeases(ctx, agent, req) }
	}
	reading, cancel := context.WithTimeout(ctx, lostLogsTimeout)
	defer cancel()
	return leaselogs.Read(reading, o.Agents, func(m fleet.MachineID) string { return o.hints.machine(m).Agent }, c.UID, parts, kept), restores, err
}

// longLeases asks a source's agent for the leases that its rewrite would not revoke. An override goes on without an answer.
func (o *Operator) longLeases(ctx context.Context, agent string, req message.RewriteRequest) []fleet.TenantLease {
	found, err := ask(ctx, longLeasesTimeout, api.ReadLeases, o.Agents, agent, api.ReadLeasesRequest{
		VolumeRef: message.VolumeRef{UID: req.To.UID, Volume: req.To.Volume}, Backup: req.Origin.Backup, UpTo: req.Origin.Revoke.UpTo,
	})
	if err != nil {
		slog.Warn("a key that left its lease in lost writes may be deleted with that lease", "volume", req.To.Volume, "error", err)
	}
	return found.Kept
}
