package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"requorum/internal/lab/drill/history"
)

// The shape of a crowd. Like the rest of the traffic, it is the same in every scenario.
const (
	// CrowdLease is the TTL of each client's lease.
	CrowdLease = 30 * time.Second
	// Each client writes a key about every crowdWriteEvery. It tries crowdTries times, for crowdTry each, with about crowdPause between.
	crowdWriteEvery, crowdTries, crowdTry, crowdPause = 30 * time.Second, 4, time.Second, 100 * time.Millisecond
	// The key that all of them watch changes every tickEvery, and just after each fault.
	tickEvery = 2 * time.Second
	// joining is how many of a cluster's clients connect at once before the traffic begins.
	joining = 4
	// hearWithin is how long the clients get to hear the last change, once the traffic has ended.
	hearWithin = 30 * time.Second
)

// A crowd is many clients of one cluster. Each has etcd's default settings, a connection of its own, a watch and a lease.
type crowd struct {
	// through is one more client, which changes the watched key and reads everything back.
	through *clientv3.Client
	prefix  string
	random  *rand.Rand
	life    context.Context
	end     context.CancelFunc
	struck  chan struct{}

	mu      sync.Mutex
	clients []*crowdClient
	// acknowledged has the keys of the clients' writes that were.
	acknowledged []string
	result       CrowdResult
}

type crowdClient struct {
	*clientv3.Client
	// version is that of the watched key in the last event. The crowd's lock guards it.
	version int64
}

// CrowdResult is what a crowd saw.
type CrowdResult struct {
	Clients int
	// Behind is the longest that any client took to hear a change, from when that was due.
	Behind time.Duration
	// Writes counts the clients' writes, Retried those that took more than one try, and Failed those that used up their tries.
	Writes, Retried, Failed int
	// LeasesLost counts the clients that gave their leases up.
	LeasesLost int
	history.Verdict
}

func newCrowd(through *clientv3.Client, prefix string) *crowd {
	c := &crowd{through: through, prefix: prefix, struck: make(chan struct{}, 1)}
	c.life, c.end = context.WithCancel(context.Background())
	return c
}

func (c *crowd) tickKey() string { return c.prefix + "tick" }

// gather returns once every client of a crowd has its lease.
func gather(ctx context.Context, config CrowdConfig) (*crowd, error) {
	secure, err := config.At.TLS()
	if err != nil {
		return nil, err
	}
	through, err := Dial(config.At.Endpoints, secure)
	if err != nil {
		return nil, err
	}
	// The prefix is new even for a seed that has run on this fleet before.
	c := newCrowd(through, fmt.Sprintf("crowd-drill/%08x/", rand.Uint32()))
	c.random = Random(config.Seed, string(config.Cluster)+"/crowd")
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(joining)
	for range config.Clients {
		all.Go(func() error {
			return c.join(ctx, clientv3.Config{Endpoints: config.At.Endpoints, TLS: secure, Logger: zap.NewNop()})
		})
	}
	return c, all.Wait()
}

func (c *crowd) join(ctx context.Context, config clientv3.Config) error {
	client, err := clientv3.New(config)
	if err != nil {
		return err
	}
	context.AfterFunc(c.life, func() { _ = client.Close() }) // reports only that it was cancelled
	lease, err := persist(ctx, func(ctx context.Context) (*clientv3.LeaseGrantResponse, error) {
		return client.Grant(ctx, int64(CrowdLease.Seconds()))
	})
	if err != nil {
		return err
	}
	renewals, err := client.KeepAlive(c.life, lease.ID)
	if err != nil {
		return err
	}
	own := &crowdClient{Client: client}
	c.note(func() { c.clients = append(c.clients, own) })
	go c.listen(own, client.Watch(c.life, c.tickKey(), clientv3.WithRev(lease.Revision+1)))
	go func() {
		for range renewals {
		}
		c.note(func() { c.result.LeasesLost++ })
	}()
	return nil
}

// note changes the record, unless the crowd has been sent home.
func (c *crowd) note(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.life.Err() == nil {
		change()
	}
}

func (c *crowd) listen(client *crowdClient, replies clientv3.WatchChan) {
	for reply := range replies {
		c.note(func() {
			for _, e := range reply.Events {
				c.hear(client, e.Kv.Version, string(e.Kv.Value), time.Now())
			}
		})
	}
}

// hear takes a change of the watched key, whose value is when it was due. It needs the lock.
func (c *crowd) hear(client *crowdClient, version int64, value string, now time.Time) {
	if version != client.version+1 {
		c.result.Add(history.WatchGap, "a client of the crowd got version %d of its key after %d", version, client.version)
	}
	client.version = version
	if due, err := strconv.ParseInt(value, 10, 64); err != nil {
		c.result.Add(history.DamagedData, "the crowd's key has the value %.40q", value)
	} else {
		c.result.Behind = max(c.result.Behind, now.Sub(time.Unix(0, due)))
	}
}

// run sends the crowd's writes until ctx ends.
func (c *crowd) run(ctx context.Context) {
	r := c.random
	var all sync.WaitGroup
	defer all.Wait()
	phase := time.Duration(r.Int64N(int64(tickEvery)))
	all.Go(func() { c.keepTicking(ctx, phase) })
	gap := float64(crowdWriteEvery) / float64(len(c.clients))
	for n, due := 0, time.Now(); sleep(ctx, time.Until(due)); n, due = n+1, due.Add(time.Duration(r.ExpFloat64()*gap)) {
		client := c.clients[r.IntN(len(c.clients))]
		all.Go(func() { c.write(client, fmt.Sprintf("%swrite/%d", c.prefix, n)) })
	}
}

func (c *crowd) keepTicking(ctx context.Context, wait time.Duration) {
	for ; ; wait = tickEvery {
		select {
		case <-ctx.Done():
			return
		case <-c.struck:
		case <-time.After(wait):
		}
		for due := time.Now(); c.put(c.through, c.tickKey(), strconv.FormatInt(due.UnixNano(), 10)) != nil && sleep(ctx, chaseEvery); {
		}
	}
}

// strike has the watched key change now.
func (c *crowd) strike() {
	select {
	case c.struck <- struct{}{}:
	default:
	}
}

func (c *crowd) put(client *clientv3.Client, key, value string) error {
	ctx, cancel := context.WithTimeout(c.life, crowdTry)
	defer cancel()
	_, err := client.Put(ctx, key, value)
	return err
}

func (c *crowd) write(client *crowdClient, key string) {
	tries, err := 1, c.put(client.Client, key, key)
	for ; err != nil && tries < crowdTries; tries++ {
		time.Sleep(crowdPause/2 + rand.N(crowdPause))
		err = c.put(client.Client, key, key)
	}
	c.note(func() {
		c.result.Writes++
		if tries > 1 {
			c.result.Retried++
		}
		if err != nil {
			c.result.Failed++
		} else {
			c.acknowledged = append(c.acknowledged, key)
		}
	})
}

// check requires that every acknowledged write is there, and that every client hears the last change.
func (c *crowd) check(ctx context.Context) error {
	stored, err := persist(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) {
		return c.through.Get(ctx, c.prefix, clientv3.WithPrefix())
	})
	if err != nil {
		return err
	}
	values, last := map[string]string{}, int64(0)
	for _, kv := range stored.Kvs {
		if values[string(kv.Key)] = string(kv.Value); string(kv.Key) == c.tickKey() {
			last = kv.Version
		}
	}
	hearing, cancel := context.WithTimeout(ctx, hearWithin)
	defer cancel()
	for c.behind(last) > 0 && sleep(hearing, redial) {
	}
	behind := c.behind(last)
	c.note(func() {
		if behind > 0 {
			c.result.Add(history.WatchGap, "%d clients of the crowd never got version %d of their key", behind, last)
		}
		for _, key := range c.acknowledged {
			if values[key] != key {
				c.result.Add(history.LostWrite, "the crowd's write of %s was acknowledged, and the key has %.40q", key, values[key])
				c.result.Lost++
			}
		}
	})
	return nil
}

// behind counts the clients that have yet to hear of a version.
func (c *crowd) behind(version int64) (clients int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, client := range c.clients {
		if client.version < version {
			clients++
		}
	}
	return clients
}

// dismiss sends the crowd home, and says what it saw.
func (c *crowd) dismiss() CrowdResult {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.end()
	c.result.Clients = len(c.clients)
	return c.result
}
