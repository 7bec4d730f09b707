package ledger

import (
	"context"
	"runtime"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"requorum/internal/core/fleet"
)

// A verdict on places is one write that puts many wills in effect, and rewrites none of their records (rule 24). So this
// package hands out a record only with the later verdicts applied, and one that changes it becomes its version. A swap
// checks both the record's key and the verdicts' key. Only a record with a will that is made pays for any of this.

// verdictsKey has the last few verdicts, and any that a record still depends on, oldest first.
const verdictsKey = "verdicts"

type placeVerdicts []fleet.PlaceVerdict

// verdictsOf decodes the key. The last is stored without its number, which is the revision of the write.
func verdictsOf(kv *mvccpb.KeyValue) (placeVerdicts, error) {
	all, err := valueOf[placeVerdicts](kv)
	if len(all) > 0 {
		all[len(all)-1].Number = fleet.VerdictNumber(kv.ModRevision)
	}
	return all, err
}

// version is that of the key.
func (all placeVerdicts) version() Version {
	if len(all) == 0 {
		return 0
	}
	return Version(all[len(all)-1].Number)
}

// after returns the same record unless a verdict changes it.
func (all placeVerdicts) after(r *Record) *Record {
	if r == nil || !r.Will.At(fleet.WillMade) || all.version() <= r.Version {
		return r
	}
	c, version := r.After(fleet.VerdictNumber(r.Version), all...)
	if Version(version) == r.Version {
		return r
	}
	return &Record{c, Version(version)}
}

// afterStored applies the verdicts that were read together with a record.
func afterStored(r Record, verdicts []*mvccpb.KeyValue) (Record, error) {
	if len(verdicts) == 0 {
		return r, nil
	}
	all, err := verdictsOf(verdicts[0])
	return *all.after(&r), err
}

func lastOf(events []*mvccpb.Event, key string) *mvccpb.Event {
	for _, event := range slices.Backward(events) {
		if string(event.Kv.Key) == key {
			return event
		}
	}
	return nil
}

// latest returns a record as the replica has applied it, even if the cache may not show that yet. It needs the lock.
func (c *cache) latest(name fleet.ClusterName) *Record {
	if w, waits := c.withheld[name]; waits {
		return w.Record
	}
	return c.records[name]
}

// eachLatest visits all such records. It needs the lock too.
func (c *cache) eachLatest(yield func(*Record) bool) {
	for name, r := range c.records {
		if w, waits := c.withheld[name]; waits {
			r = w.Record
		}
		if !yield(r) {
			return
		}
	}
}

// applyVerdicts returns the verdicts as the events leave them. It applies those to the records that have changed,
// and adds the records that a new one changes.
func (c *cache) applyVerdicts(events []*mvccpb.Event, changed map[fleet.ClusterName]*Record) (all placeVerdicts, err error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	event := lastOf(events, verdictsKey)
	if event == nil {
		all = c.verdicts
	} else if event.Type != mvccpb.Event_DELETE {
		if all, err = verdictsOf(event.Kv); err != nil {
			return nil, err
		}
	}
	for name, r := range changed {
		changed[name] = all.after(r)
	}
	if event == nil {
		return all, nil
	}
	// Every heir waits for this, so a large fleet's records are gone through on all cores.
	records := slices.AppendSeq(make([]*Record, 0, len(c.records)), c.eachLatest)
	var parts sync.WaitGroup
	for part := range slices.Chunk(records, max(judgeTogether, len(records)/runtime.GOMAXPROCS(0))) {
		parts.Go(func() {
			for i, was := range part {
				if part[i] = all.after(was); part[i] == was {
					part[i] = nil
				}
			}
		})
	}
	parts.Wait()
	for _, r := range slices.DeleteFunc(records, func(r *Record) bool { return r == nil }) {
		if _, written := changed[r.Spec.Name]; !written {
			changed[r.Spec.Name] = r
		}
	}
	return all, nil
}

// judgeTogether is how many records it takes to repay the waking of a core.
const judgeTogether = 256

// swapRecord writes a record, unless a write or a verdict has changed it since r.Version.
func (s *Store) swapRecord(ctx context.Context, r Record, also *pb.TxnRequest) (Version, error) {
	name := r.Spec.Name
	for known := s.cache.basisOf(name, r.Version); ; {
		txn := &pb.TxnRequest{Compare: slices.Concat(also.Compare, known.comparisons(name, r.Version)), Success: slices.Clip(also.Success)}
		version, err := s.replace(ctx, clusterKey(name), r.Version, r.Cluster, txn)
		if fleet.ReasonOf(err) != fleet.Mismatch || known.immune || known.outdated {
			return version, err
		}
		// It may have failed for a verdict that leaves this record alone, or only because the cache was behind.
		brief, cancel := context.WithTimeout(ctx, attemptTimeout)
		_ = s.sync(brief) // the cache then knows no more, and the refusal stands
		cancel()
		was := known
		if known = s.cache.basisOf(name, r.Version); known == was || known.outdated {
			return 0, err
		}
	}
}

// basis is what the cache knows of a record at one version. It is zero if the cache has yet to reach that.
type basis struct {
	// outdated is set if the cache has a later version, or none.
	outdated bool
	// immune is set if no verdict can change the record, and byVerdict if its version is that of one which has.
	immune, byVerdict bool
	// heard is the last verdict that is known to leave it as it is.
	heard Version
}

func (c *cache) basisOf(name fleet.ClusterName, from Version) basis {
	c.mu.RLock()
	defer c.mu.RUnlock()
	switch r := c.latest(name); {
	case from == 0:
		return basis{immune: true}
	case r == nil || r.Version > from:
		return basis{outdated: true}
	case r.Version < from:
		return basis{}
	case r.Will.At(fleet.WillMade):
		return basis{heard: c.verdicts.version()}
	}
	return basis{immune: true, byVerdict: slices.ContainsFunc(c.verdicts, func(v fleet.PlaceVerdict) bool { return Version(v.Number) == from })}
}

// comparisons hold only while the record is still as it was at that version.
func (b basis) comparisons(name fleet.ClusterName, from Version) []*pb.Compare {
	key := clusterKey(name)
	switch {
	case b.byVerdict:
		return []*pb.Compare{isAfter(key, 0), isBefore(key, from), isAfter(verdictsKey, from-1)}
	case b.immune:
		return []*pb.Compare{isAt(key, from)}
	}
	return []*pb.Compare{isAt(key, from), isBefore(verdictsKey, max(from, b.heard)+1)}
}

// isBefore holds if the key is absent, or was last written before v. isAfter holds if it was last written after v.
func isBefore(key string, v Version) *pb.Compare { return compared(key, pb.Compare_LESS, v) }
func isAfter(key string, v Version) *pb.Compare  { return compared(key, pb.Compare_GREATER, v) }

func compared(key string, how pb.Compare_CompareResult, v Version) *pb.Compare {
	c := isAt(key, v)
	c.Result = how
	return c
}
