// Package admin is the side of an operator that people call. It shows the fleet and records their
// decisions in the ledger; the reconciler carries them out.
package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"requorum/internal/control/ledger"
	"requorum/internal/control/meter"
	"requorum/internal/control/upgrade"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/node/backup"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// Inspector is the operator's view of the world.
type Inspector interface {
	// Overview answers from memory.
	Overview() api.Overview
	// Summary and Floors answer from memory too.
	Summary(fleet.Cluster) message.Summary
	Floors(fleet.ClusterUID) fleet.Floors
	// Assess takes a fresh look, and changes nothing.
	Assess(ctx context.Context, name fleet.ClusterName) (message.Assessment, error)
}

// Deps are the parts of an operator that the handlers use.
type Deps struct {
	Store     *ledger.Store
	Authority *pki.Authority
	Scheduler orchestrator.Scheduler
	Inspector Inspector
	Sight     func(time.Time) detect.Sight
	// Agents and Members are clients for those, with the operator's certificate.
	Agents, Members *http.Client
	Setup           api.Setup
	Backups         *backup.Store
	// OperatorAddresses has every operator's.
	OperatorAddresses map[fleet.OperatorID]string
	// OperatorZones, if set, says where they are now. Setup has their first zones.
	OperatorZones func() fleet.OperatorZones
	// BackUp has a member of the cluster backed up now.
	BackUp func(context.Context, api.BackUpRequest) (fleet.Backup, error)
	// ArchiveAll, if set, is given a blocked cluster, and fails unless the store then has every write that any of its copies may have.
	// If it returns limits, that holds only for the copies which they cover.
	ArchiveAll func(context.Context, fleet.Cluster) (*fleet.PartialDeletion, error)
	// Report has a reconciler put a finding on a cluster's record.
	Report func(context.Context, fleet.ClusterName, plan.Finding) error
	// NoteCutover, if set, puts an adoption's cutover on record that only the cluster's members know of.
	NoteCutover func(context.Context, fleet.ClusterName) error
	// RefuseCopy, if set, fails for an adoption's copy that has not been cut over.
	RefuseCopy func(fleet.Cluster) error
	// RecallStandby, if set, puts a standby cluster on record that only the store knows of.
	RecallStandby func(context.Context, fleet.ClusterName) error
	// RefuseSuccession, if set, fails for a lost fleet's cluster whose place a standby cluster has taken, or may take.
	RefuseSuccession func(context.Context, message.ClusterRef) error
	// Unrestorable, if set, returns the clusters whose last trial of a restore failed.
	Unrestorable func() []fleet.ClusterName
	// Expired, if set, returns the silent machines whose certificates have run out, in order.
	Expired func() []fleet.MachineID
	// Credentials are the operator's, and know who was revoked.
	Credentials *pki.Credentials
	// Upgrade knows which releases run in the fleet.
	Upgrade *upgrade.Watch
	// Steerer knows how each cluster stands in a rollout.
	Steerer *upgrade.Steerer
	// Meter knows what the members are doing.
	Meter *meter.Meter
	// Callers is what Guard has seen.
	Callers *Callers
	// LendBackups lets a machine use the backups under some names until end is called.
	LendBackups func(fleet.MachineID, ...fleet.ClusterName) (end func())
}

// Server answers people's calls.
type Server struct {
	Deps
	timeline timeline
	// idle is set while this operator can't work, as when it is cut off from the ledger or the agents.
	idle atomic.Bool
}

// Mount serves every admin call on mux. Run the result's Sample for progress over time.
func Mount(mux *http.ServeMux, deps Deps) *Server {
	s := &Server{Deps: deps}
	api.Ping.Handle(mux, s.ping)
	api.GetOverview.Handle(mux, func(context.Context, rpc.None) (api.Overview, error) { return deps.overview() })
	api.GetStatus.Handle(mux, s.status)
	api.Assess.Handle(mux, s.assess)
	api.GetRecord.Handle(mux, s.record)
	api.GetSummaries.Handle(mux, s.summaries)
	api.GetHistory.Handle(mux, s.history)
	api.GetTimelines.Handle(mux, s.timelines)
	api.ListOverrides.Handle(mux, s.listOverrides)
	api.WhatIf.Handle(mux, s.whatIf)
	api.DrawTicket.Handle(mux, func(ctx context.Context, _ rpc.None) (fleet.Ticket, error) { return deps.Store.Ticket(ctx) })
	api.Apply.Handle(mux, s.apply)
	api.GetBackupURL.Handle(mux, func(context.Context, rpc.None) (string, error) {
		here, err := os.Getwd()
		return backup.Absolute(deps.Setup.BackupURL, here), err
	})
	api.GetSetup.Handle(mux, func(context.Context, rpc.None) (api.Setup, error) { return deps.setup(), nil })
	api.AdmitTenant.Handle(mux, s.admitTenant)
	api.NoteExport.Handle(mux, s.noteExport)
	api.GiveOverride.Handle(mux, s.override)
	api.SetPause.Handle(mux, s.setPause)
	api.Prioritize.Handle(mux, s.prioritize)
	api.Replace.Handle(mux, s.replace)
	api.Keep.Handle(mux, s.keep)
	api.ShowDissent.Handle(mux, s.showDissent)
	api.ExposeCopy.Handle(mux, s.exposeCopy)
	api.Delete.Handle(mux, s.delete)
	api.DeleteBackedUp.Handle(mux, s.deleteBackedUp)
	api.DeleteUnbacked.Handle(mux, s.deleteUnbacked)
	api.BackUp.Handle(mux, s.backUp)
	api.ListBackups.Handle(mux, s.listBackups)
	api.IsStoreEncrypted.Handle(mux, func(context.Context, rpc.None) (bool, error) { return backup.Encrypts(deps.Setup.BackupURL), nil })
	api.ListPredecessors.Handle(mux, s.listPredecessors)
	api.Erase.Handle(mux, s.erase)
	api.ListStored.Handle(mux, s.listStored)
	api.ListEras.Handle(mux, s.listEras)
	api.RefuseOldCommands(mux)
	api.Restore.Handle(mux, s.restore)
	api.SucceedFleet.Handle(mux, s.succeedFleet)
	s.mountAuthority(mux)
	api.Drain.Handle(mux, s.drain)
	s.mountMaintenance(mux)
	s.mountMeter(mux)
	s.mountRollout(mux)
	api.GetUpgrade.Handle(mux, s.upgradeNow)
	api.FinishUpgrade.Handle(mux, s.finishUpgrade)
	api.Revoke.Handle(mux, s.revokeAlone)
	api.RevokeWithClients.Handle(mux, s.revokeWithClients)
	api.ListCallers.Handle(mux, deps.Callers.list)
	api.ListKept.Handle(mux, s.listKept)
	api.StoreGivenUp.Handle(mux, s.storeGivenUp)
	api.Salvage.HandleStream(mux, s.salvage)
	api.SalvageRemnants.HandleStream(mux, s.salvageRemnants)
	api.SalvageMirror.HandleStream(mux, s.salvageMirror)
	api.ListEvents.Handle(mux, s.listEvents)
	api.Export.Handle(mux, s.export)
	s.mountAPI(mux)
	return s
}

// idleHandicap lets the operators that are working answer a ping first. One that is not has a poor
// view, and is still better than none.
const idleHandicap = 250 * time.Millisecond

func (s *Server) ping(context.Context, rpc.None) (pki.Trust, error) {
	if s.idle.Load() {
		time.Sleep(idleHandicap)
	}
	return s.Authority.Trust(), nil
}

// hasRead fails until the ledger has been read, since the fleet would look empty. That is not a
// refusal, so that the caller asks another operator.
func (d Deps) hasRead() error {
	select {
	case <-d.Store.Ready():
		return nil
	default:
		if wait := d.Store.Waits(); wait != nil {
			return errors.New("the ledger " + wait.String())
		}
		return errors.New("this operator has not yet reached a quorum of the ledger")
	}
}

// setup has the operators in their present zones.
func (d Deps) setup() api.Setup {
	if d.OperatorZones != nil {
		d.Setup.Operators = d.OperatorZones()
	}
	return d.Setup
}

func (d Deps) overview() (api.Overview, error) {
	if err := d.hasRead(); err != nil {
		return api.Overview{}, err
	}
	view := d.Inspector.Overview()
	view.Maintenance = d.Store.CachedSettings().Maintenance
	return view, nil
}

// records returns every cluster as this replica last applied it. They must not be changed.
func (d Deps) records() []fleet.Cluster {
	all := slices.Collect(d.Store.Each)
	records := make([]fleet.Cluster, len(all))
	for i, r := range all {
		records[i] = r.Cluster
	}
	return records
}

func (s *Server) get(ctx context.Context, name fleet.ClusterName) (ledger.Record, error) {
	if err := api.CheckName(name); err != nil {
		return ledger.Record{}, err
	}
	return s.Store.Get(ctx, name)
}

func (s *Server) assess(ctx context.Context, name fleet.ClusterName) (message.Assessment, error) {
	if err := api.CheckName(name); err != nil {
		return message.Assessment{}, err
	}
	look, err := s.Inspector.Assess(ctx, name)
	if look.Block != nil {
		look.Block = new(*look.Block)
		for _, line := range look.Volumes {
			if line.Problem != nil && line.Problem.Reason == fleet.RolledBack {
				look.Block.RolledBack = append(look.Block.RolledBack, line.Volume)
			}
		}
	}
	return look, err
}

func (s *Server) record(ctx context.Context, name fleet.ClusterName) (fleet.Cluster, error) {
	if record, ok := s.Store.Cached(name); ok {
		return record.Cluster, nil
	}
	record, err := s.get(ctx, name) // only the ledger can say that there is none
	return record.Cluster, err
}

func (s *Server) history(ctx context.Context, name fleet.ClusterName) (api.History, error) {
	record, err := s.get(ctx, name)
	if err != nil {
		return api.History{}, err
	}
	certificates, err := s.Store.Certificates(ctx, name)
	return api.History{FleetVersion: s.Store.FleetVersion(), Record: record.Cluster, Certificates: certificates}, err
}

func (s *Server) timelines(ctx context.Context, name fleet.ClusterName) (api.History, error) {
	h, err := s.history(ctx, name)
	if err == nil {
		h.Timelines, err = s.Store.Timelines(ctx, &h.Record)
	}
	return h, err
}

func (s *Server) summaries(_ context.Context, names []fleet.ClusterName) (rows []message.Summary, _ error) {
	select {
	case <-s.Store.Ready():
	default:
		return nil, errors.New("this operator has not yet read the ledger")
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if r, found := s.Store.Peek(name); found {
			rows = append(rows, s.Inspector.Summary(r.Cluster))
		}
	}
	return rows, nil
}

func (s *Server) admitTenant(ctx context.Context, req api.TenantRequest) (api.TenantReply, error) {
	if err := api.CheckUser(req.User); err != nil {
		return api.TenantReply{}, err
	}
	record, err := s.get(ctx, req.Cluster)
	if err != nil {
		return api.TenantReply{}, err
	}
	if err := s.Store.NoteFetched(ctx, rpc.Caller(ctx).Name, record.Cluster, time.Now().Add(s.Authority.Life)); err != nil {
		return api.TenantReply{}, err
	}
	if err := s.checkKey(ctx, req.PublicKey); err != nil {
		return api.TenantReply{}, err
	}
	endpoint, err := s.Scheduler.Endpoint(ctx, req.Cluster)
	if err != nil {
		return api.TenantReply{}, fmt.Errorf("asking the scheduler for the address of %s: %w", req.Cluster, err)
	}
	signed, err := s.Authority.AskedBy(rpc.Caller(ctx)).Sign(req.PublicKey, pki.TenantOf(req.Cluster, record.UID).As(req.User))
	members := []string{}
	for _, m := range record.Members {
		if m.Role == fleet.Voter && m.Address.Client != "" {
			members = append(members, m.Address.ClientURL())
		}
	}
	return api.TenantReply{Endpoint: endpoint, Members: members, Signed: signed}, err
}
