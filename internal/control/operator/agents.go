package operator

import (
	"context"
	"log/slog"
	"net"
	"slices"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/reconcile"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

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

// grantLease reads the ledger for a machine (rule 11). It also says which of its members are on record in an open generation.
func (o *Operator) grantLease(ctx context.Context, request api.LeaseRequest) (api.LeaseGrant, error) {
	grant := api.LeaseGrant{Duration: o.Lease, Agents: map[fleet.ClusterUID][]string{}, Copies: map[fleet.VolumeID]fleet.RecordCopy{}}
	o.inventory.awaitFirst(ctx) // which may show that the ledger is an old copy, and lacks a fence
	o.store.AwaitCompany(ctx)
	if err := o.syncLedger(ctx); err != nil {
		return grant, err
	}
	grant.Revoked, grant.Trust = o.Credentials.Revoked(), o.Authority.Trust()
	if o.Removed != nil {
		grant.Revoked = append(o.Removed(), grant.Revoked...)
	}
	list, _ := o.store.List()
	if list == nil {
		return grant, fleet.Refuse(fleet.Busy, "this replica of the ledger has just stopped")
	}
	// The policy is read after the list, so it is at least as new as that revision.
	grant.List, grant.Policy = list.Unless(request.Has), fleet.PolicyCopy{Policy: o.store.CachedSettings().Policy(), Revision: list.Number}
	grant.Policy.FleetVersion, grant.Rollout = o.store.FleetVersion(), int64(o.store.CachedRollout().Version)
	machine := fleet.MachineID(rpc.Caller(ctx).Name)
	for _, id := range request.Members {
		r, _ := o.store.Peek(id.Volume.Cluster())
		if r.UID != id.UID {
			grant.Unknown = append(grant.Unknown, id)
		}
		if !r.Leases(id) || !o.has(machine, id.Volume) {
			continue
		}
		grant.Covers = append(grant.Covers, id)
		if kept, keeps := request.Copies[id.Volume]; keeps && kept < int64(r.Version) {
			grant.Copies[id.Volume] = o.store.CopyOf(*r)
		} else if kept > int64(r.Version) {
			o.store.Suspect(r.Spec.Name)
		}
		grant.Agents[id.UID] = o.fellows(grant.Agents[id.UID], r.Cluster, id.Volume)
	}
	return grant, nil
}

// admitReport ends the line of a machine whose release has become too old since it opened that.
func (o *Operator) admitReport(ctx context.Context, from fleet.MachineID, r api.Report) error {
	if err := o.releases.KeepsOut(from); err != nil || o.FrontReports == nil {
		return err
	}
	return o.FrontReports(ctx, from, r)
}

// fellows adds the agents of a cluster's other members.
func (o *Operator) fellows(agents []string, c fleet.Cluster, of fleet.VolumeID) []string {
	for _, m := range c.Members {
		if agent := o.hints.machine(o.inventory.volume(m.Volume).Machine).Agent; agent != "" && m.Volume != of && !slices.Contains(agents, agent) {
			agents = append(agents, agent)
		}
	}
	return agents
}

// openGate tells a member's agent that the record's generation has opened.
func (o *Operator) openGate(ctx context.Context, r ledger.Record, v fleet.VolumeID, agent string) error {
	_, err := api.OpenGate.Call(ctx, o.Agents, agent, api.Opening{Identity: r.Identity(*r.Member(v)), Copy: o.store.CopyOf(r), Agents: o.fellows(nil, r.Cluster, v)})
	return err
}

// sign renews the caller's certificate as it is, or issues one for a member on the caller's machine.
func (o *Operator) sign(ctx context.Context, request api.SignRequest) (pki.Signed, error) {
	caller := rpc.Caller(ctx)
	if request.Volume == "" {
		signed, err := o.Authority.Renew(request.PublicKey, rpc.CallerCertificate(ctx))
		if err == nil {
			o.callers.NoteRenewal(signed)
			if resident, ok := o.Scheduler.(Resident); ok {
				resident.NoteSigned(signed)
			}
		}
		return signed, err
	}
	if caller.Role != pki.Agent || !o.inventory.holds(fleet.MachineID(caller.Name), request.Volume) {
		return pki.Signed{}, fleet.Refuse(fleet.Mismatch, "%s does not have the volume %s", caller, request.Volume)
	}
	uid := o.clusterOf(request.Volume, request.UID)
	if uid == "" {
		return pki.Signed{}, fleet.Refuse(fleet.Mismatch, "the volume %s is on no cluster's record", request.Volume)
	}
	endpoint, err := o.inventory.endpoint(ctx, request.Volume.Cluster())
	if err != nil {
		return pki.Signed{}, err
	}
	gateway, _, err := net.SplitHostPort(endpoint)
	if err != nil {
		return pki.Signed{}, err
	}
	lost, predecessor, err := o.store.Predecessor(uid)
	if err != nil {
		return pki.Signed{}, err
	}
	authority := o.Authority.AskedBy(caller).After(lost, predecessor)
	return authority.Sign(request.PublicKey, pki.MemberOf(request.Volume.Cluster(), uid), append(rpc.CallerHosts(ctx), gateway)...)
}

func (o *Operator) extend(ctx context.Context, present []byte) (pki.Signed, error) {
	select {
	case <-o.store.Ready():
		return pki.Signed{}, fleet.Refuse(fleet.Mismatch, "this operator signs for members by the ledger")
	default:
		return o.Authority.AskedBy(rpc.Caller(ctx)).ExtendMember(present, o.Credentials.Revoked())
	}
}

// checkpointFloors makes the floors of this replica's share outlive every operator (rule 7). It gives way to
// nothing, since its period is how far a disk can go back unseen.
func (o *Operator) checkpointFloors(ctx context.Context) {
	var before map[fleet.ClusterUID]fleet.ClusterName
	every(ctx, reconcile.CheckpointEvery, func() {
		batch, now := map[fleet.ClusterUID]fleet.Floors{}, map[fleet.ClusterUID]fleet.ClusterName{}
		for r := range o.store.Each {
			now[r.UID] = r.Spec.Name
			delete(before, r.UID)
			o.hints.pruneFloors(r.Cluster)
			if o.peers.owner(r.Spec.Name) == o.id {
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
