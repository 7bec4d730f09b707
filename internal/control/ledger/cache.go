package ledger

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/core/warden"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/wire/pki"
)

// Cached returns a record as the replica last applied it. It may be old.
func (s *Store) Cached(name fleet.ClusterName) (Record, bool) {
	s.cache.mu.RLock()
	defer s.cache.mu.RUnlock()
	if r := s.cache.records[name]; r != nil {
		return Record{r.Clone(), r.Version}, true
	}
	return Record{}, false
}

// CachedVersion is the version of what Cached would return.
func (s *Store) CachedVersion(name fleet.ClusterName) Version {
	s.cache.mu.RLock()
	defer s.cache.mu.RUnlock()
	if r := s.cache.records[name]; r != nil {
		return r.Version
	}
	return 0
}

// Count is the number of cached records.
func (s *Store) Count() int {
	s.cache.mu.RLock()
	defer s.cache.mu.RUnlock()
	return len(s.cache.records)
}

// All returns the cached records, by name.
func (s *Store) All() []Record {
	all := make([]Record, 0, len(s.cache.sortedNames()))
	for r := range s.Each {
		all = append(all, Record{r.Clone(), r.Version})
	}
	return all
}

// Each visits the cached records by name, without copying them. They must not be changed. None is older than the call.
func (s *Store) Each(yield func(*Record) bool) {
	ordered := s.cache.inOrder().records
	for i := range ordered {
		if r := ordered[i].Load(); r != nil && !yield(r) {
			return
		}
	}
}

// order has the records by name. A dozen chores go through all of them, and so need no lock or look-up for each.
type order struct {
	names   []fleet.ClusterName
	records []atomic.Pointer[Record]
}

func (o *order) replace(name fleet.ClusterName, r *Record) {
	if i, found := slices.BinarySearch(o.names, name); found {
		o.records[i].Store(r)
	}
}

func (c *cache) inOrder() *order {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.order == nil {
		c.order = &order{slices.Sorted(maps.Keys(c.records)), make([]atomic.Pointer[Record], len(c.records))}
		for i, name := range c.order.names {
			c.order.records[i].Store(c.records[name])
		}
	}
	return c.order
}

func (c *cache) sortedNames() []fleet.ClusterName { return c.inOrder().names }

// Fresh is Get for a caller that treats the record as it does a cached one. It decodes nothing.
func (s *Store) Fresh(ctx context.Context, name fleet.ClusterName) (Record, error) {
	if err := s.Sync(ctx); err != nil {
		return Record{}, err
	}
	r, ok := s.Cached(name)
	if !ok {
		return s.Get(ctx, name) // deleted, or the cache has been emptied since
	}
	return r, nil
}

// Loads counts the times that the cache was loaded anew. In between, its records only go forward.
func (s *Store) Loads() int64 { return s.cache.loads.Load() }

// CachedSettings returns the settings as the replica last applied them.
func (s *Store) CachedSettings() fleet.Settings {
	s.cache.mu.RLock()
	defer s.cache.mu.RUnlock()
	settings := s.cache.settings
	settings.Drained = slices.Clone(settings.Drained)
	return settings
}

// OnChange calls f for every cached cluster, and from then on for each one that is written or
// deleted. f may read the cache. It must not block or call Sync, since the cache waits for it.
func (s *Store) OnChange(f func(fleet.ClusterName)) {
	s.cache.mu.Lock()
	s.cache.listeners = append(s.cache.listeners, f)
	names := slices.Collect(maps.Keys(s.cache.records))
	s.cache.mu.Unlock()
	for _, name := range names {
		f(name)
	}
}

// Ready is closed once the cache has been loaded from a quorum. If the replica is later found to be
// old, the cache is emptied, and Ready returns an open channel again until it has rejoined.
func (s *Store) Ready() <-chan struct{} {
	s.cache.mu.RLock()
	defer s.cache.mu.RUnlock()
	return s.cache.ready
}

// cache holds the decoded records and settings.
type cache struct {
	mu sync.RWMutex
	// ready is closed while source is set.
	ready   chan struct{}
	records map[fleet.ClusterName]*Record
	// order is nil once a record has come or gone, until it is next wanted.
	order    *order
	loads    atomic.Int64
	adoption atomic.Int64
	standby  atomic.Int64
	opened   map[fleet.ClusterUID]fleet.Generation
	settings fleet.Settings
	// settingsAt is the version of the settings.
	settingsAt Version
	rollout    Rollout
	// verdicts have been applied to the records. They are replaced, never changed.
	verdicts placeVerdicts
	// fleetVersion is raised before any record is shown that may have its fields.
	fleetVersion knownVersion
	// lost has the keys under lostPrefix.
	lost map[string]*mvccpb.KeyValue
	list listing
	// The cache is as source had it at revision. advanced is closed and replaced when that changes.
	source    *etcdserver.EtcdServer
	revision  int64
	advanced  chan struct{}
	listeners []func(fleet.ClusterName)
	// held and ports are nil in the cache of a ledger that nobody else can see.
	held  *held
	ports *pki.Credentials
	// withheld is replaced, never changed. loading is set while events are not the changes since the records.
	withheld map[fleet.ClusterName]withheld
	loading  bool

	syncs syncs
}

func newCache() *cache {
	return &cache{
		ready: make(chan struct{}), advanced: make(chan struct{}),
		records: map[fleet.ClusterName]*Record{}, opened: map[fleet.ClusterUID]fleet.Generation{},
		list: listing{fences: map[fleet.ClusterUID]warden.Fence{}},
	}
}

// setRevoked has every port of the operator turn those away. It comes before the cache shows anything later, so a call
// that has waited for the ledger finds its connection closed.
func (c *cache) setRevoked(revoked []string) {
	if c.ports == nil {
		return
	}
	if err := c.ports.Revoke(revoked); err != nil {
		slog.Error("can't note who was revoked", "error", err)
	}
}

func (c *cache) openedOf(uid fleet.ClusterUID) fleet.Generation {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.opened[uid]
}

func (c *cache) await(ctx context.Context, source *etcdserver.EtcdServer, revision int64) error {
	return c.until(ctx, func() bool { return c.source == source && c.revision >= revision })
}

// until waits for a condition, which it tests under the lock.
func (c *cache) until(ctx context.Context, holds func() bool) error {
	for {
		c.mu.RLock()
		reached, advanced := holds(), c.advanced
		c.mu.RUnlock()
		if reached {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// keep follows the server until ctx ends.
func (c *cache) keep(ctx context.Context, server *etcdserver.EtcdServer) {
	for ok := true; ok; ok = pause(ctx, retryPause) {
		if err := c.follow(ctx, server); errors.Is(err, errUnreadable) {
			slog.Error("the ledger's cache has stopped", "error", err)
			c.forget()
			pause(ctx, callTimeout)
		}
	}
}

// follow loads the cache from a quorum and keeps it current, until that fails or ctx ends. A value
// that it can't decode stops it, so that Sync fails and nothing is granted on half a ledger.
func (c *cache) follow(ctx context.Context, server *etcdserver.EtcdServer) error {
	revision, err := c.load(ctx, server)
	if err != nil {
		return err
	}
	stream := etcdhooks.OwnWatches(server)
	defer stream.Close()
	// Watching every key, not only those cached, makes every revision arrive: Sync needs no more.
	if _, err := stream.Watch(ctx, 0, []byte{0}, []byte{}, revision+1); err != nil {
		return err
	}
	for {
		var again <-chan time.Time
		if c.firstWithheld() <= c.version() {
			again = time.After(stepEvery)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-again:
			if err := c.apply(ctx, server, nil, c.version()); err != nil {
				return err
			}
		case news, ok := <-stream.Chan():
			if !ok || news.CompactRevision != 0 {
				return mvcc.ErrCompacted
			}
			if len(news.Events) == 0 {
				continue
			}
			if err := c.apply(ctx, server, news.Events, news.Events[len(news.Events)-1].Kv.ModRevision); err != nil {
				return err
			}
		}
	}
}

func (c *cache) load(ctx context.Context, server *etcdserver.EtcdServer) (int64, error) {
	clusters, err := server.Range(ctx, under(clusterPrefix))
	if err != nil {
		return 0, err
	}
	at := oneKey(settingsKey)
	at.Revision, at.Serializable = clusters.Header.Revision, true
	settings, err := server.Range(ctx, at)
	if err != nil {
		return 0, err
	}
	lostAt := under(lostPrefix)
	lostAt.Revision, lostAt.Serializable = at.Revision, true
	lost, err := server.Range(ctx, lostAt)
	if err != nil {
		return 0, err
	}
	verdictsAt := oneKey(verdictsKey)
	verdictsAt.Revision, verdictsAt.Serializable = at.Revision, true
	verdicts, err := server.Range(ctx, verdictsAt)
	if err != nil {
		return 0, err
	}
	rolloutAt := oneKey(rolloutKey)
	rolloutAt.Revision, rolloutAt.Serializable = at.Revision, true
	rollout, err := server.Range(ctx, rolloutAt)
	if err != nil {
		return 0, err
	}
	// Everything is deleted and put back in one step, so that readers see no gap.
	events := c.deleteAll()
	for _, kv := range slices.Concat(clusters.Kvs, settings.Kvs, lost.Kvs, verdicts.Kvs, rollout.Kvs) {
		events = append(events, &mvccpb.Event{Kv: kv})
	}
	c.adoption.Store(0)
	defer c.loads.Add(1)
	c.loading = true
	defer func() { c.loading = false }()
	return at.Revision, c.apply(ctx, server, events, at.Revision)
}

// forget empties the cache, so that nobody is shown records of a ledger that has ended.
func (c *cache) forget() {
	_ = c.apply(context.Background(), nil, c.deleteAll(), 0) // a deletion decodes nothing, and waits for nothing
}

func (c *cache) deleteAll() []*mvccpb.Event {
	events := []*mvccpb.Event{
		{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: []byte(settingsKey)}},
		{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: []byte(verdictsKey)}},
		{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: []byte(rolloutKey)}},
	}
	c.mu.RLock()
	for name := range c.records {
		events = append(events, &mvccpb.Event{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: []byte(clusterKey(name))}})
	}
	for key := range c.lost {
		events = append(events, &mvccpb.Event{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: []byte(key)}})
	}
	c.mu.RUnlock()
	return events
}

func (c *cache) apply(ctx context.Context, source *etcdserver.EtcdServer, events []*mvccpb.Event, revision int64) error {
	c.noteAdoptions(events)
	c.noteStandbys(events)
	changed, settings, err := decodeEvents(events)
	if err != nil {
		return errors.Join(errUnreadable, err)
	}
	verdicts, err := c.applyVerdicts(events, changed)
	if err != nil {
		return errors.Join(errUnreadable, err)
	}
	rollout, err := c.rolloutAfter(events)
	if err != nil {
		return errors.Join(errUnreadable, err)
	}
	if settings != nil {
		c.fleetVersion.raise(settings.Version)
	}
	withheld, err := c.admit(ctx, source, changed, revision)
	if err != nil {
		return err
	}

	c.mu.Lock()
	c.withheld, c.verdicts, c.rollout = withheld, verdicts, rollout
	c.noteLost(events)
	visited := c.order
	for name, r := range changed {
		old := c.records[name]
		c.list.replace(old, r)
		if old != nil {
			delete(c.opened, old.UID)
		}
		if r != nil {
			c.records[name], c.opened[r.UID] = r, r.Opened
		} else {
			delete(c.records, name)
		}
		if old == nil || r == nil {
			c.order = nil
		}
		if visited != nil {
			visited.replace(name, r)
		}
	}
	if settings != nil {
		c.settings, c.settingsAt, c.list.stale = *settings, Version(lastOf(events, settingsKey).Kv.ModRevision), true
	}
	if settings != nil && source != nil {
		c.setRevoked(settings.Revoked)
	}
	c.list.finish(revision, c.settings)
	if c.source == nil && source != nil {
		close(c.ready)
	} else if c.source != nil && source == nil {
		c.ready = make(chan struct{})
	}
	close(c.advanced)
	c.source, c.revision, c.advanced = source, revision, make(chan struct{})
	listeners := c.listeners
	c.mu.Unlock()

	for name := range changed {
		for _, f := range listeners {
			f(name)
		}
	}
	return nil
}

// decodeEvents returns the records that changed, with nil for one that was deleted, and the settings if those did.
// Every read waits for this, so a storm's records are decoded on all cores.
func decodeEvents(events []*mvccpb.Event) (changed map[fleet.ClusterName]*Record, settings *fleet.Settings, _ error) {
	changed = map[fleet.ClusterName]*Record{}
	var jobs []func() error
	for _, event := range events {
		name, isCluster := strings.CutPrefix(string(event.Kv.Key), clusterPrefix)
		switch deleted := event.Type == mvccpb.Event_DELETE; {
		case isCluster && deleted:
			changed[fleet.ClusterName(name)] = nil
		case isCluster:
			r := new(Record)
			changed[fleet.ClusterName(name)] = r
			jobs = append(jobs, func() (err error) {
				*r, err = recordOf(event.Kv)
				r.Cluster = r.Clone() // without the room that decoding leaves in its slices
				return err
			})
		case name == settingsKey && deleted:
			settings = new(fleet.Settings)
		case name == settingsKey:
			value, err := valueOf[fleet.Settings](event.Kv)
			if err != nil {
				return nil, nil, err
			}
			settings = &value
		}
	}
	var decoding errgroup.Group
	for some := range slices.Chunk(jobs, max(decodeTogether, len(jobs)/runtime.GOMAXPROCS(0))) {
		decoding.Go(func() (err error) {
			for _, job := range some {
				err = cmp.Or(err, job())
			}
			return err
		})
	}
	return changed, settings, decoding.Wait()
}

// decodeTogether is how many records it takes to repay the waking of a core.
const decodeTogether = 8

var errUnreadable = errors.New("the ledger holds a value that this operator can't read")
