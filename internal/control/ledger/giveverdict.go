package ledger

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/longlock"
)

// A zone may fall in pieces, and every operator asks for a verdict on each. They all change one key, so only one can win at
// a time. Two things keep the last piece from waiting for all the others. An operator has one write under way, and its next
// names all that has fallen meanwhile. And a write builds on the last one as soon as that is committed, with no wait for the holders.

// verdictWriter is one operator's writes of verdicts.
type verdictWriter struct {
	writing longlock.Mutex

	mu sync.Mutex
	// wanted counts, for each place, the calls under way that name it.
	wanted map[string]int
}

// want adds to those counts.
func (w *verdictWriter) want(places []string, calls int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.wanted == nil {
		w.wanted = map[string]int{}
	}
	for _, path := range places {
		if w.wanted[path] += calls; w.wanted[path] == 0 {
			delete(w.wanted, path)
		}
	}
}

func (w *verdictWriter) next() fleet.PlaceVerdict {
	w.mu.Lock()
	defer w.mu.Unlock()
	return fleet.PlaceVerdict{At: time.Now(), Down: slices.Sorted(maps.Keys(w.wanted))}
}

// GiveVerdict puts in effect every will that covers the loss of those places, and returns once the cache has applied that.
// It writes nothing if there is no such will, if another call has seen to them all, or if the fleet is paused.
func (s *Store) GiveVerdict(ctx context.Context, down []string) (written bool, _ error) {
	if txn, err := s.cache.verdictWrite(nil, fleet.PlaceVerdict{At: time.Now(), Down: down}); txn == nil {
		return false, err
	}
	s.verdictWriter.want(down, 1)
	defer s.verdictWriter.want(down, -1)
	if err := errors.Join(s.corroborate(ctx), s.awaitEnoughPlaces(ctx)); err != nil {
		return false, err
	}
	var revision int64
	err := s.callOn(ctx, &s.replica.open, writing, func(ctx context.Context, server *etcdserver.EtcdServer) (_ int64, err error) {
		revision, written, err = s.commitVerdict(ctx, server)
		return revision, err
	})
	if err != nil {
		return false, err
	}
	return written, s.cache.until(ctx, func() bool { return s.cache.revision >= revision })
}

// commitVerdict returns a revision at which no will is left to put in effect. The write shares no batch with a swap, whose
// comparison would not see it.
func (s *Store) commitVerdict(ctx context.Context, server *etcdserver.EtcdServer) (revision int64, written bool, _ error) {
	s.verdictWriter.writing.Lock()
	defer s.verdictWriter.writing.Unlock()
	tried := Version(-1)
	for range maxSwaps {
		read, err := server.Range(ctx, &pb.RangeRequest{Key: []byte(verdictsKey), Serializable: true})
		if err != nil {
			return 0, false, err
		}
		var committed placeVerdicts
		for _, kv := range read.Kvs {
			if committed, err = verdictsOf(kv); err != nil {
				return 0, false, err
			}
		}
		if committed.version() == tried { // so it was the settings that had changed
			if err := s.cache.await(ctx, server, read.Header.Revision); err != nil {
				return 0, false, err
			}
		}
		txn, err := s.cache.verdictWrite(committed, s.verdictWriter.next())
		if txn == nil {
			return read.Header.Revision, false, err
		}
		reply, err := server.Txn(ctx, txn)
		if err != nil || reply.Succeeded {
			return reply.GetHeader().GetRevision(), err == nil, err
		}
		tried = committed.version()
	}
	return 0, false, fmt.Errorf("the ledger's %s changed under %d attempts to add one", verdictsKey, maxSwaps)
}

// verdictWrite returns the transaction that adds a verdict to those that are committed, or nil if none is needed. The cache
// may have yet to apply the last of them.
func (c *cache) verdictWrite(committed placeVerdicts, v fleet.PlaceVerdict) (*pb.TxnRequest, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	applied := slices.DeleteFunc(slices.Clone(committed), func(v fleet.PlaceVerdict) bool { return Version(v.Number) > c.verdicts.version() })
	unapplied := committed[len(applied):]
	if c.settings.Pause.Active(v.At) || !c.anyInvokedBy(unapplied, v) {
		return nil, nil
	}
	if len(applied) >= pruneAt {
		applied = c.inUse(applied)
	}
	value, err := encode(slices.Concat(applied, unapplied, placeVerdicts{v}), "")
	if err != nil {
		return nil, err
	}
	return &pb.TxnRequest{
		Compare: []*pb.Compare{isAt(verdictsKey, committed.version()), isAt(settingsKey, c.settingsAt)},
		Success: []*pb.RequestOp{putOp(verdictsKey, value)},
	}, nil
}

// anyInvokedBy reports whether a verdict would put a will in effect that some earlier ones have not.
func (c *cache) anyInvokedBy(earlier placeVerdicts, v fleet.PlaceVerdict) bool {
	for r := range c.eachLatest {
		if v.Invokes(&earlier.after(r).Cluster) {
			return true
		}
	}
	return false
}

// pruneAt is how many verdicts there are before the next write drops some. That takes a pass over every record.
const pruneAt = 8

// inUse drops each verdict that is no record's version. A record that it changed has been written since, and one that
// it left alone it always will.
func (c *cache) inUse(all placeVerdicts) placeVerdicts {
	versions := map[Version]bool{}
	for r := range c.eachLatest {
		if r.Will.At(fleet.WillInEffect) {
			versions[r.Version] = true
		}
	}
	return slices.DeleteFunc(all, func(v fleet.PlaceVerdict) bool { return !versions[Version(v.Number)] })
}
