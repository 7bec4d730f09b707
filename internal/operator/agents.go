package operator

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/pki"
	"requorum/internal/rpc"
)

// checkpointEvery is how often floors go to the ledger.
const checkpointEvery = 10 * time.Second

// syncLedger brings the cache up to a linearizable read. It also puts this replica's lease on
// record before any is granted, since an override must wait out the longest.
func (o *Operator) syncLedger(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	if err := o.store.Sync(ctx); err != nil || o.store.CachedSettings().LongestLease >= o.Lease {
		return err
	}
	return o.store.UpdateSettings(ctx, func(s *fleet.Settings) { s.LongestLease = max(s.LongestLease, o.Lease) })
}

// grantLease covers the members that are on record in an open generation (rule 11).
func (o *Operator) grantLease(ctx context.Context, request api.LeaseRequest) (api.LeaseGrant, error) {
	grant := api.LeaseGrant{Duration: o.Lease, Rulings: map[fleet.VolumeID]fleet.Ruling{}, Agents: map[fleet.ClusterUID][]string{}}
	if err := o.syncLedger(ctx); err != nil {
		return grant, err
	}
	for _, id := range request.Members {
		r, _ := o.store.Cached(id.Volume.Cluster())
		if m := r.Member(id.Volume); m == nil || r.Identity(*m) != id || r.Phase != fleet.Open || r.Deleting {
			continue
		}
		grant.Covers = append(grant.Covers, id)
		if ruling := r.Ruling(*r.Member(id.Volume)); ruling != 0 {
			grant.Rulings[id.Volume] = ruling
		}
		for _, m := range r.Members {
			if agent := o.hints.machine(o.inventory.volume(m.Volume).Machine).Agent; agent != "" && m.Volume != id.Volume && !slices.Contains(grant.Agents[id.UID], agent) {
				grant.Agents[id.UID] = append(grant.Agents[id.UID], agent)
			}
		}
	}
	return grant, nil
}

// sign renews the caller's certificate as it is, or issues one for a member on the caller's machine.
func (o *Operator) sign(ctx context.Context, request api.SignRequest) (pki.Signed, error) {
	caller := rpc.Caller(ctx)
	if request.Volume == "" {
		return o.Authority.Sign(request.PublicKey, caller, rpc.CallerHosts(ctx)...)
	}
	if caller.Role != pki.Agent || !o.inventory.holds(fleet.MachineID(caller.Name), request.Volume) {
		return pki.Signed{}, fleet.Refuse(fleet.Mismatch, "%s does not have the volume %s", caller, request.Volume)
	}
	endpoint, err := o.inventory.endpoint(ctx, request.Volume.Cluster())
	if err != nil {
		return pki.Signed{}, err
	}
	gateway, _, err := net.SplitHostPort(endpoint)
	if err != nil {
		return pki.Signed{}, err
	}
	return o.Authority.Sign(request.PublicKey, pki.Identity{Role: pki.Member, Name: string(request.Volume.Cluster())}, append(rpc.CallerHosts(ctx), gateway)...)
}

// checkpointFloors makes the floors of this replica's share outlive every operator (rule 7).
func (o *Operator) checkpointFloors(ctx context.Context) {
	var before map[fleet.ClusterUID]fleet.ClusterName
	every(ctx, checkpointEvery, func() {
		batch, now := map[fleet.ClusterUID]fleet.Floors{}, map[fleet.ClusterUID]fleet.ClusterName{}
		for r := range o.store.Each {
			now[r.UID] = r.Spec.Name
			delete(before, r.UID)
			if o.hints.pruneFloors(r.Cluster); o.peers.owner(r.Spec.Name) == o.id {
				batch[r.UID] = o.hints.floorsOf(r.UID)
			}
		}
		for uid := range before { // deleted since the last round
			o.hints.forgetFloors(uid)
			o.crew.forget(uid)
		}
		before = now
		if err := o.store.CheckpointFloors(ctx, batch); err != nil && ctx.Err() == nil {
			slog.Warn("floors were not checkpointed", "error", err)
		}
	})
}
