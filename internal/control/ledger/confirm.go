package ledger

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// Rule 17: a replica that has started asks the machines that hold the ledger's floor before it answers
// anything, and then keeps their floors up to date.

const (
	startsKey, holdersKey = "starts", "holders"
	maxStarts             = 64
	// With holdersPerZone, each zone that is left can show an old copy by itself.
	holdersPerZone = 4
	holderTimeout  = time.Second
	// chooseEvery is how often the holders are chosen again, and chooseSoon while too few have answered.
	chooseEvery, chooseSoon = 30 * time.Second, time.Second

	machinesSay, storeSays = "two machines say that ", "the backup store says that "
)

// holders are the machines that hold the ledger's floor. They are on record, since
// the scheduler may be down or may keep its machines in the ledger.
type holders map[fleet.MachineID]holder

type holder struct {
	Zone  fleet.Zone `json:"zone"`
	Agent string     `json:"agent"`
}

// chooseHolders takes the same machines for as long as they are ready, spread over racks by chance.
func chooseHolders(machines []scheduling.Machine) holders {
	rank := func(m scheduling.Machine) uint64 {
		return map[bool]uint64{false: 1 << 32}[m.Ready] | uint64(crc32.ChecksumIEEE([]byte(m.ID)))
	}
	chosen, inZone := holders{}, map[fleet.Zone]int{}
	for _, m := range slices.SortedFunc(slices.Values(machines), func(a, b scheduling.Machine) int { return cmp.Compare(rank(a), rank(b)) }) {
		if m.Agent != "" && inZone[m.Zone] < holdersPerZone {
			chosen[m.ID] = holder{m.Zone, m.Agent}
			inZone[m.Zone]++
		}
	}
	return chosen
}

// confirmation is one run of etcd's knowledge of the holders.
type confirmation struct {
	store  *Store
	server *etcdserver.EtcdServer
	// generation is the ledger's, in this run.
	generation fleet.Generation
	// start is the ID under which this run goes on record.
	start string
	// since is when it first asked.
	since  time.Time
	stored storedFloors

	calls  sync.WaitGroup
	mu     sync.Mutex
	heard  map[fleet.MachineID]fleet.LedgerFloor
	asking map[fleet.MachineID]bool
	told   map[fleet.MachineID]fleet.Told
}

// keepConfirmed runs beside etcd. It calls open once the replica may answer.
func (s *Store) keepConfirmed(ctx context.Context, server *etcdserver.EtcdServer, open func()) {
	c := &confirmation{
		store: s, server: server, generation: s.replica.notes.get().Member.Generation(), start: rand.Text(),
		heard: map[fleet.MachineID]fleet.LedgerFloor{}, asking: map[fleet.MachineID]bool{}, told: map[fleet.MachineID]fleet.Told{},
	}
	defer c.calls.Wait()
	defer s.replica.confirmed.Store(false)
	if c.stored.asked = make(chan struct{}); s.surveyor.Backups == nil {
		close(c.stored.asked)
	} else {
		c.calls.Go(func() { c.keepStored(ctx) })
	}
	for opened := false; ctx.Err() == nil; {
		err := c.round(ctx)
		if err == nil && !opened {
			opened = true
			open()
			c.calls.Go(func() { c.keepChoosing(ctx) })
		}
		if err != nil && !opened {
			pause(ctx, retryPause)
			continue
		}
		if err != nil && pause(ctx, retryPause) {
			s.held.advance(0, 0) // which asks again if a decision is waiting
		}
		select {
		case <-s.held.hurry:
		case <-time.After(exchangeEvery):
		case <-ctx.Done():
		}
	}
}

// round judges the floors that have been heard, and raises those that are behind.
func (c *confirmation) round(ctx context.Context) error {
	r := c.store.replica
	// Another replica that is confirmed has the same log.
	for _, a := range r.answers.all() {
		if a.Confirmed && a.Member.Generation() == c.generation {
			r.confirmed.Store(true)
		}
	}
	if !r.confirmed.Load() { // a quick holder that has missed the news must not outvote a slow one
		h, all, err := c.read(ctx)
		if err != nil {
			return err
		}
		c.since = cmp.Or(c.since, time.Now())
		var asked sync.WaitGroup
		c.raise(ctx, &asked, h, all)
		asked.Wait()
		<-c.stored.asked
	}
	c.mu.Lock()
	heard, stored := maps.Clone(c.heard), c.stored.floors()
	c.mu.Unlock()
	h, all, err := c.read(ctx)
	if err != nil {
		return err
	}
	var floors []fleet.Holder
	for id, m := range all {
		floors = append(floors, fleet.Holder{Zone: m.Zone})
		if floor, ok := heard[id]; ok {
			floors[len(floors)-1].Floor = &floor
		}
	}
	standing := h.Judge(floors, time.Since(c.since))
	if err := c.stopIfOld(standing, machinesSay); err != nil {
		return err
	}
	if err := c.stopIfOld(h.JudgeStored(stored), storeSays); err != nil {
		return err
	}
	if c.start != "" {
		// A ledger that is full must still be read, and can write nothing else either.
		if err := c.recordStart(ctx, h); err != nil && !isFull(err) {
			return err
		}
	}
	if standing.Confirmed || r.confirmed.Load() {
		r.confirmed.Store(true)
		c.raise(ctx, &c.calls, h, all)
	}
	return nil
}

func (c *confirmation) stopIfOld(standing fleet.LedgerStanding, whoSays string) error {
	if standing.Old == "" {
		return nil
	}
	c.store.reached.Store(standing.Reached)
	return c.store.distrust(c.generation, whoSays+standing.Old)
}

// read is linearizable. The last start is stored without its revision, which is that of the write.
func (c *confirmation) read(ctx context.Context) (h fleet.LedgerHistory, all holders, _ error) {
	var reply *pb.TxnResponse
	err := attempt(ctx, c.server, func(ctx context.Context, server *etcdserver.EtcdServer) (err error) {
		reply, err = server.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{rangeOp(oneKey(startsKey)), rangeOp(oneKey(holdersKey))}})
		return err
	})
	if err != nil {
		return h, nil, err
	}
	h.Fleet, h.Revision = c.store.replica.credentials.Fleet, reply.Header.Revision
	for _, kv := range reply.Responses[0].GetResponseRange().Kvs {
		if h.Starts, err = valueOf[[]fleet.LedgerStart](kv); len(h.Starts) > 0 {
			h.Starts[len(h.Starts)-1].Revision = kv.ModRevision
		}
	}
	for _, kv := range reply.Responses[1].GetResponseRange().Kvs {
		if err == nil {
			all, err = valueOf[holders](kv)
		}
	}
	return h, all, err
}

func (c *confirmation) recordStart(ctx context.Context, h fleet.LedgerHistory) error {
	var version Version
	if n := len(h.Starts); n > 0 {
		version = Version(h.Starts[n-1].Revision)
	}
	// An ID that a lost reply has put on record is used again. It still names only this history.
	starts := append(slices.Clone(h.Starts[max(0, len(h.Starts)+1-maxStarts):]), fleet.LedgerStart{ID: c.start})
	value, err := encode(starts, "")
	if err != nil {
		return err
	}
	return attempt(ctx, c.server, func(ctx context.Context, server *etcdserver.EtcdServer) error {
		reply, err := server.Txn(ctx, &pb.TxnRequest{Compare: []*pb.Compare{isAt(startsKey, version)}, Success: []*pb.RequestOp{putOp(startsKey, value)}})
		if err == nil && !reply.Succeeded {
			return errors.New("another replica started at the same time")
		} else if err == nil {
			c.start = ""
		}
		return err
	})
}

// raise calls each holder that is behind, and is not being called. A dead one holds up no other.
func (c *confirmation) raise(ctx context.Context, calls *sync.WaitGroup, h fleet.LedgerHistory, all holders) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.heard, func(id fleet.MachineID, _ fleet.LedgerFloor) bool { return all[id].Agent == "" })
	maps.DeleteFunc(c.told, func(id fleet.MachineID, _ fleet.Told) bool { return all[id].Agent == "" })
	advance := func() {
		var told []fleet.Told
		for id := range all {
			told = append(told, c.told[id])
		}
		if c.store.surveyor.Backups != nil { // so a decision that two machines miss waits for the store
			told = append(told, fleet.Told{Sent: c.stored.sent.Load()})
		}
		c.store.held.advance(fleet.HeldThrough(told, h.Revision), h.Revision)
	}
	defer advance()
	for id, m := range all {
		if c.heard[id] == h.Floor() {
			c.told[id] = fleet.Told{Sent: h.Revision, Holds: h.Revision}
			continue
		} else if c.asking[id] {
			continue
		}
		c.asking[id] = true
		calls.Go(func() {
			call, cancel := context.WithTimeout(ctx, c.store.holderTimeout)
			defer cancel()
			floor, err := api.RaiseLedgerFloor.Call(call, c.store.surveyor.Agents, m.Agent, h)
			c.mu.Lock()
			defer c.mu.Unlock()
			// An agent that has yet to be upgraded holds no floor.
			if delete(c.asking, id); err == nil || errors.Is(err, rpc.ErrNoSuchCall) {
				c.heard[id] = floor
			}
			if ctx.Err() == nil { // or else the call was not given its time
				c.told[id] = fleet.Told{Sent: h.Revision, Holds: c.heard[id].Revision}
				advance()
			}
		})
	}
}

// keepChoosing has the leader keep the holders on record. One that is not confirmed does so too, since
// those on record may all be gone.
func (c *confirmation) keepChoosing(ctx context.Context) {
	s := c.store
	for due := time.Now(); s.surveyor.Scheduler != nil && ctx.Err() == nil; pause(ctx, chooseSoon) {
		if s.replica.confirmed.Load() && (time.Now().Before(due) || !leads(c.server)) {
			continue
		}
		if enough, err := s.recordHolders(ctx); err != nil {
			slog.Debug("the holders of the ledger's floor were not chosen", "error", err)
		} else if enough {
			due = time.Now().Add(chooseEvery)
		}
	}
}

// recordHolders reports whether there are as many as a zone should have. A new fleet's machines may be on their way.
func (s *Store) recordHolders(ctx context.Context) (enough bool, _ error) {
	machines, err := s.surveyor.Scheduler.Machines(ctx)
	if err != nil {
		return false, err
	}
	was, version, err := get[holders](ctx, s, holdersKey)
	chosen := chooseHolders(machines)
	if err == nil && len(chosen) > 0 && !maps.Equal(was, chosen) {
		_, err = s.swap(ctx, holdersKey, version, chosen, new(pb.TxnRequest))
	}
	return len(chosen) >= holdersPerZone, err
}

// JudgeMirror is mirror.Judge on the cached record. An old copy lacks the newest mirrors, so none is deleted on its word.
func (s *Store) JudgeMirror(floorsOf func(fleet.ClusterUID) fleet.Floors, keeper fleet.MachineID, ref mirror.Ref) mirror.Standing {
	r, _ := s.Peek(ref.Of.Volume.Cluster())
	standing := mirror.Judge(r.Cluster, floorsOf(r.UID), keeper, ref)
	standing.Unwanted = standing.Unwanted && s.replica.confirmed.Load()
	return standing
}

// awaitConfirmed holds back a record that an old copy must not write.
func (s *Store) awaitConfirmed(ctx context.Context, r Record) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for !s.replica.confirmed.Load() {
		// Only a new record has no version. One that the cache lacks may just have yet to be loaded.
		if was, _ := s.Cached(r.Spec.Name); r.Version == 0 || was.Version == r.Version && !r.NeedsConfirmedLedger(was.Cluster) {
			return nil
		} else if !pause(ctx, retryPause) {
			return fmt.Errorf("too few machines have answered to show that the ledger is no old copy: %w", ctx.Err())
		}
	}
	return nil
}
