package ledger

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/core/place"
)

// Rule 17: a replica that has started reads all places but one before it answers, and then keeps their floors up to date.

const (
	startsKey = "starts"
	maxStarts = 64
)

// confirmation is one run of etcd's dealings with the places.
type confirmation struct {
	store  *Store
	server *etcdserver.EtcdServer
	// generation is the ledger's, in this run.
	generation fleet.Generation
	// start is the ID under which this run goes on record. It is empty once that is done.
	start string
	// epoch is set if this run's start is to begin one, and inherits if that follows a takeover.
	epoch    fleet.Epoch
	inherits fleet.LedgerFloor
	// operators are all of them, as holders.
	operators []place.Holder

	calls   sync.WaitGroup
	holders holders
	offers  offers
	// beats counts the times that this replica has led a quorum.
	beats  atomic.Uint64
	stored storedFloors
}

// view is one linearizable read of all that the places are judged by.
type view struct {
	history fleet.LedgerHistory
	// starts is the history's list as it is stored.
	starts []byte
	places places
	heirs  place.Heirs
	anchor place.Anchor
	// replies were heard before the read. The store's is what it had when this run began.
	replies place.Replies
}

// View is the part that package place judges.
func (v view) View() place.View {
	return place.View{History: v.history, Places: v.places.Record, Heirs: v.heirs, Anchor: v.anchor}
}

// keepConfirmed runs beside etcd. It calls open once the replica may answer.
func (s *Store) keepConfirmed(ctx context.Context, server *etcdserver.EtcdServer, open func()) {
	r, m := s.replica, s.replica.notes.get()
	c := &confirmation{store: s, server: server, generation: m.Member.Generation(), start: rand.Text(), epoch: fleet.Epoch(m.Begins), inherits: m.Inherits}
	c.holders.contacts = contacts{}
	for _, name := range r.peers.names() {
		c.operators = append(c.operators, place.Holder{Operator: name})
	}
	defer r.outbid.Store(false)
	defer r.waits.Store(nil)
	defer s.held.end()
	defer c.calls.Wait()
	c.readStoreAtStart(ctx)
	// A takeover has just read all places but one.
	tookOver := s.tookOver.Swap(false)
	for c.beginEpoch(ctx) != nil || !tookOver && c.confirm(ctx) != nil {
		if !pause(ctx, retryPause) {
			return
		}
	}
	s.held.begin(server, server.KV().Rev())
	open()
	c.calls.Go(func() { c.keepChoosing(ctx) })
	c.calls.Go(func() { c.keepBeating(ctx) })
	c.calls.Go(func() { c.keepAdmitting(ctx) })
	c.calls.Go(func() { c.keepSettling(ctx) })
	c.keepRaising(ctx)
}

// beginEpoch puts a takeover or rebuild on record. That comes first, or the floors that it left behind would show an old copy.
func (c *confirmation) beginEpoch(ctx context.Context) error {
	if c.epoch == 0 {
		return nil
	}
	leadAlone(ctx, c.server)
	v, err := c.read(ctx)
	if err != nil {
		return err
	}
	// The logs were joined by term and index, and an old copy that has run on uses those again.
	if why := v.history.Lacks(c.inherits); why != "" {
		return c.store.distrust(c.generation, "its places say that "+why)
	}
	if err := c.recordStart(ctx, v); err != nil || c.start != "" {
		return cmp.Or(err, errors.New("the ledger is full"))
	}
	return c.store.replica.notes.update(func(m *manifest) { m.Begins, m.Inherits = 0, fleet.LedgerFloor{} })
}

// confirm returns nil once the places, or a replica that has read them, have shown that this one is no old copy.
// Until then it raises no floor, or a holder that has lost its own would vouch for the copy.
func (c *confirmation) confirm(ctx context.Context) error {
	r := c.store.replica
	for {
		v, err := c.judge(ctx)
		if err != nil {
			return err
		}
		if !r.isVouchedFor(c.generation) {
			c.ask(ctx, v)
		}
		if v, err = c.judge(ctx); err != nil {
			return err
		}
		if err := c.recordStart(ctx, v); err != nil {
			return err
		}
		unread := v.View().Unread(v.replies)
		if len(unread) == 0 || r.isVouchedFor(c.generation) {
			r.waits.Store(nil)
			return c.chooseFirst(ctx, v)
		}
		if err := c.admitMachines(ctx); err != nil {
			return err
		}
		r.waits.Store(&Wait{Places: unread, Starting: true})
		if !pause(ctx, exchangeEvery) {
			return ctx.Err()
		}
	}
}

// isVouchedFor reports whether another replica is confirmed. That one has the same log.
func (r *replica) isVouchedFor(generation fleet.Generation) bool {
	for _, a := range r.answers.all() {
		if a.Confirmed && a.Member.Generation() == generation {
			return true
		}
	}
	return false
}

// ask gives every holder its time to answer, though fewer would confirm. One more may know of a write that was no decision.
func (c *confirmation) ask(ctx context.Context, v view) {
	var asked sync.WaitGroup
	if c.store.Waits() != nil {
		v.places.Agents = c.agentsNow(ctx, v.places.Agents)
	}
	holders := v.places.Holders()
	if slices.ContainsFunc(holders, func(holder place.Holder) bool { return holder.Operator != "" }) {
		holders = append(holders, c.operators...) // which speak for that one's disk
	}
	for _, holder := range holders {
		if holder != place.TheStore {
			c.call(ctx, &asked, holder, v.places.Agents[holder.Machine], &offer{view: view{history: fleet.LedgerHistory{Fleet: v.history.Fleet}}}, 0)
		}
	}
	asked.Wait()
	<-c.stored.asked
}

// admitMachines lets a replica that waits keep the platform's rows, since holders may come back at new addresses.
// Their callers are checked against the revocations, which are otherwise loaded only with the cache.
func (c *confirmation) admitMachines(ctx context.Context) error {
	return attempt(ctx, c.server, func(ctx context.Context, server *etcdserver.EtcdServer) error {
		reply, err := server.Range(ctx, oneKey(settingsKey))
		if err != nil {
			return err
		}
		settings, _, err := firstOf[fleet.Settings](c.store, reply.Kvs)
		if err == nil {
			c.store.cache.setRevoked(settings.Revoked)
			c.store.replica.started.Store(server)
		}
		return err
	})
}

// judge reads the ledger, and stops it if the floors that were heard before show it to be an old copy.
func (c *confirmation) judge(ctx context.Context) (view, error) {
	heard := c.holders.all()
	stored, whole := c.stored.floors()
	v, err := c.read(ctx)
	if err != nil {
		return v, err
	}
	v.replies = heard.replies(anyContact)
	v.replies[place.TheStore] = place.Kept{Floor: place.Stored(v.history, stored, whole)}
	floors := v.replies.Floors()
	c.store.replica.outbid.Store(slices.ContainsFunc(append(v.places.Holders(), c.operators...), func(holder place.Holder) bool {
		return heard[holder].Sealed > v.history.Epoch() && isPlausible(heard[holder].Sealed)
	}))
	// A ledger that was taken over gets no answer from its holders, which is all the stop that it needs. It may yet take
	// over in its turn, if its successor has died.
	maps.DeleteFunc(floors, func(_ place.Holder, f fleet.LedgerFloor) bool {
		return f.Epoch() > v.history.Epoch() && !f.RebuiltSince(v.history.Revision) && !v.history.Floor().RebuiltSince(f.Revision)
	})
	// If one replica's disk is to blame, the operators' exchanges can say which. So those go first.
	maps.DeleteFunc(floors, func(holder place.Holder, _ fleet.LedgerFloor) bool {
		return holder.Operator != "" && !v.places.Now.Has(holder) && time.Since(heard[holder].risen) < exchangeTimeout
	})
	why, reached := place.Refute(v.history, floors)
	if why == "" {
		return v, nil
	}
	c.store.reached.Store(reached)
	if r := c.store.replica; r.runsApart(c.server) {
		out := fleet.Refuse(fleet.RolledBack, "its disk is an old copy: %s", why)
		return v, errors.Join(out, r.retire(out))
	}
	return v, c.store.distrust(c.generation, why)
}

// read is linearizable.
func (c *confirmation) read(ctx context.Context) (view, error) { return c.readView(ctx, false) }

// readView needs no quorum if local is set. The last start is stored without its revision, which is that of the write.
func (c *confirmation) readView(ctx context.Context, local bool) (v view, _ error) {
	txn := new(pb.TxnRequest)
	for _, key := range []string{startsKey, placesKey, holdersKey, heirsKey, anchorKey} {
		txn.Success = append(txn.Success, rangeOp(&pb.RangeRequest{Key: []byte(key), Serializable: local}))
	}
	var reply *pb.TxnResponse
	err := attempt(ctx, c.server, func(ctx context.Context, server *etcdserver.EtcdServer) (err error) {
		reply, err = server.Txn(ctx, txn)
		return err
	})
	if err != nil {
		return v, err
	}
	h := &v.history
	h.Fleet, h.Revision = c.store.replica.credentials.Fleet, reply.Header.Revision
	for _, kv := range reply.Responses[0].GetResponseRange().Kvs {
		v.starts = kv.Value
		if h.Starts, err = valueOf[[]fleet.LedgerStart](kv); err != nil {
			return v, err
		} else if len(h.Starts) > 0 {
			h.Starts[len(h.Starts)-1].Revision = kv.ModRevision
		}
	}
	c.store.rebuilds.Store(uint32(h.Floor().Rebuilds()))
	heirs, since, err := firstOf[place.Heirs](c.store, reply.Responses[3].GetResponseRange().Kvs)
	if err != nil {
		return v, err
	}
	v.heirs, v.heirs.Since = heirs, int64(since)
	if v.anchor, since, err = firstOf[place.Anchor](c.store, reply.Responses[4].GetResponseRange().Kvs); err != nil {
		return v, err
	}
	v.anchor.Since = int64(since)
	v.places, err = c.store.placesOf(reply.Responses[1].GetResponseRange().Kvs, reply.Responses[2].GetResponseRange().Kvs)
	return v, err
}

// recordStart does nothing the second time. A ledger that is full must still be read, so it goes on, and takes no write until this succeeds.
func (c *confirmation) recordStart(ctx context.Context, v view) error {
	if c.start == "" {
		return nil
	}
	h := v.history
	var version Version
	var follows []*pb.Compare
	if n := len(h.Starts); n > 0 {
		version = Version(h.Starts[n-1].Revision)
		// A takeover may replay this entry on a copy that has another start at that revision, and must not hide it.
		follows = append(follows, &pb.Compare{Key: []byte(startsKey), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: v.starts}})
	}
	// An ID that a lost reply has put on record is used again. It still names only this history.
	id := fleet.StartID{Epoch: max(c.epoch, h.Epoch()), Rebuilds: h.Floor().Rebuilds(), Name: c.start}
	starts := append(slices.Clone(h.Starts[max(0, len(h.Starts)+1-maxStarts):]), fleet.LedgerStart{ID: id})
	also := &pb.TxnRequest{Compare: follows}
	if founded := c.store.replica.notes.get().Founded; len(h.Starts) == 0 && founded != 0 {
		settings, err := encode(fleet.Settings{Version: founded}, "")
		if err != nil {
			return err
		}
		also.Success = append(also.Success, putIfAt(settingsKey, 0, settings))
	}
	written, err := c.swapWith(ctx, startsKey, version, starts, also)
	switch {
	case isFull(err):
		return nil
	case err == nil && !written:
		return errors.New("another replica started at the same time")
	case err == nil:
		c.start = ""
		c.store.onRecord.Store(c.server)
	}
	return err
}

// swap writes on this run's replica, whether or not that may answer others yet.
func (c *confirmation) swap(ctx context.Context, key string, from Version, data any, also ...*pb.Compare) (written bool, _ error) {
	return c.swapWith(ctx, key, from, data, &pb.TxnRequest{Compare: also})
}

// swapWith is swap, with more in the same transaction.
func (c *confirmation) swapWith(ctx context.Context, key string, from Version, data any, also *pb.TxnRequest) (written bool, _ error) {
	value, err := encode(data, "")
	if err != nil {
		return false, err
	}
	err = attempt(ctx, c.server, func(ctx context.Context, server *etcdserver.EtcdServer) error {
		reply, err := server.Txn(ctx, &pb.TxnRequest{Compare: append(also.Compare, isAt(key, from)), Success: append(also.Success, putOp(key, value))})
		written = reply.GetSucceeded()
		return err
	})
	return written, err
}

// JudgeMirror is mirror.Judge on the cached record.
func (s *Store) JudgeMirror(floorsOf func(fleet.ClusterUID) fleet.Floors, keeper fleet.MachineID, ref mirror.Ref) mirror.Standing {
	r, _ := s.Peek(ref.Of.Volume.Cluster())
	return mirror.Judge(r.Cluster, floorsOf(r.UID), keeper, ref)
}
