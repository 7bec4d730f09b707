package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/etcddir"
	"requorum/internal/fleet"
	"requorum/internal/ledger/restate"
	"requorum/internal/pki"
	"requorum/internal/rpc"
)

const (
	// OverrideOfLedger stands in place of a cluster's name in the override that a rebuild records.
	OverrideOfLedger fleet.ClusterName = "(ledger)"

	// versionsPerGeneration puts a rebuilt record above any version that the lost ledger gave out.
	versionsPerGeneration = 1_000_000_000
	recordsPerBatch       = 64
	proveEvery            = 3 * time.Second
)

var rebuild = rpc.New[RebuildRequest, Rebuilt]("ledger/rebuild", pki.Admin)

// RebuildRequest is a person's decision to give up whatever the ledger has lost.
type RebuildRequest struct {
	Reason string `json:"reason"`
	// ConfirmedStopped is the person's word that the replicas which don't answer can't run.
	ConfirmedStopped bool `json:"confirmedStopped,omitempty"`
}

// Rebuilt is the outcome of a rebuild.
type Rebuilt struct {
	Operator   fleet.OperatorID `json:"operator"`
	Generation fleet.Generation `json:"generation"`
	// From is the last entry that was left of the old ledger, or zero.
	From     fleet.Position `json:"from"`
	Clusters int            `json:"clusters"`
	// WithoutSpec are the clusters that only their volumes knew of, and Unproved those that stay blocked.
	WithoutSpec []fleet.ClusterName `json:"withoutSpec"`
	Unproved    []fleet.ClusterName `json:"unproved"`
}

// rebuild ends the ledger on every replica in reach, waits out the leases that it granted, and
// begins a new one on this replica from what is left here and from the volumes.
func (s *Store) rebuild(ctx context.Context, req RebuildRequest) (Rebuilt, error) {
	r := s.replica
	if strings.TrimSpace(req.Reason) == "" {
		return Rebuilt{}, fleet.Refuse(fleet.Invalid, "a rebuild needs a reason")
	}
	if !s.rebuilding.TryLock() {
		return Rebuilt{}, fleet.Refuse(fleet.Busy, "%s is already rebuilding the ledger", r.self)
	}
	defer s.rebuilding.Unlock()
	if err := s.mayRebuild(ctx, req); err != nil {
		return Rebuilt{}, err
	}
	override := fleet.Override{
		Cluster: OverrideOfLedger, Plan: "rebuild", By: rpc.Caller(ctx).Name, At: time.Now(), Reason: req.Reason,
		Generation: r.newestGeneration(), ConfirmedStopped: req.ConfirmedStopped,
	}
	slog.Warn("rebuilding the ledger", "by", override.By, "reason", req.Reason)
	ended := seal{max(1, override.Generation), "a rebuild was begun by " + override.By}
	if err := r.seal(ended); err != nil {
		return Rebuilt{}, err
	}
	r.data.Lock()
	defer r.data.Unlock()
	r.cache.forget()
	r.idle(false, "is rebuilding the ledger for "+override.By)

	out := Rebuilt{Operator: r.self, Generation: generationAfter(ended.Through, time.Now(), uint32(slices.Index(r.peers.names(), r.self)))}
	origin := fleet.Origin{MinRevision: fleet.Revision(out.Generation) * versionsPerGeneration}
	// Even an old disk, or the part before the damage, has specs and certificates that no volume has.
	if disk, err := etcddir.Read(r.dir.data()); disk != nil && disk.Log.Last.Index > 0 {
		origin.Log, out.From = disk.Log, disk.Log.Last
	} else if err != nil && fleet.ReasonOf(err) == "" {
		return Rebuilt{}, err
	}
	member := fleet.NewMemberID(out.Generation, 1)
	if err := r.dir.stageSource(r.dir, origin, r.notes.get(), member); err != nil {
		return Rebuilt{}, err
	}
	server, err := r.startEtcd(r.dir.staging())
	if err != nil {
		return Rebuilt{}, err
	}
	survey, err := s.surveyAfterLease(ctx, server)
	if err == nil {
		err = out.restateAll(ctx, server, survey, override)
	}
	if server.HardStop(); err != nil {
		return Rebuilt{}, err
	}
	if r.newestGeneration() > ended.Through {
		return Rebuilt{}, fleet.Refuse(fleet.Mismatch, "a later generation of the ledger has appeared")
	}
	return out, r.become(member)
}

// surveyAfterLease reads every volume once nothing that the old ledger granted can still be in force.
func (s *Store) surveyAfterLease(ctx context.Context, staged *etcdserver.EtcdServer) (restate.Survey, error) {
	select {
	case <-staged.ReadyNotify():
	case <-ctx.Done():
		return restate.Survey{}, ctx.Err()
	}
	left := newCache()
	if _, err := left.load(ctx, staged); err != nil {
		return restate.Survey{}, err
	}
	// The seal takes an exchange to spread, and a tenth more allows for the clocks' rates.
	if lease := max(s.lease, left.settings.LongestLease); !pause(ctx, 2*exchangeEvery+lease+lease/10) {
		return restate.Survey{}, ctx.Err()
	}
	survey, err := s.surveyor.Survey(ctx, func(fleet.ClusterName) bool { return true })
	if err != nil {
		return survey, fmt.Errorf("listing the fleet's volumes: %w", err)
	}
	return survey, nil
}

func (s *Store) mayRebuild(ctx context.Context, req RebuildRequest) error {
	r := s.replica
	if s.surveyor.Scheduler == nil || s.lease <= 0 {
		return fleet.Refuse(fleet.Invalid, "%s has no scheduler and lease to rebuild the ledger with", r.self)
	}
	// A ledger that has only just started, or lost its leader, gets time to show that it is alive.
	alive, cancel := context.WithTimeout(ctx, 2*waitForAll)
	defer cancel()
	err := s.Sync(alive)
	if _, _, led := r.leader(); err == nil || led {
		return fleet.Refuse(fleet.Mismatch, "the ledger has a quorum, and replaces a lost replica by itself")
	}
	// The caller chose this replica a while ago, perhaps before a fresher one had started.
	own, _ := r.status(ctx, rpc.None{})
	var absent []fleet.OperatorID
	for _, name := range r.peers.names() {
		if name == r.self {
			continue
		}
		call, cancel := context.WithTimeout(ctx, exchangeTimeout)
		other, err := status.Call(call, r.client, r.peers[name], rpc.None{})
		if cancel(); err == nil && other.Last.Compare(own.Last) > 0 {
			return fleet.Refuse(fleet.Mismatch, "%s has come back with a fresher disk than %s: run the command again", name, r.self)
		}
		if _, exchanges := r.answers.all()[name]; err != nil || !exchanges {
			absent = append(absent, name)
		}
	}
	if len(absent) > 0 && !req.ConfirmedStopped {
		return fleet.Refuse(fleet.OutOfReach, "%v don't answer, and may be running the ledger elsewhere or have disks for `requorum ledger rescue`: "+
			"start them, or add --confirm-stopped if they can't run", absent)
	}
	return ctx.Err()
}

// newestGeneration is the highest that this replica, or any that answers, knows of.
func (r *replica) newestGeneration() fleet.Generation {
	m := r.notes.get()
	newest := max(m.Member.Generation(), m.Seal.Through)
	for _, a := range r.answers.all() {
		newest = max(newest, a.Member.Generation())
	}
	return newest
}

// restateAll corrects every record of a ledger that nobody else can see yet, and records the override.
func (out *Rebuilt) restateAll(ctx context.Context, server *etcdserver.EtcdServer, survey restate.Survey, override fleet.Override) error {
	left, err := server.Range(ctx, under(clusterPrefix))
	if err != nil {
		return err
	}
	records := map[fleet.ClusterName]fleet.Cluster{}
	for name := range survey.Clusters {
		records[name] = fleet.Cluster{Spec: fleet.Spec{Name: name}}
	}
	for _, kv := range left.Kvs {
		old, err := recordOf(kv)
		if err != nil {
			return err
		}
		records[old.Spec.Name] = old.Cluster
	}
	value, err := encode(override, "")
	if err != nil {
		return err
	}
	writes := []*pb.RequestOp{putOp(overrideKey(override), value)}
	for _, name := range slices.Sorted(maps.Keys(records)) {
		old := records[name]
		next := restate.Record(old, survey.Clusters[name])
		if next.UID != old.UID {
			out.WithoutSpec = append(out.WithoutSpec, name)
			writes = append(writes, deleteOp(under(certificatesOf(name)))) // a namesake's, if any
		}
		if next.Unproved != nil {
			out.Unproved = append(out.Unproved, name)
		}
		if value, err = encode(next, ""); err != nil {
			return err
		}
		writes = append(writes, putOp(clusterKey(name), value))
	}
	out.Clusters = len(records)
	for batch := range slices.Chunk(writes, recordsPerBatch) {
		if _, err := server.Txn(ctx, &pb.TxnRequest{Success: batch}); err != nil {
			return err
		}
	}
	return nil
}

// keepProving has the leader look again at the clusters that a rebuild left unproved, so that they
// go on by themselves when their volumes can be read.
func (s *Store) keepProving(ctx context.Context) {
	for pause(ctx, proveEvery) {
		if server, err := s.replica.serving(); err == nil && leads(server) && s.surveyor.Scheduler != nil {
			if err := s.prove(ctx); err != nil && ctx.Err() == nil {
				slog.Warn("could not prove the clusters that the ledger's rebuild left blocked", "error", err)
			}
		}
	}
}

func (s *Store) prove(ctx context.Context) error {
	held := s.cache.unproved()
	if len(held) == 0 {
		return nil
	}
	survey, err := s.surveyor.Survey(ctx, func(name fleet.ClusterName) bool { return held[name].Unproved != nil })
	if err != nil {
		return err
	}
	var stranded []fleet.ClusterName
	for name, old := range held {
		next := restate.Record(old.Cluster, survey.Clusters[name])
		if next.Unproved != nil {
			stranded = append(stranded, name)
		}
		if !reflect.DeepEqual(next, old.Cluster) {
			if _, err := s.Put(ctx, Record{next, old.Version}, nil); err != nil && fleet.ReasonOf(err) != fleet.Mismatch {
				return err
			}
		}
	}
	return s.surveyor.Fetch(ctx, survey, stranded)
}

func (c *cache) unproved() map[fleet.ClusterName]Record {
	c.mu.RLock()
	defer c.mu.RUnlock()
	held := map[fleet.ClusterName]Record{}
	for name, r := range c.records {
		if r.Unproved != nil && !r.Pause.Active(time.Now()) && !c.settings.Pause.Active(time.Now()) {
			held[name] = *r
		}
	}
	return held
}
