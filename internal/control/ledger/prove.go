package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"requorum/internal/control/ledger/restate"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/node/backup"
	"requorum/internal/platform/orchestrator"
)

const (
	proveEvery = 3 * time.Second
	// A clue that was looked into rests, since a stray volume may stay for good. It is looked into again
	// sooner if one could not be read.
	restIfUnread, restIfRead = time.Minute, time.Hour
)

// clue is a reason to think that there is more under a name than the ledger knows.
type clue struct {
	name fleet.ClusterName
	// stray is a volume that the name's record, if any, does not account for.
	stray    fleet.VolumeID
	status   scheduling.Status
	recorded fleet.ClusterUID
}

type suspects struct {
	mu      sync.Mutex
	waiting map[clue]bool
	resting map[clue]time.Time
}

// Suspect has the volumes of a name read soon, and compared with the ledger. It never blocks.
func (s *Store) Suspect(name fleet.ClusterName) { s.suspects.add(clue{name: name}) }

func (s *suspects) add(c clue) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Now().After(s.resting[c]) {
		s.waiting[c] = true
	}
}

func (s *suspects) due() []clue {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.waiting))
}

func (s *suspects) clear(clues []clue, survey restate.Survey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.resting, func(_ clue, until time.Time) bool { return time.Now().After(until) })
	for _, c := range clues {
		delete(s.waiting, c)
		s.resting[c] = time.Now().Add(restIfUnread)
		if survey.Clusters[c.name].Complete() {
			s.resting[c] = time.Now().Add(restIfRead)
		}
	}
}

// keepProving looks into the suspects. The leader also looks again at the clusters that are unproved,
// so that they go on by themselves when their volumes can be read.
func (s *Store) keepProving(ctx context.Context) {
	var last restate.Survey
	for s.surveyor.Scheduler != nil && pause(ctx, proveEvery) {
		server, err := s.replica.serving()
		if err != nil {
			continue
		}
		var names []fleet.ClusterName
		clues := s.suspects.due()
		for _, c := range clues {
			names = append(names, c.name)
		}
		if leads(server) {
			names = append(names, s.cache.unproved()...)
		}
		var unproved []fleet.ClusterName
		if last, unproved, err = s.prove(ctx, names, last); err == nil {
			s.suspects.clear(clues, last)
			err = s.surveyor.Fetch(ctx, last, unproved)
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("could not compare the ledger with the volumes", "error", err)
		}
	}
}

// CheckVacant refuses if there is data under one of the names, which have no record. It puts that
// cluster on record, so that it is neither lost nor given an empty namesake.
func (s *Store) CheckVacant(ctx context.Context, names []fleet.ClusterName) error {
	if len(names) == 0 || s.surveyor.Scheduler == nil {
		return nil
	}
	volumes, err := s.surveyor.Scheduler.Volumes(ctx)
	if err != nil {
		return fmt.Errorf("asking the scheduler whether the new names have volumes: %w", err)
	}
	stored, err := s.perhapsMissed(ctx)
	if err != nil {
		return err
	}
	strays := map[fleet.ClusterName]bool{}
	maps.Copy(strays, stored)
	for _, v := range volumes {
		if name := v.ID.Cluster(); s.cache.record(name) == nil && isStray(v, nil) {
			strays[name] = true
		}
	}
	names = slices.DeleteFunc(slices.Clone(names), func(name fleet.ClusterName) bool { return !strays[name] })
	survey, _, err := s.prove(ctx, names, restate.Survey{})
	if err != nil {
		return err
	}
	for _, name := range names {
		if stored[name] && survey.Clusters[name].StoreUnread {
			return errStoreUnread
		}
		if _, err := s.Get(ctx, name); err == nil {
			return fleet.Refuse(fleet.Mismatch, "%s has volumes or backups that the ledger had no record of, and now has: see `requorum explain %[1]s`, and then try again", name)
		} else if fleet.ReasonOf(err) != fleet.NotFound {
			return err
		}
	}
	if stored != nil {
		return s.checkStoreComplete(ctx)
	}
	return nil
}

// checkStoreComplete refuses if the backup store may lack a cluster's name. Nothing else remembers one that is wholly on
// machines which the platform's records were lost with.
func (s *Store) checkStoreComplete(ctx context.Context) error {
	id := s.replica.credentials.Fleet
	switch complete, err := s.surveyor.Backups.IsComplete(ctx, id); {
	case err != nil:
		return errStoreUnread
	case !complete:
		return fleet.Refuse(fleet.OutOfReach, "the ledger was once rebuilt, and the backup store was emptied or is not the fleet's first, so a cluster of that name may be on machines that are off. "+
			"Once `requorum machines` has heard from every machine whose disk still exists, make an empty file %s in the store", backup.CompleteKey(id))
	}
	return nil
}

var errStoreUnread = fleet.Refuse(fleet.OutOfReach, "the ledger was once rebuilt, so only the backup store can show that a name is free, and it can't be read")

// WasRebuilt reports whether the ledger ever was, so that it may lack what it once knew.
func (s *Store) WasRebuilt(ctx context.Context) (bool, error) {
	overrides, err := s.Overrides(ctx)
	return slices.ContainsFunc(overrides, func(o fleet.Override) bool { return o.Cluster == OverrideOfLedger }), err
}

// perhapsMissed returns the names in the backup store, if that may be the only trace of a cluster: a rebuild
// that could not read it knows nothing of machines that the platform's records were lost with. Otherwise it returns nil.
func (s *Store) perhapsMissed(ctx context.Context) (map[fleet.ClusterName]bool, error) {
	if _, unrecorded := s.surveyor.Scheduler.(orchestrator.Unrecorded); !unrecorded {
		return nil, nil
	}
	if rebuilt, err := s.WasRebuilt(ctx); !rebuilt {
		return nil, err
	}
	names, read := s.surveyor.StoredNames(ctx)
	if !read {
		return nil, errStoreUnread
	}
	stored := map[fleet.ClusterName]bool{}
	for _, name := range names {
		stored[name] = true
	}
	return stored, nil
}

// prove reads the volumes of the names, and restates each record that is unproved or missing. It returns
// those that stay unproved. earlier is the survey before, if any.
func (s *Store) prove(ctx context.Context, names []fleet.ClusterName, earlier restate.Survey) (survey restate.Survey, unproved []fleet.ClusterName, err error) {
	if len(names) == 0 {
		return survey, nil, nil
	}
	generation := s.replica.notes.get().Member.Generation()
	if err := s.Sync(ctx); err != nil {
		return survey, nil, err
	}
	before := map[fleet.ClusterName]*Record{}
	for _, name := range names {
		before[name] = s.cache.record(name)
	}
	number, err := s.runningNumber(ctx)
	if err != nil {
		return survey, nil, err
	}
	if survey, err = s.surveyor.Survey(ctx, names, earlier); err != nil {
		return survey, nil, err
	}
	if number.taken {
		number = number.unless(s.recallBeforeProof(ctx, survey))
	}
	number = s.numbered.or(number, generation)
	if err := s.Sync(ctx); err != nil {
		return survey, nil, err
	}
	for name, was := range before {
		now, exists := s.Cached(name)
		if exists != (was != nil) || exists && was.UID != now.UID {
			continue // it was made or deleted meanwhile
		}
		found := number.amend(survey.Clusters[name])
		deleted, err := s.read(ctx, under(deletedOf(name)))
		if err != nil {
			return survey, nil, err
		}
		inferred, err := s.read(ctx, under(inferredOf(name)))
		if err == nil {
			found.Inferred, err = readInferred(inferred)
		}
		if err != nil {
			return survey, nil, err
		}
		found.Deleted, found.Version = deletedUIDs(deleted)[name], s.cache.version()
		if why := restate.ShowsOld(s.CopyOf(now), found); why != "" {
			return survey, nil, s.distrust(generation, why)
		}
		if why := restate.ShowsNamesake(s.CopyOf(now), found); why != "" && exists && now.Hold == nil {
			if err := s.hold(ctx, now, why); err != nil { // the clue stays, if the record has changed meanwhile
				return survey, nil, err
			}
		}
		if err := s.unlist(ctx, survey.RowsOfDestroyed(restate.Destroyed(s.CopyOf(now), found))); err != nil {
			return survey, nil, err
		}
		// The volumes speak for a record only if nothing was decided while they were read.
		if exists && (!was.MayLackDecisions() || !now.MayLackDecisions() || !now.Hold.NeedsSurvey() || was.Generation != now.Generation) {
			continue
		}
		next, known := restate.Record(s.CopyOf(now), found)
		also := new(pb.TxnRequest)
		switch also.Success, err = withRestated(s.CopyOf(now), next, found, survey); {
		case err != nil:
		case known && !reflect.DeepEqual(next, now.Cluster):
			_, err = s.put(ctx, Record{next, now.Version}, nil, also)
		case !known && len(also.Success) > 0:
			also.Compare = []*pb.Compare{isAt(clusterKey(name), now.Version)}
			_, _, err = s.write(ctx, also)
		}
		if err != nil && fleet.ReasonOf(err) != fleet.Mismatch {
			return survey, nil, err
		}
		if next.Hold != nil && !next.Deleting {
			unproved = append(unproved, name)
		}
	}
	return survey, unproved, nil
}

// unlist writes the rows of volumes that were destroyed. An old copy of the rows, or a person's own removal, leaves such volumes listed.
func (s *Store) unlist(ctx context.Context, rows []orchestrator.Row) error {
	if len(rows) == 0 {
		return nil
	}
	head, err := encode("", "")
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{putOp(rowsHead, head)}}
	for _, row := range rows {
		value, failed := encode(row.Value, "")
		txn.Success, err = append(txn.Success, putOp(rowPrefix+row.Key, value)), errors.Join(err, failed)
	}
	if err == nil {
		_, _, err = s.write(ctx, txn)
	}
	return err
}

// withRestated returns the writes that go with a record that was made from a survey. If next has no UID, the name
// has no cluster, and they remove the old record.
func withRestated(old fleet.RecordCopy, next fleet.Cluster, found restate.Findings, survey restate.Survey) (writes []*pb.RequestOp, err error) {
	add := func(key string, data any) {
		value, failed := encode(data, "")
		writes, err = append(writes, putIfAt(key, 0, value)), errors.Join(err, failed)
	}
	if next.UID != old.Record.UID { // a namesake's would stand in the way of its own
		writes = append(writes, deleteOp(under(certificatesOf(found.Name))))
	}
	for _, uid := range restate.Replaced(old, found) { // or what is left of it would return when next is deleted
		add(deletedOf(found.Name)+string(uid), fleet.Revision(0))
		if found.WasDeletedInPart(uid) {
			add(partialKey(found.Name, uid), fleet.Revision(0))
		}
		served, failed := encode(found.Served(old, uid), "")
		writes, err = append(writes, putOp(inferredOf(found.Name)+string(uid), served)), errors.Join(err, failed)
	}
	if next.UID == "" {
		if old.Record.UID != "" {
			writes = append(writes, deleteOp(oneKey(clusterKey(found.Name))), deleteOp(oneKey(floorsKey(old.Record.UID))))
		}
		return writes, err
	}
	if next.Lapsed.Has(next.Generation) && !old.Record.Lapsed.Has(next.Generation) {
		lapsed := standIn(next, time.Now().UTC())
		add(overrideKey(lapsed), lapsed)
	}
	rows := survey.Rows(next)
	for _, row := range rows {
		add(rowPrefix+row.Key, row.Value)
	}
	if len(rows) > 0 {
		head, failed := encode("", "")
		writes, err = append(writes, putOp(rowsHead, head)), errors.Join(err, failed)
	}
	return writes, err
}

// CopyOf returns a record as volumes and the backup store keep it.
func (s *Store) CopyOf(r Record) fleet.RecordCopy {
	return fleet.RecordCopy{Fleet: s.replica.credentials.Fleet, Version: int64(r.Version), Record: r.Cluster, FleetVersion: s.FleetVersion()}
}

// deletedUIDs reads the keys that deleted clusters leave.
func deletedUIDs(kvs []*mvccpb.KeyValue) map[fleet.ClusterName][]fleet.ClusterUID {
	all := map[fleet.ClusterName][]fleet.ClusterUID{}
	for _, kv := range kvs {
		name, uid, _ := strings.Cut(strings.TrimPrefix(string(kv.Key), deletedPrefix), "/")
		all[fleet.ClusterName(name)] = append(all[fleet.ClusterName(name)], fleet.ClusterUID(uid))
	}
	return all
}

func (c *cache) version() int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.revision
}

func (c *cache) unproved() (names []fleet.ClusterName) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for name, r := range c.records {
		if r.MayLackDecisions() && !r.Pause.Active(time.Now()) && !c.settings.Pause.Active(time.Now()) {
			names = append(names, name)
		}
	}
	return names
}
