package ledger

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/control/ledger/restate"
	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	// OverrideOfLedger stands in place of a cluster's name in the override that a rebuild records.
	OverrideOfLedger fleet.ClusterName = "(ledger)"

	recordsPerBatch = 64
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
	// WithoutSpec are the clusters that only their volumes or backups knew of, and Unproved those that stay blocked.
	WithoutSpec []fleet.ClusterName `json:"withoutSpec"`
	Unproved    []fleet.ClusterName `json:"unproved"`
	// StoreUnread is set if the backup store could not be read.
	StoreUnread bool `json:"storeUnread,omitempty"`
	// Unjoined are the operators that don't have the new ledger yet.
	Unjoined []fleet.OperatorID `json:"unjoined,omitempty"`
}

// rebuild returns once the new ledger answers, so that the person's next command finds it, and the operators in reach have it.
func (s *Store) rebuild(ctx context.Context, req RebuildRequest) (Rebuilt, error) {
	heard := s.replica.answers.all()
	out, err := s.replaceLedger(ctx, req)
	if err != nil {
		return Rebuilt{}, err
	}
	s.replica.noteProgress("step 5 of 5: waiting for the other operators to take the new ledger")
	defer s.replica.progress.Store(nil)
	if err := s.sync(ctx); err != nil { // the rebuild stands, and must not be reported as one to repeat
		slog.Warn("the ledger was rebuilt, and does not answer yet", "error", err)
	}
	out.Unjoined = s.awaitJoined(ctx, out.Generation, heard)
	return out, nil
}

// replaceLedger ends the ledger on every replica in reach, waits for a lease, and
// begins a new one on this replica from what is left here and from the volumes.
func (s *Store) replaceLedger(ctx context.Context, req RebuildRequest) (Rebuilt, error) {
	r := s.replica
	if strings.TrimSpace(req.Reason) == "" {
		return Rebuilt{}, fleet.Refuse(fleet.Invalid, "a rebuild needs a reason")
	}
	if !s.rebuilding.TryLock() {
		return Rebuilt{}, fleet.Refuse(fleet.Busy, "%s is already rebuilding the ledger", r.self)
	}
	defer s.rebuilding.Unlock()
	defer r.progress.Store(nil)
	r.noteProgress("step 1 of 5: making sure that the old ledger has stopped")
	if err := s.mayRebuild(ctx, req); err != nil {
		return Rebuilt{}, err
	}
	lost, err := s.highestFloor(ctx)
	if err != nil {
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

	seen := max(ended.Through, fleet.Generation(lost.epoch), fleet.Generation(max(lost.revision, s.reached.Load())/restate.VersionsPerGeneration))
	out := Rebuilt{Operator: r.self, Generation: generationAfter(seen, time.Now(), uint32(slices.Index(r.peers.names(), r.self)))}
	origin := fleet.Origin{MinRevision: fleet.Revision(out.Generation) * restate.VersionsPerGeneration}
	if disk, err := r.remains(true); err != nil {
		return Rebuilt{}, err
	} else if disk != nil {
		origin.Log, out.From = disk.Log, disk.Log.Last
	}
	member := fleet.NewMemberID(out.Generation, 1)
	if err := r.dir.stageSource(r.dir, origin, r.notes.get(), member); err != nil {
		return Rebuilt{}, err
	}
	server, err := r.startEtcd(r.dir.staging(), newGuard(r.dir.staging()))
	if err != nil {
		return Rebuilt{}, err
	}
	left := newCache()
	survey, err := s.surveyAfterLease(ctx, server, left)
	if err == nil {
		r.noteProgress("step 4 of 5: writing the records of %d clusters", len(survey.Clusters))
		err = s.restateAll(ctx, server, left, survey, lost.rebuilds, override, &out)
	}
	if server.HardStop(); err != nil {
		return Rebuilt{}, err
	}
	if r.newestGeneration() > ended.Through {
		return Rebuilt{}, fleet.Refuse(fleet.Mismatch, "a later generation of the ledger has appeared")
	}
	// The seal has stopped any that returned during the wait, and the new ledger would replace their records.
	if _, err := r.compareDisks(ctx, out.From); err != nil {
		return Rebuilt{}, err
	}
	return out, r.become(member, out.Generation)
}

// reach is how far a lost ledger is known to have come.
type reach struct {
	revision int64
	epoch    fleet.Epoch
	rebuilds fleet.Rebuilds
}

// highestFloor asks the holders for that. With no disk left, only that puts the new
// one above it: the clock may be in the same minute, or have gone back. A floor that is not heard shows later.
func (s *Store) highestFloor(ctx context.Context) (reach, error) {
	machines, err := s.surveyor.Scheduler.Machines(ctx)
	if err != nil {
		return reach{}, fmt.Errorf("listing the fleet's machines: %w", err)
	}
	nothing := fleet.LedgerHistory{Fleet: s.replica.credentials.Fleet} // it raises no floor, and lacks every one
	replies, stored := make([]fleet.LedgerFloor, len(machines)), new(storedFloors)
	seals := make([]api.Claimed, len(machines)+1)
	var asking sync.WaitGroup
	for i, m := range machines {
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, s.holderTimeout)
			defer cancel()
			replies[i], _ = api.RaiseLedgerFloor.Call(ctx, s.surveyor.Agents, m.Agent, nothing)
			seals[i], _ = api.ClaimLedger.Call(ctx, s.surveyor.Agents, m.Agent, api.ClaimRequest{})
		})
	}
	if s.surveyor.Backups != nil {
		brief, cancel := context.WithTimeout(ctx, s.storeTimeout)
		defer cancel()
		_ = stored.read(brief, s.surveyor.Backups, nothing.Fleet)
	}
	asking.Wait()
	floors := place.Floors{}
	for i, m := range machines {
		floors[place.Holder{Machine: m.ID}] = replies[i]
	}
	_, reached := place.Refute(nothing, floors)
	found, whole := stored.floors()
	own, _ := s.own.Raise(ctx, nothing) // it never fails
	lost := reach{revision: max(reached, place.Stored(nothing, found, whole).Revision)}
	for _, f := range slices.Concat(replies, found, []fleet.LedgerFloor{own}) {
		if f.Fleet == nothing.Fleet && isPlausible(f.Epoch()) {
			lost.epoch, lost.rebuilds = max(lost.epoch, f.Epoch()), max(lost.rebuilds, f.Rebuilds())
		}
	}
	// A survivor may have sealed holders and got no further. They take no floor until an epoch outbids that.
	seals[len(machines)], _ = s.own.Claim(ctx, api.ClaimRequest{}) // it writes nothing
	for _, held := range seals {
		if isPlausible(held.Sealed) {
			lost.epoch = max(lost.epoch, held.Sealed)
		}
	}
	if lost.revision >= restate.VersionsPerGeneration { // release 9e8158b counted no rebuild
		lost.rebuilds = max(lost.rebuilds, 1)
	}
	return lost, nil
}

// surveyAfterLease loads what is left of the ledger. It then reads the backup store and every volume,
// once the old ledger's last leases and calls have had time to end. Members may be serving all along.
func (s *Store) surveyAfterLease(ctx context.Context, staged *etcdserver.EtcdServer, left *cache) (restate.Survey, error) {
	select {
	case <-staged.ReadyNotify():
	case <-ctx.Done():
		return restate.Survey{}, ctx.Err()
	}
	if _, err := left.load(ctx, staged); err != nil {
		return restate.Survey{}, err
	}
	// The seal takes an exchange to spread, and a tenth more allows for the clocks' rates.
	lease := max(s.lease, left.settings.LongestLease)
	for end := time.Now().Add(2*exchangeEvery + lease + lease/10); time.Now().Before(end); {
		s.replica.noteProgress("step 2 of 5: waiting out the old ledger's permissions to serve, for %s more", time.Until(end).Round(time.Second))
		if !pause(ctx, min(time.Until(end), time.Second)) {
			return restate.Survey{}, ctx.Err()
		}
	}
	surveyor := s.surveyor
	s.replica.noteProgress("step 3 of 5: listing the backups and the volumes")
	surveyor.Progress = func(what string, done, of int) {
		s.replica.noteProgress("step 3 of 5: read %d of %d %s", done, of, what)
	}
	if err := s.surveyor.Scheduler.VoidCalls(ctx); err != nil {
		return restate.Survey{}, fmt.Errorf("voiding the old ledger's calls to the scheduler: %w", err)
	}
	survey, err := surveyor.SurveyAll(ctx, slices.Clone(left.sortedNames()))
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
	_, _, led := r.leader()
	switch wait := r.allWait(); {
	case wait != nil && !req.ConfirmedStopped:
		return fleet.Refuse(fleet.OutOfReach, "the ledger has a quorum, and %s. It goes on by itself when they return: add --confirm-stopped only if they never will", wait)
	case wait == nil && (err == nil || led):
		return fleet.Refuse(fleet.Mismatch, "the ledger has a quorum, and replaces a lost replica by itself")
	}
	// The caller chose this replica a while ago, perhaps before a fresher one had started.
	own, _ := r.status(ctx, rpc.None{})
	absent, err := r.compareDisks(ctx, own.Last)
	if err != nil {
		return err
	}
	if len(absent) > 0 && !req.ConfirmedStopped {
		return fleet.Refuse(fleet.OutOfReach, "%v don't answer, and may be running the ledger elsewhere or have disks for `requorum ledger rescue`: "+
			"start them, or add --confirm-stopped if they can't run", absent)
	}
	if isMinority(len(r.peers)-len(absent), len(r.peers)) {
		return s.askStore(ctx, rpc.Caller(ctx))
	}
	return ctx.Err()
}

// allWait returns the places that this replica waits for, unless another has enough.
func (r *replica) allWait() *Wait {
	for _, a := range r.answers.all() {
		if a.Confirmed && !a.Waits {
			return nil
		}
	}
	return r.waiting()
}

// compareDisks refuses if another replica's disk ends after this one's, and returns those that don't answer.
func (r *replica) compareDisks(ctx context.Context, own fleet.Position) (absent []fleet.OperatorID, _ error) {
	for _, name := range r.peers.names() {
		if name == r.self {
			continue
		}
		call, cancel := context.WithTimeout(ctx, exchangeTimeout)
		other, err := status.Call(call, r.client, r.peers[name], rpc.None{})
		if cancel(); err == nil && other.Last.Compare(own) > 0 {
			return nil, fleet.Refuse(fleet.Mismatch, "%s has come back with a fresher disk than %s: run the command again", name, r.self)
		}
		if _, exchanges := r.answers.all()[name]; err != nil || !exchanges {
			absent = append(absent, name)
		}
	}
	return absent, ctx.Err()
}

// newestGeneration is the highest that this replica, or any that answers, knows of.
func (r *replica) newestGeneration() fleet.Generation {
	m := r.notes.get()
	newest := max(m.Member.Generation(), m.Seal.Through)
	for _, a := range r.answers.all() {
		newest = max(newest, a.Member.Generation(), a.Seal.Through)
	}
	return newest
}

// restateAll corrects every record of a ledger that nobody else can see yet, and records the override.
func (s *Store) restateAll(ctx context.Context, staged *etcdserver.EtcdServer, left *cache, survey restate.Survey, earlier fleet.Rebuilds, override fleet.Override, out *Rebuilt) error {
	tombstones, err := staged.Range(ctx, under(deletedPrefix))
	if err != nil {
		return err
	}
	notes, err := staged.Range(ctx, under(inferredPrefix))
	if err != nil {
		return err
	}
	inferred, err := readInferred(notes.Kvs)
	if err != nil {
		return err
	}
	deleted := deletedUIDs(tombstones.Kvs)
	writes, err := recallDeletions(survey, deleted)
	for key, fate := range fates {
		if fate == dropped {
			writes = append(writes, deleteOp(oneKey(key)))
		}
	}
	version := max(left.settings.Version, s.FleetVersion(), survey.FleetVersion())
	put := func(key string, data any) {
		value, failed := encode(version.Form(data), "")
		writes, err = append(writes, putOp(key, value)), errors.Join(err, failed)
	}
	id := rand.Text()
	number := s.takeNumber(ctx, id, earlier)
	put(rebuildKey, id)
	put(startsKey, []fleet.LedgerStart{{ID: fleet.StartID{Rebuilds: number.earlier + 1, Name: rand.Text()}}}) // which voids every floor
	put(overrideKey(override), override)
	if err := doubtAdoptions(ctx, staged, put); err != nil {
		return err
	}
	settings := left.settings
	settings.Version, settings.Wardens.Lost = version, true
	stored, failed := staged.Range(ctx, oneKey(settingsKey))
	if failed != nil {
		return failed
	}
	if kept := survey.Policy.Revision; kept > 0 && (len(stored.Kvs) == 0 || stored.Kvs[0].ModRevision < kept) {
		settings.Adopt(survey.Policy.Policy)
	}
	recalled, revoked, failed := s.recallLostFleet(ctx, storedClusters(survey))
	number = number.unless(failed)
	settings.AlsoRevoke(append(revoked, survey.Revoked...))
	put(settingsKey, settings)
	writes = append(writes, recalled...)
	for _, name := range slices.Sorted(maps.Keys(survey.Clusters)) {
		old, found := *cmp.Or(left.records[name], new(Record)), number.amend(survey.Clusters[name])
		found.Deleted, out.StoreUnread = deleted[name], out.StoreUnread || found.StoreUnread
		found.Inferred = inferred
		next, exists := restate.Record(s.CopyOf(old), found)
		if len(restate.Destroyed(s.CopyOf(Record{next, old.Version}), found)) > 0 {
			s.Suspect(name) // which takes them off the list
		}
		also, failed := withRestated(s.CopyOf(old), next, found, survey)
		if writes, err = append(writes, also...), errors.Join(err, failed); !exists {
			continue
		}
		if next.UID != old.UID {
			out.WithoutSpec = append(out.WithoutSpec, name)
		}
		if next.Hold != nil {
			out.Unproved = append(out.Unproved, name)
		}
		out.Clusters++
		put(clusterKey(name), next)
	}
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(writes, recordsPerBatch) {
		if _, err := staged.Txn(ctx, &pb.TxnRequest{Success: batch}); err != nil {
			return err
		}
	}
	return nil
}
