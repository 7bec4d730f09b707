package traffic

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill/history"
)

// redial is the longest that a client waits between attempts to connect. gRPC's own back-off grows
// to two minutes, and would be measured in place of the recovery.
const redial = 100 * time.Millisecond

// recentProbes is how many regular probes in a row must go unacknowledged for a cluster to look down.
const recentProbes = 3

// Dial returns a stock client that redials quickly. It connects when it is first used.
func Dial(endpoints []string, config *tls.Config) (*clientv3.Client, error) {
	return dial(endpoints, config, redial)
}

func dial(endpoints []string, config *tls.Config, every time.Duration) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{
		Endpoints: endpoints, TLS: config, Logger: zap.NewNop(),
		DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: Timeout,
		DialOptions: []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: every, Multiplier: 1, Jitter: 0.2, MaxDelay: every},
			MinConnectTimeout: Timeout,
		})},
	})
}

// Config describes one cluster's traffic.
type Config struct {
	Cluster fleet.ClusterName
	// Endpoints is the stable address, and Members are the original members' own.
	Endpoints, Members []string
	TLS                *tls.Config
	Seed               uint64
	// Writes is the rate a second, without the probes.
	Writes     float64
	ProbeEvery time.Duration
	// SpyEvery, unless zero, is how often each original member is sent a serializable read.
	SpyEvery     time.Duration
	PreloadBytes int64
	// Stock gives the client of the stable address etcd's default settings: no keep-alive, and gRPC's own back-off.
	Stock bool
}

// Tenant is one cluster's clients and their record.
type Tenant struct {
	Config
	// Client is connected to the stable address.
	Client *clientv3.Client
	pinned []*clientv3.Client
	prefix string
	epoch  time.Time
	// first is the revision before the traffic began.
	first     fleet.Revision
	stopWatch func()
	struck    chan struct{}

	mu      sync.Mutex
	chase   chase
	token   history.Token
	latest  map[string]fleet.Revision
	ops     []*history.Op
	probes  []*history.Op
	watches []history.Watch
	watched fleet.Revision
	acked   int
}

// Connect makes a cluster's clients.
func Connect(c Config) (*Tenant, error) {
	t := &Tenant{
		// The prefix is new even for a seed that has run on this fleet before.
		Config: c, prefix: fmt.Sprintf("drill/%08x/", rand.Uint32()), stopWatch: func() {},
		token: history.Token(rand.Uint32()>>1) << 32, latest: map[string]fleet.Revision{}, struck: make(chan struct{}, 1),
	}
	var err error
	if c.Stock {
		t.Client, err = clientv3.New(clientv3.Config{Endpoints: c.Endpoints, TLS: c.TLS, Logger: zap.NewNop()})
	} else {
		t.Client, err = Dial(c.Endpoints, c.TLS)
	}
	if err != nil {
		return nil, err
	}
	for _, url := range c.Members {
		// No figure is taken from these, and hundreds of them dial dead machines.
		client, err := dial([]string{url}, c.TLS, 5*redial)
		if err != nil {
			t.Close()
			return nil, err
		}
		t.pinned = append(t.pinned, client)
	}
	return t, nil
}

// Close ends the watch and the connections.
func (t *Tenant) Close() {
	t.stopWatch()
	for _, c := range append(t.pinned, t.Client) {
		_ = c.Close() // reports only that it was cancelled
	}
}

// Prepare preloads the cluster, opens every connection and starts the watch.
func (t *Tenant) Prepare(ctx context.Context) error {
	if err := t.preload(ctx); err != nil {
		return fmt.Errorf("preloading %s: %w", t.Cluster, err)
	}
	for _, c := range append(t.pinned, t.Client) {
		reply, err := persist(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) { return c.Get(ctx, t.prefix) })
		if err != nil {
			return fmt.Errorf("%s does not answer at %s: %w", t.Cluster, c.Endpoints(), err)
		}
		t.first = fleet.Revision(reply.Header.Revision)
	}
	watching, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() { t.watch(watching) })
	t.stopWatch = func() { cancel(); wg.Wait() }
	return nil
}

// Run sends the traffic from epoch until ctx ends, and then waits for the replies. It is open loop:
// no request waits for another, and the time-out bounds how many are in flight.
func (t *Tenant) Run(ctx context.Context, epoch time.Time) {
	t.mu.Lock()
	t.epoch = epoch
	t.mu.Unlock()
	var wg sync.WaitGroup
	send := func(c *clientv3.Client, op history.Op, size int) {
		record := t.begin(op, c)
		wg.Go(func() { t.finish(c, record, size) })
	}
	pace := func(use string, gap func(*rand.Rand) time.Duration, act func(*rand.Rand, time.Duration)) {
		wg.Go(func() {
			r := Random(t.Seed, string(t.Cluster)+"/"+use)
			// A random phase keeps the fleet's probes from arriving together.
			for due := time.Duration(r.Float64() * float64(gap(r))); ; due += gap(r) {
				select {
				case <-ctx.Done():
					return
				case <-time.After(time.Until(epoch.Add(due))):
					act(r, due)
				}
			}
		})
	}
	probes := 0
	pace("probes", func(*rand.Rand) time.Duration { return t.ProbeEvery }, func(_ *rand.Rand, due time.Duration) {
		probes++
		send(t.Client, history.Op{Kind: history.Probe, Key: fmt.Sprintf("probe/%d", probes), Due: due}, smallValue)
	})
	wg.Go(func() {
		extras := 0
		t.keepChasing(ctx, time.Duration(Random(t.Seed, string(t.Cluster)+"/extras").Int64N(int64(chaseEvery))), func() {
			extras++
			send(t.Client, history.Op{Kind: history.Probe, Extra: true, Key: fmt.Sprintf("extra/%d", extras), Due: time.Since(epoch)}, smallValue)
		})
	})
	// Probes are writes, so they bring their share of reads.
	rate := t.Writes + (t.Writes+1/t.ProbeEvery.Seconds())*readsPerWrite
	pace("mix", func(r *rand.Rand) time.Duration { return time.Duration(r.ExpFloat64() / rate * float64(time.Second)) },
		func(r *rand.Rand, due time.Duration) {
			op, c := history.Op{Kind: history.Get, Key: keyName(pickKey(r)), Due: due}, t.Client
			if len(t.pinned) > 0 && r.Float64() < pinnedShare {
				c = t.pinned[r.IntN(len(t.pinned))]
				send(c, history.Op{Kind: history.SerialRead, Key: op.Key, Due: due}, 0)
			}
			if p := r.Float64() * rate; p < t.Writes*swapShare {
				op.Kind = history.Swap
			} else if p < t.Writes {
				op.Kind = history.Put
			}
			send(c, op, pickSize(r))
		})
	if t.SpyEvery > 0 {
		pace("spies", func(*rand.Rand) time.Duration { return t.SpyEvery }, func(_ *rand.Rand, due time.Duration) {
			for _, c := range t.pinned {
				send(c, history.Op{Kind: history.SerialRead, Key: keyName(0), Due: due}, 0)
			}
		})
	}
	wg.Wait()
}

func keyName(i int) string { return fmt.Sprintf("key/%d", i) }

func (t *Tenant) begin(op history.Op, c *clientv3.Client) *history.Op {
	t.mu.Lock()
	defer t.mu.Unlock()
	if op.Kind.Writes() {
		t.token++
		op.Token = t.token
	}
	if op.Kind == history.Swap {
		op.Expect = t.latest[op.Key]
	}
	op.Pinned, op.Start = c != t.Client, time.Since(t.epoch)
	t.ops = append(t.ops, &op)
	if op.Kind == history.Probe {
		t.probes = append(t.probes, &op)
	}
	return &op
}

// finish makes the one attempt at a request. End is zero until it has returned.
func (t *Tenant) finish(c *clientv3.Client, record *history.Op, size int) {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	op := *record
	header, found, err := t.request(ctx, c, &op, size)
	op.End = time.Since(t.epoch)
	op.Answered = err == nil
	if op.Answered {
		op.Revision, op.Era = fleet.Revision(header.Revision), eraOf(header)
	} else {
		op.Wrote, op.Error = false, describe(err)
	}
	if len(found) > 0 {
		op.Saw = cellOf(found[0])
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	*record = op
	switch {
	case op.Wrote:
		t.acked++
		if op.Kind != history.Probe {
			t.latest[op.Key] = op.Revision
		}
	case op.Answered:
		t.latest[op.Key] = op.Saw.Revision
	}
}

func (t *Tenant) request(ctx context.Context, c *clientv3.Client, op *history.Op, size int) (*etcdserverpb.ResponseHeader, []*mvccpb.KeyValue, error) {
	key := t.prefix + op.Key
	switch op.Kind {
	case history.Probe, history.Put:
		reply, err := c.Put(ctx, key, encode(op.Token, size))
		if err != nil {
			return nil, nil, err
		}
		op.Wrote = true
		return reply.Header, nil, nil
	case history.Swap:
		reply, err := c.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", int64(op.Expect))).
			Then(clientv3.OpPut(key, encode(op.Token, size))).Else(clientv3.OpGet(key)).Commit()
		if err != nil {
			return nil, nil, err
		}
		op.Wrote = reply.Succeeded
		return reply.Header, reply.Responses[0].GetResponseRange().GetKvs(), nil
	default:
		var options []clientv3.OpOption
		if op.Kind == history.SerialRead {
			options = append(options, clientv3.WithSerializable())
		}
		reply, err := c.Get(ctx, key, options...)
		if err != nil {
			return nil, nil, err
		}
		return reply.Header, reply.Kvs, nil
	}
}

func describe(err error) string {
	if errors.Is(err, context.DeadlineExceeded) {
		return "time-out"
	}
	return err.Error()
}

func eraOf(h *etcdserverpb.ResponseHeader) history.Era {
	return history.Era{Cluster: fleet.EtcdClusterID(h.GetClusterId()), Term: fleet.Term(h.GetRaftTerm())}
}

func cellOf(kv *mvccpb.KeyValue) history.Cell {
	return history.Cell{Token: decode(kv.Value), Revision: fleet.Revision(kv.ModRevision)}
}

// Probes returns the probes up to the first that is still in flight.
func (t *Tenant) Probes() []history.Op {
	t.mu.Lock()
	defer t.mu.Unlock()
	return settled(t.probes)
}

// Writable reports whether one of the last few probes was acknowledged.
func (t *Tenant) Writable() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	missed := 0
	for _, p := range slices.Backward(t.probes) {
		if !p.Extra {
			missed++
		}
		if p.Answered || missed == recentProbes {
			return p.Answered
		}
	}
	return false
}

// AnsweredSince reports whether a probe that was sent after a time has been acknowledged.
func (t *Tenant) AnsweredSince(sent time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range slices.Backward(t.probes) {
		if p.Start < sent || p.Answered {
			return p.Start >= sent
		}
	}
	return false
}

// Acknowledged counts the writes acknowledged so far.
func (t *Tenant) Acknowledged() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.acked
}

// History returns the record, once Run has returned.
func (t *Tenant) History() *history.History {
	t.stopWatch()
	return &history.History{Ops: settled(t.ops), Watches: slices.Clone(t.watches)}
}

func settled(records []*history.Op) []history.Op {
	ops := make([]history.Op, 0, len(records))
	for _, op := range records {
		if op.End == 0 {
			break
		}
		ops = append(ops, *op)
	}
	return ops
}
